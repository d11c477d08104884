#include "registry/log/bequest.h"

#include "registry/log/parts.h"
#include "registry/log/tenure.h"

namespace fabric::log {
namespace {

std::optional<Seats> last_seats_in(const Stored& log, const NamesReader& names) {
  const std::optional<Tenure> tenure = last_tenure(log, names);
  return tenure ? std::optional(tenure->seats) : std::nullopt;
}

std::uint64_t lineage_of(const Stored& log, const LineageReader& reader) {
  std::uint64_t id = reader.in_snapshot(state_in(log.snapshot));
  Parts parts;
  for (auto entry = log.entries.begin(); id == 0 && entry != log.entries.end(); ++entry) {
    if (const auto data = parts.add(*entry->data)) id = reader.in_entry(*data);
  }
  return id;
}

LogEnd end_of(const Stored& log) {
  return {log.ballot.epoch, log.entries.empty() ? log.snapshot.term : log.entries.back().term,
          log.snapshot.index + log.entries.size()};
}

Batch batch_of_all(const Stored& log) {
  Batch batch{.seal = Batch::Seal{log.snapshot.index, log.snapshot.term, log.snapshot.pieces.size()},
              .first = log.snapshot.index + 1,
              .entries = log.entries};
  for (const std::string& piece : log.snapshot.pieces) batch.staged.push_back({batch.staged.size(), piece});
  return batch;
}

}  // namespace

std::vector<std::string> former_voters(Storage& disk, std::uint64_t origin, const NamesReader& reader) {
  const std::optional<Seats> seats = last_seats_in(disk.load(), reader);
  std::vector<std::string> names;
  if (!seats || seats->origin == origin || seats->names.size() < 2) return names;
  for (const auto& [id, name] : seats->names) names.push_back(name);
  return names;
}

bool bequeath(const std::map<std::string, Storage*>& disks, const std::string& heir,
              const LineageReader& reader, const NamesReader& names) {
  std::map<std::string, Stored> logs;
  for (const auto& [name, disk] : disks) logs[name] = disk->load();
  const std::uint64_t lineage = lineage_of(logs.at(heir), reader);
  std::erase_if(logs, [&](const auto& each) {
    return !each.second.damage.empty() || lineage_of(each.second, reader) != lineage;
  });
  if (!logs.contains(heir)) return false;
  const Stored* fullest = &logs.at(heir);
  Term term = 0;
  for (const auto& [name, log] : logs) {
    if (end_of(log) > end_of(*fullest)) fullest = &log;
    term = std::max(term, log.ballot.term + 1);
  }
  const std::optional<Seats> old = last_seats_in(*fullest, names);
  if (!old) return false;
  Seats next{
      .origin = old->origin, .before = old->changing() ? old->before : old->voters, .names = old->names};
  for (const auto& [id, name] : next.names) {
    if (name == heir) next.voters = {id};
  }
  const auto is_here = [&](Replica id) {
    return next.names.contains(id) && logs.contains(next.names.at(id));
  };
  // A change that is under way must be this one, cut short.
  if (next.voters.empty() || !old->most(is_here) || (old->changing() && old->voters != next.voters))
    return false;

  Batch batch = batch_of_all(*fullest);
  batch.ballot = {fullest->ballot.epoch, term};
  const auto write_to = [&](const std::string& name) {
    batch.set_aside = logs.at(name).ballot.epoch != fullest->ballot.epoch;
    disks.at(name)->write(batch);
  };
  batch.entries.push_back({term, std::make_shared<const std::string>(encode(next))});
  for (const auto& [name, log] : logs) {
    if (name != heir) write_to(name);
  }
  next.before.clear();
  next.names = {{next.voters.front(), heir}};
  batch.entries.push_back({term, std::make_shared<const std::string>(encode(next))});
  write_to(heir);
  return true;
}

}  // namespace fabric::log
