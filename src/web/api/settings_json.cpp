#include "web/api/settings_json.h"

#include <fmt/format.h>

#include <boost/algorithm/hex.hpp>

#include "control/codec.h"
#include "control/digest.h"
#include "web/api/field.h"
#include "web/api/timing.h"
#include "web/api/words.h"

namespace fabric::api {
namespace {

std::set<SalvoKey> scheduled_salvos(const Plant& plant, const StatusSnapshot& status) {
  const registry::Timelines& timelines = status.contents().timelines;
  std::set<SalvoKey> keys;
  for (DestinationId id = 0; id < timelines.size(); ++id) {
    for (const Take& take : timelines[id]->takes) {
      if (!take.immediate && due_at(plant.destinations[id], take.place) > status.time())
        keys.insert(take.key);
    }
  }
  return keys;
}

// Whether this is the value in force, and no other is scheduled.
bool stays_at(const pb::Setting& setting, PlantTime now, const std::string& content) {
  for (auto value = setting.values().rbegin(); value != setting.values().rend(); ++value) {
    if (value->content() != content) return false;
    if (decode_time(value->time()) <= now) return true;
  }
  return false;
}

std::string read_string(const Field& setting, std::string_view key) {
  const std::string_view text = setting[key].text();
  if (text.size() > 2 * kMaxSettingBytes) throw BadRequest(quote(key) + " is too long");
  return std::string(text);
}

pb::Setting read_setting(const Field& given) try {
  pb::Setting setting;
  setting.set_node(read_string(given, "node"));
  setting.set_key(read_string(given, "key"));
  pb::Setting::Value& value = *setting.add_values();
  value.set_time(read_time_ns("since", std::string(given["since"].name())));
  value.set_content(boost::algorithm::unhex(read_string(given, "value")));
  value.set_salvo(digest(value.SerializeAsString()));  // a node tells values apart by this
  return setting;
} catch (const boost::algorithm::hex_decode_error&) {
  throw BadRequest("a setting's \"value\" must be hexadecimal");
}

// A receiver is listed once for each activation that counts, the earlier first.
bool is_next_activation(const pb::Setting& read, const pb::Setting& before) {
  return is_receiver(read) && read.key() == before.key() && before.values_size() == 1 &&
         before.values(0).time() <= read.values(0).time();
}

// Whether it is of a source or a destination.
bool has_owner(const pb::Setting& setting) {
  return is_delay(setting) || is_input(setting) || gives_version(setting) || is_receiver(setting);
}

std::map<std::string, ProcessId> nodes_by_key(const Plant& plant) {
  std::map<std::string, ProcessId> nodes;
  for (const SourceId id : present(plant.sources)) {
    const Source& source = plant.sources[id];
    nodes[setting_key::delay(source.name)] = source.node;
    for (const FlowId flow : source.flows) {
      nodes[setting_key::colour(source.name, plant.flows[flow].level)] = plant.flows[flow].node;
      nodes[input_key(plant, flow)] = nodes[setting_key::sender(source.name, plant.flows[flow].level)] =
          plant.flows[flow].node;
    }
  }
  for (const DestinationId id : present(plant.destinations)) {
    const Destination& destination = plant.destinations[id];
    for (const Level& level : destination.levels)
      nodes[setting_key::receiver(destination.name, level.name)] = destination.node;
  }
  return nodes;
}

}  // namespace

JsonText& write_settings(JsonText& json, const Plant& plant, const StatusSnapshot& status,
                         const std::vector<SettingPtr>& settings) {
  const std::set<SalvoKey> scheduled = scheduled_salvos(plant, status);
  const auto in_force = [&](const pb::Setting::Value& value) {
    return decode_time(value.time()) <= status.time() + timing::kSettingAtOnce &&
           !scheduled.contains(value.salvo());
  };
  json.open('[');
  for (const SettingPtr& setting : settings) {
    for (const pb::Setting::Value* value : standing_values(*setting, in_force)) {
      if (gives_version(*setting) && value->content().empty()) continue;
      json.open('{').key("node").text(setting->node()).key("key").text(setting->key());
      json.key("since").plain(time_text(decode_time(value->time())));
      json.key("value").plain(boost::algorithm::hex(value->content())).close('}');
    }
  }
  return json.close(']');
}

std::vector<pb::Setting> read_settings(const boost::json::value& list, const Plant& plant,
                                       std::vector<std::string>& skipped) {
  const std::map<std::string, ProcessId> nodes = nodes_by_key(plant);
  std::vector<pb::Setting> settings;
  for (const boost::json::value& each : Field(list, "settings").array()) {
    pb::Setting setting = read_setting(Field(each, "settings[]"));
    const auto node = nodes.find(setting.key());
    if (node != nodes.end() && is_delay(setting)) setting.set_node(plant.processes[node->second].name);
    std::string misfit;
    if (!plant.process_ids.contains(setting.node())) {
      misfit = "there is no node " + quote(setting.node());
    } else if (has_owner(setting) &&
               (node == nodes.end() || plant.processes[node->second].name != setting.node())) {
      misfit = fmt::format("{} no longer has what it is for", quote(setting.node()));
    }
    if (!misfit.empty()) {
      std::string line = fmt::format("the setting {}: {}", quote(setting.key()), misfit);
      if (skipped.empty() || skipped.back() != line) skipped.push_back(std::move(line));
    } else if (!settings.empty() && is_next_activation(setting, settings.back())) {
      *settings.back().add_values() = setting.values(0);
    } else {
      settings.push_back(std::move(setting));
    }
  }
  return settings;
}

JsonText& write_setting_differences(JsonText& json, PlantTime now, const std::vector<SettingPtr>& before,
                                    const std::vector<pb::Setting>& after) {
  std::map<std::pair<std::string_view, std::string_view>, std::pair<const pb::Setting*, const pb::Setting*>>
      all;
  for (const SettingPtr& setting : before) {
    if (setting->values_size() > 0 && !(gives_version(*setting) && stays_at(*setting, now, "")))
      all[{setting->node(), setting->key()}].first = setting.get();
  }
  for (const pb::Setting& setting : after) all[{setting.node(), setting.key()}].second = &setting;
  json.open('[');
  for (const auto& [name, pair] : all) {
    const auto [was, restored] = pair;
    if (was != nullptr && restored != nullptr && stays_at(*was, now, restored->values().rbegin()->content()))
      continue;
    json.open('{').key("node").text(name.first).key("key").text(name.second).key("change");
    json.plain(was == nullptr ? "added" : restored == nullptr ? "removed" : "changed").close('}');
  }
  return json.close(']');
}

}  // namespace fabric::api
