#include "web/nmos_node/staged_copy.h"

#include <spdlog/spdlog.h>

#include <boost/json.hpp>

#include "control/codec.h"
#include "web/nmos_node/staging.h"

namespace fabric::nmos_node {
namespace {

// The node's own addresses and port, and the number of legs, may be others in this run.
boost::json::value as_patch(const Mirror& mirror, const End& end, boost::json::value staged) {
  boost::json::array& legs = staged.at("transport_params").as_array();
  legs.resize(end.planes.size(), boost::json::object());
  for (std::size_t index = 0; index < legs.size(); ++index) {
    boost::json::object& leg = legs[index].as_object();
    boost::json::value& own = leg[end.is_sender() ? "source_ip" : "interface_ip"];
    if (own != "auto") own = mirror.address_in(end.planes[index]);
    if (leg.contains("source_port") && leg["source_port"] != "auto") leg.erase("source_port");
  }
  return staged;
}

std::string late_key(const End& end, const std::string& salvo) { return end.id + " began " + salvo; }

void restore_late_starts(Mirror& mirror, End& end, const boost::json::object& all) {
  LateStarts starts;
  for (const Record& record : end.records) {
    if (const boost::json::value* time = all.if_contains(late_key(end, record.connection.salvo())))
      starts[record.connection.salvo()] = decode_time(time->as_int64());
  }
  mirror.note_late_starts(end, starts);
}

// What is pending has activated its staged values. A map has none.
bool awaits_its_values(const End& end) {
  return end.pending && end.pending->connection.mapped_channels() == 0;
}

}  // namespace

std::string write_staged(Mirror& mirror) {
  boost::json::object all;
  for (const End& end : mirror.ends()) {
    for (const auto& [salvo, time] : end.late_starts) all[late_key(end, salvo)] = epoch_ns(time);
    if (!end.removed && end.is_only_staged())
      all[end.id] = {{"after", end.last_activation()}, {"staged", *end.staged}};
  }
  return boost::json::serialize(all);
}

bool outlast_activations(Mirror& mirror) {
  bool changed = false;
  for (End& end : mirror.ends()) {
    if (end.busy || end.removed) continue;
    if (awaits_its_values(end) && !end.staged &&
        end.pending->connection.mode() != kImmediate) {  // of an earlier run
      end.staged = staged_json(mirror, end);
      end.staged->erase("activation");
      end.staged_salvo = end.pending->salvo;
    }
    decltype(end.copied) now;
    if (end.is_only_staged()) now.emplace(end.staged_salvo, end.last_activation());
    changed = std::exchange(end.copied, now) != now || changed;
  }
  return changed;
}

void restore_staged(Mirror& mirror, std::string_view text) {
  if (text.empty()) return;
  const boost::json::value all = boost::json::parse(text);
  for (End& end : mirror.ends()) {
    restore_late_starts(mirror, end, all.as_object());
    const boost::json::value* kept = all.as_object().if_contains(end.id);
    if (kept == nullptr || awaits_its_values(end) || kept->at("after").as_string() != end.last_activation())
      continue;
    try {
      end.staged = apply_patch(mirror, end, as_patch(mirror, end, kept->at("staged"))).staged;
      end.copied.emplace(0, end.last_activation());
    } catch (const std::exception& error) {
      spdlog::warn("what was staged for {} is dropped: {}", end.key, error.what());
    }
  }
}

}  // namespace fabric::nmos_node
