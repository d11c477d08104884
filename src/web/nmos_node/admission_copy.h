// A node's own copy of which device each sender has played as. The registry cannot keep it: a restore takes
// back whatever is stored there, and that is when it is needed.
#pragma once

#include <map>

#include "node/edge/sender_check.h"
#include "web/nmos_node/kept_file.h"

namespace fabric::nmos_node {

class AdmissionCopy {
 public:
  AdmissionCopy(Io& io, NodeFile file);

  // Both by the key of an input's setting.
  edge::Admissions of(const std::string& key) const;
  void keep(const std::string& key, edge::Admissions admissions);
  void poll(LocalTime now) { file_.poll(now); }

 private:
  KeptFile file_;  // a line for each: SSRC, peer, stream tag, key
  std::map<std::string, edge::Admissions> by_key_;
};

}  // namespace fabric::nmos_node
