// Plays a drill's traffic and events on schedule, without waiting for replies.
#pragma once

#include "lab/drill/editions.h"
#include "lab/drill/injuries.h"

namespace fabric::lab {

class Script {
 public:
  // Checks every event, and throws with the line and the cause.
  Script(const Plant& plant, const Drill& drill);

  const Editions& editions() const { return editions_; }

  Nanos length() const { return length_; }
  const std::optional<std::set<LinkId>>& wan_links() const { return wan_links_; }  // as in RealOptions
  bool has_weather() const { return has_weather_; }
  bool has_cancels() const { return has_cancels_; }
  const std::set<ProcessId>& slow_nodes() const { return slow_nodes_; }
  const HoldUps& starvation() const { return starvation_; }                   // by weather, so far
  const std::vector<RateLimit>& rate_limits() const { return rate_limits_; }  // likewise
  void play(Harness& harness, Clients& clients, Injuries& injuries);

  // The events' own expectations that were not met.
  const std::vector<Violation>& unmet() const { return unmet_; }

 private:
  struct Cue {
    const EventLine* line = nullptr;
    Event event;  // with any replica for the leader
  };

  void draw_routes(Call& call);
  void send_traffic(std::size_t index);
  void trigger(Event::Anchor anchor, const std::string& id);
  void fire(const Cue& cue, TrueTime due);
  void note_links(const Wan& wan);
  void note_rate_limits(const Wan& wan, Window window);
  void save_and_send(const Cue& cue, Call call, TrueTime due);
  void send(const Cue& cue, Call call, TrueTime due);
  void check(const Cue& cue, const Expectation& expectation);
  void report(const Cue& cue, std::string what);

  Editions editions_;
  const Plant& plant_ = editions_.whole();
  const Drill& drill_;
  Dice dice_;
  Nanos length_{0};
  std::optional<std::set<LinkId>> wan_links_;
  bool has_weather_ = false;
  bool has_cancels_ = false;
  std::set<ProcessId> slow_nodes_;
  HoldUps starvation_;
  std::vector<RateLimit> rate_limits_;
  std::vector<TimedSalvo> traffic_;
  std::multimap<std::pair<Event::Anchor, std::string>, Cue> cues_;
  std::map<std::string, boost::json::value> drawn_;  // routes, by salvo
  std::size_t draws_ = 0;
  std::map<std::string, std::string> bodies_;   // of salvos sent
  std::map<std::string, std::string> replies_;  // of other requests
  std::vector<Violation> unmet_;

  Harness* harness_ = nullptr;
  Clients* clients_ = nullptr;
  Injuries* injuries_ = nullptr;
  TrueTime start_;
};

}  // namespace fabric::lab
