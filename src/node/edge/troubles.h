// What has lately been wrong with one foreign stream.
#pragma once

#include <map>

#include "base/media/input_trouble.h"
#include "base/time/instant.h"

namespace fabric::edge {

inline constexpr Nanos kTroubleLasts = 3s;  // as long as status looks back

class Troubles {
 public:
  void note(PlantTime now, InputFault fault, std::int64_t detail = 0) { noted_[fault] = {now, detail}; }

  // Keeps the worst while the trouble lasts, rounded up so that it seldom changes.
  void note(PlantTime now, InputFault fault, Nanos amount) {
    const std::chrono::milliseconds step = amount < 100ms ? 10ms : amount < 2s ? 100ms : 1000ms;
    note_most(now, fault, (amount + step - 1ns) / step * step.count());
  }
  void note_most(PlantTime now, InputFault fault, std::int64_t amount) {
    Noted& noted = noted_[fault];
    noted = {now, lasts(noted, now) ? std::max(noted.detail, amount) : amount};
  }

  void forget(InputFault fault) { noted_.erase(fault); }

  InputTrouble gravest(PlantTime now) const {
    for (const auto& [fault, noted] : noted_) {
      if (lasts(noted, now)) return {fault, noted.detail};
    }
    return {};
  }

 private:
  struct Noted {
    PlantTime at;
    std::int64_t detail = 0;
  };

  static bool lasts(const Noted& noted, PlantTime now) { return abs(now - noted.at) < kTroubleLasts; }

  std::map<InputFault, Noted> noted_;
};

}  // namespace fabric::edge
