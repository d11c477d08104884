// What a node tells the replicas.
#include <boost/container/static_vector.hpp>

#include "control/codec.h"
#include "control/timing.h"
#include "node/agent/agent.h"

namespace fabric {
namespace {

// On a node with no CPU time, hurried reports are at least this far apart.
constexpr Nanos kRestWhenStrained = timing::kReportPeriod / 2;

// Its latest frame's mark and its count of lost ones change with every report, and its status with neither.
bool is_degraded_alike(const Observation& was, const Observation& is) {
  const auto is_degraded = [](const Observation& seen) {
    return seen.losses.frames > 0 && !seen.losses.unbroken;
  };
  const bool is_aligned_alike =
      (was.alignment == is.alignment && is.within_us <= was.within_us) || was.alignment == Alignment::none;
  return is_aligned_alike && was.unsent == is.unsent && was.carriers == is.carriers && is_degraded(was) &&
         is_degraded(is) && was.active == is.active && was.standin == is.standin &&
         is.protection >= was.protection && is.losses.frames < 2 * was.losses.frames;
}

}  // namespace

// Returns when the next is due.
LocalTime Agent::send_reports(LocalTime now) {
  constexpr Nanos kRestPerTake = 2us;  // so that long reports take about a tenth of its time at most
  std::optional<pb::Report> common;
  google::protobuf::RepeatedPtrField<pb::TakeReport> takes;  // lent to each message, since they may be many
  const LocalTime next = contacts_.poll(now, [&](const Contacts::Replica& replica, pb::Control& message) {
    if (farewell_) {
      *message.mutable_farewell() = *farewell_;
      return channel_.send(replica.id, message);
    }
    pb::Report& report = *message.mutable_report();
    if (!common) {
      common = survey(now);
      takes.Swap(common->mutable_takes());
      rested_at_ = contacts_.clock().now() + kRestPerTake * takes.size();
      if (media_.own_strain() >= Strain::saturated) rested_at_ += kRestWhenStrained;
    }
    report.MergeFrom(*common);
    add_observations(replica.report_number, report);
    blemishes_.report(replica.id, replica.report_number, report);
    arrivals_.report(replica.report_number, report);
    phases_.report(replica.report_number, report);
    takes.Swap(report.mutable_takes());
    channel_.send(replica.id, message);
    takes.Swap(report.mutable_takes());
    if (needing_new_frame_ > 0) reported_at_ = contacts_.clock().now();
  });
  if (!common || needing_new_frame_ == 0 || !has_lease(now)) return next;
  const Nanos pause = std::max(timing::kMissRepeat, (contacts_.clock().now() - missed_at_) / 2);
  hurry_report(contacts_.clock().now() + pause);
  return std::min(next, now + pause);
}

void Agent::send_holdings(ProcessId to, const pb::AskHoldings& asked) {
  asked_epoch_ = std::max(asked_epoch_, asked.epoch());
  pb::Control message;
  pb::Holdings& holdings = *message.mutable_holdings();
  if (asked.edition()) holdings.set_edition(plant_->edition.record);
  encode(era_, *holdings.mutable_era());
  holdings.set_revision(revision_);
  holdings.set_sitting(sitting_);
  holdings.set_asked_epoch(asked_epoch_);
  for (const auto& [key, setting] : settings_) *holdings.add_settings() = *setting;
  for (const Crosspoint& each : crosspoints_) {
    if (each.active() != nullptr) encode(each.id(), each.timeline(), *holdings.add_timelines());
  }
  if (const UsersPtr users = contacts_.users()->get()) *holdings.mutable_users() = *users;
  headings_.write(crosspoints_, settings_, *holdings.mutable_salvos());
  if (revision_ > 0 && journal_.recalled().has_position()) {  // it has yet to start on them
    *holdings.mutable_timelines() = journal_.recalled().timelines();
    *holdings.mutable_salvos() = journal_.recalled().salvos();
  }
  new_frames_.write(*holdings.mutable_new_frames());
  channel_.send(to, message);
}

void Agent::report_gateways(std::vector<pb::GatewayReport> reports) {
  gateways_ = std::move(reports);
  gateways_read_ = contacts_.clock().now();
}

void Agent::count_destinations(const EachCounterSink& sink) const {
  for (std::size_t slot = 0; slot < reported_.size(); ++slot)
    sink("frames_lost", crosspoints_[slot].id(), reported_[slot].frames_lost);
  for (const auto& [id, changeover] : changeovers_) {
    sink("fallbacks_taken", id, changeover.times_taken());
    sink("frames_on_fallback", id, changeover.frames_played());
  }
}

// The part of a report that is the same for every replica.
pb::Report Agent::survey(LocalTime now) {
  pb::Report report;
  report.set_number(++report_number_);
  report.set_locked(locked_);
  report.set_cpu_percent(static_cast<std::uint32_t>(100 * media_.cpu_share()));
  report.set_open_for(contacts_.open_for(io_, activations_.oldest()).count());
  encode(era_, *report.mutable_era());
  report.set_revision(revision_);
  report.set_sitting(sitting_);
  if (revision_ == 0 && journal_.recalled().has_position())
    *report.mutable_journaled() = journal_.recalled().position();
  report.set_taking_in(taking_in());
  report.set_wants_whole(wants_whole_);
  report.set_asked_epoch(asked_epoch_);
  report.set_flows(plant_->flows.size());
  report.set_links(plant_->links.size());
  report.set_destinations(slots_.size());
  for (const auto& [id, revision] : set_aside_) {
    pb::Stray& stray = *report.add_set_aside();
    stray.set_destination(id);
    stray.set_revision(is_mine(id) ? crosspoint(id).timeline().revision : 0);
  }
  for (const pb::GatewayReport& gateway : gateways_)
    (*report.add_gateways() = gateway)
        .set_age(gateway.age() + (contacts_.clock().now() - gateways_read_).count());
  if (!locked_) return report;

  const PlantTime time = clock_.plant_time(now);
  report.set_clock_bound(clock_.bound(now).count());
  for (const Plane plane : kPlanes) report.add_plane_bounds(clock_.bound_by(now, plane).count());
  report.set_write_ahead(media_.write_ahead().count());
  report.set_decided_through(epoch_ns(time));
  PlantTime told = time;
  for (std::size_t slot = 0; slot < lines_.size(); ++slot) {
    crosspoints_[slot].report(report);
    if (const Line& line = lines_[slot]; line.has_changeover && line.route != nullptr)
      changeovers_.at(crosspoints_[slot].id()).list_awaited(*line.route, report);
    if (const Line& line = lines_[slot]; line.mark != Mark::no_routes_yet) {
      // After a stall, it cannot tell what was skipped until it writes the next frame.
      told = std::min(told, due_at(plant_->destinations[crosspoints_[slot].id()], line.last_frame + 1));
    } else if (line.route != nullptr) {
      // A start with no frame is still to come, though the observation already has its route.
      report.add_starts()->set_destination(crosspoints_[slot].id());
    }
    Reported& reported = reported_[slot];
    if (std::exchange(reported.last_frame, lines_[slot].last_frame) != lines_[slot].last_frame)
      reported.advanced = played_at_;
    Observation observation = observe(slot, time);
    if (observation == reported.observation) continue;
    if (media_.own_strain() >= Strain::saturated && is_degraded_alike(reported.observation, observation))
      continue;
    reported.observation = std::move(observation);
    reported.changed = report_number_;
  }
  report.set_told_through(dated_ ? epoch_ns(told) : 0);
  blemishes_.survey(time, report_number_, [this](DestinationId id) { return lines_[slots_[id]].last_frame; });
  blemishes_.forget(time);
  phases_.survey(time, report_number_);
  arrivals_.survey(time, report_number_);
  for (pb::TakeReport& take : *report.mutable_takes()) {
    if (take.has_miss()) arrivals_.explain(time, take);
  }
  auto& awaited = *report.mutable_awaited_flows();
  std::ranges::sort(awaited);
  awaited.erase(std::unique(awaited.begin(), awaited.end()), awaited.end());
  for (FlowId flow : plant_->processes[self_].flows) {
    if (media_.capturing(flow)) {
      absent_since_.erase(flow);
    } else {
      const SteadyTime since = absent_since_.try_emplace(flow, contacts_.clock().now()).first->second;
      report.add_absent_flows(flow);
      report.add_absent_for((contacts_.clock().now() - since) / timing::kReportPeriod);
    }
    if (const std::int64_t trouble = media_.input_trouble(flow).packed(); trouble != 0)
      (*report.mutable_input_troubles())[flow] = trouble;
    if (media_.input_unprotected(flow)) report.add_unprotected_flows(flow);
  }
  media_.report_contents(report);
  return report;
}

// The black that an output starts with is no loss. `line.last_frame` is still the frame before this one.
void Agent::note_losses(const Line& line, const OutputFrame& frame, bool late) {
  const bool skipped = line.last_frame != FrameNumber{} && frame.frame > line.last_frame + 1;
  // The as-run log leaves out frames that have no route, but a twin that is silent has one.
  OutputFrame routed = frame;
  boost::container::static_vector<OutputLevel, kMaxLevels> levels;
  if (line.has_twin && line.mark == Mark::no_routes_yet && line.route != nullptr) {
    for (const FlowId flow : *line.route) levels.push_back({whole_flow(flow), line.mark});
    routed.levels = {levels.data(), levels.size()};
  }
  if (skipped) blemishes_.note_skipped(routed, line.route, line.last_frame + 1);
  if (frame.fallback != 0 && line.mark == Mark::none) {
    blemishes_.note_covered(frame, *line.route, changeovers_.at(frame.destination).standin());
  } else if (line.mark != Mark::none) {
    blemishes_.note(routed, line.route, line.mark, line.marked_level);
  }
  if (!line.has_played) return;
  reported_[slots_[frame.destination]].frames_lost +=
      (skipped ? frame.frame - line.last_frame - 1 : 0) + (late || line.mark != Mark::none ? 1 : 0);
  if (skipped) lost_frames_.note(frame.destination, line.last_frame + 1, frame.frame, Mark::none, 0);
  if (line.mark != Mark::none) {
    lost_frames_.note(frame.destination, frame.frame, frame.frame + 1, line.mark, line.marked_level);
  } else if (frame.fallback != 0) {  // so that one which keeps falling back is not live in between
    const Standin& standin = changeovers_.at(frame.destination).standin();
    lost_frames_.note(frame.destination, frame.frame, frame.frame + 1, standin.cause, standin.level);
  } else if (late) {
    lost_frames_.note_late(frame.destination, frame.frame);
  }
}

// While `plant_` still has the destination.
void Agent::note_removal(LocalTime now, std::size_t slot) {
  const Line& line = lines_[slot];
  if (line.route == nullptr || line.mark == Mark::no_routes_yet) return;
  const DestinationId id = crosspoints_[slot].id();
  const PlantTime time =
      clock_.locked() ? clock_.plant_time(now) : due_at(plant_->destinations[id], line.last_frame);
  blemishes_.note_stop(id, Flows(line.route->begin(), line.route->end()), line.last_frame, time);
}

void Agent::leave(LocalTime now, const Plant& edition) {
  for (std::size_t slot = 0; slot < lines_.size(); ++slot) note_removal(now, slot);
  farewell_.emplace().set_node(plant_->processes[self_].name);
  pb::Report& report = *farewell_->mutable_report() = survey(now);
  blemishes_.report(self_, 0, report, true);
  contacts_.clock().issue(*report.mutable_sent());
  report.set_edition(edition.edition.number());
  report.set_told_through(dated_ && !report.stops().empty() ? report.stops().rbegin()->stopped() : 0);
}

Observation Agent::observe(std::size_t slot, PlantTime now) {
  const Line& line = lines_[slot];
  if (line.route == nullptr) return {};
  const DestinationId destination = crosspoints_[slot].id();
  Observation seen{.active = Flows(line.route->begin(), line.route->end()),
                   .mark = line.mark,
                   .marked_level = line.mark == Mark::none ? std::uint8_t{0} : line.marked_level,
                   .alignment = line.alignment,
                   .losses = lost_frames_.review(destination, plant_->destinations[destination].rate,
                                                 line.last_frame, media_.own_strain() == Strain::swamped),
                   .within_us = line.within_us};
  if (line.has_changeover && changeovers_.at(destination).standin().rank != 0)
    seen.standin = changeovers_.at(destination).standin();
  // A clock that has gone back holds up the output, and makes its last frame look new.
  const Nanos oldest = timing::frame_age(plant_->destinations[destination].rate);
  if (due_at(plant_->destinations[destination], line.last_frame) < now - oldest ||
      contacts_.clock().now() - reported_[slot].advanced > oldest) {
    seen.mark = Mark::missing;
    seen.losses = {};
  }
  // That it is shed says more than what it lost before.
  if (seen.mark == Mark::shed)
    return {.active = std::move(seen.active), .mark = seen.mark, .marked_level = seen.marked_level};
  std::optional<Protection> weakest;
  for (FlowId flow : seen.on_air()) {
    if (!is_flow(flow)) continue;
    weakest = std::min(weakest.value_or(Protection::both), media_.protection(destination, whole_flow(flow)));
    for (const Plane plane : kPlanes) {
      std::uint8_t& spells = seen.loss_spells[static_cast<int>(plane)];
      if (plant_->destinations[destination].planes.has(plane))
        spells = std::max<std::size_t>(spells, media_.loss_spells(whole_flow(flow), plane));
    }
  }
  // Clocks that the two planes do not prove together, neither would alone.
  const auto is_for_clocks = [](Mark mark) {
    return mark == Mark::clock_unconfirmed || mark == Mark::clock_bound;
  };
  const bool unproven = is_for_clocks(line.mark) || is_for_clocks(seen.losses.mark);
  if (weakest == Protection::both &&
      (unproven || media_.has_unfit_plane(destination, {seen.on_air().data(), seen.on_air().size()})))
    weakest = Protection::single;
  const Protection sent = media_.legs_sent(destination);
  seen.protection = std::min(weakest.value_or(Protection::none), sent);
  seen.unsent = sent == Protection::none;
  seen.carriers = carriers(slot, seen);
  // What a node loses by trying to take two planes says nothing against one.
  if (media_.own_strain() == Strain::overloaded) lost_frames_.forget_lack(destination);
  // A plane is charged only with a packet that came some other way. But if all that come together do not make
  // the frames, no plane would alone.
  if (is_lack_of_media(line.mark) ||
      (seen.losses.frames > 0 && seen.standin.rank == 0 &&
       lost_frames_.lacks_media(destination, plant_->destinations[destination].rate, line.last_frame)))
    seen.protection = Protection::none;
  return seen;
}

// A flow that is missing altogether says nothing of either plane. And after a take, one may lag for a moment.
PlaneSet Agent::carriers(std::size_t slot, const Observation& seen) {
  constexpr Nanos kSettling = 2 * timing::kReportPeriod;
  PlaneSet now;
  for (const FlowId flow : seen.active) {
    if (!is_flow(flow) || seen.protection == Protection::both) continue;
    const PlaneSet by = media_.carriers(crosspoints_[slot].id(), whole_flow(flow));
    if (by.red || by.blue || seen.mark == Mark::none) now = {now.red && by.red, now.blue && by.blue};
  }
  const auto lately = [&](Plane plane) {
    SteadyTime& carried = reported_[slot].carried[static_cast<int>(plane)];
    if (now.has(plane)) carried = contacts_.clock().now();
    return contacts_.clock().now() - carried <= kSettling;
  };
  return {lately(Plane::red), lately(Plane::blue)};
}

void Agent::add_observations(std::uint64_t since, pb::Report& report) const {
  report.set_since(since);
  for (std::size_t slot = 0; slot < reported_.size(); ++slot) {
    if (since != 0 && reported_[slot].changed <= since) continue;
    const Observation& seen = reported_[slot].observation;
    pb::Observation& out = *report.add_observations();
    out.set_destination(crosspoints_[slot].id());
    append_flows(*out.mutable_active(), seen.active);
    if (seen.standin.rank != 0) encode(seen.standin, *out.mutable_standin());
    out.set_mark(static_cast<std::uint32_t>(seen.mark));
    out.set_marked_level(seen.marked_level);
    out.set_alignment(static_cast<std::uint32_t>(seen.alignment));
    out.set_protection(static_cast<std::uint32_t>(seen.protection));
    out.set_lost_frames(seen.losses.frames);
    out.set_lost_mark(static_cast<std::uint32_t>(seen.losses.mark));
    out.set_lost_level(seen.losses.level);
    out.set_lost_unbroken(seen.losses.unbroken);
    out.set_unsent(seen.unsent);
    out.set_within_us(seen.within_us);
    out.set_red_fails(!seen.carriers.red);
    out.set_blue_fails(!seen.carriers.blue);
    out.set_red_loss_spells(seen.loss_spells[static_cast<int>(Plane::red)]);
    out.set_blue_loss_spells(seen.loss_spells[static_cast<int>(Plane::blue)]);
  }
}

}  // namespace fabric
