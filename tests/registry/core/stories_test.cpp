// Entries that are well formed, so that they get past `flaw_in`, in any order and about anything. The
// leader's checks are no excuse: what it saw may have changed by the time that an entry applies.
#include <gtest/gtest.h>

#include <random>

#include "control/codec.h"
#include "control/digest.h"
#include "registry/migration/migration.h"
#include "registry/state/heading.h"
#include "registry/state/soundness.h"

namespace fabric::registry {
namespace {

// The leader and the entries' rules all count on this.
std::string disagreement(const State& state) {
  std::set<std::pair<DestinationId, SalvoKey>> pending;
  const History::Records& records = state.history().records();
  for (std::size_t at = records.first(); at < records.end(); ++at) {
    const Record& record = *records[at];
    std::size_t closing = 0;
    for (const RouteResult& route : record.result.routes) {
      if (!is_pending(route.state) || is_edit(record.result.verb)) continue;
      const Take* take = route.destination < state.destinations()
                             ? state.timeline(route.destination).find(record.entry)
                             : nullptr;
      if (take == nullptr || take->key != record.key) return "no timeline has a take of " + record.result.id;
      if (take->closing != (route.state == TakeState::closing) ||
          take->closing != record.closed_by.contains(route.destination))
        return "only some say that a take is closing, of " + record.result.id;
      closing += take->closing ? 1 : 0;
      pending.emplace(route.destination, record.key);
    }
    if (closing != record.closed_by.size() || (closing > 0) != state.closing().contains(record.key))
      return "the list of closing takes is wrong, of " + record.result.id;
  }
  for (DestinationId id = 0; id < state.destinations(); ++id) {
    const auto& takes = state.timeline(id).takes;
    if (!std::ranges::is_sorted(takes, {}, &Take::place)) return "a timeline is out of order";
    for (const Take& take : takes) {
      if (pending.erase({id, take.key}) == 0 && state.history().record(take.key))
        return "a timeline has a take that its record does not wait for";
    }
  }
  return {};
}

class Story {
 public:
  explicit Story(std::uint64_t seed) : random_(seed), limits_{.records = seed % 2 == 0 ? 12U : 1000U} {
    apply([&](pb::Entry& entry) { restart_on_another_file(*entry.mutable_catalog()); });
  }

  const State& state() const { return state_; }
  int adopted_takes() const { return adopted_takes_; }
  int editions() const { return editions_; }

  void go_on() {
    now_ += one_in(60) ? -5s : 1ms * below(300);
    const std::uint32_t kind = below(100);
    if (kind < 2) return void(old_disk_ = pieces_of(state_.snapshot()));
    if (kind < 4) return state_.restore(pieces_of(state_.snapshot()));
    if (kind < 6) return recover();
    apply([&](pb::Entry& entry) {
      if (kind < 7) return restart_on_another_file(*entry.mutable_catalog());
      if (kind < 9) return edition(*entry.mutable_salvo());
      if (kind < 17) return adopt(*entry.mutable_adopt());
      if (kind < 25) return cancel(*entry.mutable_cancel());
      if (kind < 45) return amend(*entry.mutable_amend());
      if (kind < 60) return settle(*entry.mutable_settle());
      kind < 84 ? takes(*entry.mutable_salvo()) : lock(*entry.mutable_salvo());
    });
  }

 private:
  static constexpr std::uint32_t kSources = 3;
  static constexpr std::uint32_t kLevels = 2;

  std::uint32_t below(std::uint64_t limit) { return random_() % limit; }
  bool one_in(int count) { return below(count) == 0; }
  SalvoKey some_key() { return digest(std::to_string(ids_ - below(8))); }
  DestinationId some_destination() { return below(state_.destinations()); }
  bool is_present(DestinationId id) const { return !state_.timeline(id).base.empty(); }
  std::uint32_t some_state() { return below(static_cast<std::uint32_t>(kLastTakeState) + 1); }
  static FrameNumber frame_of(PlantTime time) { return first_frame_due(time, {50, 1}, 0ns); }

  void apply(const std::function<void(pb::Entry&)>& fill) {
    pb::Entry entry;
    entry.set_format(kStoredFormat);
    entry.set_made(epoch_ns(now_));
    fill(entry);
    ASSERT_EQ(flaw_in(entry, state_), "");
    const std::uint64_t catalog = state_.catalog_digest();
    state_.apply(entry);
    editions_ += entry.has_salvo() && state_.catalog_digest() != catalog ? 1 : 0;
  }

  SalvoResult begin(Verb verb) {
    return {.id = std::to_string(++ids_),
            .outcome = Outcome::accepted,
            .time = now_ + 1ms * below(3000),
            .asked = now_,
            .verb = verb,
            .require_all = one_in(2)};
  }

