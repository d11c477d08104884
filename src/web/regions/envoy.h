// Takes a request to another region, to whichever of its replicas can answer it.
#pragma once

#include <atomic>

#include "web/http/client.h"
#include "web/regions/directory.h"

namespace fabric::regions {

// Says which region a request is for, or which has answered it.
inline constexpr const char* kRegionHeader = "fabric-region";
inline constexpr const char* kPassedOnHeader = "fabric-passed-on";  // by a replica
inline constexpr const char* kEveryRegion = "*";
inline constexpr const char* kOwnRegion = ".";  // from a client that asks only one region's replicas

// How the front reaches other regions, in either runtime.
struct Transport {
  using Done = std::function<void(http::Result)>;

  // Gives up after that long a silence. `replica` is a place in RegionAddress::replicas.
  std::function<void(RegionNumber, std::size_t replica, web::Request, std::chrono::milliseconds, Done)> send;

  std::function<void(std::function<void()>)> post;  // off the machine's thread

  // As `send`, for a reply that goes on, whose bytes are given as they come. A simulation has none.
  std::function<void(RegionNumber, std::size_t replica, web::Request, std::chrono::milliseconds, Done,
                     http::OnBody)>
      listen = {};
};

class Envoy : public std::enable_shared_from_this<Envoy> {
 public:
  Envoy(std::shared_ptr<const Region> region, Transport transport);

  // A change that is not `repeatable` goes no further than the first replica that may have seen it. In the
  // result, `sent` says whether any may have acted on it and not said so.
  void send(RegionNumber to, web::Request request, bool repeatable, Transport::Done done);

  // For one that may be repeated. The first final answer is the result.
  void send_to_all(RegionNumber to, web::Request request, Nanos silence, Transport::Done done);
  void send_to(RegionNumber to, std::size_t replica, web::Request request, Nanos silence,
               Transport::Done done);

  void listen(RegionNumber to, std::size_t turn, web::Request request, Nanos silence, http::OnBody on_body,
              Transport::Done done);

  // What can do without a region waits only briefly for one that was silent when it was last asked.
  Nanos unless_silent(RegionNumber region, Nanos patience);

  void post(std::function<void()> task) const { transport_.post(std::move(task)); }

 private:
  struct Errand;
  web::Request as_passed_on(RegionNumber to, web::Request request) const;
  void ask(RegionNumber to, std::size_t replica, const web::Request& request, Nanos silence,
           Transport::Done done);
  void try_next(const std::shared_ptr<Errand>& errand);

  std::shared_ptr<const Region> region_;
  Transport transport_;
  std::vector<std::atomic<std::size_t>> favourites_;  // by region: the replica to ask first
  std::vector<std::atomic<bool>> silent_;
  std::vector<std::atomic<bool>> sought_;  // it is silent, and is being given its full time to answer
};

}  // namespace fabric::regions
