#include "web/nmos_node/delay_copy.h"

namespace fabric::nmos_node {

DelayCopy::DelayCopy(Io& io, NodeFile file) : file_(io, std::move(file), "audio delays") {}

std::optional<SettingsByKey> DelayCopy::read() const {
  const std::optional<std::string>& text = file_.text();
  pb::Holdings kept;
  if (!text || !kept.ParseFromString(*text)) return std::nullopt;
  SettingsByKey delays;
  for (const pb::Setting& setting : kept.settings())
    delays[setting.key()] = std::make_shared<const pb::Setting>(setting);
  return delays;
}

void DelayCopy::keep(const std::vector<SettingPtr>& delays) {
  pb::Holdings kept;
  for (const SettingPtr& setting : delays) *kept.add_settings() = *setting;
  file_.keep(kept.SerializeAsString());
}

}  // namespace fabric::nmos_node
