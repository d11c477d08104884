// Keeps the node registered with an outside registry (IS-04 v1.3): one that the plant file lists, or DNS-SD
// finds.
#pragma once

#include <thread>

#include "web/nmos_node/service.h"

namespace fabric::nmos_node {

// Heartbeats have their own timer and connection, so a long registration cannot starve them.
class Registrar {
 public:
  explicit Registrar(Service& service);

  void start();

 private:
  using Step = void (Registrar::*)(int status);

  void call(web::Request request, Step next);
  void post(nmos::Kind kind, boost::json::object resource, Step next);
  void register_node();
  void on_node(int status);
  void list(nmos::Kind kind);
  void list_all(nmos::Kind from);
  void list_newcomers();
  void on_deleted(int status);
  void on_gone(int status);
  void send_next(int status);
  void beat();
  void on_beat(int status);
  void on_change(const End& end);
  void on_found(const std::vector<std::string>& urls);
  bool is_attached() const { return client_ && told_ == url_; }
  bool may_be_stale() const;
  void fail_over();
  void move_on(Nanos pause);
  void after(Nanos time, void (Registrar::*step)());

  Service& service_;
  std::vector<std::string> registries_;  // best first
  std::set<std::string> tried_;          // each has its turn before any has a second
  std::string url_;                      // empty while there is none
  std::string registered_with_;          // the last that was sent the node itself
  std::string told_;                     // the last that is known to have everything under it
  std::set<std::string> half_told_;      // those that it left with more to send
  std::optional<http::Client> client_;
  std::size_t failures_ = 0;  // in a row
  std::uint64_t round_ = 0;   // replies to an earlier one are ignored
  boost::asio::steady_timer timer_;
  PlantTime listed_cut_;  // by which the device was last listed
  bool registered_ = false;
  bool used_several_ = false;  // it has registered afresh with more than one
  bool has_changed_ = false;   // since it first did
  std::chrono::steady_clock::time_point started_ = std::chrono::steady_clock::now();
  bool sending_ = false;
  bool outdated_ = false;                                         // `fixed_` is of an earlier edition
  bool deleted_ = false;                                          // its record from an earlier run
  std::deque<std::pair<nmos::Kind, boost::json::object>> fixed_;  // still to be sent, parents first
  std::deque<std::pair<nmos::Kind, std::string>> gone_;           // still to be deleted
  std::deque<std::pair<nmos::Kind, std::string>> removed_;        // by any edition since the start
  std::set<const End*> changed_;
  std::set<const End*> newcomers_;  // that any edition since the start has brought
  int repeats_ = 0;                 // of those, at the coming heartbeats
  const End* on_its_way_ = nullptr;
  std::map<const End*, PlantTime> versions_;      // as last sent
  std::map<const End*, std::uint64_t> pictures_;  // their order(), as last put in `fixed_`
  std::jthread browser_;
};

}  // namespace fabric::nmos_node
