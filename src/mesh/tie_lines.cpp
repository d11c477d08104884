#include "mesh/tie_lines.h"

#include <unordered_map>

#include "plant/paths.h"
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

// The media links of one region that a flow may take on its way out.
std::vector<Crossing> links_of(const Plant& plant, std::uint16_t region) {
  const auto may_send = [&](ProcessId id) {
    const Process& process = plant.processes[id];
    return process.region == region && (process.role == Role::router || !process.flows.empty());
  };
  std::vector<Crossing> links;
  std::unordered_map<std::uint64_t, std::uint32_t> alike;
  for (const LinkId id : present(plant.links)) {
    const Link& link = plant.links[id];
    if (!link.media || !may_send(link.a) || !may_send(link.b)) continue;
    const std::uint64_t ends = digest_of_text(
        digest_of_text(link.planes.red ? 1 : 0, plant.processes[link.a].name), plant.processes[link.b].name);
    links.push_back({id, mix(ends, alike[ends]++)});
  }
  return links;
}

}  // namespace

TieLines::TieLines(const Plant& plant, ProcessId self, std::uint64_t life)
    : plant_(&plant), self_(self), life_(life), streams_(plant) {
  take_edition(plant);
}

void TieLines::take_edition(const Plant& plant) {
  plant_ = &plant;
  streams_ = Streams(plant);
  if (!plant.region) return;
  const std::vector<Port>& ports = plant.processes[self_].ports;
  for (PortId port = 0; port < ports.size(); ++port) {
    const Process& peer = plant.processes[ports[port].peer];
    if (port == lines_.size()) lines_.push_back({peer.region, ports[port].link});
    if (!peer.remote) continue;
    ports_ |= port_bit(port);
    list(lines_[port]);
    match(lines_[port]);
  }
}

// What is listed already keeps its place.
void TieLines::list(Line& line) const {
  std::unordered_map<std::uint64_t, std::size_t> gone;
  for (std::size_t place = 0; place < line.kinds.size(); ++place)
    gone[line.manifest.items()[place].key] = place;
  const auto add = [&](const std::vector<Crossing>& crossings, Kind kind) {
    for (const Crossing& each : crossings) {
      const auto known = gone.find(each.key);
      if (known != gone.end() && line.manifest.items()[known->second].id == each.id) {
        gone.erase(known);
        continue;
      }
      line.manifest.set(line.kinds.size(), {each.key, each.id});
      line.kinds.push_back(kind);
    }
  };
  add(links_of(*plant_, plant_->region->number), Kind::link);
  const std::vector<TiedRegion>& all = plant_->region->tied;
  if (const auto tied = std::ranges::find(all, line.region, &TiedRegion::number); tied != all.end()) {
    add(tied->exports, Kind::exported);
    add(tied->imports, Kind::imported);
  }
  for (const auto& [key, place] : gone) line.manifest.set(place, {0, line.manifest.items()[place].id});
  line.far_links = links_of(*plant_, line.region);
  note_absent(line);
}

// A link that the neighbour does not list is left up: its region may have another way that this one has yet
// to learn of.
void TieLines::match(Line& line) {
  Far& far = line.far;
  followed_.reset();
  if (!far.manifest.is_whole()) return;
  std::unordered_map<std::uint64_t, ManifestItem> theirs;
  for (const std::optional<ManifestItem>& item : far.manifest.items()) {
    if (item && item->key != 0 && item->id < kMaxFlows) theirs[item->key] = *item;
  }
  far = {far.life, far.first_flows, std::move(far.manifest)};
  far.ids.assign(line.kinds.size(), kNoFlow);
  for (std::size_t place = 0; place < line.kinds.size(); ++place) {
    const ManifestItem& own = line.manifest.items()[place];
    if (own.key == 0 || line.kinds[place] == Kind::link) continue;
    const auto found = theirs.find(own.key);
    const bool imported = line.kinds[place] == Kind::imported;
    if (imported && (found == theirs.end() || found->second.out)) far.absent.push_back(own.id);
    if (found == theirs.end()) continue;
    std::vector<FlowId>& flows = imported ? far.imports : far.exports;
    flows.resize(std::max<std::size_t>(flows.size(), found->second.id + 1), kNoFlow);
    flows[far.ids[place] = found->second.id] = own.id;
  }
  for (const Crossing& link : line.far_links) {
    if (const auto found = theirs.find(link.key); found != theirs.end() && found->second.out)
      far.links_down.push_back(link.id);
  }
}

void TieLines::note_absent(Line& line) const {
  for (std::size_t place = 0; place < line.kinds.size(); ++place) {
    const ManifestItem item = line.manifest.items()[place];
    if (line.kinds[place] == Kind::exported && item.key != 0)
      line.manifest.set(place, {item.key, item.id, std::ranges::binary_search(absent_, item.id)});
  }
}

void TieLines::set_absent(std::vector<FlowId> absent) {
  if (absent == absent_) return;
  absent_ = std::move(absent);
  for (Line& line : lines_) note_absent(line);
}

