// A node's own copy of which device each sender has played as. The registry cannot keep it: a restore takes
// back whatever is stored there, and that is when it is needed.
#pragma once

#include <map>

#include "node/edge/port_senders.h"
#include "node/edge/sender_check.h"
#include "web/nmos_node/kept_file.h"

namespace fabric::nmos_node {

class AdmissionCopy {
 public:
  AdmissionCopy(Io& io, NodeFile file);

  // Both by the key of an input's setting.
  edge::Admissions of(const std::string& key) const;
  void keep(const std::string& key, edge::Admissions admissions);

  const edge::PortSenders& port_senders() const { return port_senders_; }
  void keep(const edge::PortSenders& senders);

  void poll(LocalTime now) { file_.poll(now); }

 private:
  void write();

  // A line for each admission: SSRC, peer, stream tag, key. Then one for each sender to a port: "port", its
  // number, payload type, host, SSRC, id, and its own number.
  KeptFile file_;
  std::map<std::string, edge::Admissions> by_key_;
  edge::PortSenders port_senders_;
};

}  // namespace fabric::nmos_node
