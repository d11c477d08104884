// Registries in DNS-SD, as IS-04 describes them.
#pragma once

#include "host/dns_sd/dns_sd.h"
#include "web/nmos/resources.h"

namespace fabric::nmos {

inline constexpr const char* kRegistrationService = "_nmos-register._tcp";

// What a replica at `url` advertises. `plain_too`: it has TLS, but some devices may register without.
std::vector<dns_sd::Service> registry_services(const Plant& plant, ProcessId replica, const std::string& url,
                                               bool plain_too);

// The addresses of those that a node of the plant can use, best first. The plant's own replicas have its
// resources already, and are left out.
std::vector<std::string> usable_registries(const Resources& resources, ProcessId node,
                                           const std::vector<dns_sd::Service>& found);

}  // namespace fabric::nmos
