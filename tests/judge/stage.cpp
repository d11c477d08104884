#include "tests/judge/stage.h"

#include <fmt/format.h>

#include <boost/json.hpp>
#include <cstring>

#include "node/signal/generator.h"
#include "plant/describe.h"
#include "plant/load.h"

namespace fabric::lab {
namespace {

namespace json = boost::json;

constexpr std::string_view kPlant = R"(
formats.small = { width = 32, height = 18 }
formats.mono = { channels = 1, encoding = "L16", packet_time = "1ms" }
defaults.source = { video = "small", audio = "mono", data = true }
defaults.destination = { video = "small", audio = "mono", data = true, link_offset = "40ms" }
registry = [{ name = "reg{1..3}" }]
router = [{ name = "{red1,red2,blue1}" }]
node = [{ name = "{in1,in2,out}" }]
link = [{ a = "{in1,in2,reg1,reg2,reg3,red2}", b = "red1", plane = "red" },
        { a = "out", b = "red2", plane = "red" },
        { a = "{in1,in2,reg1,reg2,reg3,out}", b = "blue1", plane = "blue" }]
source = [{ name = "cam{1..3}", node = "in1" }, { name = "split", node = "in1", audio = { node = "in2" } }]
destination = [{ name = "mon{1..2}", node = "out", route = "cam1" }, { name = "mon3", node = "out", route = "split" }]
)";

constexpr PlantTime kStart{1'799'000'000s};
constexpr Nanos kTrueLead = 123ms;  // the judge must not take plant time for true time
constexpr std::size_t kDestinations = 3;
constexpr std::size_t kHeads = 64;
constexpr std::size_t kEntries = 128;
constexpr std::size_t kSlots = 1024;
constexpr std::size_t kSlotBytes = 8192;
constexpr std::size_t kSlotCount = 8;

std::string plant_text(bool has_twins) {
  std::string text(kPlant);
  if (has_twins) text.insert(text.find(R"(node = "out")"), R"(twin = "in2", )");
  return text;
}

TrueTime in_true_time(PlantTime time) { return TrueTime{time.time_since_epoch() + kTrueLead}; }

template <class Value>
void put(void* base, std::size_t offset, const Value& value) {
  std::memcpy(static_cast<std::uint8_t*>(base) + offset, &value, sizeof value);
}

}  // namespace

Stage::Stage(const JudgeOptions& options, std::string_view rate, const std::function<void(Plant&)>& alter,
             bool has_twins)
    : plant_(parse_plant(fmt::format("house_rate = {}{}", rate, plant_text(has_twins)))),
      judge_(plant_, options),
      origin_(frame_at(kStart, plant_.house_rate)),
      ring_((kSlots + kDestinations * kSlotCount * kSlotBytes) / 8),
      showing_{{"cam1", "cam1", "cam1"}, {"cam1", "cam1", "cam1"}, {"split", "split", "split"}} {
  alter(plant_);
  put(ring_.data(), 0, RingHeader{kRingMagic, kRingVersion, kDestinations, kHeads, kEntries});
  for (std::uint32_t id = 0; id < kDestinations; ++id) {
    put(ring_.data(), kEntries + id * sizeof(RingEntry),
        RingEntry{{}, id, 3, kSlots + id * kSlotCount * kSlotBytes, kSlotBytes, kSlotCount});
  }
  judge_.attach(plant_.process_ids.at("out"), ring());
  judge_.begin(due(0) - 1ms);
}

TrueTime Stage::due(std::int64_t frame) const {
  return in_true_time(frame_due(origin_ + frame, plant_.house_rate, 40ms));
}

void Stage::play(std::int64_t end, const std::function<void(Shot&)>& direct) {
  for (; next_ < end; ++next_) {
    std::multimap<Nanos, std::pair<std::size_t, Shot>> shots;
    for (std::size_t id = 0; id < kDestinations; ++id) {
      Shot shot{next_, plant_.destinations[id].name, showing_[id]};
      if (direct) direct(shot);
      showing_[id] = shot.sources;
      shots.emplace(shot.written_after_due, std::pair(id, shot));
    }
    for (const auto& [after, shot] : shots) {
      if (judge_looks) judge_.scan(due(next_) + after - 1ms);
      for (int copy = shot.second.skip; copy < 1 + shot.second.twice; ++copy) write(shot.first, shot.second);
      if (judge_looks) judge_.scan(due(next_) + after);
    }
  }
}

SlotLevel Stage::fill(const Shot& shot, std::size_t level, std::uint32_t offset, MutableBytes slot) {
  const Level& kind = plant_.destinations[0].levels[level];
  const Rate rate = plant_.house_rate;
  const SourceId source = plant_.source_ids.at(shot.sources[level]);
  const FlowId flow = flow_on_level(plant_, source, kind.name);
  auto& generator = generators_[{shot.destination, flow}];
  if (!generator) generator = make_generator(plant_, flow, Signal::test);
  Input& input = *generator;
  const FrameNumber frame = origin_ + shot.number;
  const FrameNumber content = frame + shot.slip[level];
  const TrueTime captured = in_true_time(frame_start(content, rate)) + shot.clock_error[level];

  MutableBytes out = slot.subspan(offset, kind.format.max_frame_bytes());
  const bool marked = shot.marks[level] != Mark::none;
  if (kind.format.essence == Essence::video) {
    input.picture(content, captured, out);
    for (std::size_t i = 0; marked && i < out.size(); ++i) out[i] = i % 2 == 0 ? 0x80 : 0x10;
  } else if (kind.format.essence == Essence::audio) {
    out = out.first(2 * (first_sample(frame + 1, rate) - first_sample(frame, rate)));
    const SampleNumber first = first_sample(frame, rate) + shot.slip[level];
    input.samples(first, in_true_time(sample_time(first)) + shot.clock_error[level], out);
    if (marked) std::ranges::fill(out, 0);
  } else {
    out = out.first(marked ? 0 : input.data(content, captured, out));
  }
  return {source, offset, static_cast<std::uint32_t>(out.size()), static_cast<std::uint8_t>(level),
          static_cast<std::uint8_t>(shot.marks[level])};
}

void Stage::write(std::size_t destination, const Shot& shot) {
  std::uint64_t& head = ring_[kHeads / 8 + destination];
  const std::size_t at = kSlots + (destination * kSlotCount + head % kSlotCount) * kSlotBytes;
  const MutableBytes slot(reinterpret_cast<std::uint8_t*>(ring_.data()) + at, kSlotBytes);
  const FrameNumber frame = origin_ + shot.number;
  put(slot.data(), 0,
      SlotHeader{head + 1, frame.value, epoch_ns(frame_due(frame, plant_.house_rate, shot.link_offset))});
  constexpr std::uint32_t kOffsets[] = {128, 2048, 6144};
  for (std::size_t level = 0; level < 3; ++level) {
    put(slot.data(), sizeof(SlotHeader) + level * sizeof(SlotLevel),
        fill(shot, level, kOffsets[level], slot));
  }
  if (shot.damage) shot.damage(slot);
  std::atomic_ref(head).store(head + 1, std::memory_order_release);
}

void Stage::record(std::string method, std::string target, std::string body, std::int64_t sent, int status,
                   std::string reply) {
  judge_.record({std::move(method), std::move(target), std::move(body), plant_.replicas[0], due(sent) - 50ms,
                 due(sent) - 40ms, status, std::move(reply)});
}

std::string Stage::reply(const std::string& id, std::string_view outcome, std::int64_t frame,
                         const std::vector<RouteAnswer>& routes) const {
  json::array list;
  for (const RouteAnswer& route : routes) {
    list.push_back({{"destination", route.destination},
                    {"state", route.state},
                    {"frame", origin_.value + route.rescheduled_to.value_or(frame)},
                    {"renamed", route.rescheduled_to.has_value()},
                    {"replaced", route.replaced},
                    {"reason", route.reason},
                    {"unconfirmed", !cancels_are_sure}});
  }
  const FrameNumber house = frame_at(frame_due(origin_ + frame, plant_.house_rate, 40ms), plant_.house_rate);
  return serialize(json::object{{"id", id}, {"outcome", outcome}, {"frame", house.value}, {"routes", list}});
}

void Stage::post(const std::string& id, std::int64_t sent, std::string_view outcome, std::int64_t frame,
                 const std::vector<RouteAnswer>& routes) {
  json::array list;
  for (const RouteAnswer& route : routes)
    list.push_back({{"destination", route.destination}, {route.level, route.source}});
  record("POST", "/api/v1/salvos", serialize(json::object{{"id", id}, {"routes", list}}), sent,
         outcome.empty() ? 0 : 200, outcome.empty() ? "" : reply(id, outcome, frame, routes));
}

void Stage::ask(const std::string& method, const std::string& id, std::int64_t sent, std::string_view outcome,
                std::int64_t frame, const std::vector<RouteAnswer>& routes) {
  record(method, "/api/v1/salvos/" + id, "", sent, outcome == "not_found" ? 404 : 200,
         reply(id, outcome, frame, routes));
}

void Stage::change_lock(const std::string& path, const std::string& destination, std::int64_t sent) {
  record("POST", "/api/v1/" + path,
         fmt::format(R"({{"id": "{}", "destinations": ["{}"]}})", sent, destination), sent, 201,
         R"({"outcome": "accepted"})");
}

void Stage::put_back(std::optional<std::int64_t> frame) {
  record("GET", std::string(kListPutBacks), "", next_, 200, frame ? R"([{"id": "put-back-1"}])" : "[]");
  if (frame) ask("GET", "put-back-1", next_, "accepted", *frame, {{"mon1"}});
}

void Stage::status(std::int64_t sent, std::string_view status, const std::string& wanted,
                   std::string_view protection, std::string_view others) {
  json::array list;
  const auto add = [&](std::string_view name, std::string_view word, std::string_view source) {
    if (word.empty()) return;
    list.push_back({{"name", name},
                    {"status", word},
                    {"protection", protection},
                    {"wanted", {{"video", source}, {"audio", source}, {"data", source}}}});
  };
  add("mon1", status, wanted);
  add("mon2", others, "cam1");
  add("mon3", others, "split");
  record("GET", "/api/v1/destinations", "", sent, 200, serialize(list));
}

void Stage::fault(FaultNote::Kind kind, const std::vector<std::string>& processes, std::int64_t from,
                  std::int64_t until) {
  FaultNote note{kind, due(from), due(until)};
  for (const std::string& name : processes) note.processes.push_back(plant_.process_ids.at(name));
  judge_.note(note);
}

Verdict Stage::finish() {
  judge_.end(due(next_) - 1ms);
  return judge_.finish(due(next_));
}

std::vector<std::string> kinds(const Verdict& verdict) {
  std::vector<std::string> list;
  list.reserve(verdict.violation_counts.size());
  for (const auto& entry : verdict.violation_counts) list.push_back(entry.first);
  return list;
}

}  // namespace fabric::lab
