#include "web/api/names.h"

#include <fmt/core.h>

#include "base/io/bytes.h"
#include "plant/channel_map.h"
#include "plant/names.h"
#include "plant/region.h"
#include "plant/text.h"
#include "web/api/json_text.h"
#include "web/api/router.h"

namespace fabric::api {
namespace {

template <class Endpoint>
std::string fixed_fields(const Endpoint& endpoint, const Plant& plant) {
  const Process& node = plant.processes[endpoint.node];
  std::string fields = fmt::format(R"("name":{},"node":{},"site":{})", quote(endpoint.name), quote(node.name),
                                   quote(node.site));
  if (plant.region) fields += ",\"region\":" + quote(region_of(plant, endpoint.node));
  if (!endpoint.label.empty() && endpoint.label != endpoint.name)
    fields += ",\"label\":" + quote(endpoint.label);
  return fields;
}

std::string whole_route_of(const Plant& plant, SourceId source) {
  JsonText whole;
  whole.open('{');
  for (const std::string& level : plant.source_levels.names(source))
    whole.key(level).text(plant.sources[source].name);
  return whole.close('}').take();
}

}  // namespace

std::string name_with_level(const Plant& plant, FlowId routed) {
  const std::string& level = plant.flows[routed].level;
  const std::string ending = level + channels_suffix(routed);
  std::string name = plant.source_of(routed).name + ':';
  while (plant.source_ids.contains(name + level) || plant.source_ids.contains(name + ending)) name += ':';
  return name + ending;
}

std::string_view without_colons(const Plant& plant, std::string_view start) {
  while (start.ends_with(':') && !plant.source_ids.contains(std::string(start))) start.remove_suffix(1);
  return start;
}

std::optional<std::uint32_t> NameIndex::find(std::string_view name) const {
  if (const auto* found = exact_.find(name); found != exact_.end()) return found->second;
  std::call_once(folded_made_, [&] {
    for (const auto& [exact, id] : exact_) {
      const std::string folded = fold_name(exact);
      if (folded != exact && (exact_.contains(folded) || !folded_.emplace(folded, id).second))
        folded_ambiguously_.emplace(folded, id);
    }
  });
  const std::string folded = fold_name(name);
  if (folded_ambiguously_.contains(folded)) return std::nullopt;
  for (const NameIds* ids : {&exact_, &std::as_const(folded_)}) {
    if (const auto* found = ids->find(folded); found != ids->end()) return found->second;
  }
  return std::nullopt;
}

std::vector<std::uint32_t> NameIndex::candidates(std::span<const std::string> patterns) const {
  const auto is_ascii = [](unsigned char c) { return c < 0x80; };
  std::call_once(sorted_made_, [&] {
    for (const auto& [name, id] : exact_)
      std::ranges::all_of(name, is_ascii) ? void(sorted_.emplace_back(fold_name(name), id))
                                          : unsorted_.push_back(id);
    std::ranges::sort(sorted_);
  });
  std::vector<std::uint32_t> ids = unsorted_;
  for (const std::string& pattern : patterns) {
    const std::string_view literal = std::string_view(pattern).substr(0, pattern.find_first_of("*?[\\"));
    const std::string start = fold_name({literal.begin(), std::ranges::find_if_not(literal, is_ascii)});
    for (auto each = std::ranges::lower_bound(sorted_, std::pair(start, 0U));
         each != sorted_.end() && each->first.starts_with(start); ++each)
      ids.push_back(each->second);
  }
  std::ranges::sort(ids);
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
  return ids;
}

void NameIndex::prefetch_for(std::size_t look_ups) const {
  constexpr std::size_t kEntriesForAMiss = 40;
  if (look_ups * kEntriesForAMiss >= exact_.size()) exact_.prefetch_all();
}

std::string NameIndex::unknown(std::string_view name, bool suggest) const {
  return suggest ? unknown_name(kind_, name, shortlist(name)) : unknown_name_message(kind_, name, "");
}

NameIndex::Letters NameIndex::letters_of(std::string_view name) {
  Letters letters{};
  for (const unsigned char c : name) ++letters[std::toupper(c) % letters.size()];
  return letters;
}

// The names made of most nearly the same letters. Edit distances to all of a large plant's would hold up the
// requests behind this one for milliseconds.
std::vector<std::string_view> NameIndex::shortlist(std::string_view name) const {
  constexpr std::size_t kLength = 256;
  std::call_once(letters_made_, [&] {
    letters_.reserve(exact_.size());
    for (const auto& [exact, id] : exact_) letters_.push_back(letters_of(exact));
  });
  const Letters wanted = letters_of(name);
  std::vector<std::pair<int, std::uint32_t>> ranked;
  ranked.reserve(letters_.size());
  for (const Letters& letters : letters_) {
    int difference = 0;
    for (std::size_t i = 0; i < wanted.size(); ++i) difference += std::abs(wanted[i] - letters[i]);
    ranked.emplace_back(difference, ranked.size());
  }
  const auto end = ranked.begin() + std::min(kLength, ranked.size());
  std::nth_element(ranked.begin(), end, ranked.end());
  std::vector<std::string_view> names;
  for (auto best = ranked.begin(); best != end; ++best) names.push_back(exact_.begin()[best->second].first);
  return names;
}

// The texts are made outside the lock, since a thread of low priority may be the one that makes them.
void TextsById::write(std::size_t number) const {
  std::string texts;
  decltype(Page::bounds) bounds{};
  for (std::size_t id = number * kPage, at = 1; id < size_ && at <= kPage; ++id, ++at)
    bounds[at] = texts.append(write_(id)).size();
  texts.shrink_to_fit();
  Page& page = pages_[number];
  const std::lock_guard lock(mutex_);
  if (page.written) return;
  page.texts = std::move(texts);
  page.bounds = bounds;
  page.written = true;
}

void TextsById::prefetch_all() const {
  for (const Page& page : pages_) {
    if (page.written.load(std::memory_order_acquire)) prefetch(page.texts.data(), page.texts.size());
  }
}

Names::Names(const Plant& plant, const NameIds& destinations, std::string_view kind)
    : plant_(plant),
      sources_(plant.region ? "source, or one that this region does not import," : "source",
               plant.source_ids),
      destinations_(kind, destinations),
      quoted_destinations_(plant.destinations.size(),
                           [&plant](DestinationId id) { return quote(plant.destinations[id].name); }),
      whole_routes_(plant.sources.size(), std::bind_front(whole_route_of, std::cref(plant))),
      quoted_sources_(plant.sources.size(), [&plant](SourceId id) { return quote(plant.sources[id].name); }),
      quoted_flows_(plant.flows.size(), [&plant](FlowId id) { return quote(name_with_level(plant, id)); }),
      source_fields_(plant.sources.size(),
                     [&plant](SourceId id) { return fixed_fields(plant.sources[id], plant); }),
      destination_fields_(plant.destinations.size(), [&plant](DestinationId id) {
        return fixed_fields(plant.destinations[id], plant);
      }) {
  // Neighbours mostly share their list of levels.
  for (SourceId id = 0; id < plant.sources.size(); ++id) {
    const std::vector<std::string>& levels = plant.source_levels.names(id);
    const bool as_last = id > 0 && &levels == &plant.source_levels.names(id - 1);
    source_levels_.push_back(as_last ? source_levels_.back() : list_of(levels));
  }
  for (DestinationId id = 0; id < plant.destinations.size(); ++id) {
    const std::span<const Level> levels = plant.destinations[id].levels;
    if (id > 0 && levels.data() == plant.destinations[id - 1].levels.data()) {
      destination_levels_.push_back(destination_levels_.back());
      continue;
    }
    std::vector<std::string> names;
    for (const Level& level : levels) names.push_back(level.name);
    destination_levels_.push_back(list_of(names));
  }
}

std::uint32_t Names::list_of(const std::vector<std::string>& levels) {
  const std::size_t at = std::ranges::find(level_lists_, levels) - level_lists_.begin();
  if (at == level_lists_.size()) level_lists_.push_back(levels);
  return at;
}

FlowId Names::flow_for(SourceId source, std::string_view level) const {
  return flow_for_level(plant_, source, level);
}

std::string_view Names::quoted_flow(FlowId flow, std::string_view level) const {
  const SourceId source = plant_.flow_sources[flow];
  return flow_for(source, level) == flow ? quoted_sources_[source] : quoted_flows_[flow];
}

std::string Names::routed_name(FlowId routed, std::string_view level) const {
  const std::string& source = plant_.source_of(routed).name;
  const std::string channels = channels_suffix(routed);
  // Another source may be called "cam@1".
  const bool is_plain = flow_for(plant_.flow_sources[routed], level) == whole_flow(routed) &&
                        (channels.empty() || !sources_.find(source + channels));
  return is_plain ? source + channels : name_with_level(plant_, routed);
}

void Names::prefetch_routes() const {
  prefetch(plant_.flow_sources.data(), plant_.flow_sources.size() * sizeof(SourceId));
  prefetch(source_levels_.data(), source_levels_.size() * sizeof(std::uint32_t));
  whole_routes_.prefetch_all();
  for (SourceId id = 0; id < source_levels_.size(); ++id) prefetch(plant_.source_levels.flows(id).data(), 1);
}

std::string_view Names::whole_route(DestinationId destination, std::span<const FlowId> flows) const {
  if (flows.empty() || flows.front() == kNoFlow) return {};
  const SourceId source = plant_.flow_sources[flows.front()];
  const bool whole = source_levels_[source] == destination_levels_[destination] &&
                     std::ranges::equal(flows, plant_.source_levels.flows(source));
  return whole ? whole_routes_[source] : std::string_view();
}

ProcessId process_named(const Plant& plant, const std::string& name) {
  const auto found = plant.process_ids.find(name);
  if (found == plant.process_ids.end())
    throw NotInPlant(unknown_name("process", name, plant.process_ids), 404);
  return found->second;
}

}  // namespace fabric::api
