// A node's own copy of its sources' audio delays. It plays by that from its start until it has heard from the
// registry, since other nodes output its sound meanwhile.
#pragma once

#include "control/setting.h"
#include "web/nmos_node/kept_file.h"

namespace fabric::nmos_node {

class DelayCopy {
 public:
  DelayCopy(Io& io, NodeFile file);

  std::optional<SettingsByKey> read() const;  // nothing if there is no copy to go by
  void keep(const std::vector<SettingPtr>& delays);
  void poll(LocalTime now) { file_.poll(now); }

 private:
  KeptFile file_;
};

}  // namespace fabric::nmos_node
