#include "web/nmos_registry/kept_subscriptions.h"

namespace fabric::nmos {
namespace {

constexpr std::size_t kMostKept = 1024;
constexpr std::size_t kMostKeptForViewers = kMostKept / 2;
constexpr std::size_t kMostKeptEach = kMostKept / 4;

}  // namespace

bool KeptSubscriptions::has_room_for(const stored::Subscription& subscription) const {
  std::size_t viewers = 0;
  std::size_t own = 0;
  for (const auto& [id, each] : all()) {
    viewers += each->viewer() ? 1 : 0;
    own += each->viewer() == subscription.viewer() && each->address() == subscription.address() ? 1 : 0;
  }
  return all().size() < kMostKept && own < kMostKeptEach &&
         (!subscription.viewer() || viewers < kMostKeptForViewers);
}

void KeptSubscriptions::add(const stored::Subscription& subscription) {
  ById next = all();
  next[subscription.id()] = std::make_shared<const stored::Subscription>(subscription);
  all_ = std::make_shared<const ById>(std::move(next));
}

void KeptSubscriptions::remove(const std::string& id) {
  ById next = all();
  if (next.erase(id) != 0) all_ = std::make_shared<const ById>(std::move(next));
}

}  // namespace fabric::nmos
