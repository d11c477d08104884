// Looks for a blip among the messages around a change of path, before the new path has been measured.
#pragma once

#include <array>
#include <boost/container/static_vector.hpp>
#include <optional>

#include "clock/link_filter.h"

namespace fabric::clock {

class RerouteWatch {
 public:
  struct Message {
    LocalTime left;  // by this oscillator, whichever end sent it
    double excess = 0;
  };

  // The ways are 0 and 1.
  void add(std::size_t way, const Message& message, const LinkFilter& link);

  // Both ways have just been this late.
  void on_shift(double excess) { shift_ = excess; }

  // The size of a blip of over `least` that the messages show. Each is given out once.
  std::optional<Nanos> take_blip(const LinkFilter& link, double least);

  // A message from the old path shares no blip with one from much later. A second reroute would match it.
  void forget_old_path(const LinkFilter& link);

 private:
  std::optional<double> mirrored(const LinkFilter& link, double least) const;
  bool took_old_path_after_new(const LinkFilter& link) const;

  // Each way's first messages with unlike excesses, since the link began to disagree.
  std::array<boost::container::static_vector<Message, 8>, 2> unlike_;
  std::array<LocalTime, 2> on_old_path_;  // when each way's latest left that was on time
  std::optional<double> shift_;
  std::array<bool, 2> came_back_{};  // to the old path, since both ways had left it
  bool wavered_ = false;
};

}  // namespace fabric::clock
