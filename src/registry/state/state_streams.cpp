// A route to a spare input that has no stream yet, such as a first route to a "*" source, means the first
// that it is given.
#include "control/codec.h"
#include "control/input_stream.h"
#include "registry/state/state.h"

namespace fabric::registry {

TagsByFlow by_flow(const TagsByKey& inputs, const Catalog& catalog) {
  std::set<std::string_view> sources;
  for (const auto& [key, tag] : inputs) {
    if (tag != kUntagged) sources.insert(setting_key::owner(key));
  }
  TagsByFlow streams;
  for (int id = 0; !sources.empty() && id < catalog.sources_size(); ++id) {
    const pb::Catalog::Item& source = catalog.sources(id);
    for (int level = 0; sources.contains(source.name()) && level < source.flows_size(); ++level) {
      const std::string& name = catalog.shapes(static_cast<int>(source.shape())).levels(level).name();
      const auto input = inputs.find(setting_key::input(source.name(), name));
      if (input != inputs.end() && input->second != kUntagged)
        streams[decode_flow(source.flows(level))] = input->second;
    }
  }
  return streams;
}

bool fill_in(StreamTags& tags, const Flows& flows, const TagsByFlow& streams) {
  bool any = false;
  for (std::size_t level = 0; level < flows.size(); ++level) {
    const auto stream = streams.find(whole_flow(flows[level]));
    if (stream == streams.end() || tags[level] != kUntagged) continue;
    tags.set(level, stream->second);
    any = true;
  }
  return any;
}

TagsByKey State::input_tags() const {
  TagsByKey inputs;
  for (const SettingPtr& setting : settings_.all()) {
    if (is_input(*setting)) inputs[setting->key()] = tag_of(setting);
  }
  return inputs;
}

void State::tag_routes(const TagsByKey& inputs, Changed& changed) {
  const TagsByFlow streams = by_flow(inputs, catalog());
  if (streams.empty()) return;
  const auto has_one = [&](const Flows& flows) {
    return std::ranges::any_of(flows, [&](FlowId flow) { return streams.contains(whole_flow(flow)); });
  };
  for (DestinationId id = 0; id < schedule_.size(); ++id) {
    const Timeline& held = schedule_[id];
    if (!has_one(held.base) && !has_one(held.before_last) &&
        std::ranges::none_of(held.takes, has_one, &Take::flows))
      continue;
    schedule_.edit(id, [&](Timeline& timeline) {
      fill_in(timeline.tags_before_last, timeline.before_last, streams);
      bool is_news = fill_in(timeline.tags, timeline.base, streams);
      for (Take& take : timeline.takes) is_news = fill_in(take.tags, take.flows, streams) || is_news;
      if (!is_news) return;
      timeline.revision = revision_;
      changed.push_back(id);
    });
  }
  std::ranges::sort(changed);
  changed.erase(std::unique(changed.begin(), changed.end()), changed.end());
}

}  // namespace fabric::registry
