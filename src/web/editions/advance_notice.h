// Has every replica build a large plant's next edition before its entry is proposed. A replica must run an
// edition before it applies the entry after, so one that built it only then would hold up takes, and lose the
// lead.
#pragma once

#include <set>

#include "registry/core/registry.h"
#include "web/editions/drafts.h"

namespace fabric::editions {

// For the machine's thread. A notice that is lost costs only time.
class AdvanceNotice {
 public:
  using Then = std::function<void(LocalTime now)>;

  AdvanceNotice(Registry& registry, Io& io, Drafts& drafts) : registry_(registry), io_(io), drafts_(drafts) {}

  // Calls `then` once the replicas that are heard have built `next`, or have had their time. The notice goes
  // out only for the first call with an edition.
  void give(LocalTime now, const Plant& next, Then then);

  void on_message(LocalTime now, ProcessId from, const pb::Control& message);

 private:
  void build(LocalTime now, ProcessId from, const std::string& record);
  void stop_waiting(LocalTime now);
  void forget_later(LocalTime now, const std::string& record);

  Registry& registry_;
  Io& io_;
  Drafts& drafts_;
  std::uint64_t given_ = 0;  // the digest of the last record
  std::set<ProcessId> awaited_;
  std::vector<Then> waiting_;
};

}  // namespace fabric::editions