  void add_destination(pb::Catalog& catalog, const std::string& name) {
    pb::Catalog::Item& item = *catalog.add_destinations();
    item.set_name(name);
    item.set_node(below(2));
    for (FlowId flow = 0; flow < kLevels; ++flow) item.add_flows(encode_flow(flow));
  }

  void restart_on_another_file(pb::CatalogEntry& entry) {
    pb::Catalog catalog;
    for (const char* node : {"left", "right"}) catalog.add_processes(node);
    pb::Catalog::Shape& shape = *catalog.add_shapes();
    shape.set_rate_num(50);
    shape.set_rate_den(1);
    for (const char* level : {"video", "audio"}) shape.add_levels()->set_name(level);
    for (FlowId flow = 0; flow < kSources * kLevels; ++flow) {
      if (flow % kLevels == 0) catalog.add_sources()->set_name("cam" + std::to_string(flow));
      catalog.mutable_sources()->rbegin()->add_flows(encode_flow(flow));
    }
    for (int id = 0; id < 4; ++id) {
      if (id == 3 || !one_in(4)) add_destination(catalog, "mon" + std::to_string(id));
    }
    entry.set_catalog(catalog.SerializeAsString());
    entry.set_thorough(true);
  }

  // It removes a destination, or replaces it by another of its name.
  void edition(pb::SalvoEntry& entry) {
    pb::Catalog catalog;
    catalog.ParseFromString(state_.catalog().bytes());
    catalog.clear_digest();
    pb::Catalog::Item& removed = *catalog.mutable_destinations(static_cast<int>(some_destination()));
    const std::string name = removed.name();
    removed.Clear();
    removed.set_shape(catalog.shapes_size());
    pb::Catalog::Shape& bare = *catalog.add_shapes();
    bare.set_rate_num(50);
    bare.set_rate_den(1);
    if (!one_in(3)) add_destination(catalog, name.empty() ? "new" + std::to_string(ids_) : name);
    encode(begin(Verb::new_edition), *entry.mutable_result());
    encode(ask::NewEdition{"", catalog.SerializeAsString(), state_.catalog_digest(), {state_.revision()}},
           *entry.mutable_intent());
    entry.set_force(!one_in(4));
    entry.set_clears_settings(true);
    entry.set_binds_from(epoch_ns(now_));
  }

  // The log goes back to an old disk, and the nodes keep what they had.
  void recover() {
    if (old_disk_.empty()) return;
    at_nodes_.restore(pieces_of(state_.snapshot()));
    state_.restore(old_disk_);
    pb::Unadopted::Log end;
    end.set_revision(recovered_ = state_.revision());
    for (const std::string& node : state_.catalog().processes()) state_.await_adoption(node, end);
    if (one_in(3)) restore();
  }

  void restore() {
    pb::Unadopted::Restore restore;
    encode_heading({.result = begin(Verb::take)}, *restore.mutable_salvo());
    restore.set_overrides(one_in(2));
    std::vector<RouteRequest> routes;
    std::set<DestinationId> left;
    for (DestinationId id = 0; id < state_.destinations(); ++id) {
      if (!is_present(id)) continue;
      one_in(3) ? void(left.insert(id)) : routes.push_back({id, {kLevels * below(kSources), 1}});
    }
    state_.restore_routes(restore, routes, left);
  }

  void adopt(pb::AdoptEntry& entry) {
    const std::uint32_t node = below(2);
    entry.set_node(state_.catalog().processes(static_cast<int>(node)));
    entry.set_recovered(recovered_);
    entry.set_spares_resends(true);
    entry.set_redates_salvos(one_in(2));
    entry.set_dates_locks(!one_in(4));
    for (DestinationId id = 0; id < std::min(state_.destinations(), at_nodes_.destinations()); ++id) {
      const Timeline& held = at_nodes_.timeline(id);
      if (!is_present(id) || held.base.empty() || one_in(6) ||
          state_.catalog().destinations(static_cast<int>(id)).node() != node)
        continue;
      encode(id, held, *entry.add_timelines());
      if (one_in(8)) entry.add_relocked(id);
      for (const Take& take : held.takes) {
        const auto salvo = at_nodes_.history().record(take.key);
        if (!salvo || one_in(10)) continue;
        encode_heading(*salvo, *entry.add_salvos());
        list_needed(at_nodes_, *salvo, *entry.mutable_salvos()->rbegin());
        adopted_takes_ += state_.unadopted().contains(entry.node()) ? 1 : 0;
      }
    }
  }

