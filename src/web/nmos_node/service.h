// The web side of a node's NMOS: its mirror, and its ways to the machine's thread and to other servers. All
// of it runs on the web thread.
#pragma once

#include <boost/asio/steady_timer.hpp>
#include <list>

#include "web/http/client.h"
#include "web/nmos_node/mirror.h"
#include "web/nmos_node/staged_file.h"

namespace fabric::nmos_node {

// All that is named here must outlive the service, and `context` must stop first.
struct Surroundings {
  nmos::Resources resources;
  ProcessId self;
  Io& io;
  Panel& panel;
  boost::asio::io_context& context;  // one thread, which also calls the handlers
  http::Access access;               // to the plant's own replicas
  StagedFile staged_file;
};

class Service {
 public:
  explicit Service(Surroundings surroundings) : with_(std::move(surroundings)) {}

  const Plant& plant() const { return with_.resources.plant(); }
  const Surroundings& surroundings() const { return with_; }

  // Runs `task` once there is a mirror. The first call asks for one.
  void when_ready(std::function<void()> task);
  void when_current(std::function<void()> task);  // and it shows what is stored, which may never be
  Mirror& mirror() { return *mirror_; }
  void on_change(std::function<void(const End&)> listener) { listener_ = std::move(listener); }

  // The senders that inputs have not admitted. The listener is called when there is a new one.
  const edge::Inputs::Strangers& strangers() const { return strangers_; }
  void on_stranger(std::function<void()> listener) { stranger_listener_ = std::move(listener); }
  void note_verdict(FlowId flow, const edge::Identity& sender, edge::PortVerdict verdict);

  const edge::PortSenders& port_senders() const { return *port_senders_; }  // once there is a mirror

  // After each later edition of the plant, with the resources that it removed.
  using OnEdition = std::function<void(const std::vector<std::pair<nmos::Kind, std::string>>& gone)>;
  void on_edition(OnEdition listener) { edition_listeners_.push_back(std::move(listener)); }

  // Calls `done` once the mirror makes `condition` true, or patience has run out.
  void await(std::function<bool()> condition, Nanos patience, std::function<void()> done);

  // Once the mirror is current, before its first use. In a hand-over, the last run has stopped serving by
  // then. Throws BadRequest.
  void recall_staged();

  struct Keeping {
    bool ended = false;  // or else the disk has stalled
    std::string failure;
  };
  void keep_staged(std::function<void(const Keeping&)> done = nullptr);

  void submit(Order order, SalvoCallback done);
  void cancel(SalvoRequest request, SalvoCallback done);

  // To an address that a device has named, and so only within the allowed networks. `url` includes the path.
  void call_device(const std::string& url, web::Request request,
                   const std::function<void(http::Result)>& done);

  // Spare inputs that activations on their way have taken, each with the stream that it is to have.
  struct Claim {
    pb::Connection input;
    FlowId beside = kNoFlow;  // the spare that it is to play with
  };
  using Claims = std::multimap<FlowId, Claim>;
  Claims claimed;

 private:
  struct Waiter {
    std::function<bool()> condition;
    boost::asio::steady_timer timer;
  };

  void on_update(const Update& update);
  void wake_waiters();
  void take_edition(const Plant& edition);
  SalvoCallback back_here(SalvoCallback done);

  Surroundings with_;
  std::unique_ptr<Mirror> mirror_;
  std::vector<std::function<void()>> early_;
  std::vector<std::function<void()>> until_current_;
  std::function<void(const End&)> listener_;
  std::vector<OnEdition> edition_listeners_;
  edge::Inputs::Strangers strangers_;
  std::function<void()> stranger_listener_;
  std::shared_ptr<const edge::PortSenders> port_senders_;
  std::list<Waiter> waiters_;
  bool recalled_ = false;
};

// Why a call gave no reply of 200 to 299, or nothing.
std::string failure_of(const http::Result& result);

}  // namespace fabric::nmos_node
