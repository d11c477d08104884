// A hub's dealings with the hosts that dial it: it keeps its roster in step with the replicas', gives its
// links their secrets, spends invitations, and hands out the plant's edition.
#pragma once

#include <boost/asio/steady_timer.hpp>

#include "app/launch/kept_roster.h"
#include "host/runtime/loop.h"
#include "plant/paths.h"
#include "web/editions/editions.h"
#include "web/http/client.h"

namespace fabric::launch {

// It works on the context's thread, so that no disk holds up the media. It begins once the loop runs, and
// must outlast both.
class Doorman {
 public:
  struct Surroundings {
    ProcessId self;
    runtime::Loop& loop;
    boost::asio::io_context& context;
    const editions::Editions& editions;
    std::function<std::string(ProcessId)> url_of;
    http::Access access;
    std::string link_key;
    const Paths& paths;  // the machine's, for its thread alone
  };

  Doorman(KeptRoster roster, Surroundings with);

 private:
  struct Replica {
    http::Client client;
    bool asked = false;
  };

  void tick();
  void exchange(const std::vector<runtime::Lines::Standing>& lines, const std::set<LinkId>& narrow);
  void give_secrets();
  pb::VisitReply answer(const runtime::Lines::Visit& visit);
  pb::VisitReply redeem(const std::string& host, const std::string& claim);

  KeptRoster roster_;
  Surroundings with_;
  boost::asio::steady_timer timer_;
  std::map<ProcessId, Replica> replicas_;
  std::atomic<int> visits_waiting_ = 0;
  std::uint64_t record_tag_ = 0;
  std::string record_;
};

}  // namespace fabric::launch
