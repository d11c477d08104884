// Moves sound along the timeline without a click, by playing it a little fast or slow.
#pragma once

#include <memory>

#include "node/edge/buffers.h"

struct SRC_STATE_tag;

namespace fabric::edge {

// How sound is to be kept to its due place.
struct Steering {
  Nanos leeway = Nanos::max();  // within this it is left alone, and stays bit-exact
  Nanos settles = 1s;           // an error is worked off over about this long
  double fastest = 1e-3;        // which is under two cents of pitch
  double drift = 0;             // of that place,
  PlantTime from;               // since this
};

class Resampler {
 public:
  static constexpr std::int64_t kReach = 64;  // samples, either way, that its filter needs

  explicit Resampler(const Format& format) : format_(format) {}

  bool is_engaged() const { return is_engaged_; }
  double fraction() const {
    return is_coasting_ ? 0 : fraction_;
  }  // of a sample, by which it has moved the sound later
  void stop();

  // The sound has been given another place, and plays on as it lay only until the gap before that.
  void coast() { is_coasting_ = true; }
  bool is_coasting() const { return is_coasting_; }

  // Fills `out` from about that sample of the buffer on, where it should play `late` samples later. Returns
  // by how many whole samples it has moved the sound, or nothing if some is missing.
  std::optional<std::int64_t> fetch(const Buffer& buffer, std::int64_t index, double late,
                                    const Steering& steering, MutableBytes out);

 private:
  struct Delete {
    void operator()(SRC_STATE_tag* state) const;
  };

  bool convert(const Buffer& buffer, std::int64_t until, std::int64_t samples, double speed);

  Format format_;
  bool is_engaged_ = false;
  bool is_coasting_ = false;
  double fraction_ = 0;
  std::optional<std::int64_t> next_;  // the index that runs on from the last call
  std::int64_t fed_to_ = 0;
  std::unique_ptr<SRC_STATE_tag, Delete> state_;  // made when first needed
  std::vector<std::uint8_t> bytes_;
  std::vector<float> in_;
  std::vector<float> out_;
};

}  // namespace fabric::edge
