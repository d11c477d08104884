#include "lab/judge/inspector.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "plant/describe.h"
#include "plant/region.h"

namespace fabric::lab {
namespace {

// A longer gap between two looks at a ring is the judge's own stall.
constexpr Nanos kUsualGap = 2500us;

constexpr Nanos kAstray = 10ms;

constexpr std::int64_t kLastFrame = std::int64_t{1} << 40;

struct Range {
  TrueTime low = TrueTime::max();
  TrueTime high = TrueTime::min();

  void add(TrueTime time) {
    low = std::min(low, time);
    high = std::max(high, time);
  }
  bool empty() const { return low > high; }
};

bool is_blank(const Level& level, Bytes bytes) {
  const Format& format = level.format;
  if (format.compressed()) return std::ranges::equal(bytes, level.black_frame);
  static constexpr std::uint8_t kBlack8[] = {0x80, 0x10, 0x80, 0x10};
  static constexpr std::uint8_t kBlack10[] = {0x80, 0x04, 0x08, 0x00, 0x40};
  static constexpr std::uint8_t kSilence[] = {0};
  if (format.essence == Essence::data) return bytes.size() <= 8;
  const Bytes unit = format.essence == Essence::audio ? Bytes(kSilence)
                     : format.depth == 8              ? Bytes(kBlack8)
                                                      : Bytes(kBlack10);
  return bytes.size() >= unit.size() && std::ranges::equal(bytes.first(unit.size()), unit) &&
         std::memcmp(bytes.data(), bytes.data() + unit.size(), bytes.size() - unit.size()) == 0;
}

bool is_silent_but_for(std::uint64_t channels, const Format& format, Bytes bytes) {
  for (std::size_t at = 0; at < bytes.size(); ++at) {
    if (bytes[at] != 0 && (channels >> at / format.sample_bytes % format.channels & 1U) == 0) return false;
  }
  return true;
}

SlotLevel label_in(Bytes slot, std::size_t level) {
  SlotLevel label{};
  std::memcpy(&label, slot.data() + sizeof(SlotHeader) + level * sizeof label, sizeof label);
  return label;
}

std::optional<ChannelRange> labelled_channels(const SlotLevel& label) {
  if (label.first_channel == 0) return std::nullopt;
  const auto from_zero = [](unsigned channel) {
    return static_cast<std::uint8_t>((channel - 1) % kMaxChannels);
  };
  return ChannelRange{from_zero(label.first_channel), from_zero(label.last_channel)};
}

// By the manual's rules, and not by playout's code.
std::optional<MappedSound> map_of(const Format& flow, const Level& level, std::optional<ChannelRange> named,
                                  std::uint64_t replaced) {
  if (!named && level.pick && level.pick->highest() < flow.channels) named = level.pick;
  if (flow.essence != Essence::audio || (!named && flow.channels != level.format.channels))
    return std::nullopt;
  MappedSound sound{flow, level.format};
  const int step = named ? std::clamp(named->last - named->first, -1, 1) : 1;
  int origin = named ? named->first : 0;
  for (std::size_t channel = 0; channel < level.format.channels; ++channel, origin += step) {
    if (origin < 0 || std::cmp_greater_equal(origin, flow.channels)) return std::nullopt;
    sound.origins[channel] = (replaced >> channel & 1U) != 0 ? MappedSound::kReplaced : origin;
  }
  return sound;
}

}  // namespace

struct Inspector::Frame : Finding {
  Nanos ends{0};  // its capture, in nominal time
  std::int64_t first_sample = 0;
  std::size_t samples = 0;
  Range starts;  // when each level says that the frame's capture began
  Range all;     // and what the ends of the audio levels say too
  std::size_t decoded_levels = 0;
  std::optional<ProcessId> clock;  // of the levels that play
  bool several_clocks = false;
  double allowed_ns = kSampleNanos;  // between levels from several clocks

