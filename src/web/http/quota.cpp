#include "web/http/quota.h"

namespace fabric::http {

Quota::Share Quota::take(const std::string& client, std::size_t amount) {
  {
    const std::lock_guard lock(mutex_);
    const auto held = held_.find(client);
    if (total_ >= all_ || (held != held_.end() && held->second >= each_)) return nullptr;
    held_[client] += amount;
    total_ += amount;
  }
  return {this, [this, client, amount](const void*) {
            const std::lock_guard lock(mutex_);
            total_ -= amount;
            if ((held_[client] -= amount) == 0) held_.erase(client);
          }};
}

}  // namespace fabric::http
