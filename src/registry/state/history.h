// The salvos on record. Recent ones are kept whole. Older ones shrink to a stub, which still stops a resend.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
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
};

// Whether the log says that some take of it played, or may have.
bool has_partly_aired(const SalvoResult& salvo);

// Whether a third party's device may already hold one of its takes.
bool is_handed_over(const SalvoResult& salvo, PlantTime now);

struct Stub {
  SalvoKey key = 0;
  std::uint64_t content = 0;
  FrameNumber frame;
  bool accepted = false;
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
  void expect(std::span<const std::pair<SalvoKey, std::uint32_t>> routes) const;

  void put(Record record);     // adds it, or replaces the one with its key
  Record* edit(SalvoKey key);  // null if there is none; its key and number of routes must stay
  void add(const Stub& stub);

  // Shrinks the oldest records to fit the limits, but none that is still `pending`.
  void trim(const std::function<bool(const Record&)>& pending);

  // Whether pending records hold it so far over its limits that no more should be scheduled.
  bool crowded() const { return records_.size() > 2 * limits_.records || routes_ > 2 * limits_.routes; }

  const Records& records() const { return records_; }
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

  void append(std::shared_ptr<const Record> record);

  HistoryLimits limits_;
  Records records_;
  Stubs stubs_;
  Index record_index_;
  Index stub_index_;
  std::size_t routes_ = 0;
  std::map<std::string, std::pair<Revision, SalvoKey>, std::less<>> last_by_user_;
};

}  // namespace fabric::registry
