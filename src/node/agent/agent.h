// A node's side of the registry: it holds the node's routes, fires its takes and reports what played.
#pragma once

#include <map>

#include "clock/clock.h"
#include "control/observation.h"
#include "control/setting.h"
#include "node/agent/activations.h"
#include "node/agent/armed_salvos.h"
#include "node/agent/arrivals.h"
#include "node/agent/blemishes.h"
#include "node/agent/changeover.h"
#include "node/agent/crosspoint.h"
#include "node/agent/headings.h"
#include "node/agent/journal.h"
#include "node/agent/lost_frames.h"
#include "node/agent/new_frames.h"
#include "node/agent/open_salvos.h"
#include "node/agent/phase_log.h"
#include "node/agent/pushes.h"
#include "node/agent/twin_watch.h"

namespace fabric {

// Told of changes while the agent is in the middle of them, so it should only take note.
class AgentWatcher {
 public:
  virtual ~AgentWatcher() = default;

  virtual void on_setting(const std::string& key) = 0;
  virtual void on_takes(DestinationId destination) = 0;  // its route or its takes may have changed
  virtual void on_loans() = 0;
};

// Give it control messages before playout runs, and poll it after playout and before joins are sent.
class Agent final : public Switcher {
 public:
  Agent(const Plant& plant, ProcessId self, Io& io, const Clock& clock, MediaAccess& media, LocalTime now);
  Agent(const Agent&) = delete;

  // Call it while the node's media still knows the destinations that are removed.
  void take_edition(LocalTime now, const Plant& plant);
  void follow_offsets();                                      // once the rest of the node has the edition too
  std::function<void(const std::string& record)> on_edition;  // when a replica offers a later one

  // That edition removes this node, whose outputs must write no more.
  void leave(LocalTime now, const Plant& edition);
  bool has_left() const { return farewell_.has_value(); }

  std::function<void(LocalTime now, const pb::HeadStart&)> on_head_start;

  void open_journal(JournalDisk disk);
  void set_on_air(bool on_air) { journal_.set_on_air(on_air); }
  void report_stalls(const Stalls& stalls) { contacts_.report_stalls(stalls); }
  void report_gateways(std::vector<pb::GatewayReport> reports);
  void time_fetches(LocalTime now, bool after_backfill);  // call it before and after backfill is stored

  void on_control(LocalTime now, ProcessId from, std::string_view message);
  LocalTime poll(LocalTime now);
  void count(const CounterSink& sink) const;
  void count_destinations(const EachCounterSink& sink) const;

  RouteChoice choose(DestinationId destination, FrameNumber frame, bool last_chance) override;
  StreamTag stream_named(DestinationId destination, FrameNumber frame, std::size_t level) const override {
    return lines_[slots_[destination]].on_fallback ? kUntagged
                                                   : crosspoint(destination).stream_named(frame, level);
  }
  bool awaits_take(DestinationId destination, FrameNumber frame) override;
  bool lacks_media(DestinationId destination, FrameNumber frame) override;
  bool shares_time() const override { return dated_ == clock_.founded(); }
  void played(LocalTime now, const OutputFrame& frame) override;

  // An activation that arrived at this node. Without a lease it is rejected at once.
  void submit(LocalTime now, const SalvoRequest& request, SalvoCallback done);
  void cancel(LocalTime now, const SalvoRequest& request, SalvoCallback done);
  void cancel(LocalTime now, std::string id, std::string who, SalvoCallback done) {
    cancel(now, {.id = std::move(id), .who = std::move(who)}, std::move(done));
  }

  TwinWatch& twins() { return twins_; }

  // Whether the node has two-way contact with a replica that has a quorum.
  bool has_lease(LocalTime now) const { return contacts_.lessor(now) != nullptr; }

  // What a destination of this node plays. Null until the registry has given it a route.
  const Route* active(DestinationId destination) const { return lines_[slots_[destination]].route; }
  const Crosspoint& crosspoint(DestinationId destination) const { return crosspoints_[slots_[destination]]; }

  bool is_informed() const { return revision_ > 0 || nothing_stored_; }  // of its routes and settings
  const Contacts& contacts() const { return contacts_; }
  Era era() const { return era_; }
  const SettingsByKey& settings() const { return settings_; }
  const std::vector<FlowId>& lent() const { return lent_; }  // spare inputs that other nodes are routed to
  const std::vector<FlowId>& busy() const { return busy_; }  // and those that may stay so, or be gone back to
  using Together = std::vector<std::pair<PlantTime, std::vector<FlowId>>>;  // as in a Grant
  const Together& lent_together() const { return lent_together_; }
  using Groups = std::vector<std::pair<std::string, FlowId>>;  // likewise
  const Groups& others_groups() const { return others_groups_; }
  void watch(AgentWatcher& watcher) { watcher_ = &watcher; }

  // For a hand-over, after a poll. The successor's playout must be at the old one's frames before it
  // inherits.
  bool awaits_answers() const { return !activations_.empty(); }
  void write_hand_over(LocalTime now, pb::HandOverState& out, Revision settings_after = 0) const;
  bool lacks_settings_of(const pb::HandOverState& old) const;  // even once it has inherited that
  std::optional<DestinationId> plays_worse_than(const pb::HandOverState& old) const;
  void inherit(LocalTime now, const pb::HandOverState& old);

 private:
  // Between two rounds of playout, in bytes of timelines: a millisecond or two.
  static constexpr std::size_t kWorkInATurn = 96'000;
  static constexpr std::size_t kWorkForATake = 8;  // that is in sight or withdrawn

