#include "registry/migration/name_streams.h"

#include "control/codec.h"
#include "control/digest.h"
#include "control/input_stream.h"
#include "registry/state/format_error.h"
#include "registry/state/input_flows.h"

namespace fabric::registry {
namespace {

using Inputs = std::vector<const pb::Setting*>;

// An entry of the log, as earlier releases compared it with an input.
struct Moment {
  Revision entry = 0;
  std::int64_t asked = 0;
  std::int64_t time = 0;
};

// The rule of 0.6.0. A restore renumbered entries, and an input bore the time of the cut that it was set for.
// If it came later and was asked for well before that entry was, the time had gone back.
bool came_after(const pb::Setting& input, const Moment& moment) {
  constexpr Nanos kRequestLife = 2500ms;
  const pb::Setting::Value& value = input.values(0);
  return input.revision() > moment.entry &&
         (value.time() > moment.time ||
          (value.entry() == input.revision() && value.asked() < moment.asked - kRequestLife.count()));
}

void tag(const WireFlows& flows, const TagsByFlow& streams, WireTags& out) {
  StreamTags tags;
  fill_in(tags, decode_flows(flows), streams);
  encode(tags, out);
}

void tag_undo(pb::Unsent& unsent, const Moment& salvo, const TagsByFlow& streams,
              const std::map<FlowId, const pb::Setting*>& inputs) {
  StreamTags tags;
  const Flows flows = decode_flows(unsent.before_last());
  for (std::size_t level = 0; level < flows.size(); ++level) {
    if (const auto input = inputs.find(flows[level]); input != inputs.end())
      tags.set(level, came_after(*input->second, salvo) ? kLostStream : streams.at(flows[level]));
  }
  encode(tags, *unsent.mutable_tags_before_last());
}

}  // namespace

void name_streams(std::span<pb::Piece> pieces) {
  std::string catalog_bytes;
  Inputs inputs;
  for (const pb::Piece& piece : pieces) {
    catalog_bytes += piece.catalog();
    for (const pb::Setting& setting : piece.settings()) {
      if (is_input(setting) && !setting.values().empty()) inputs.push_back(&setting);
    }
  }
  if (inputs.empty()) return;
  const std::optional<Catalog> catalog = Catalog::read(catalog_bytes);
  if (!catalog) throw FormatError();
  TagsByFlow streams;
  std::map<FlowId, const pb::Setting*> input_of;
  for (const pb::Setting* input : inputs) {
    for (const auto& [flow, stream] :
         by_flow({{input->key(), tag_of(input->values(0).content())}}, *catalog)) {
      streams[flow] = stream;
      input_of[flow] = input;
    }
  }
  std::map<SalvoKey, Moment> salvos;
  for (const pb::Piece& piece : pieces) {
    for (const pb::Record& record : piece.records())
      salvos[digest(record.result().id())] = {record.entry(), record.result().asked(),
                                              record.result().time()};
  }

  for (pb::Piece& piece : pieces) {
    for (pb::Timeline& timeline : *piece.mutable_timelines()) {
      tag(timeline.base(), streams, *timeline.mutable_tags());
      for (pb::Take& take : *timeline.mutable_takes()) tag(take.flows(), streams, *take.mutable_tags());
    }
    for (pb::Unsent& unsent : *piece.mutable_unsent())
      tag_undo(unsent, salvos[unsent.last_salvo()], streams, input_of);
    for (pb::Saved& saved : *piece.mutable_saved()) {
      for (const pb::Setting* input : inputs) {
        const bool lost = came_after(*input, {saved.revision(), saved.time(), saved.time()});
        saved.add_streams(pairing_of(input->key(), lost ? kLostStream : tag_of(input->values(0).content())));
      }
    }
  }
}

}  // namespace fabric::registry
