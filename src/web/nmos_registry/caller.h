// Calls a third-party receiver's Connection API, on a thread of its own.
#pragma once

#include "host/runtime/worker.h"
#include "web/http/client.h"
#include "web/nmos_registry/ledger.pb.h"

namespace fabric::nmos {

struct Called {
  std::string failure;  // or nothing
  bool worth_repeating = false;
};

// It calls whatever it is given, and follows no redirect. Its user checks the addresses.
class Caller {
 public:
  using Done = std::function<void(Called)>;

  explicit Caller(http::Access own_access) : own_access_(std::move(own_access)) {}
  ~Caller() { worker_.stop(); }

  // Fetches the sender's SDP, and schedules it on the receiver. `api` ends in a slash.
  void call(const std::string& api, const stored::Order& order, Done done);

 private:
  void start_sender(const std::string& api, const stored::Order& order, const Done& done);
  void fetch_sdp(const std::string& api, const stored::Order& order, const Done& done);
  void activate(const std::string& api, const stored::Order& order, const std::string& sdp, const Done& done);
  void send(const std::string& href, web::Request request, bool own, std::function<void(http::Result)> done);

  const http::Access own_access_;
  runtime::Worker worker_{"nmos-calls"};
};

}  // namespace fabric::nmos