  // All that a frame with no change touches.
  struct Line {
    FrameNumber attention = Crosspoint::kNever;
    const Route* route = nullptr;
    FrameNumber last_frame;
    Mark mark = Mark::no_routes_yet;
    std::uint8_t marked_level = 0;
    Alignment alignment = Alignment::none;
    bool needs_new_frame = false;
    bool has_played = false;  // a frame with no mark
    bool awaits_vouching = false;
    bool has_changeover : 1 = false;
    bool on_fallback : 1 = false;  // as last chosen
    bool has_twin : 1 = false;
    bool put_off = false;         // it is to be refreshed
    std::uint16_t within_us = 0;  // if it is `bounded`
  };
  struct Reported {
    Observation observation;
    std::uint64_t changed = 0;  // the number of the first report to say so
    FrameNumber last_frame;
    SteadyTime advanced;                                 // by when that frame was output
    std::array<SteadyTime, std::size(kPlanes)> carried;  // when each plane was last seen to
    std::uint64_t frames_lost = 0;                       // marked, skipped or late, since it first played
  };

  void set_destinations();
  void follow_fallbacks();
  bool is_mine(DestinationId destination) const;
  bool is_sound(DestinationId destination, const Flows& flows) const;
  void on_grant(LocalTime now, ProcessId from, const pb::Grant& grant);
  void note_absences(PlantTime now, const pb::Grant& grant);
  void on_hint(PlantTime now, ProcessId from, const pb::Hint& hint);
  void hold_picks(PlantTime now);
  void refresh(std::size_t slot);
  void refresh_later(std::uint32_t slot);
  void refresh_put_off();
  void report_misses();
  void hurry_report(SteadyTime time);

  // In agent_pushes.cpp.
  void take_in_pushes(LocalTime now);
  bool take_in(PlantTime now, Pushes::Waiting& waiting);
  bool take_in(PlantTime now, const pb::Timeline& message, Pushes::Waiting& waiting);
  bool is_of_later_edition(const pb::Timeline& message) const;
  void set_aside(DestinationId destination, Revision revision);
  void ask_again();
  void finish(const Pushes::Waiting& waiting);
  Revision taking_in();
  void follow_vouching(std::size_t slot);
  bool enter_era(const pb::Push& push);
  void begin_era(Era era);
  void keep(const pb::Setting& setting, std::uint64_t term);

  // In agent_journal.cpp.
  bool fill_journal(Journal::Changes& changes, pb::JournalEntry& entry);
  void resume_from_journal(LocalTime now, const pb::Grant& grant);

  // In agent_report.cpp.
  LocalTime send_reports(LocalTime now);
  void send_holdings(ProcessId to, const pb::AskHoldings& asked);
  pb::Report survey(LocalTime now);
  void note_losses(const Line& line, const OutputFrame& frame, bool late);
  void note_removal(LocalTime now, std::size_t slot);
  Observation observe(std::size_t slot, PlantTime now);
  PlaneSet carriers(std::size_t slot, const Observation& seen);
  void add_observations(std::uint64_t since, pb::Report& report) const;

  const Plant* plant_;
  ProcessId self_;
  const Clock& clock_;
  MediaAccess& media_;
  const Io& io_;
  Channel channel_;
  Contacts contacts_;
  Activations activations_;
  std::vector<pb::GatewayReport> gateways_;
  SteadyTime gateways_read_;
  std::unordered_map<FlowId, SteadyTime> absent_since_;  // of its own flows

  std::vector<std::uint32_t> slots_;  // by destination: its position in the next three
  Blemishes blemishes_{*plant_, contacts_.clock().run()};
  std::optional<pb::Farewell> farewell_;
  LostFrames lost_frames_;
  Journal journal_;
  PhaseLog phases_{media_};
  Arrivals arrivals_{media_};
  ArmedSalvos armed_{media_, channel_};
  OpenSalvos open_{plant_, media_, channel_, std::bind_front(&Agent::crosspoint, this)};
  TwinWatch twins_{self_};
  std::vector<Line> lines_;
  std::vector<Crosspoint> crosspoints_;
  std::unordered_map<DestinationId, Changeover> changeovers_;  // of those with fallbacks
  std::vector<Reported> reported_;
  std::vector<std::uint32_t> to_refresh_;
  std::size_t needing_new_frame_ = 0;
  SteadyTime missed_at_;    // the latest of those
  SteadyTime reported_at_;  // the last report of one
  SteadyTime rested_at_;    // from the last report

  Pushes pushes_;
  std::size_t work_ = 0;  // in this turn
  std::ptrdiff_t awaiting_vouching_ = 0;
  bool wants_whole_ = false;

  SettingsByKey settings_;
  std::vector<FlowId> lent_;
  std::vector<FlowId> busy_;
  Together lent_together_;
  Groups others_groups_;
  AgentWatcher* watcher_ = nullptr;

  Era era_;
  std::uint64_t asked_epoch_ = 0;  // the latest that has asked for its holdings, to adopt them
  Headings headings_;
  NewFrames new_frames_;
  Revision revision_ = 0;
  std::uint64_t sitting_ = 0;                      // of that revision
  std::map<DestinationId, Revision> set_aside_;    // timelines that name what this edition lacks
  std::pair<Revision, std::uint64_t> understood_;  // the revision and sitting from before the first of those
  std::uint64_t report_number_ = 0;
  SteadyTime played_at_;            // the latest frame of any destination
  std::optional<PlantTime> dated_;  // when the last time was founded that had the registry's date
  PlantTime late_before_;           // a frame that was due before this, and is written at that time, is late
  bool locked_ = false;
  bool nothing_stored_ = false;

  TakeCounts takes_;
  std::uint64_t malformed_ = 0;
  std::uint64_t other_plant_ = 0;
};

}  // namespace fabric
