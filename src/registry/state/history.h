// The salvos on record. Recent ones are kept whole. Older ones shrink to a stub, which still stops a resend.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <queue>
#include <set>
#include <span>

#include "control/timeline.h"
#include "registry/state/paged.h"

namespace fabric::registry {

struct Record {
  SalvoKey key = 0;
  std::uint64_t content = 0;  // a digest of the request
  Revision entry = 0;
  SalvoResult result;
  std::vector<SalvoKey> locks;                     // that stopped it, and say how that went
  std::map<DestinationId, std::string> closed_by;  // for each take that is closing, the cancel or lock
  bool closes_whole = false;                       // if one of those is withdrawn, so is every other take
  std::string
      cancelled_by;  // the cause, if it was cancelled whole and in time: for takes that are adopted later

  // If a forced recovery has numbered it afresh. Other replicas' as-run logs know it by this.
  Revision lost_entry = 0;
  Revision first_entry() const { return lost_entry != 0 ? lost_entry : entry; }

  // The history's own.
  std::uint64_t turn = 0;  // records shrink in this order
  bool aside = false;      // it waits, and so does not count against the limits
  bool cancelled = false;  // while aside: it counts only against others like it
};

// Whether the log says that some take of it played, or may have.
bool has_partly_aired(const SalvoResult& salvo);

// Whether a third party's device may already hold one of its takes.
bool is_handed_over(const SalvoResult& salvo, PlantTime now);

// Whether a node or a third party has yet to be done with one of its takes.
bool has_open_take(const SalvoResult& salvo);

struct Stub {
  SalvoKey key = 0;
  std::uint64_t content = 0;
  FrameNumber frame;
  bool accepted = false;
  bool cancelled = false;  // every take of it, before any cut
};

struct HistoryLimits {
  std::size_t records = 50'000;
  std::size_t routes = 250'000;  // in all the records
  std::size_t stubs = 500'000;
};

class History {
 public:
  using Records = Paged<std::shared_ptr<const Record>, 64>;
  using Stubs = Paged<Stub, 1024>;

  explicit History(HistoryLimits limits) : limits_(limits) {}

  std::shared_ptr<const Record> record(SalvoKey key) const;
  const Stub* stub(SalvoKey key) const;
  std::shared_ptr<const Record> last_of(std::string_view user) const;  // that was accepted with routes
  bool knows(SalvoKey key) const { return record(key) || stub(key) != nullptr; }

  // These routes of these salvos will soon be edited.
  void prefetch_for(std::span<const std::pair<SalvoKey, std::uint32_t>> routes) const;

  // Adds it, or replaces the one with its key. A snapshot may hold a salvo whose user has sent a later one.
  void put(Record record, bool may_be_last = true);
  Record* edit(SalvoKey key);      // null if there is none; its key and number of routes must stay
  void add_route(Record& edited);  // but for this
  void add(const Stub& stub);

  // The records that have been added or edited since `forget_touched`. Some may be listed twice.
  const std::vector<SalvoKey>& touched() const { return touched_; }
  void forget_touched() { touched_.clear(); }

  using Waits = std::function<bool(const Record&)>;

  // Shrinks the oldest records to fit the limits. One that `waits` is set aside.
  void trim(const Waits& waits);

  // A record that was aside counts again, as the newest.
  void release(Record& record);
  void release_some(SalvoKey from, const Waits& waits);  // for those that wait only for their time

  // Whether so much waits that no more should be scheduled.
  bool crowded() const { return aside_load_.exceeds(limits_, 2) || is_behind_; }

  std::set<SalvoKey> last_of_each_user() const;
  void note_last(const Record& record);  // unless it took nothing, or its user has sent a later one
  void forget_lasts() { last_by_user_.clear(); }

  const Records& records() const { return records_; }  // roughly from the oldest
  std::size_t ids() const { return records_.size() + stubs_.size(); }
  std::pair<Records, Stubs> freeze() { return {records_.freeze(), stubs_.freeze()}; }
  Records freeze_records() { return records_.freeze(); }

 private:
  // In many small parts, so that growing one never holds up a take.
  class Index {
   public:
    auto& part(SalvoKey key) { return parts_[key % parts_.size()]; }
    std::optional<std::size_t> find(SalvoKey key) const;

   private:
    std::array<boost::unordered_flat_map<SalvoKey, std::size_t>, 128> parts_;
  };

  struct Load {
    std::size_t records = 0;
    std::size_t routes = 0;

    static std::size_t of(const SalvoResult& salvo) { return salvo.routes.size() + salvo.routes_elsewhere; }
    void add(const Record& record) { ++records, routes += of(record.result); }
    void remove(const Record& record) { --records, routes -= of(record.result); }
    bool exceeds(const HistoryLimits& limits, std::size_t times = 1) const {
      return records > times * limits.records || routes > times * limits.routes;
    }
  };
  using Turn = std::pair<std::uint64_t, SalvoKey>;

  Load& load_of(const Record& record) {
    return record.aside ? aside_load_ : record.cancelled ? cancelled_load_ : load_;
  }
  void count(const Record& record);
  void trim_cancelled(std::uint64_t before);  // to their limits, and all with an earlier turn
  void shrink(const Record& record);

  HistoryLimits limits_;
  Records records_;
  Stubs stubs_;
  std::vector<SalvoKey> touched_;
  Index record_index_;
  Index stub_index_;
  using Turns = std::priority_queue<Turn, std::vector<Turn>, std::greater<>>;
  Turns turns_;  // of all but those aside or cancelled
  Turns cancelled_turns_;
  std::uint64_t last_turn_ = 0;
  std::set<SalvoKey> aside_;
  Load load_;
  bool is_behind_ = false;  // the last trim met too many that wait to set them all aside
  Load aside_load_;
  Load cancelled_load_;
  std::map<std::string, std::pair<Revision, SalvoKey>, std::less<>> last_by_user_;
};

}  // namespace fabric::registry
