#include "registry/log/seats.h"

#include "registry/log/peer.pb.h"

namespace fabric::log {

void encode(const LogEnd& end, pb::LogEnd& out) {
  out.set_epoch(end.epoch);
  out.set_term(end.term);
  out.set_index(end.index);
}

LogEnd decode(const pb::LogEnd& end) { return {end.epoch(), end.term(), end.index()}; }

std::string encode(const Seats& seats) {
  pb::Seats out;
  out.set_origin(seats.origin);
  out.mutable_voters()->Assign(seats.voters.begin(), seats.voters.end());
  out.mutable_before()->Assign(seats.before.begin(), seats.before.end());
  out.set_committed(seats.committed);
  out.mutable_unearned()->Assign(seats.unearned.begin(), seats.unearned.end());
  if (seats.replaced) encode(*seats.replaced, *out.mutable_replaced());
  for (const auto& [id, name] : seats.names) {
    pb::Seats::Name& named = *out.add_names();
    named.set_replica(id);
    named.set_name(name);
  }
  return '\0' + out.SerializeAsString();
}

std::optional<Seats> decode_seats(std::string_view data) {
  pb::Seats in;
  if (data.empty() || !is_own(data) || !in.ParseFromString(std::string(data.substr(1))) ||
      in.voters().empty())
    return std::nullopt;
  std::map<Replica, std::string> names;
  for (const pb::Seats::Name& named : in.names()) names[named.replica()] = named.name();
  return Seats{in.origin(),
               {in.voters().begin(), in.voters().end()},
               {in.before().begin(), in.before().end()},
               in.committed(),
               {in.unearned().begin(), in.unearned().end()},
               in.has_replaced() ? std::optional(decode(in.replaced())) : std::nullopt,
               std::move(names)};
}

std::span<const std::string> state_in(const Snapshot& snapshot) {
  const bool seated = !snapshot.pieces.empty() && decode_seats(snapshot.pieces.front());
  return std::span(snapshot.pieces).subspan(seated ? 1 : 0);
}

}  // namespace fabric::log
