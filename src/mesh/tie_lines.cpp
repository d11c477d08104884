#include "mesh/tie_lines.h"

#include "plant/region.h"

namespace fabric {
namespace {

// Keeps the items for which `translate` returns true.
void keep_translated(auto& items, const auto& translate) {
  auto kept = items.begin();
  for (auto& item : items) {
    if (translate(item)) std::swap(*kept++, item);
  }
  items.erase(kept, items.end());
}

}  // namespace

TieLines::TieLines(const Plant& plant, ProcessId self) : region_(plant.region), streams_(plant) {
  if (!region_) return;
  for (const Port& port : plant.processes[self].ports) {
    Line& line = lines_.emplace_back();
    const Process& peer = plant.processes[port.peer];
    if (!peer.remote) continue;
    ports_ |= port_bit(lines_.size() - 1);
    line.region = &*std::ranges::find(region_->tied, peer.region, &TiedRegion::number);
    const std::vector<FlowId>& imports = line.region->imports;
    line.imports.assign(imports.empty() ? 0 : imports.back() + 1, kNoFlow);
    for (FlowId place = 0; place < imports.size(); ++place)
      line.imports[imports[place]] = line.region->first_import + place;
  }
}

void TieLines::sign(PortId port, wire::TrunkMessage& message) const {
  wire::Tie& tie = *message.mutable_tie();
  tie.set_digest(lines_[port].region->digest);
  tie.set_flows(streams_.count() / 2);
  tie.set_first_import(lines_[port].region->first_import);
}

bool TieLines::hear(PortId port, const wire::TrunkMessage& message) {
  Line& line = lines_[port];
  const wire::Tie& tie = message.tie();
  if (tie.digest() != line.region->digest || tie.flows() > kMaxFlows ||
      tie.first_import() + line.region->exports.size() > tie.flows())
    return false;
  line.far_flows = tie.flows();
  line.far_first_import = tie.first_import();
  return true;
}

StreamId TieLines::imported(const Line& line, StreamId far) const {
  const bool blue = far >= line.far_flows;
  const FlowId flow = blue ? far - line.far_flows : far;
  if (flow >= line.imports.size() || line.imports[flow] == kNoFlow) return kNoStream;
  return streams_.of(line.imports[flow], blue ? Plane::blue : Plane::red);
}

StreamId TieLines::exported(const Line& line, StreamId far) const {
  const bool blue = far >= line.far_flows;
  const FlowId place = (blue ? far - line.far_flows : far) - line.far_first_import;
  if (place >= line.region->exports.size()) return kNoStream;
  return streams_.of(line.region->exports[place], blue ? Plane::blue : Plane::red);
}

void TieLines::translate(PortId port, wire::TrunkMessage& message, Bytes joined) const {
  const Line& line = lines_[port];
  const auto ours = [&](StreamId& stream) { return (stream = exported(line, stream)) != kNoStream; };
  const auto theirs = [&](StreamId& stream) { return (stream = imported(line, stream)) != kNoStream; };
  const auto in_field = [](const auto& change) {
    return [&change](auto& item) {
      StreamId stream = item.stream();
      const bool crosses = change(stream);
      item.set_stream(stream);
      return crosses;
    };
  };
  keep_translated(*message.mutable_wants(), in_field(ours));
  keep_translated(*message.mutable_hurries(), in_field(ours));
  keep_translated(*message.mutable_leaves(), ours);
  keep_translated(*message.mutable_confirmations(), in_field(theirs));
  keep_translated(*message.mutable_spans(), in_field(theirs));
  keep_translated(*message.mutable_offered(), theirs);
  keep_translated(*message.mutable_resumed(), theirs);
  message.clear_link_states();
  message.clear_parcels();
  if (message.has_hello()) translate_joined(line, *message.mutable_hello(), joined);
}

// The part that a hello restates is no one range here. So it becomes a restatement of the whole, in which the
// rest is as it was.
void TieLines::translate_joined(const Line& line, wire::Hello& hello, Bytes joined) const {
  std::string whole(joined.begin(), joined.end());
  const std::uint64_t from = 8 * std::uint64_t{hello.first_byte()};
  const std::uint64_t to = from + 8 * std::uint64_t{hello.byte_count()};
  for (const std::uint64_t first : {line.far_first_import, line.far_flows + line.far_first_import}) {
    for (auto far = std::max(from, first); far < std::min(to, first + line.region->exports.size()); ++far) {
      const std::size_t at = (far - from) / 8;
      const bool stated = at < hello.joined().size() && (hello.joined()[at] >> far % 8 & 1) != 0;
      const StreamId stream = exported(line, far);
      const int bit = 1 << stream % 8;
      whole[stream / 8] = static_cast<char>(stated ? whole[stream / 8] | bit : whole[stream / 8] & ~bit);
    }
  }
  hello.set_first_byte(0);
  hello.set_byte_count(whole.size());
  hello.set_joined(std::move(whole));
}

// A label that is not understood gets a stream that no plant has, and so ends its datagram.
void TieLines::relabel(PortId port, Datagrams datagrams) {
  constexpr std::uint32_t kAllButStream = (1U << wire::kStreamShift) - 1;
  wire::for_each_datagram(datagrams, [&](wire::TrunkKind kind, Bytes body) {
    if (kind == wire::TrunkKind::control) return;
    if (wire::is_cue(kind)) wire::Cue::read(kind, body);
    runs_.resize(std::max(runs_.size(), wire::most_runs(body.size())));
    Run* end = runs_.data();
    wire::read_runs(body, kNoStream + 1, end);
    for (const Run& run : std::span(runs_.data(), end)) {
      std::uint8_t* const label = const_cast<std::uint8_t*>(run.data) - run.label_bytes();
      wire::put32(label, imported(lines_[port], run.stream) << wire::kStreamShift |
                             (wire::get32(label) & kAllButStream));
    }
  });
}

}  // namespace fabric
