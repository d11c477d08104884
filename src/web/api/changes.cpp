#include "web/api/changes.h"

#include <fmt/format.h>

#include "control/timing.h"
#include "web/api/operations_json.h"

namespace fabric::api {
namespace {

using Records = registry::History::Records;

constexpr std::size_t kSalvosAtFirst = 50;

bool holds(const Records& records, std::size_t at, const std::shared_ptr<const registry::Record>& record) {
  return at >= records.first() && at < records.end() && records[at] == record;
}

// Until its time comes, a row changes only with its record, or with the timeline of its only route.
bool waits_as_before(const StatusSnapshot& status, const registry::Timelines& before,
                     const SalvoResult& salvo) {
  if (salvo.time <= status.time() + timing::kContact) return false;
  const registry::Timelines& now = status.contents().timelines;
  const DestinationId id = salvo.routes.size() == 1 ? salvo.routes[0].destination : kNoDestination;
  return now.size() == before.size() && (id >= now.size() || now[id] == before[id]);
}

template <class Rows>
std::string list_event(std::string_view name, const Rows& all) {
  std::vector<std::string_view> rows(all.begin(), all.end());
  std::erase(rows, "");  // of what has been removed from the plant
  return rows.empty() ? "" : event_text(name, fmt::format("[{}]", fmt::join(rows, ",")));
}

template <class Write>
std::string advance_rows(std::string_view name, std::vector<std::string>& rows, std::size_t count,
                         Write write) {
  rows.resize(count);
  std::vector<std::string_view> changed;
  for (std::uint32_t id = 0; id < count; ++id) {
    JsonText json;
    write(json, id);
    if (std::string row = json.take(); row != rows[id]) changed.emplace_back(rows[id] = std::move(row));
  }
  return list_event(name, changed);
}

std::string salvo_row(const Names& names, const StatusSnapshot& status, const registry::Record& salvo) {
  JsonText json;
  return write_summary(json.open('{'), names, status, salvo).close('}').take();
}

std::string library_event(const registry::Library& library) {
  JsonText json;
  return event_text("saved", write_library(json, library, false).take());
}

}  // namespace

std::string event_text(std::string_view name, std::string_view data) {
  return fmt::format("event: {}\ndata: {}\n\n", name, data);
}

std::string Changes::advance(const StatusSnapshot& status) {
  const Names& names = *names_;
  const Plant& plant = names.plant();
  const auto guests = status.third_parties();
  const std::size_t own = plant.destinations.size();
  std::string text =
      advance_rows("destinations", destinations_, own + guests.size(), [&](JsonText& json, DestinationId id) {
        if (id >= own) write_third_party(json, guests[id - own]);
        if (id < own && !plant.destinations[id].removed)
          write_destination(json, names, id, status.destination(id));
      });
  text += advance_rows("sources", sources_, plant.sources.size(), [&](JsonText& json, SourceId id) {
    if (!plant.sources[id].removed) write_source(json, names, id, status);
  });
  text += advance_rows("nodes", nodes_, plant.processes.size(), [&](JsonText& json, ProcessId id) {
    if (!plant.processes[id].removed && !plant.processes[id].remote) write_process(json, plant, id, status);
  });
  text += advance_salvos(status);
  observations_ = status.contents().observations;
  if (std::exchange(library_, status.contents().library) != status.contents().library)
    text += library_event(*library_);

  // No event removes a row, so when a third-party receiver has gone, subscribers start again.
  std::set<std::string> guest_names;
  for (const ThirdParty& guest : guests) guest_names.insert(guest.name);
  const auto before = std::exchange(guests_, std::move(guest_names));
  return std::ranges::includes(guests_, before) ? text : everything(status);
}

std::string Changes::advance_reported(const StatusSnapshot& status) {
  if (!records_) return {};
  const registry::Observations before = std::exchange(observations_, status.contents().observations);
  std::vector<std::string_view> changed;
  for (DestinationId id = 0; id < before.size(); ++id) {
    if (before[id] == observations_[id]) continue;
    JsonText json;
    write_destination(json, *names_, id, status.destination(id));
    if (std::string row = json.take(); row != destinations_[id])
      changed.emplace_back(destinations_[id] = std::move(row));
  }
  return list_event("destinations", changed);
}

// A record that is edited is a new object, though its row may be the same.
std::string Changes::advance_salvos(const StatusSnapshot& status) {
  const Records& records = status.contents().records;
  const bool first = !records_;
  const Records before = std::exchange(records_, records).value_or(records);
  std::map<SalvoKey, const registry::Record*> displaced;
  for (std::size_t at = before.first(); at < before.end(); ++at) {
    if (!holds(records, at, before[at])) displaced[before[at]->key] = before[at].get();
  }
  const registry::Timelines timelines = std::exchange(timelines_, status.contents().timelines);
  auto was_open = std::exchange(open_, {});
  std::vector<std::string> changed;
  for (std::size_t at = records.first(); at < records.end(); ++at) {
    const registry::Record& salvo = *records[at];
    const auto sent = was_open.find(salvo.key);
    if (!first && holds(before, at, records[at])) {
      if (sent == was_open.end()) continue;
      if (waits_as_before(status, timelines, salvo.result)) {
        open_.insert(was_open.extract(sent));
        continue;
      }
    }
    const bool open =
        !is_edit(salvo.result.verb) &&
        (std::ranges::any_of(salvo.result.routes, is_pending, &RouteResult::state) || is_open(status, salvo));
    if (first && !open) continue;
    std::string row = salvo_row(*names_, status, salvo);
    const auto old = displaced.find(salvo.key);
    const bool same = sent != was_open.end()
                          ? sent->second == row
                          : old != displaced.end() && salvo_row(*names_, status, *old->second) == row;
    if (!same) changed.push_back(row);
    if (open) open_[salvo.key] = std::move(row);
  }
  return list_event("salvos", changed);
}

std::string Changes::everything(const StatusSnapshot& status) const {
  const Records& records = status.contents().records;
  std::vector<std::string> salvos;
  for (std::size_t at = records.first(); at < records.end(); ++at) {
    if (at + kSalvosAtFirst >= records.end() || open_.contains(records[at]->key))
      salvos.push_back(salvo_row(*names_, status, *records[at]));
  }
  return event_text("reset", "{}") + list_event("destinations", destinations_) +
         list_event("sources", sources_) + list_event("nodes", nodes_) + list_event("salvos", salvos) +
         library_event(*library_);
}

}  // namespace fabric::api
