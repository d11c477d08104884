#include "web/http/rate_limit.h"

namespace fabric::http {

bool RateLimit::admit(const std::string& client, Time now) {
  const std::lock_guard lock(mutex_);
  if (now - swept_ > credit_) {
    swept_ = now;
    std::erase_if(paid_off_, [&](const auto& each) { return each.second <= now; });
  }
  Time& paid_off = paid_off_[client];
  const Time next = std::max(paid_off, now) + cost_;
  if (next - now > credit_) return false;
  paid_off = next;
  return true;
}

}  // namespace fabric::http
