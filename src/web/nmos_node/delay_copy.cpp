#include "web/nmos_node/delay_copy.h"

#include <spdlog/spdlog.h>

namespace fabric::nmos_node {

DelayCopy::DelayCopy(Io& io, DelayFile file) : io_(io), file_(std::move(file)), wanted_(file_.text) {}

SettingsByKey DelayCopy::read() const {
  pb::Holdings kept;
  SettingsByKey delays;
  if (!kept.ParseFromString(file_.text)) return delays;
  for (const pb::Setting& setting : kept.settings())
    delays[setting.key()] = std::make_shared<const pb::Setting>(setting);
  return delays;
}

void DelayCopy::keep(const std::vector<SettingPtr>& delays) {
  pb::Holdings kept;
  for (const SettingPtr& setting : delays) *kept.add_settings() = *setting;
  wanted_ = kept.SerializeAsString();
  write_if_due();
}

void DelayCopy::write_if_due() {
  if (!file_.write || wanted_ == file_.text || std::exchange(writing_, true)) return;
  file_.text = wanted_;
  io_.aside(
      [file = file_] {
        try {
          file.write(file.text);
        } catch (const std::exception& error) {
          spdlog::error("cannot keep a copy of the audio delays: {}", error.what());
        }
      },
      [this](LocalTime) {
        writing_ = false;
        write_if_due();
      });
}

}  // namespace fabric::nmos_node
