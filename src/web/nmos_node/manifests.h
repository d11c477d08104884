// The SDPs of registered senders, fetched from their devices once for each version.
#pragma once

#include <deque>

#include "plant/sdp.h"
#include "web/nmos_node/sender_watch.h"

namespace fabric::nmos_node {

// Each device has a queue of its own, so one that hangs holds up no other.
class Manifests {
 public:
  struct Manifest {
    std::string version;  // of the sender, when its SDP was last read
    std::string sdp;
    std::vector<SdpMedia> streams;  // of that
    std::string tried;              // the version for which a fetch last ended
    std::string failure;            // of that
    std::chrono::steady_clock::time_point tried_at;
    int failures = 0;      // in a row, of that version
    bool awaited = false;  // it is being fetched, or is queued
  };

  // `on_read` is called when a device's queue is empty, if a version was tried for the first time.
  Manifests(Service& service, std::function<void()> on_read)
      : service_(service), on_read_(std::move(on_read)) {}

  // What is known so far. Another version is fetched, and one that keeps failing is tried again only after
  // `rest`.
  const Manifest& of(const RegisteredSender& sender, Nanos rest);

  void forget_all_but(const SenderWatch::Senders& senders);

 private:
  struct Device {
    std::deque<RegisteredSender> queue;
    std::size_t fetching = 0;
    bool has_news = false;
  };

  void fetch_from(const std::string& origin);
  void conclude(Device& device, const RegisteredSender& sender, const http::Result& result);

  Service& service_;
  std::function<void()> on_read_;
  std::map<std::string, Manifest> manifests_;  // by sender
  std::map<std::string, Device> devices_;      // by host and port, while they have work
};

}  // namespace fabric::nmos_node