  void add_clock(ProcessId node) { several_clocks |= std::exchange(clock, node).value_or(node) != node; }
  void blame(Flaw found) { flaw = flaw == Flaw::none ? found : std::min(flaw, found); }
};

bool on_one_clock(const Plant& plant, std::span<const FlowId> route) {
  std::optional<ProcessId> clock;
  for (const FlowId flow : route) {
    if (!plant.has_flow(flow)) continue;
    if (clock.value_or(plant.flows[flow].node) != plant.flows[flow].node) return false;
    clock = plant.flows[flow].node;
  }
  return true;
}

Inspector::Inspector(const Plant& plant, const Destination& destination, Grid grid,
                     std::atomic<Nanos>& true_lead)
    : plant_(plant),
      destination_(destination),
      grid_(std::move(grid)),
      true_lead_(&true_lead),
      route_(destination.levels.size(), kUnknownFlow) {
  for (const Level& level : destination.levels) {
    const Format& format = level.format;
    const std::size_t unit =
        format.essence == Essence::video ? format.max_frame_bytes() : format.instant_bytes();
    levels_.push_back({format.essence, static_cast<std::uint32_t>(unit), format.compressed()});
    levels_.back().picks = level.pick.has_value();
    has_inserts_ |= level.into.has_value();
  }
}

Finding Inspector::inspect(Bytes slot, Sighting sighting, std::span<const Bytes> holders) {
  SlotHeader header{};
  std::memcpy(&header, slot.data(), sizeof header);
  Frame frame{{.frame = std::clamp<std::int64_t>(header.frame, 0, kLastFrame), .seen = sighting.seen}};
  frame.first_sample = grid_.first_sample(frame.frame);
  frame.samples = grid_.first_sample(frame.frame + 1) - frame.first_sample;
  // The node may hear of a change of link offset before the judge does. So the frame is held to the time that
  // it states, and settle_offsets holds that to the changes.
  frame.ends = grid_.start(frame.frame + 1);
  Nanos due{header.due_ns};
  if (due < frame.ends || due > frame.ends + kLongestOffset) {
    frame.blame(Flaw::mislabelled);
    due = grid_.due(frame.frame);
  }
  frame.offset = due - frame.ends;
  const auto alignment = static_cast<Alignment>(header.alignment);
  if (alignment == Alignment::bounded) frame.allowed_ns = header.within_ns;
  if (alignment == Alignment::bounded ? destination_.tolerance < std::max(Nanos{header.within_ns}, 1ns)
                                      : alignment == Alignment::proven && destination_.tolerance > 0ns)
    frame.blame(Flaw::mislabelled);
  bool any_unaligned = false;
  for (std::size_t level = 0; level < route_.size(); ++level)
    any_unaligned |= destination_.is_unaligned(level) && label_in(slot, level).mark == 0;
  if (any_unaligned != (alignment == Alignment::unaligned)) frame.blame(Flaw::mislabelled);
  // Such a frame states no bound for its other levels.
  if (any_unaligned)
    frame.allowed_ns = std::max(kSampleNanos, static_cast<double>(destination_.tolerance.count()));
  if (has_inserts_) inspect_inserts(frame, slot);

  for (std::size_t level = 0; level < route_.size(); ++level) {
    const SlotLevel label = label_in(slot, level);
    const LevelState& state = levels_[level];
    const std::size_t whole = state.compressed                  ? std::min(label.size, state.unit_bytes)
                              : state.essence == Essence::video ? state.unit_bytes
                              : state.essence == Essence::audio ? frame.samples * state.unit_bytes
                                                                : label.size;
    const Bytes holder = holders.empty() ? slot : holders[level];
    const std::size_t offset = label_in(holder, level).offset;
    if (offset + label.size > holder.size() || label.size != whole) {
      frame.blame(state.essence == Essence::audio ? Flaw::slipped : Flaw::corrupt);
      route_[level] = labelled_flow(level, label);
    } else if (label.mark != 0) {
      inspect_marked(frame, level, label, holder.subspan(offset, label.size));
    } else {
      inspect_playing(frame, level, label, holder.subspan(offset, label.size));
    }
  }
  if (header.fallback > destination_.fallbacks.size() ||
      (header.fallback != 0 && !std::ranges::equal(route_, destination_.fallbacks[header.fallback - 1]))) {
    frame.blame(Flaw::mislabelled);
  } else {
    frame.fallback = header.fallback;
  }
  judge_timing(frame, sighting);
  return frame;
}

// An insert is judged as any level is. While it is routed, the level that it goes into must hold the same.
void Inspector::inspect_inserts(Frame& frame, Bytes slot) {
  for (LevelState& level : levels_) level.replaced = 0;
  const auto sound_of = [&](std::size_t level) {
    const SlotLevel label = label_in(slot, level);
    const bool whole = std::size_t{label.offset} + label.size <= slot.size() &&
                       label.size == frame.samples * levels_[level].unit_bytes;
    return whole ? slot.subspan(label.offset, label.size) : Bytes();
  };
  for (std::size_t level = 0; level < levels_.size(); ++level) {
    const std::optional<Insert>& into = destination_.levels[level].into;
    if (!into || label_in(slot, level).source == kNoSource) continue;
    for (unsigned channel = into->channels.first; channel <= into->channels.last; ++channel)
      levels_[into->level].replaced |= std::uint64_t{1} << channel;
    const Bytes own = sound_of(level);
    const Bytes output = sound_of(into->level);
    if (own.empty() || output.empty()) continue;  // it is blamed for its size
    const std::size_t width = levels_[level].unit_bytes;
    const std::size_t first =
        std::size_t{into->channels.first} * destination_.levels[level].format.sample_bytes;
    for (std::size_t sample = 0; sample < frame.samples; ++sample) {
      if (std::memcmp(&own[sample * width], &output[sample * levels_[into->level].unit_bytes + first],
                      width) != 0)
        frame.blame(Flaw::corrupt);
    }
  }
}

// Marked frames come by the million just when the CPUs are short, so the last answer is kept.
FlowId Inspector::labelled_flow(std::size_t level, const SlotLevel& label) {
  if (label.source >= plant_.sources.size()) return kUnknownFlow;
  auto& [source, flow] = levels_[level].labelled;
  if (std::exchange(source, label.source) != label.source)
    flow = flow_for_level(plant_, source, destination_.levels[level].name);
  return with_channels(flow, labelled_channels(label));
}

void Inspector::inspect_marked(Frame& frame, std::size_t level, const SlotLevel& label, Bytes bytes) {
  const auto mark = static_cast<Mark>(label.mark);
  const Level& spec = destination_.levels[level];
  const std::uint64_t replaced = levels_[level].replaced;
  const bool blank = replaced != 0 ? is_silent_but_for(replaced, spec.format, bytes) : is_blank(spec, bytes);
  if (!blank || mark > kLastMark) return frame.blame(Flaw::corrupt);
  route_[level] = mark == Mark::unrouted ? kNoFlow : labelled_flow(level, label);
  if (mark == Mark::unrouted) return;
  frame.blame(Flaw::marked);
  frame.marked_levels |= 1U << level;
  if (is_clock_mark(mark)) frame.clock_levels |= 1U << level;
  if (frame.mark == Mark::none || is_foreign_mark(mark)) frame.mark = mark;
}

std::optional<Reading> Inspector::decode(const Frame& frame, std::size_t level, Bytes bytes) {
  LevelState& state = levels_[level];
  if (state.compressed) return decode_coded(bytes, destination_.levels[level].format);
  if (state.essence == Essence::video) return decode_picture(bytes);
  if (state.essence == Essence::data) return decode_data(bytes, grid_.whole_rate(), frame.frame, frame.seen);
  return state.samples.decode(bytes, state.unit_bytes, frame.first_sample);
}

bool Inspector::is_mapped(std::size_t level, const SlotLevel& label) const {
  return label.first_channel != 0 || levels_[level].picks || levels_[level].replaced != 0;
}

// The label says whose channels these are, and every byte must bear it out.
std::optional<Reading> Inspector::decode_map(const Frame& frame, std::size_t level, const SlotLevel& label,
                                             Bytes bytes) const {
  if (levels_[level].essence != Essence::audio || label.source >= plant_.sources.size()) return std::nullopt;
  const std::vector<FlowId>& flows = plant_.sources[label.source].flows;
  for (std::uint32_t place = 0; place < flows.size(); ++place) {
    const auto sound = map_of(plant_.flows[flows[place]].format, destination_.levels[level],
                              labelled_channels(label), levels_[level].replaced);
    // Sound that is passed on as it came gets no second reading, since this one may skip a capture time.
    if (!sound || (!is_mapped(level, label) && sound->flow.sample_bytes == sound->level.sample_bytes))
      continue;
    if (auto reading = decode_mapped(bytes, *sound, source_number(plant_, label.source) << 8 | place,
                                     frame.first_sample))
      return reading;
  }
  return std::nullopt;
}

bool Inspector::recognise(LevelState& level, std::uint32_t identity) const {
  if (identity == level.identity) return level.flow != kUnknownFlow;
  const SourceId source = source_numbered(plant_, identity >> 8);
  if (source >= plant_.sources.size() || (identity & 0xFF) >= plant_.sources[source].flows.size())
    return false;
  level.identity = identity;
  level.flow = plant_.sources[source].flows[identity & 0xFF];
  level.clock = plant_.flows[level.flow].node;
  return true;
}

void Inspector::inspect_playing(Frame& frame, std::size_t level, const SlotLevel& label, Bytes bytes) {
  LevelState& state = levels_[level];
  auto reading = is_mapped(level, label) ? std::nullopt : decode(frame, level, bytes);
  if (!reading) reading = decode_map(frame, level, label, bytes);
  if (!reading || !recognise(state, reading->identity)) {
    route_[level] = labelled_flow(level, label);
    const bool foreign = plant_.has_flow(route_[level]) && plant_.flows[route_[level]].input;
    foreign ? frame.add_clock(plant_.flows[route_[level]].node) : frame.blame(Flaw::corrupt);
    return;
  }
  route_[level] = with_channels(state.flow, labelled_channels(label));
  if (!destination_.is_unaligned(level)) frame.add_clock(state.clock);
  if (label.source != plant_.flow_sources[state.flow]) frame.blame(Flaw::mislabelled);

  const bool audio = state.essence == Essence::audio;
  if (reading->position != (audio ? frame.first_sample : frame.frame)) frame.blame(Flaw::slipped);
  if (audio && reading->captured == TrueTime{}) return;  // its channels do not carry the time
  if (destination_.is_unaligned(level)) return;
  const Nanos phase{audio ? static_cast<std::int64_t>(grid_.sample_phase_ns(frame.frame)) : 0};
  frame.starts.add(reading->captured - phase);
  frame.all.add(reading->captured - phase);
  frame.all.add(reading->captured_by_end - phase);
  ++frame.decoded_levels;
}

void Inspector::judge_timing(Frame& frame, Sighting sighting) {
  if (frame.decoded_levels > 1) {
    // A clock that turns or jumps moves the end of its frame, so only the faults can tell if that is a flaw.
    frame.parts = static_cast<double>((frame.all.high - frame.all.low).count()) > kSampleNanos;
    const Range& range = frame.several_clocks ? frame.all : frame.starts;
    frame.skew = range.high - range.low;
    if (static_cast<double>(frame.skew.count()) > (frame.several_clocks ? frame.allowed_ns : kSampleNanos))
      frame.blame(Flaw::misaligned);
  }

  Nanos lead = true_lead_->load(std::memory_order_relaxed);
  const auto due_by = [&](Nanos some_lead) { return TrueTime{frame.ends + frame.offset + some_lead}; };
  Nanos decoded = lead;
  if (!frame.starts.empty() && (frame.flaw == Flaw::none || frame.flaw == Flaw::marked)) {
    decoded = frame.starts.low.time_since_epoch() - grid_.start(frame.frame);
    // A source whose clock is far out sets its frames' deadlines, but not when the plant's frames were due.
    const bool astray = abs(decoded - lead) > kAstray &&
                        abs(sighting.seen - due_by(decoded)) > abs(sighting.seen - due_by(lead));
    // Small changes are not stored, so that the readers do not fight over one cache line.
    if (!astray && abs(decoded - lead) > 50us) true_lead_->store(decoded, std::memory_order_relaxed);
    if (!astray) lead = decoded;
  }
  frame.due = due_by(lead);

  const TrueTime deadline = due_by(decoded) + kLateAfter;
  if (sighting.seen <= deadline) return;
  const bool looked_away =
      sighting.looked_before < deadline && sighting.seen - sighting.looked_before > kUsualGap;
  frame.blame(looked_away ? Flaw::unseen : Flaw::late);
}

}  // namespace fabric::lab
