#ifdef FABRIC_AVAHI

#include <arpa/inet.h>
#include <ifaddrs.h>
#include <net/if.h>

#include <memory>
#include <set>

#include "host/dns_sd/avahi.h"
#include "host/dns_sd/dns_sd.h"

namespace fabric::dns_sd {
namespace {

constexpr std::uint32_t kHostTtl = 120;  // RFC 6762, section 10

// 0 if none has it.
int interface_with(in_addr address) {
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) return 0;
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> all(first, freeifaddrs);
  for (const ifaddrs* each = first; each != nullptr; each = each->ifa_next) {
    if (each->ifa_addr != nullptr && each->ifa_addr->sa_family == AF_INET &&
        reinterpret_cast<const sockaddr_in*>(each->ifa_addr)->sin_addr.s_addr == address.s_addr)
      return static_cast<int>(if_nametoindex(each->ifa_name));
  }
  return 0;
}

class Advertiser final : public Session {
 public:
  explicit Advertiser(std::vector<Service> services) : services_(std::move(services)) {}

 private:
  void start(AvahiClient* client) override {
    AvahiEntryGroup* group = AVAHI(entry_group_new)(client, on_state, this);
    if (!check(client, group != nullptr)) return;
    std::set<std::string> hosts;
    interfaces_.clear();
    for (const Service& service : services_) {
      in_addr address{};
      inet_pton(AF_INET, service.address.c_str(), &address);
      const int interface = interface_with(address);
      if (interface == 0) return fail("no interface has the address " + service.address);
      interfaces_[address.s_addr] = interface;
      int result = add_service(group, interface, service);
      // The host's own name may stand for addresses that the service is not on. Processes share this record.
      if (result == AVAHI_OK && hosts.insert(service.host).second) {
        result = AVAHI(entry_group_add_record)(group, interface, AVAHI_PROTO_INET, {}, service.host.c_str(),
                                               AVAHI_DNS_CLASS_IN, AVAHI_DNS_TYPE_A, kHostTtl, &address,
                                               sizeof address);
      }
      if (result == AVAHI_ERR_COLLISION) return rename();
      if (!check(client, result == AVAHI_OK)) return;
    }
    check(client, AVAHI(entry_group_commit)(group) == AVAHI_OK);
  }

  // Records belong to an interface's number, and one that is made again has another.
  void look() override {
    const auto now = std::chrono::steady_clock::now();
    if (now < next_look_) return;
    next_look_ = now + std::chrono::seconds(1);
    for (const auto& [address, interface] : interfaces_) {
      if (interface_with({address}) != interface) fail("an address has left its interface");
    }
  }

  static int add_service(AvahiEntryGroup* group, int interface, const Service& service) {
    AvahiStringList* text = nullptr;
    for (const auto& [key, value] : service.text)
      text = AVAHI(string_list_add_pair)(text, key.c_str(), value.c_str());
    const int result = AVAHI(entry_group_add_service_strlst)(
        group, interface, AVAHI_PROTO_INET, {}, service.name.c_str(), service.type.c_str(), nullptr,
        service.host.c_str(), service.port, text);
    AVAHI(string_list_free)(text);
    return result;
  }

  static void on_state(AvahiEntryGroup* group, AvahiEntryGroupState state, void* context) {
    auto& self = *static_cast<Advertiser*>(context);
    if (state == AVAHI_ENTRY_GROUP_COLLISION) self.rename();
    self.check(AVAHI(entry_group_get_client)(group), state != AVAHI_ENTRY_GROUP_FAILURE);
  }

  void rename() {
    fail("the name \"" + services_.front().name + "\" is taken, so another will be tried");
    for (Service& service : services_) {
      char* other = AVAHI(alternative_service_name)(service.name.c_str());
      if (other != nullptr) service.name = other;
      AVAHI(free)(other);
    }
  }

  std::vector<Service> services_;
  std::map<in_addr_t, int> interfaces_;
  std::chrono::steady_clock::time_point next_look_;
};

}  // namespace

std::jthread advertise(std::vector<Service> services) {
  return std::jthread(
      [services = std::move(services)](const std::stop_token& stop) { Advertiser(services).run(stop); });
}

}  // namespace fabric::dns_sd

#endif
