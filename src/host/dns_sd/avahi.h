// Avahi's client library, loaded on first use, so that a plant without DNS-SD neither needs it nor maps it.
// Private to this folder.
#pragma once

#include <avahi-client/lookup.h>
#include <avahi-client/publish.h>
#include <avahi-common/alternative.h>
#include <avahi-common/error.h>
#include <avahi-common/malloc.h>
#include <avahi-common/simple-watch.h>

#include <stop_token>
#include <string>

namespace fabric::dns_sd {

// Throws if the library is not installed.
void* find_in_avahi(const char* name);

// AVAHI(client_new) is avahi_client_new.
#define AVAHI(name) reinterpret_cast<decltype(&avahi_##name)>(find_in_avahi("avahi_" #name))

// What is made with a client goes with it.
class Session {
 public:
  virtual ~Session() = default;

  // Calls start() for each connection to the daemon. Never throws.
  void run(const std::stop_token& stop);

 protected:
  virtual void start(AvahiClient* client) = 0;
  virtual void look() = 0;  // after start(), several times a second

  // Drops the connection, and makes another shortly.
  void fail(std::string cause) { failure_ = std::move(cause); }

  // Fails with the client's last error unless `worked`.
  bool check(AvahiClient* client, bool worked);

 private:
  void converse(const std::stop_token& stop);

  std::string failure_;
};

}  // namespace fabric::dns_sd
