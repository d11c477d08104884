// How much of something the clients may hold at once: each address, and all of them together.
#pragma once

#include <memory>
#include <mutex>
#include <string>
#include <unordered_map>

namespace fabric::http {

// For any thread.
class Quota {
 public:
  // Gives its amount back when the last copy goes. It must not outlive the quota.
  using Share = std::shared_ptr<const void>;

  Quota(std::size_t each, std::size_t all) : each_(each), all_(all) {}

  // Null once a limit is reached. The share that reaches it may pass it, so that no size is always refused.
  Share take(const std::string& client, std::size_t amount);

  // Whatever the limits, for a client that takes the place of a share that is on its way back.
  Share take_anyway(const std::string& client, std::size_t amount);

  bool has_all_its_own(const std::string& client);

 private:
  bool is_at_own_limit(const std::string& client) const;
  Share grant(const std::string& client, std::size_t amount);

  const std::size_t each_;
  const std::size_t all_;
  std::mutex mutex_;
  std::unordered_map<std::string, std::size_t> held_;
  std::size_t total_ = 0;
};

}  // namespace fabric::http
