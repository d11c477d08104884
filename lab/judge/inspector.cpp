#include "lab/judge/inspector.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "plant/describe.h"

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

bool is_blank(const Format& format, Bytes bytes) {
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

}  // namespace

struct Inspector::Frame : Finding {
  std::int64_t first_sample = 0;
  std::size_t samples = 0;
  Range starts;  // when each level says that the frame's capture began
  Range all;     // and what the ends of the audio levels say too
  std::size_t decoded_levels = 0;
  std::optional<ProcessId> clock;  // of the levels that play
  bool several_clocks = false;

  void add_clock(ProcessId node) { several_clocks |= std::exchange(clock, node).value_or(node) != node; }
  void blame(Flaw found) { flaw = flaw == Flaw::none ? found : std::min(flaw, found); }
};

bool on_one_clock(const Plant& plant, std::span<const FlowId> route) {
  std::optional<ProcessId> clock;
  for (const FlowId flow : route) {
    if (flow >= plant.flows.size()) continue;
    if (clock.value_or(plant.flows[flow].node) != plant.flows[flow].node) return false;
    clock = plant.flows[flow].node;
  }
  return true;
}

Inspector::Inspector(const Plant& plant, const Destination& destination, std::atomic<Nanos>& true_lead)
    : plant_(plant),
      destination_(destination),
      grid_(grid_of(destination)),
      true_lead_(&true_lead),
      route_(destination.levels.size(), kUnknownFlow) {
  for (const Level& level : destination.levels) {
    const Format& format = level.format;
    const std::size_t unit =
        format.essence == Essence::video ? format.max_frame_bytes() : format.instant_bytes();
    levels_.push_back({format.essence, static_cast<std::uint32_t>(unit)});
  }
}

Finding Inspector::inspect(Bytes slot, Sighting sighting) {
  SlotHeader header{};
  std::memcpy(&header, slot.data(), sizeof header);
  Frame frame{{.frame = std::clamp<std::int64_t>(header.frame, 0, kLastFrame), .seen = sighting.seen}};
  frame.first_sample = grid_.first_sample(frame.frame);
  frame.samples = grid_.first_sample(frame.frame + 1) - frame.first_sample;
  if (header.due_ns != grid_.due(frame.frame).count()) frame.blame(Flaw::mislabelled);

  for (std::size_t level = 0; level < route_.size(); ++level) {
    SlotLevel label{};
    std::memcpy(&label, slot.data() + sizeof header + level * sizeof label, sizeof label);
    const LevelState& state = levels_[level];
    const std::size_t whole = state.essence == Essence::video   ? state.unit_bytes
                              : state.essence == Essence::audio ? frame.samples * state.unit_bytes
                                                                : label.size;
    if (std::size_t{label.offset} + label.size > slot.size() || label.size != whole) {
      frame.blame(state.essence == Essence::audio ? Flaw::slipped : Flaw::corrupt);
      route_[level] = labelled_flow(level, label);
    } else if (label.mark != 0) {
      inspect_marked(frame, level, label, slot.subspan(label.offset, label.size));
    } else {
      inspect_playing(frame, level, label, slot.subspan(label.offset, label.size));
    }
  }
  judge_timing(frame, sighting);
  return frame;
}

// Marked frames come by the million just when the CPUs are short, so the last answer is kept.
FlowId Inspector::labelled_flow(std::size_t level, const SlotLevel& label) {
  if (label.source >= plant_.sources.size()) return kUnknownFlow;
  auto& [source, flow] = levels_[level].labelled;
  if (std::exchange(source, label.source) != label.source)
    flow = flow_on_level(plant_, source, destination_.levels[level].name);
  return flow;
}

void Inspector::inspect_marked(Frame& frame, std::size_t level, const SlotLevel& label, Bytes bytes) {
  const auto mark = static_cast<Mark>(label.mark);
  if (!is_blank(destination_.levels[level].format, bytes) || mark > kLastMark)
    return frame.blame(Flaw::corrupt);
  route_[level] = mark == Mark::unrouted ? kNoFlow : labelled_flow(level, label);
  if (mark == Mark::unrouted) return;
  frame.blame(Flaw::marked);
  frame.marked_levels |= 1U << level;
  if (is_clock_mark(mark)) frame.clock_levels |= 1U << level;
  if (frame.mark == Mark::none || is_foreign_mark(mark)) frame.mark = mark;
}

std::optional<Reading> Inspector::decode(const Frame& frame, std::size_t level, Bytes bytes) {
  LevelState& state = levels_[level];
  if (state.essence == Essence::video) return decode_picture(bytes);
  if (state.essence == Essence::data) return decode_data(bytes, grid_.whole_rate(), frame.frame, frame.seen);
  return state.samples.decode(bytes, state.unit_bytes, frame.first_sample);
}

bool Inspector::recognise(LevelState& level, std::uint32_t identity) const {
  if (identity == level.identity) return level.flow != kUnknownFlow;
  const SourceId source = identity >> 8;
  if (source >= plant_.sources.size() || (identity & 0xFF) >= plant_.sources[source].flows.size())
    return false;
  level.identity = identity;
  level.flow = plant_.sources[source].flows[identity & 0xFF];
  level.clock = plant_.flows[level.flow].node;
  return true;
}

void Inspector::inspect_playing(Frame& frame, std::size_t level, const SlotLevel& label, Bytes bytes) {
  const auto reading = decode(frame, level, bytes);
  LevelState& state = levels_[level];
  if (!reading || !recognise(state, reading->identity)) {
    route_[level] = labelled_flow(level, label);
    const bool foreign = route_[level] < plant_.flows.size() && plant_.flows[route_[level]].input;
    foreign ? frame.add_clock(plant_.flows[route_[level]].node) : frame.blame(Flaw::corrupt);
    return;
  }
  route_[level] = state.flow;
  frame.add_clock(state.clock);
  if (label.source != reading->identity >> 8) frame.blame(Flaw::mislabelled);

  const bool audio = state.essence == Essence::audio;
  if (reading->position != (audio ? frame.first_sample : frame.frame)) frame.blame(Flaw::slipped);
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
    if (static_cast<double>(frame.skew.count()) > kSampleNanos) frame.blame(Flaw::misaligned);
  }

  Nanos lead = true_lead_->load(std::memory_order_relaxed);
  const auto due_by = [&](Nanos some_lead) { return TrueTime{grid_.due(frame.frame) + some_lead}; };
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
