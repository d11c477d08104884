// Calls a third-party receiver's Connection API, on a thread of its own.
#pragma once

#include <atomic>
#include <set>

#include "base/time/instant.h"
#include "host/runtime/worker.h"
#include "web/nmos/calls.h"
#include "web/nmos_registry/ledger.pb.h"

namespace fabric::nmos {

struct Called {
  std::string failure;  // or nothing
  bool worth_repeating = false;
  bool may_have_it = false;        // the receiver was sent the take, and did not answer
  bool displaced_earlier = false;  // the take before was still pending there, and has been cancelled
  bool taken_back = false;         // the order was withdrawn, and the receiver does not have it
  bool refused = false;            // either end answered with an error, and not for the sake of another take
};

// The take that the receiver was given last.
struct Earlier {
  stored::Order order;
  bool may_yet_cut = false;  // a device can activate a little after the time that it was given
};

// How a receiver is known to have been switched by a stale request of the fabric's, and not by another
// controller.
struct StaleSigns {
  std::set<PlantTime> instants;  // of its earlier takes
  bool if_untold = false;        // the verdict if it does not say how it was activated
};

struct Device {
  std::vector<std::string> apis;  // its Connection API, on each of its networks; each ends in a slash
  std::function<bool(std::string_view)> may_follow;  // as in WebCall
  std::set<std::size_t> stated_legs =
      {};  // of the plant's sender that it is to have: those not left to "auto"
};

// It calls whatever it is given. Its user checks the addresses.
class Caller {
 public:
  using Done = std::function<void(Called)>;
  using Halt = std::shared_ptr<std::atomic<bool>>;  // once it is set, no more PATCHes of that call leave

  explicit Caller(http::Access own_access) : own_access_(std::move(own_access)) {}
  ~Caller() { worker_.stop(); }

  // No PATCH leaves after this, so a leader that was paused cannot undo what its successor has done.
  void allow_for(Nanos time) { allowed_until_ = Steady::now() + time; }

  // Fetches the sender's SDP, and schedules it on the receiver, all within `patience`.
  // A withdrawn order is taken back instead, unless the receiver has cut to it.
  void call(const Device& device, const stored::Order& order, const Earlier& earlier, Nanos patience,
            Done done, Halt halt = nullptr);

  // Hands a delivered order over again, if the receiver has left it for a stale request.
  void put_right(const Device& device, const stored::Order& order, StaleSigns former, Nanos patience,
                 Done done, Halt halt);

 private:
  using Steady = std::chrono::steady_clock;

  struct ForwardedRequest {
    Device device;
    stored::Order order;
    Earlier earlier;
    Steady::time_point deadline;
    Done done;
    Halt halt;
    std::optional<StaleSigns> former = {};  // if the order has been delivered
    std::string receiver = {};              // its address, at the API that is used
  };

  void find_api(const ForwardedRequest& forwarded);
  void begin(ForwardedRequest forwarded, const std::string& api);
  void look_first(const ForwardedRequest& forwarded);
  void look_for_stale_take(const ForwardedRequest& forwarded);
  void take_back(const ForwardedRequest& forwarded);
  void hand_over(const ForwardedRequest& forwarded);
  void start_sender(const ForwardedRequest& forwarded);
  void fetch_sdp(const ForwardedRequest& forwarded);
  void activate(const ForwardedRequest& forwarded, const std::string& sdp);
  void make_way(const ForwardedRequest& forwarded, const std::string& staged, const Called& refused);
  void send(const ForwardedRequest& forwarded, const std::string& href, web::Request request, bool own,
            std::function<void(http::Result)> done);

  const http::Access own_access_;
  std::atomic<Steady::time_point> allowed_until_;
  runtime::Worker worker_{"nmos-calls"};
};

}  // namespace fabric::nmos
