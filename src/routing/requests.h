// How a request of any control protocol reaches the registry: through a replica, or through a node's agent.
// Any thread may call. Copies are cheap, and keep one order between them.
#pragma once

#include "base/io/io.h"
#include "control/salvo.h"
#include "routing/save_order.h"

namespace fabric::routing {

// For a request whose sender gives none, such as a button. `kind` begins it, for whoever reads the record.
std::string fresh_id(std::string_view kind);

// The id under which submit_no_sooner had a request taken, by the key that the log has for it.
std::string id_as_taken(const std::string& asked, std::uint64_t key);

class Requests {
 public:
  using Pass = std::function<void(LocalTime, SalvoRequest&&, SalvoCallback&&)>;

  Requests(Io& io, Pass submit, Pass cancel)
      : io_(io), submit_(std::move(submit)), cancel_(std::move(cancel)) {}
  template <class Agent>
  Requests(Io& io, Agent& agent)
      : Requests(io, std::bind_front(&Agent::submit, &agent),
                 [&agent](LocalTime now, SalvoRequest&& request, SalvoCallback&& done) {
                   agent.cancel(now, request, std::move(done));
                 }) {}

  void submit(SalvoRequest request, SalvoCallback done) const;
  void cancel(SalvoRequest request, SalvoCallback done) const;  // only a node can cancel a part of a salvo

  // If its frame is too soon, it is sent again for the earliest one, under another id.
  void submit_no_sooner(SalvoRequest request, SalvoCallback done) const;

  // For a save that needs a round trip first: it holds its place, and is then submitted out of turn.
  SaveOrder& saves() const { return *saves_; }
  void submit_now(SalvoRequest request, SalvoCallback done) const;

 protected:
  Io& io() const { return io_; }

 private:
  std::function<void()> passing(Pass pass, SalvoRequest request, SalvoCallback done) const;

  Io& io_;
  Pass submit_;
  Pass cancel_;
  std::shared_ptr<SaveOrder> saves_ = std::make_shared<SaveOrder>();
};

}  // namespace fabric::routing
