// The event stream. One reading of the status serves every subscriber, and none is made while there are none.
#include <deque>
#include <mutex>
#include <random>

#include "web/api/changes.h"
#include "web/api/front.h"
#include "web/api/timing.h"
#include "web/api/words.h"
#include "web/http/fair_share.h"

namespace fabric::api {
namespace {

using Message = std::shared_ptr<const std::string>;

constexpr std::size_t kKeptBatches =
    240;  // a minute: also how long it reads on for a subscriber to come back
constexpr std::size_t kKeptBytes = 4U << 20U;  // less than a stream may queue
constexpr std::size_t kMaxSubscribers = 128;

// Apart from `has_room_for`, everything runs on the worker.
class Feed : public std::enable_shared_from_this<Feed> {
 public:
  explicit Feed(Front front) : front_(std::move(front)) {}

  bool has_room_for(const http::Holder& holder) const {
    const std::lock_guard lock(holders_mutex_);
    return holders_.size() < kMaxSubscribers || http::who_gives_way(holders_, holder);
  }

  void subscribe(std::shared_ptr<web::Stream> stream, std::string after, const http::Holder& holder) {
    if (subscribers_.size() >= kMaxSubscribers) {
      const auto loser = http::who_gives_way(holders_, holder);
      if (!loser) return;
      subscribers_.erase(std::ranges::find(subscribers_, *loser, &Subscriber::holder));
    }
    subscribers_.push_back({std::move(stream), std::move(after), holder});
    list_holders();
    if (!std::exchange(awaits_cuts_, true)) await_cuts(0);
    if (changes_) return;
    changes_.emplace(front_.names);
    run_ = fmt::format("{:08x}-", std::random_device()());
    read();
  }

 private:
  struct Subscriber {
    std::shared_ptr<web::Stream> stream;
    std::optional<std::string> after;  // until it has been brought up to date
    http::Holder holder;
  };
  struct Batch {
    std::string follows;  // the id of the tick before it
    Message changes;
  };

  std::string id() const { return run_ + std::to_string(ticks_); }

  void list_holders() {
    const std::lock_guard lock(holders_mutex_);
    holders_.clear();
    for (const Subscriber& subscriber : subscribers_) holders_.push_back(subscriber.holder);
  }

  void read() {
    front_.with_status_within(timing::kEventsPatience, [self = shared_from_this()](auto status) {
      self->front_.in_background([self, status] { self->publish(*status); });
    });
  }

  // A cut does not wait for the next tick.
  void await_cuts(std::uint64_t seen) {
    front_.service.await_status(seen, [self = shared_from_this(), seen](auto status) {
      self->front_.in_background([self, status, seen] {
        self->awaits_cuts_ = !self->subscribers_.empty();
        if (!self->awaits_cuts_) return;
        self->await_cuts(status ? status->contents().news : seen);
        if (status) self->publish_cuts(*status);
      });
    });
  }

  // Only a tick can say that the plant has changed, or that the quorum is gone.
  void publish_cuts(const StatusSnapshot& status) {
    if (!changes_ || !status.confirmed() ||
        status.plant().edition.number() != front_.names->plant().edition.number())
      return;
    const auto cuts = std::make_shared<const std::string>(changes_->advance_reported(status));
    since_tick_ += *cuts;
    for (const Subscriber& subscriber : subscribers_) {
      if (!subscriber.after && !cuts->empty()) subscriber.stream->send(cuts);
    }
  }

  void publish(const StatusSnapshot& status) {
    // Subscribers come back, and the next edition's feed sends them everything.
    if (status.contents().overtaken) {
      subscribers_.clear();
      list_holders();
      changes_.reset();
      return;
    }
    const auto changes = std::make_shared<const std::string>(changes_->advance(status));
    keep({id(), std::make_shared<const std::string>(std::exchange(since_tick_, {}) + *changes)});
    ++ticks_;
    JsonText json;
    write_moment(json.open('{'), front_.names->plant(), status).close('}');
    const auto tick =
        std::make_shared<const std::string>(fmt::format("id: {}\n{}", id(), event_text("tick", json.take())));

    Message everything;
    std::erase_if(subscribers_, [&](Subscriber& subscriber) {
      const auto after = std::exchange(subscriber.after, std::nullopt);
      if (!after) {
        if (!changes->empty()) subscriber.stream->send(changes);
      } else if (!resume(*subscriber.stream, *after)) {
        if (!everything) everything = std::make_shared<const std::string>(changes_->everything(status));
        subscriber.stream->send(everything);
      }
      return !subscriber.stream->send(tick);
    });
    list_holders();

    idle_ticks_ = subscribers_.empty() ? idle_ticks_ + 1 : 0;
    if (idle_ticks_ <= kKeptBatches)
      return front_.in_background([self = shared_from_this()] { self->read(); }, timing::kEventsPeriod);
    changes_.reset();
    batches_.clear();
    bytes_ = 0;
  }

  void keep(Batch batch) {
    bytes_ += batch.changes->size();
    batches_.push_back(std::move(batch));
    for (; bytes_ > kKeptBytes || batches_.size() > kKeptBatches; batches_.pop_front())
      bytes_ -= batches_.front().changes->size();
  }

  // Old ticks are left out: a tick says that what came before it holds now.
  bool resume(web::Stream& stream, const std::string& after) const {
    const auto first = std::ranges::find(batches_, after, &Batch::follows);
    for (auto batch = first; batch != batches_.end(); ++batch) {
      if (!batch->changes->empty()) stream.send(batch->changes);
    }
    return first != batches_.end();
  }

  const Front front_;
  mutable std::mutex holders_mutex_;
  std::vector<http::Holder> holders_;  // of the subscribers, for other threads
  std::vector<Subscriber> subscribers_;
  std::optional<Changes> changes_;  // while it reads
  std::string run_;                 // so that no id is taken for one of another replica, or of an earlier run
  std::uint64_t ticks_ = 0;
  std::size_t idle_ticks_ = 0;
  std::deque<Batch> batches_;
  std::size_t bytes_ = 0;
  bool awaits_cuts_ = false;
  std::string since_tick_;  // the cuts, for a subscriber that resumes from that tick
};

}  // namespace

void add_events_route(Router& router, const Front& front) {
  const auto feed = std::make_shared<Feed>(front);
  router.add({"GET", "/api/v1/events", {"after"}}, [feed, post = front.in_background](
                                                       const Call& call, const web::Reply& reply) {
    const http::Holder holder = http::holder_of(call.request);
    if (!feed->has_room_for(holder))
      throw BadRequest(fmt::format("this replica already has {} subscribers", kMaxSubscribers), 503);
    const auto last = call.request.headers.find("last-event-id");
    const std::string after =
        last != call.request.headers.end() ? last->second : call.find("after").value_or("");
    web::Response response{.content_type = "text/event-stream", .headers = {{"cache-control", "no-store"}}};
    response.headers["x-accel-buffering"] = "no";  // or nginx holds events back until its buffer is full
    response.on_stream = [feed, post, after, holder](const std::shared_ptr<web::Stream>& stream) {
      post([feed, stream, after, holder] { feed->subscribe(stream, after, holder); });
    };
    reply(web::Ready{std::move(response)});
  });
}

}  // namespace fabric::api
