#include "registry/log/tenure.h"

#include "registry/log/parts.h"

namespace fabric::log {

std::string Tenure::mark() const {
  return encode(Seats{.origin = seats.origin, .voters = seats.voters, .before = seats.before});
}

std::optional<Tenure> last_tenure(const Stored& log, const NamesReader& reader) {
  std::optional<Seats> last;
  std::map<Replica, std::string> known;
  const auto note_seats = [&](std::string_view data) {
    std::optional<Seats> seats = decode_seats(data);
    if (!seats) return;
    for (const auto& [id, name] : seats->names) known[id] = name;
    last = std::move(seats);
  };
  const auto note_names = [&](const NamesReader::Names& names) {
    for (Replica id = 0; id < names.size(); ++id) {
      if (!names[id].empty()) known[id] = names[id];
    }
  };
  if (!log.snapshot.pieces.empty()) note_seats(log.snapshot.pieces.front());
  note_names(reader.in_snapshot(state_in(log.snapshot)));
  Parts parts;
  for (const Entry& entry : log.entries) {
    note_seats(*entry.data);
    if (const auto data = parts.add(*entry.data)) note_names(reader.in_entry(*data));
  }
  if (!last) return std::nullopt;
  Tenure tenure{.seats = std::move(*last)};
  for (const auto& [id, name] : known) {
    tenure.names.insert(name);
    if (tenure.seats.has(id)) tenure.seats.names.try_emplace(id, name);
  }
  return tenure;
}

}  // namespace fabric::log
