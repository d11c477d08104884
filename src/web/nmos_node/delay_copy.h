// A node's own copy of its sources' audio delays. It plays by that from its start until it has heard from the
// registry, since other nodes output its sound meanwhile.
#pragma once

#include "base/io/io.h"
#include "control/setting.h"

namespace fabric::nmos_node {

struct DelayFile {
  std::string text;                               // as the node's last run left it
  std::function<void(const std::string&)> write;  // off the machine's thread; unset if it has no disk
};

class DelayCopy {
 public:
  DelayCopy(Io& io, DelayFile file);

  SettingsByKey read() const;
  void keep(const std::vector<SettingPtr>& delays);

 private:
  void write_if_due();

  Io& io_;
  DelayFile file_;
  std::string wanted_;
  bool writing_ = false;
};

}  // namespace fabric::nmos_node
