#include "registry/state/settings.h"

#include "control/input_stream.h"
#include "control/timing.h"

namespace fabric::registry {
namespace {

// The one in force, one that is scheduled, and one that is about to replace that.
constexpr int kMaxValues = 3;

// With those before them. An input holds whatever its time.
int count_stranded(const pb::Setting& setting, const pb::SetBack& jump) {
  const PlantTime from{Nanos{jump.from()}};
  const PlantTime now{Nanos{jump.to()}};
  const Revision after = jump.after();
  for (int count = is_input(setting) ? 0 : setting.values_size(); count > 0; --count) {
    const pb::Setting::Value& value = setting.values(count - 1);
    const PlantTime time{Nanos{value.time()}};
    // The log's dates may have passed it by a jump forward, unless it was asked for under the wrong date.
    const bool was_reached = time <= from &&
                             (jump.kept_through() == 0 || value.entry() > jump.kept_through()) &&
                             (!jump.unseen() || PlantTime{Nanos{value.asked()}} > now + timing::kLeastJump);
    if (after != 0 && setting.revision() <= after && was_reached && time > now + timing::kLeastJump)
      return count;
    const bool was_due =
        (after == 0 && time <= from) || Nanos{value.time() - value.asked()} < timing::kFarAhead;
    if (was_due && time > now + timing::kFarAhead) return count;
  }
  return 0;
}

// They go well into the past, so that they hold for media that is still on its way.
bool set_back_values(pb::Setting& setting, const pb::SetBack& jump) {
  const int count = count_stranded(setting, jump);
  for (int i = 0; i < count; ++i) {
    pb::Setting::Value& value = *setting.mutable_values(i);
    value.set_version(version_of(value));
    value.set_time(std::min(value.time(), jump.to() - timing::kFarAhead.count()));
  }
  return count > 0;
}

}  // namespace

void Settings::change(const pb::SettingChange& change, SalvoKey salvo, const SalvoResult& result,
                      Revision revision, bool at_once) {
  const SettingsByKey& known = of(change.node()).by_key;
  const auto before = known.find(change.key());
  pb::Setting setting = before == known.end() ? pb::Setting{} : *before->second;
  setting.set_node(change.node());
  setting.set_key(change.key());
  setting.set_revision(revision);

  scheduled_.erase(scheduled_.begin(), scheduled_.lower_bound(result.asked - timing::kFarAhead));
  pb::SetBack undated;
  undated.set_to(epoch_ns(result.asked));
  set_back_values(setting, undated);
  std::int64_t version = 0;
  for (const pb::Setting::Value& value : setting.values()) version = std::max(version, value.version());

  auto& values = *setting.mutable_values();
  // An input keeps the date on which it was given its stream, through any change of its label or colour.
  const bool same_stream =
      is_input(setting) && !values.empty() && tag_of(values[0].content()) == tag_of(change.value());
  const std::int64_t asked = same_stream ? values[0].asked() : epoch_ns(result.asked);
  if (is_input(setting)) values.Clear();
  const auto outlived = [&] { return values.size() > 1 && values[1].time() <= epoch_ns(result.asked); };
  // A receiver may be showing the activation before its last, and a new one may fail or be cancelled.
  const bool keeps_past = is_receiver(setting);
  while (keeps_past ? values.size() > kMaxValues : values.size() >= kMaxValues || outlived())
    values.DeleteSubrange(0, 1);
  pb::Setting::Value& value = *values.Add();
  value.set_salvo(salvo);
  value.set_time(epoch_ns(result.time));
  value.set_content(change.value());
  *value.mutable_needed_by() = change.needed_by();
  {
    value.set_asked(asked);
    value.set_at_once(at_once);
    value.set_entry(revision);
  }
  if (version >= value.time()) value.set_version(version + 1);
  for (int i = values.size() - 1; i > 0 && values[i].time() < values[i - 1].time(); --i) {
    values.SwapElements(i, i - 1);
  }
  put(std::move(setting));
}

bool Settings::cancel(SalvoKey salvo, Revision revision, const SettingPtr& old) {
  if (!old || is_input(*old)) return false;
  const auto value = std::ranges::find(old->values(), salvo, &pb::Setting::Value::salvo);
  if (value == old->values().end()) return false;
  pb::Setting setting = *old;
  setting.mutable_values()->DeleteSubrange(static_cast<int>(value - old->values().begin()), 1);
  setting.set_revision(revision);
  put(std::move(setting));
  return true;
}

bool Settings::has_stranded(const pb::SetBack& jump) const {
  return std::ranges::any_of(all(), [&](const SettingPtr& each) { return count_stranded(*each, jump) > 0; });
}

void Settings::set_back(const pb::SetBack& jump, Revision revision) {
  for (const SettingPtr& old : all()) {
    pb::Setting setting = *old;
    if (!set_back_values(setting, jump)) continue;
    setting.set_revision(revision);
    put(std::move(setting));
  }
}

bool Settings::has_come_due(PlantTime since, PlantTime now) const {
  const auto next = scheduled_.upper_bound(since);
  return next != scheduled_.end() && *next <= now;
}

void Settings::put(pb::Setting setting) {
  for (const pb::Setting::Value& value : setting.values()) {
    if (Nanos{value.time()} > Nanos{value.asked()} + timing::kLeastJump)
      scheduled_.emplace(Nanos{value.time()});
  }
  OfNode& node = nodes_[setting.node()];
  node.revision = std::max(node.revision, setting.revision());
  SettingPtr& place = node.by_key[setting.key()];
  place = std::make_shared<const pb::Setting>(std::move(setting));
}

const Settings::OfNode& Settings::of(const std::string& node) const {
  static const OfNode none;
  const auto found = nodes_.find(node);
  return found == nodes_.end() ? none : found->second;
}

std::vector<SettingPtr> Settings::all() const {
  std::vector<SettingPtr> all;
  for (const auto& [name, node] : nodes_) {
    for (const auto& [key, setting] : node.by_key) all.push_back(setting);
  }
  return all;
}

Settings::BySalvo Settings::by_salvo() const {
  BySalvo found;
  for (const SettingPtr& setting : all()) {
    const auto& values = setting->values();
    for (auto value = values.begin(); value != values.end(); ++value) {
      if (std::ranges::count(values.begin(), value, value->salvo(), &pb::Setting::Value::salvo) == 0)
        found.emplace(value->salvo(), setting);
    }
  }
  return found;
}

}  // namespace fabric::registry
