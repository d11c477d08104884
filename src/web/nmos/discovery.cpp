#include "web/nmos/discovery.h"

#include <fmt/format.h>

#include <boost/url/parse.hpp>
#include <charconv>
#include <set>

#include "control/digest.h"
#include "host/security/certificates.h"
#include "plant/networks.h"
#include "plant/units.h"

namespace fabric::nmos {
namespace {

constexpr std::size_t kMaxNameBytes = 52;  // of a DNS label's 63, which leaves room for the endings

std::string instance_name(const Plant& plant, ProcessId replica) {
  std::string name = plant.processes[replica].name + ' ' + plant.name;
  std::size_t size = std::min(name.size(), kMaxNameBytes);
  while ((static_cast<unsigned char>(name[size]) & 0xC0U) == 0x80U) --size;  // inside a character
  name.resize(size);
  return name;
}

}  // namespace

std::vector<dns_sd::Service> registry_services(const Plant& plant, ProcessId replica, const std::string& url,
                                               bool plain_too) {
  const boost::urls::url_view parts = boost::urls::parse_uri(url).value();
  dns_sd::Service service{.name = instance_name(plant, replica),
                          .host = security::local_name(parts.host_address()),
                          .address = parts.host_address(),
                          .port = parts.port_number(),
                          .text = {{"api_proto", parts.scheme()},
                                   {"api_ver", "v1.1,v1.2,v1.3"},
                                   {"api_auth", "false"},
                                   {"pri", std::to_string(plant.dns_sd.priority)}}};
  std::vector<dns_sd::Service> services;
  const auto add = [&](const char* type) { services.emplace_back(service).type = type; };
  const auto add_registration = [&] {
    add(kRegistrationService);
    add("_nmos-registration._tcp");  // as nodes before v1.3 know it
  };
  add("_nmos-query._tcp");
  add_registration();
  if (!plain_too) return services;
  service.name += " http";
  service.text["api_proto"] = "http";
  add_registration();
  return services;
}

std::vector<std::string> usable_registries(const Resources& resources, ProcessId node,
                                           const std::vector<dns_sd::Service>& found) {
  const Plant& plant = resources.plant();
  std::set<std::tuple<unsigned, std::uint64_t, std::string>> ranked;
  for (dns_sd::Service service : found) {
    const std::string& scheme = service.text["api_proto"];
    const std::string& priority = service.text["pri"];
    const std::string place = fmt::format("://{}:{}", service.address, service.port);
    const auto is_this = [&](ProcessId replica) { return resources.url_of(replica).ends_with(place); };
    unsigned rank = 0;
    if ((scheme != "http" && scheme != "https") || service.text["api_auth"] == "true" ||
        std::ranges::count(split(service.text["api_ver"], ','), "v1.3") == 0 ||
        std::from_chars(priority.data(), priority.data() + priority.size(), rank).ec != std::errc{} ||
        !may_reach(plant, service.address) || std::ranges::any_of(plant.replicas, is_this))
      continue;
    // Nodes spread over registries of equal priority.
    ranked.emplace(rank, digest(plant.processes[node].name + place), scheme + place);
  }
  std::vector<std::string> urls;
  urls.reserve(ranked.size());
  for (const auto& [rank, lot, url] : ranked) urls.push_back(url);
  return urls;
}

}  // namespace fabric::nmos
