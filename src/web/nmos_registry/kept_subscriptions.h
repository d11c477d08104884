// The persistent subscriptions, which the log holds for every replica. None is ever displaced.
#pragma once

#include <map>
#include <memory>

#include "web/nmos_registry/ledger.pb.h"

namespace fabric::nmos {

// A copy is cheap, and any thread may read it.
class KeptSubscriptions {
 public:
  using ById = std::map<std::string, std::shared_ptr<const stored::Subscription>>;

  const ById& all() const { return *all_; }
  bool has_room_for(const stored::Subscription& subscription) const;
  void add(const stored::Subscription& subscription);
  void remove(const std::string& id);

  bool operator==(const KeptSubscriptions&) const = default;  // one is an unchanged copy of the other

 private:
  std::shared_ptr<const ById> all_ = std::make_shared<const ById>();
};

}  // namespace fabric::nmos