void TieLines::follow(const Paths& paths) {
  if (std::exchange(followed_, paths.version()) == paths.version()) return;
  for (Line& line : lines_) {
    for (std::size_t place = 0; place < line.kinds.size(); ++place) {
      const ManifestItem item = line.manifest.items()[place];
      if (line.kinds[place] == Kind::link && item.key != 0)
        line.manifest.set(place, {item.key, item.id, !paths.carries_media(item.id)});
    }
  }
  gather_news(paths);
}

// A neighbour that is cut off from its own region has old news, so all that are heard from one must agree.
void TieLines::gather_news(const Paths& paths) {
  const auto is_heard = [&](const Line& line) {
    return line.far.manifest.is_whole() && paths.link_up(line.link);
  };
  std::map<std::uint16_t, std::size_t> heard;
  for (const Line& line : lines_) heard[line.region] += is_heard(line) ? 1 : 0;
  const auto agreed = [&](std::vector<std::uint32_t> Far::*list) {
    std::map<std::uint32_t, std::size_t> votes;
    std::vector<std::uint32_t> ids;
    for (const Line& line : lines_) {
      if (!is_heard(line)) continue;
      for (const std::uint32_t id : line.far.*list) {
        if (++votes[id] == heard[line.region]) ids.push_back(id);
      }
    }
    std::ranges::sort(ids);
    return ids;
  };
  far_links_down_ = agreed(&Far::links_down);
  absent_imports_ = agreed(&Far::absent);
}

bool TieLines::tell(PortId port, wire::TrunkMessage& message, std::size_t bytes) {
  Line& line = lines_[port];
  return line.far.life != 0 && line.manifest.tell(*message.mutable_manifest(), bytes);
}

void TieLines::sign(PortId port, wire::TrunkMessage& message) const {
  const Line& line = lines_[port];
  wire::Tie& tie = *message.mutable_tie();
  tie.set_life(life_);
  tie.set_your_life(line.far.life);
  tie.set_first_flows(streams_.first_flows());
  tie.set_size(line.kinds.size());
  tie.set_held(line.far.manifest.digest());
  if (message.has_hello() && !line.far.manifest.is_whole()) message.mutable_hello()->set_hears_you(false);
}

// Returns whether the two ends understand each other's ids. Until the neighbour has heard of this life, it
// may hold those of the last, and would take any media that it was sent for other flows.
bool TieLines::hear(LocalTime now, Line& line, const wire::TrunkMessage& message) {
  const wire::Tie& tie = message.tie();
  if (tie.life() == 0 || tie.life() == line.former_life || tie.first_flows() > kMaxFlows) return false;
  if (tie.life() != line.far.life) {
    line.former_life = std::exchange(line.far, {tie.life(), tie.first_flows()}).life;
    line.manifest.retell();
    followed_.reset();
  }
  if (line.far.manifest.hear(tie.size(), message.manifest())) match(line);
  if (tie.your_life() != life_) return false;
  line.manifest.hear_held(now, tie.held());
  return line.far.manifest.is_whole();
}

StreamId TieLines::own_stream(const Line& line, const std::vector<FlowId>& flows, StreamId far) const {
  const Streams theirs(line.far.first_flows);
  const FlowId flow = theirs.flow(far);
  return flow >= flows.size() || flows[flow] == kNoFlow ? kNoStream
                                                        : streams_.of(flows[flow], theirs.plane(far));
}

void TieLines::translate(LocalTime now, PortId port, wire::TrunkMessage& message, Bytes joined) {
  Line& line = lines_[port];
  const bool understood = hear(now, line, message);
  const auto by = [&](const std::vector<FlowId>& flows) {
    return [&](StreamId& stream) {
      return understood && (stream = own_stream(line, flows, stream)) != kNoStream;
    };
  };
  const auto ours = by(line.far.exports);
  const auto theirs = by(line.far.imports);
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
  if (!message.has_hello()) return;
  wire::Hello& hello = *message.mutable_hello();
  if (understood) return translate_joined(line, hello, joined);
  hello.set_hears_you(false);
  hello.set_byte_count(0);
  hello.clear_joined();
}

// The part that a hello restates is no one range here. So it becomes a restatement of the whole, in which the
// rest is as it was, but for what may no longer cross.
void TieLines::translate_joined(const Line& line, wire::Hello& hello, Bytes joined) const {
  const Streams theirs(line.far.first_flows);
  std::string whole(joined.size(), '\0');
  for (std::size_t place = 0; place < line.kinds.size(); ++place) {
    if (line.kinds[place] != Kind::exported || line.far.ids[place] == kNoFlow) continue;
    for (const Plane plane : kPlanes) {
      const StreamId far = theirs.of(line.far.ids[place], plane);
      const StreamId stream = streams_.of(line.manifest.items()[place].id, plane);
      const std::uint64_t at = far / 8 - std::uint64_t{hello.first_byte()};
      const bool is_joined = at < hello.byte_count()
                                 ? at < hello.joined().size() && (hello.joined()[at] >> far % 8 & 1) != 0
                                 : (joined[stream / 8] >> stream % 8 & 1) != 0;
      if (is_joined) whole[stream / 8] = static_cast<char>(whole[stream / 8] | 1 << stream % 8);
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
      wire::put32(label, own_stream(lines_[port], lines_[port].far.imports, run.stream)
                                 << wire::kStreamShift |
                             (wire::get32(label) & kAllButStream));
    }
  });
}

}  // namespace fabric
