#include "clock/round_trip_file.h"

#include <fmt/format.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

namespace fabric::clock {
namespace {

namespace json = boost::json;

// Figures are refined several times as links warm up, and each write syncs a disk that a replica may share.
constexpr Nanos kWritePeriod = 500ms;

// All that the plant file says of the path. Ids would not do, since a restart with another file changes them.
std::string declaration(const Plant& plant, ProcessId self, const Port& port) {
  const Link& link = plant.links[port.link];
  const Process& peer = plant.processes[port.peer];
  const bool outward = link.a == self;
  return fmt::format("{} at {}{}{}, from {}: {} ns out, {} ns back, within {} ns", peer.name, peer.address,
                     link.planes.red ? ", red" : "", link.planes.blue ? ", blue" : "",
                     plant.processes[self].address, (outward ? link.a_to_b : link.b_to_a).steady.count(),
                     (outward ? link.b_to_a : link.a_to_b).steady.count(), link.max_asymmetry.count());
}

json::value to_json(const std::optional<RoundTrip>& trip) {
  if (!trip) return nullptr;
  return json::object{{"ns", std::llround(trip->value)}, {"doubt_ns", std::llround(trip->doubt)}};
}

std::optional<RoundTrip> round_trip_in(const json::value& value) {
  if (value.is_null()) return std::nullopt;
  return RoundTrip{static_cast<double>(value.at("ns").to_number<std::int32_t>()),
                   static_cast<double>(value.at("doubt_ns").to_number<std::uint32_t>())};
}

json::value to_json(const PathChange& change) {
  return {{"in_ns", std::llround(change.in)},
          {"out_ns", std::llround(change.out)},
          {"unseen_fall_ns", std::llround(change.unseen_fall)},
          {"lowest_ns", std::llround(change.lowest)},
          {"may_mislead", change.may_mislead},
          {"swung_ns", std::llround(change.swung)},
          {"in_part", change.in_part}};
}

PathChange path_change_in(const json::value* value) {
  if (value == nullptr) return {};
  const auto nanos = [&](const char* key) {
    return static_cast<double>(value->at(key).to_number<std::int64_t>());
  };
  return {nanos("in_ns"),
          nanos("out_ns"),
          static_cast<double>(value->at("unseen_fall_ns").to_number<std::uint64_t>()),
          nanos("lowest_ns"),
          value->at("may_mislead").as_bool(),
          nanos("swung_ns"),
          value->at("in_part").as_bool()};
}

std::optional<std::map<std::string, FirstTrip>> read_figures(const std::string& text) try {
  std::map<std::string, FirstTrip> figures;
  const json::value links = json::parse(text.empty() ? "{}" : text);
  for (const auto& link : links.as_object()) {
    figures[link.key()] = {round_trip_in(link.value().at("first")), round_trip_in(link.value().at("home")),
                           link.value().at("survey").to_number<std::uint8_t>(),
                           path_change_in(link.value().as_object().if_contains("since"))};
  }
  return figures;
} catch (const std::exception&) {
  return std::nullopt;
}

}  // namespace

bool RoundTripFile::open(const Plant& plant, RoundTripDisk disk) {
  disk_ = std::move(disk);
  const auto figures = read_figures(disk_.text);
  if (figures) kept_ = *figures;
  keys_.clear();
  take_edition(plant);
  return figures.has_value();
}

void RoundTripFile::take_edition(const Plant& plant) {
  for (const std::string& key : keys_) kept_.erase(key);
  const std::size_t known = std::exchange(keys_, {}).size();
  std::map<std::string, int> alike;  // two processes may share several links that are declared alike
  for (const Port& port : plant.processes[self_].ports) {
    const std::size_t id = keys_.size();
    std::string& key = keys_.emplace_back();
    if (plant.links[port.link].removed) continue;
    key = declaration(plant, self_, port);
    if (const int number = ++alike[key]; number > 1) key += fmt::format(", number {}", number);
    if (const auto kept = kept_.find(key); kept != kept_.end() && id >= known)
      neighbours_[id].recall(kept->second);
  }
}

std::string RoundTripFile::text() {
  for (PortId port = 0; port < keys_.size(); ++port) {
    const FirstTrip& first = neighbours_[port].link().first_trip();
    if (!keys_[port].empty() && first.now) kept_[keys_[port]] = first;
  }
  json::object links;
  for (const auto& [key, first] : kept_) {
    links[key] = {{"first", to_json(first.now)}, {"home", to_json(first.home)}, {"survey", first.survey}};
    if (first.since != PathChange{}) links[key].as_object()["since"] = to_json(first.since);
  }
  return json::serialize(links) + '\n';
}

// A write that fails is tried again.
void RoundTripFile::poll(LocalTime now) {
  if (!disk_.write || writing_ > 0 || abs(now - looked_) < kWritePeriod) return;
  looked_ = now;
  if (text() != disk_.text && !(kept_.empty() && disk_.text.empty())) write([](const std::string&) {});
}

void RoundTripFile::write(const RoundTripDisk::Done& done) {
  if (!disk_.write) return done("it has no disk");
  ++writing_;
  const std::string figures = text();
  disk_.write(figures, [this, figures, done](const std::string& failure) {
    --writing_;
    if (failure.empty()) disk_.text = figures;
    done(failure);
  });
}

}  // namespace fabric::clock
