// The third-party senders that are registered with the plant's replicas.
#pragma once

#include "web/nmos_node/service.h"

namespace fabric::nmos_node {

struct RegisteredSender {
  std::string id;
  std::string version;
  std::string label;
  std::string group_name;  // of its BCP-002-01 hint
  std::string role;
  std::string group;  // the same for the senders of one group, and for no others
  std::string manifest;
};

// Asks the Query API once a second for what has changed, and now and then for everything.
class SenderWatch {
 public:
  using Senders = std::map<std::string, RegisteredSender>;  // by id

  SenderWatch(Service& service, std::function<void(const Senders&)> on_round);

  void start() { ask(); }

  // For `on_round`. Only a scan shows which senders have gone.
  bool has_just_scanned() const { return rounds_ == 0; }
  void scan_now() { hurried_ = true; }
  void scan_next() { scan_next_ = true; }                        // after the usual rest
  void check_on(const std::string& id) { checked_.insert(id); }  // a scan follows soon if it has gone

 private:
  void list_replicas();
  void ask();
  bool read_page(const web::Response& page);
  void check(std::size_t left);
  void start_scan();
  void rest();

  Service& service_;
  std::function<void(const Senders&)> on_round_;
  std::vector<http::Client> replicas_;
  std::size_t current_ = 0;
  boost::asio::steady_timer timer_;
  std::string cursor_;
  unsigned rounds_ = 0;  // since the last scan
  bool hurried_ = false;
  bool scan_next_ = false;
  Senders senders_;
  std::set<std::string> checked_;  // as this round has asked
  std::string checked_last_;
  bool one_has_gone_ = false;
};

}  // namespace fabric::nmos_node
