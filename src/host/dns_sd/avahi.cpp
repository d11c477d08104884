#ifdef FABRIC_AVAHI

#include "host/dns_sd/avahi.h"

#include <dlfcn.h>
#include <spdlog/spdlog.h>

#include <condition_variable>

#include "host/runtime/priority.h"

namespace fabric::dns_sd {
namespace {

constexpr int kPollMs = 100;  // how soon a request to stop is seen
constexpr std::chrono::seconds kRetry{1};

}  // namespace

void* find_in_avahi(const char* name) {
  static void* const library = dlopen("libavahi-client.so.3", RTLD_NOW);
  void* const function = library != nullptr ? dlsym(library, name) : nullptr;
  if (function == nullptr) throw std::runtime_error("Avahi's library, libavahi-client3, is not installed");
  return function;
}

void Session::run(const std::stop_token& stop) try {
  runtime::run_in_turn();
  std::string logged;
  std::mutex mutex;
  std::unique_lock lock(mutex);
  while (!stop.stop_requested()) {
    failure_.clear();
    converse(stop);
    if (!failure_.empty() && std::exchange(logged, failure_) != failure_)
      spdlog::warn("DNS-SD is waiting: {}", failure_);
    std::condition_variable_any().wait_for(lock, stop, kRetry, [] { return false; });
  }
} catch (const std::exception& error) {
  spdlog::warn("DNS-SD is off: {}", error.what());
}

void Session::converse(const std::stop_token& stop) {
  const std::unique_ptr<AvahiSimplePoll, void (*)(AvahiSimplePoll*)> poll(AVAHI(simple_poll_new)(),
                                                                          AVAHI(simple_poll_free));
  int error = 0;
  const std::unique_ptr<AvahiClient, void (*)(AvahiClient*)> client(
      AVAHI(client_new)(AVAHI(simple_poll_get)(poll.get()), {}, nullptr, nullptr, &error),
      AVAHI(client_free));
  if (!client) return fail(AVAHI(strerror)(error));
  bool started = false;
  while (failure_.empty() && !stop.stop_requested()) {
    const AvahiClientState state = AVAHI(client_get_state)(client.get());
    if (!check(client.get(), state != AVAHI_CLIENT_FAILURE)) return;
    if (state == AVAHI_CLIENT_S_RUNNING && !std::exchange(started, true)) start(client.get());
    AVAHI(simple_poll_iterate)(poll.get(), kPollMs);
    if (started && failure_.empty()) look();
  }
}

bool Session::check(AvahiClient* client, bool worked) {
  if (!worked) fail(AVAHI(strerror)(AVAHI(client_errno)(client)));
  return worked;
}

}  // namespace fabric::dns_sd

#else

#include <spdlog/spdlog.h>

#include "host/dns_sd/dns_sd.h"

namespace fabric::dns_sd {
namespace {

std::jthread decline() {
  spdlog::warn("DNS-SD is off: this program was built without libavahi-client-dev");
  return {};
}

}  // namespace

std::jthread advertise(std::vector<Service> /*services*/) { return decline(); }
std::jthread browse(std::string /*type*/, OnServices /*on_change*/) { return decline(); }

}  // namespace fabric::dns_sd

#endif