  void takes(pb::SalvoEntry& entry) {
    SalvoResult result = begin(one_in(2) ? Verb::take : Verb::fire);
    if (one_in(8)) result.id = std::to_string(ids_ - below(8));  // a recovery may have lost that one
    entry.set_repair(one_in(12));
    for (DestinationId id = 0; id < state_.destinations(); ++id) {
      if (one_in(2) || !is_present(id)) continue;
      result.routes.push_back({.destination = id, .frame = frame_of(result.time), .locked = one_in(4)});
      for (std::uint32_t level = 0; level < kLevels; ++level)
        entry.add_flows(encode_flow(entry.repair() || one_in(4) ? kKeepFlow : kLevels * below(2) + level));
    }
    if (one_in(3)) result.routes.push_back({.name = "booth", .state = TakeState::relayed});
    entry.set_immediate(one_in(3));
    encode(result, *entry.mutable_result());
  }

  void lock(pb::SalvoEntry& entry) {
    SalvoResult result = begin(one_in(3) ? Verb::unlock : Verb::lock);
    if (one_in(16)) result.id = std::to_string(ids_ - below(8));
    for (DestinationId id = 0; id < state_.destinations(); ++id) {
      if (one_in(2) && is_present(id)) result.routes.push_back({.destination = id});
    }
    if (one_in(2)) {
      const char* name = one_in(4) ? "mon0" : "booth";  // a receiver may take a removed destination's name
      pb::ThirdPartyTarget& target = *entry.add_third_parties();
      target.set_route(result.routes.size());
      target.set_id("id");
      target.add_salvos(some_key());
      target.add_names(name);
      result.routes.push_back({.name = name});
    }
    encode(result, *entry.mutable_result());
    entry.mutable_intent()->set_verb(entry.result().verb());
    entry.set_binds_from(epoch_ns(now_ + 1ms * below(500)));
  }

  void cancel(pb::CancelEntry& entry) {
    entry.set_key(some_key());
    entry.set_near(one_in(2));
    if (!one_in(4)) return;
    entry.add_settings()->set_key("any");
    pb::CancelEntry::Level& level = *entry.add_levels();
    level.set_destination(some_destination());
    level.set_level(below(kLevels));
  }

  void amend(pb::AmendEntry& entry) {
    entry.set_key(some_key());
    entry.set_whole(one_in(2));
    for (int part = 0; part < 2; ++part) {
      const DestinationId id = some_destination();
      const std::uint32_t kind = below(6);
      if (kind == 0) entry.add_failed(id);
      if (kind == 1) entry.add_withdrawn(id);
      if (kind == 2) entry.add_stood(id);
      if (kind == 3) reschedule(entry, id);
      if (kind == 4) entry.add_undelivered()->set_name("booth");
      if (kind != 5) continue;
      pb::TakeReport& report = *entry.add_confirmed();
      report.set_destination(id);
      report.set_state(one_in(2) ? static_cast<std::uint32_t>(TakeState::cancelled) : some_state());
    }
    entry.set_stops_all(entry.rescheduled().empty() && one_in(2));
  }

  void reschedule(pb::AmendEntry& entry, DestinationId id) {
    const FrameNumber frame = frame_of(now_ + 1ms * below(500));
    const auto is_later = [&](const Take& take) { return take.key == entry.key() && take.place > frame; };
    entry.set_brought_forward(entry.rescheduled().empty() && one_in(2) &&
                              std::ranges::any_of(state_.timeline(id).takes, is_later));
    entry.add_rescheduled(id);
    entry.add_frames(frame.value);
  }

  void settle(pb::SettleEntry& entry) {
    const DestinationId id = some_destination();
    entry.set_trusts_from(one_in(2));
    entry.add_aired()->set_destination(id);
    entry.mutable_aired(0)->set_key(some_key());
    for (const Take& take : state_.timeline(id).takes) {
      if (one_in(2)) {
        entry.add_reported(entry.entries_size());
        entry.add_reports()->set_state(some_state());
      }
      entry.add_destinations(id);
      entry.add_entries(take.entry);
      if (one_in(2)) return;
    }
  }

  std::mt19937_64 random_;
  const HistoryLimits limits_;
  State state_{limits_};
  State at_nodes_{limits_};
  std::vector<std::string> old_disk_;
  Revision recovered_ = 0;
  std::uint64_t ids_ = 10;
  PlantTime now_{1000s};
  int adopted_takes_ = 0;
  int editions_ = 0;
};

TEST(Stories, AnyWellFormedEntryAppliesAndKeepsTheRecordAndTheTimelinesInStep) {
  int adopted_takes = 0;
  int editions = 0;
  for (std::uint64_t seed = 0; seed < 3000; ++seed) {
    Story story(seed);
    for (int step = 0; step < 200; ++step) {
      story.go_on();
      ASSERT_EQ(disagreement(story.state()), "") << "seed " << seed << ", step " << step;
    }
    adopted_takes += story.adopted_takes();
    editions += story.editions();
  }
  EXPECT_GT(adopted_takes, 10'000);
  EXPECT_GT(editions, 1000);
}

}  // namespace
}  // namespace fabric::registry
