// A make-believe plant that writes a ring and answers requests exactly as a test tells it to, faults and all.
#pragma once

#include <gmock/gmock.h>

#include <functional>

#include "base/media/input.h"
#include "base/media/mark.h"
#include "base/media/ring_layout.h"
#include "lab/judge/judge.h"

namespace fabric::lab {

// How one frame of one destination is to be written.
struct Shot {
  std::int64_t number = 0;  // from the start of the test, as all frames here are
  std::string destination;
  std::array<std::string, 3> sources;  // video, audio, data
  std::array<std::int64_t, 3> slip{};  // content from this many frames or samples later
  std::array<Nanos, 3> clock_error{};  // in true capture time
  std::array<Mark, 3> marks{};
  Nanos written_after_due = -4ms;  // as the plant file has it
  Nanos link_offset = 40ms;        // that it states
  bool skip = false;
  bool twice = false;
  std::function<void(MutableBytes slot)> damage;

  void show(const std::string& source) { sources.fill(source); }
};

using Change = std::function<void(Shot&)>;

inline Change on(const std::string& destination, std::int64_t from, std::int64_t until,
                 const Change& change) {
  return [=](Shot& shot) {
    if (shot.destination == destination && shot.number >= from && shot.number < until) change(shot);
  };
}

inline void lose(Shot& shot) { shot.marks.fill(Mark::missing); }

struct RouteAnswer {
  std::string destination;
  std::string source;
  std::string state = "accepted";
  std::optional<std::int64_t> rescheduled_to;
  bool replaced = false;
  std::string level = "source";  // the request's key
  std::string reason;
};

// Sources cam1 to cam3, and "split" with its audio on a second clock. Destinations mon1 and mon2 start on
// cam1, and mon3 on "split". Only red1, red2 and blue1 lie between.
class Stage {
 public:
  explicit Stage(
      const JudgeOptions& options = {.strict = true}, std::string_view rate = "50",
      const std::function<void(Plant&)>& alter = [](Plant&) {},
      bool has_twins = false);  // on in2, which writes nothing

  const Plant& plant() const { return plant_; }
  Judge& judge() { return judge_; }
  Bytes ring() const { return {reinterpret_cast<const std::uint8_t*>(ring_.data()), ring_.size() * 8}; }
  TrueTime due(std::int64_t frame) const;

  // Writes frames up to `end`. `direct` may change each, and the sources that it sets stay.
  void play(std::int64_t end, const std::function<void(Shot&)>& direct = {});
  bool judge_looks = true;
  bool cancels_are_sure = false;

  // Sent 50 ms before frame `sent`, and answered 10 ms later.
  void post(const std::string& id, std::int64_t sent, std::string_view outcome, std::int64_t frame,
            const std::vector<RouteAnswer>& routes);
  void ask(const std::string& method, const std::string& id, std::int64_t sent, std::string_view outcome,
           std::int64_t frame, const std::vector<RouteAnswer>& routes);

  // The registry's history at the end, with one put-back of mon1, or none.
  void put_back(std::optional<std::int64_t> frame);

  // A list of destinations, in which the first three values are those of mon1.
  void status(std::int64_t sent, std::string_view status, const std::string& wanted,
              std::string_view protection = "both", std::string_view others = "live");
  void fault(FaultNote::Kind kind, const std::vector<std::string>& processes, std::int64_t from,
             std::int64_t until);

  // Any other request, timed as a salvo is, and a salvo's reply for it.
  void record(std::string method, std::string target, std::string body, std::int64_t sent, int status,
              std::string reply);
  std::string reply(const std::string& id, std::string_view outcome, std::int64_t frame,
                    const std::vector<RouteAnswer>& routes) const;
  void change_lock(const std::string& path, const std::string& destination, std::int64_t sent);
  std::int64_t absolute(std::int64_t frame) const { return origin_.value + frame; }

  Verdict finish();

 private:
  void write(std::size_t destination, const Shot& shot);
  SlotLevel fill(const Shot& shot, std::size_t level, std::uint32_t offset, MutableBytes slot);

  Plant plant_;
  Judge judge_;
  FrameNumber origin_;
  std::vector<std::uint64_t> ring_;
  std::map<std::pair<std::string, FlowId>, std::unique_ptr<Input>> generators_;  // each is pulled in order
  std::vector<std::array<std::string, 3>> showing_;
  std::int64_t next_ = 0;
};

std::vector<std::string> kinds(const Verdict& verdict);

}  // namespace fabric::lab
