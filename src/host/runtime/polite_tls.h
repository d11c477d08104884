// Keeps TLS handshakes from starving a host.
#pragma once

#include "host/security/tls.h"

namespace fabric::runtime {

// A real-time thread does its handshakes with these settings at ordinary priority. When replicas return,
// every process on a host shakes hands at once, and would starve whatever else carries the host's packets.
security::Tls polite(security::Tls tls);

}  // namespace fabric::runtime
