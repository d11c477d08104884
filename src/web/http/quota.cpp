#include "web/http/quota.h"

namespace fabric::http {

Quota::Share Quota::take(const std::string& client, std::size_t amount) {
  const std::lock_guard lock(mutex_);
  return total_ >= all_ || is_at_own_limit(client) ? nullptr : grant(client, amount);
}

Quota::Share Quota::take_anyway(const std::string& client, std::size_t amount) {
  const std::lock_guard lock(mutex_);
  return grant(client, amount);
}

bool Quota::has_all_its_own(const std::string& client) {
  const std::lock_guard lock(mutex_);
  return is_at_own_limit(client);
}

bool Quota::is_at_own_limit(const std::string& client) const {
  const auto held = held_.find(client);
  return held != held_.end() && held->second >= each_;
}

Quota::Share Quota::grant(const std::string& client, std::size_t amount) {
  held_[client] += amount;
  total_ += amount;
  return {this, [this, client, amount](const void*) {
            const std::lock_guard lock(mutex_);
            total_ -= amount;
            if ((held_[client] -= amount) == 0) held_.erase(client);
          }};
}

}  // namespace fabric::http
