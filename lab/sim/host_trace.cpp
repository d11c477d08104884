#include "lab/sim/host_trace.h"

#include <algorithm>
#include <cassert>

#include "host/faults/json_fields.h"

namespace fabric::lab {
namespace {

constexpr Nanos kTraceUnit = 100us;

const boost::json::array& list_in(const boost::json::value* json, const std::string& key) {
  if (json == nullptr || !json->is_array()) throw std::invalid_argument("\"" + key + "\" must be a list");
  return json->get_array();
}

// Pairs: the time since the last one began, and the length.
Standstills read_lane(const boost::json::value* json, const std::string& key, Nanos length) {
  const boost::json::array& numbers = list_in(json, key);
  const auto time_at = [&](std::size_t place) {
    const std::int64_t* units = place < numbers.size() ? numbers[place].if_int64() : nullptr;
    if (units == nullptr || *units <= 0 || *units > length / kTraceUnit)
      throw std::invalid_argument("\"" + key + "\" must hold pairs of whole times within the trace");
    return *units * kTraceUnit;
  };
  Standstills lane;
  Standstill last;
  for (std::size_t place = 0; place < numbers.size(); place += 2) {
    last.from += time_at(place);
    last.until = std::max(last.until, last.from + time_at(place + 1));
    if (last.until > length) throw std::invalid_argument("\"" + key + "\" goes on past the trace's end");
    lane.push_back(last);
  }
  return lane;
}

}  // namespace

HostTraces read_host_traces(const boost::json::value& json) {
  JsonFields file(json);
  HostTraces traces;
  for (const boost::json::value& machine : list_in(file.find("machines"), "machines")) {
    JsonFields fields(machine);
    HostTrace trace{.length = required(fields.time("length"), "length_s")};
    if (trace.length < kTraceUnit) throw std::invalid_argument("\"length_s\" is too short");
    for (const boost::json::value& cpu : list_in(fields.find("cpus"), "cpus"))
      trace.cpus.push_back(read_lane(&cpu, "cpus", trace.length));
    trace.out = read_lane(fields.find("out"), "out", trace.length);
    trace.in = read_lane(fields.find("in"), "in", trace.length);
    fields.refuse_unread();
    traces.push_back(std::make_shared<const HostTrace>(std::move(trace)));
  }
  if (traces.empty()) throw std::invalid_argument("\"machines\" is empty");
  return traces;
}

std::vector<ProcessId> HostReplay::on_cpu(std::size_t cpu) const {
  std::vector<ProcessId> dealt;
  for (std::size_t place = cpu; place < processes.size(); place += trace->cpus.size())
    dealt.push_back(processes[place]);
  return dealt;
}

TrueTime HostReplay::release(const Standstills& lane, TrueTime due) const {
  assert(due >= origin);
  const Nanos into = (due - origin) % trace->length;
  const auto next = std::ranges::upper_bound(lane, into, {}, &Standstill::from);
  if (due >= until || next == lane.begin()) return due;
  return std::clamp(due - into + std::prev(next)->until, due, until);
}

std::optional<HostReplay::Stop> HostReplay::first_after(const Standstills& lane, TrueTime time) const {
  assert(time >= origin);
  if (lane.empty()) return std::nullopt;
  TrueTime lap = time - (time - origin) % trace->length;
  auto next = std::ranges::upper_bound(lane, time - lap, {}, &Standstill::from);
  if (next == lane.end()) {
    next = lane.begin();
    lap += trace->length;
  }
  if (lap + next->from >= until) return std::nullopt;
  return Stop{lap + next->from, std::min(lap + next->until, until)};
}

}  // namespace fabric::lab
