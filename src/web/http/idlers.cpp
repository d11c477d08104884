#include "web/http/idlers.h"

#include <algorithm>

namespace fabric::http {

void Idlers::Seat::wait(Close close) {
  const std::lock_guard lock(idlers_.mutex_);
  if (displaced_) return;
  unlist();
  close_ = std::move(close);
  std::list<Seat*>& seats = idlers_.waiting_[client_];
  place_ = seats.insert(seats.end(), this);
}

bool Idlers::Seat::leave() {
  const std::lock_guard lock(idlers_.mutex_);
  unlist();
  return !displaced_;
}

void Idlers::Seat::unlist() {
  if (!place_) return;
  const auto client = idlers_.waiting_.find(client_);
  client->second.erase(*place_);
  place_.reset();
  if (client->second.empty()) idlers_.waiting_.erase(client);
}

bool Idlers::displace_one_of(const std::string& client) {
  std::unique_lock lock(mutex_);
  const auto found = waiting_.find(client);
  return displace(std::move(lock), found);
}

bool Idlers::displace_one_of_the_most() {
  std::unique_lock lock(mutex_);
  const auto most =
      std::ranges::max_element(waiting_, {}, [](const auto& client) { return client.second.size(); });
  return displace(std::move(lock), most);
}

bool Idlers::displace(std::unique_lock<std::mutex> lock, ByClient::iterator client) {
  if (client == waiting_.end()) return false;
  Seat& seat = *client->second.front();
  seat.unlist();
  seat.displaced_ = true;
  const Close close = std::move(seat.close_);
  lock.unlock();  // closing may destroy the seat
  close();
  return true;
}

}  // namespace fabric::http
