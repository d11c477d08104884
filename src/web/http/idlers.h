// The connections that wait for their clients, and so can be closed to make room without losing any work.
#pragma once

#include <functional>
#include <list>
#include <mutex>
#include <optional>
#include <string>
#include <unordered_map>

namespace fabric::http {

// For any thread.
class Idlers {
 public:
  using Close = std::function<void()>;

  // One connection's place among them. It must not outlive them.
  class Seat {
   public:
    Seat(Idlers& idlers, std::string client) : idlers_(idlers), client_(std::move(client)) {}
    Seat(const Seat&) = delete;
    ~Seat() { leave(); }

    // It waits from now on, behind all others of its client. `close` is called if it is displaced.
    void wait(Close close);

    // False if it has been displaced, and so must not begin any work.
    bool leave();

   private:
    friend class Idlers;
    void unlist();

    Idlers& idlers_;
    const std::string client_;
    Close close_;
    std::optional<std::list<Seat*>::iterator> place_;
    bool displaced_ = false;
  };

  // Each closes the connection that has waited longest, and returns whether there was one.
  bool displace_one_of(const std::string& client);
  bool displace_one_of_the_most();  // of the client that has the most waiting

 private:
  using ByClient = std::unordered_map<std::string, std::list<Seat*>>;

  bool displace(std::unique_lock<std::mutex> lock, ByClient::iterator client);

  std::mutex mutex_;
  ByClient waiting_;  // no list is empty
};

}  // namespace fabric::http
