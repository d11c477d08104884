#ifdef FABRIC_AVAHI

#include <boost/algorithm/string/case_conv.hpp>
#include <chrono>
#include <optional>

#include "host/dns_sd/avahi.h"
#include "host/dns_sd/dns_sd.h"

namespace fabric::dns_sd {
namespace {

constexpr std::size_t kMaxServices = 64;
constexpr std::chrono::milliseconds kTimeToAnswer{1500};  // a query is repeated after a second

std::map<std::string, std::string> read_text(const AvahiStringList* list) {
  std::map<std::string, std::string> text;
  for (; list != nullptr; list = list->next) {
    const std::string pair(reinterpret_cast<const char*>(list->text), list->size);
    if (const std::size_t equals = pair.find('='); equals != std::string::npos)
      text[boost::to_lower_copy(pair.substr(0, equals), std::locale::classic())] = pair.substr(equals + 1);
  }
  return text;
}

class Browser final : public Session {
 public:
  Browser(std::string type, OnServices on_change)
      : type_(std::move(type)), on_change_(std::move(on_change)) {}

 private:
  // Its resolver stays, and tells of a new address, port or text.
  struct Instance {
    AvahiServiceResolver* resolver = nullptr;
    Service service;  // with no address until it is resolved
  };

  void start(AvahiClient* client) override {
    client_ = client;
    instances_.clear();
    gather_until_.reset();
    has_told_of_any_ = false;
    check(client, AVAHI(service_browser_new)(client, AVAHI_IF_UNSPEC, AVAHI_PROTO_INET, type_.c_str(),
                                             nullptr, {}, on_instance, this) != nullptr);
  }

  static void on_instance(AvahiServiceBrowser* /*browser*/, AvahiIfIndex interface, AvahiProtocol protocol,
                          AvahiBrowserEvent event, const char* name, const char* type, const char* domain,
                          AvahiLookupResultFlags /*flags*/, void* context) {
    auto& self = *static_cast<Browser*>(context);
    self.check(self.client_, event != AVAHI_BROWSER_FAILURE);
    if (event == AVAHI_BROWSER_NEW && self.instances_.size() < kMaxServices) {
      AvahiServiceResolver* resolver = AVAHI(service_resolver_new)(
          self.client_, interface, protocol, name, type, domain, AVAHI_PROTO_INET, {}, on_resolved, context);
      if (self.check(self.client_, resolver != nullptr)) self.instances_[{interface, name}] = {resolver};
    }
    if (event != AVAHI_BROWSER_REMOVE) return;
    if (const auto gone = self.instances_.extract({interface, name}))
      AVAHI(service_resolver_free)(gone.mapped().resolver);
    self.tell();
  }

  static void on_resolved(AvahiServiceResolver* resolver, AvahiIfIndex /*interface*/,
                          AvahiProtocol /*protocol*/, AvahiResolverEvent event, const char* name,
                          const char* type, const char* /*domain*/, const char* host,
                          const AvahiAddress* address, std::uint16_t port, AvahiStringList* text,
                          AvahiLookupResultFlags /*flags*/, void* context) {
    auto& self = *static_cast<Browser*>(context);
    Service found;
    if (event == AVAHI_RESOLVER_FOUND && address != nullptr) {
      char number[AVAHI_ADDRESS_STR_MAX];
      found = {name, type,           host, AVAHI(address_snprint)(number, sizeof number, address),
               port, read_text(text)};
    }
    for (auto& [key, instance] : self.instances_) {
      if (instance.resolver == resolver) instance.service = found;
    }
    self.tell();
  }

  void look() override {
    if (!gather_until_ || std::chrono::steady_clock::now() < *gather_until_) return;
    gather_until_.reset();
    has_told_of_any_ = true;
    tell();
  }

  // The listener may settle on the best of the first list, so the first to answer waits for the others.
  void tell() {
    std::vector<Service> services;
    for (const auto& [key, instance] : instances_) {
      if (!instance.service.address.empty()) services.push_back(instance.service);
    }
    if (services.empty()) {
      has_told_of_any_ = false;
    } else if (!has_told_of_any_) {
      if (!gather_until_) gather_until_ = std::chrono::steady_clock::now() + kTimeToAnswer;
      return;
    }
    on_change_(std::move(services));
  }

  const std::string type_;
  const OnServices on_change_;
  AvahiClient* client_ = nullptr;
  std::map<std::pair<AvahiIfIndex, std::string>, Instance> instances_;
  std::optional<std::chrono::steady_clock::time_point> gather_until_;
  bool has_told_of_any_ = false;
};

}  // namespace

std::jthread browse(std::string type, OnServices on_change) {
  return std::jthread([type = std::move(type), on_change = std::move(on_change)](
                          const std::stop_token& stop) { Browser(type, on_change).run(stop); });
}

}  // namespace fabric::dns_sd

#endif
