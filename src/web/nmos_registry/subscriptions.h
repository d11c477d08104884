// WebSocket subscriptions. They belong to one replica, as their sockets do, unless they persist.
#pragma once

#include <list>

#include "base/io/web.h"
#include "web/http/fair_share.h"
#include "web/nmos_registry/index.h"
#include "web/nmos_registry/kept_subscriptions.h"

namespace fabric::nmos {

using Ticks = std::chrono::steady_clock;

inline constexpr std::size_t kGrainBytes = 4 << 20;  // a slow link carries this before the server gives up

// One socket. It is sent a grain only when the last has left. Meanwhile changes to one resource merge, so a
// client may be as slow as it likes, and never costs more than one entry a resource.
class Subscriber {
 public:
  // The socket is open while `open` lives.
  Subscriber(std::shared_ptr<web::Stream> stream, std::weak_ptr<void> open, http::Holder holder = {})
      : stream_(std::move(stream)), open_(std::move(open)), holder_(std::move(holder)) {}

  const http::Holder& holder() const { return holder_; }

  // Equal for the first sync.
  void note(const ItemPtr& before, const ItemPtr& after);

  bool closed() const { return !stream_ || open_.expired(); }
  bool waiting() const { return !changes_.empty(); }
  bool is_busy() const { return waiting() || !sent_.expired(); }
  std::size_t backlog() const { return changes_.size(); }
  bool ready(Ticks::time_point now) const { return waiting() && now >= next_ && sent_.expired(); }

  // A client that takes a full grain with time to spare gets a larger one next, up to `most` bytes. Otherwise
  // its period alone would spread a large plant's first sync over many seconds.
  void size_grains(Ticks::time_point now, std::size_t most);

  // `grain` lacks only its data and closing brackets.
  void send(std::string grain, Minor minor, Ticks::time_point now, Ticks::duration period);

 private:
  struct Change {
    std::string id;
    ItemPtr before;
    ItemPtr after;
  };

  std::shared_ptr<web::Stream> stream_;
  std::weak_ptr<void> open_;
  http::Holder holder_;
  std::weak_ptr<const std::string> sent_;
  Ticks::time_point next_;
  std::optional<Ticks::time_point>
      full_sent_;  // when the last grain was, if it was full and has yet to leave
  std::size_t grain_bytes_ = kGrainBytes;
  std::list<Change> changes_;
  std::unordered_map<std::string_view, std::list<Change>::iterator> by_id_;
};

struct Terms {
  Query query;
  boost::json::object asked;  // resource_path, params, persist and max_update_rate_ms
  std::chrono::milliseconds period{0};
  bool persist = false;
  http::Holder holder;
};

// From the body of POST /subscriptions. Throws api::BadRequest.
Terms read_terms(std::string_view body, Minor minor, bool secure);

// As the log is to hold it. Its id follows from its terms.
stored::Subscription to_keep(const Terms& terms);

class Subscriptions {
 public:
  struct Entry {
    std::string id;
    Terms terms;
    Ticks::time_point wanted;  // one that does not persist goes a while after this, unless it has sockets
    std::list<Subscriber> subscribers;
    bool kept = false;  // in the log, so it takes none of this replica's room
  };

  explicit Subscriptions(std::uint64_t seed) : source_id_(name_uuid(std::to_string(seed))) {}

  // An equal one is used again. At the limit, it displaces one of a client that has more than its share, or
  // is null.
  std::pair<const Entry*, bool> add(Terms terms, Ticks::time_point now);
  void keep(const KeptSubscriptions& kept);  // in place of those that were kept before
  const Entry* find(const std::string& id, Minor minor) const;
  const std::list<Entry>& all() const { return entries_; }

  bool has_room_for_socket(const http::Holder& holder) const;
  void connect(const std::string& id, Subscriber subscriber, const Index& index);
  void hang_up();

  void on_change(const ItemPtr& before, const ItemPtr& after);

  // Sends what is due, and returns when to call again.
  std::optional<Ticks::time_point> flush(Ticks::time_point now, Stamp clock);

 private:
  bool make_room(const http::Holder& newcomer);
  bool make_room_for_socket(const http::Holder& newcomer);
  std::vector<http::Holder> socket_holders() const;
  std::string open_grain(const Entry& entry, Stamp clock) const;

  const std::string source_id_;
  std::list<Entry> entries_;
  std::uint64_t made_ = 0;
};

}  // namespace fabric::nmos
