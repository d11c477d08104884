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
  bool active = true;
};

// Asks the Query API once a second for what has changed, and now and then for everything.
class SenderWatch {
 public:
  using Senders = std::map<std::string, RegisteredSender>;  // by id

  SenderWatch(Service& service, std::function<void(const Senders&)> on_round);

  void start() { ask(); }
  void look_up();  // for a sender that waits for a verdict

  // For `on_round`. Only a scan shows which senders have gone.
  bool has_just_scanned() const { return rounds_ == 0; }
  std::uint64_t epoch() const { return epoch_; }  // of the log that has these senders
  void scan_now() { hurried_ = true; }
  void scan_next() { scan_next_ = true; }  // after the usual rest

  // Those of the inputs when the last scan began, so it shows the registry as it was after they had sent.
  const edge::Inputs::Strangers& strangers() const { return strangers_; }

 private:
  // For one page. The first replica to answer it is believed.
  struct Question {
    std::size_t asked = 0;
    std::size_t failed = 0;
    bool answered = false;
  };

  void list_replicas();
  void ask();
  void ask_another(const std::shared_ptr<Question>& question);
  void take_answer(const web::Response& page, std::uint64_t epoch);
  bool read_page(const web::Response& page);
  void start_scan();
  void rest(Nanos time);

  Service& service_;
  std::function<void(const Senders&)> on_round_;
  std::vector<http::Client> replicas_;
  std::size_t current_ = 0;
  boost::asio::steady_timer timer_;
  std::string cursor_;
  std::uint64_t epoch_ = 0;
  unsigned rounds_ = 0;  // since the last scan
  bool hurried_ = false;
  bool scan_next_ = false;
  Senders senders_;
  bool resting_ = false;
  edge::Inputs::Strangers strangers_;
};

}  // namespace fabric::nmos_node
