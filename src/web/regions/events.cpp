#include "web/regions/events.h"

#include "web/api/changes.h"
#include "web/regions/records.h"

namespace fabric::regions {
namespace {

// Ticks come four times a second. With a row's own age, a region is `stale` within P4's 3 s.
constexpr Nanos kLostFeed = 750ms;

// This region's own stream is written to it, and paces it. It ends when that does, or its subscriber goes.
class JoinedEvents : public web::Stream, public std::enable_shared_from_this<JoinedEvents> {
 public:
  JoinedEvents(const Relay& relay, StaleRows& stale, std::shared_ptr<void> keeps, web::Request request,
               std::shared_ptr<web::Stream> out)
      : relay_(relay),
        stale_(stale),
        keeps_(std::move(keeps)),
        request_(std::move(request)),
        out_(std::move(out)),
        feeds_(relay.plant.region->all.size()) {
    feeds_[relay.plant.region->number].state = State::live;
  }

  bool send(std::shared_ptr<const std::string> message) override {
    std::vector<RegionNumber> to_call;
    std::unique_lock lock(mutex_);
    own_.add(*message, [&](std::string_view name, std::string_view data) {
      if (name != "tick") return pass(name, data);
      for (RegionNumber region = 0; region < feeds_.size(); ++region) {
        if (!relay_.is_own(region) && !std::exchange(feeds_[region].is_called, true))
          to_call.push_back(region);
      }
      // A tick says that all has been listed.
      if (std::ranges::count(feeds_, State::awaited, &Feed::state) == 0) pass(name, data);
    });
    const bool is_open = is_open_;
    lock.unlock();
    for (const RegionNumber region : to_call) call(region);
    return is_open;
  }

  void close() override { out_->close(); }

 private:
  enum class State : std::uint8_t { awaited, live, stale };

  struct Feed {
    State state = State::awaited;
    bool is_called = false;
    std::size_t calls = 0;
    EventSplitter events;
    std::string held;  // until a tick says that a quorum has confirmed it
  };

  void pass(std::string_view name, std::string_view data) { pass(api::event_text(name, data)); }
  void pass(std::string text) {
    is_open_ = is_open_ && out_->send(std::make_shared<const std::string>(std::move(text)));
  }

  void call(RegionNumber region) {
    const std::weak_ptr<JoinedEvents> weak = weak_from_this();
    relay_.envoy->listen(
        region, feeds_[region].calls++, request_, kLostFeed,
        [weak, region](std::string_view bytes) {
          const auto self = weak.lock();
          return self && self->hear(region, bytes);
        },
        [weak, region](const http::Result& result) {
          if (const auto self = weak.lock()) self->lose(region, result);
        });
  }

  bool hear(RegionNumber region, std::string_view bytes) {
    const std::lock_guard lock(mutex_);
    Feed& feed = feeds_[region];
    bool has_quorum = true;
    feed.events.add(bytes, [&](std::string_view name, std::string_view data) {
      if (name == "tick") {
        has_quorum = has_quorum && object_in(data)["confirmed"] == true;
        if (!has_quorum) return;
        if (std::exchange(feed.state, State::live) != State::live) pass(std::exchange(feed.held, {}));
      } else if (name != "reset" && name != "saved" && has_quorum) {
        feed.state == State::live ? pass(name, data) : void(feed.held += api::event_text(name, data));
      }
    });
    return is_open_ && has_quorum;
  }

  void lose(RegionNumber region, http::Result result) try {
    const std::lock_guard lock(mutex_);
    Feed& feed = feeds_[region];
    const bool was_stale = feed.state == State::stale;
    feed = {.state = State::stale, .calls = feed.calls};
    if (was_stale) return;
    if (result.response && result.response->status == 200)
      result = {.error = "its replica has stopped, or has no quorum"};
    for (const auto& [name, listed] : {std::pair("destinations", Listed::destinations),
                                       {"sources", Listed::sources},
                                       {"nodes", Listed::nodes}}) {
      api::JsonText json;
      stale_.write(json.open('['), region, listed, {}, out_of_reach(relay_.name_of(region), result));
      pass(name, json.close(']').take());
    }
  } catch (const PlantError&) {  // it cannot be shown as stale, so nothing can be vouched for
    out_->close();
  }

  const Relay& relay_;
  StaleRows& stale_;
  std::shared_ptr<void> keeps_;
  const web::Request request_;
  const std::shared_ptr<web::Stream> out_;
  std::mutex mutex_;
  EventSplitter own_;
  std::vector<Feed> feeds_;
  bool is_open_ = true;
};

}  // namespace

void EventSplitter::add(std::string_view bytes,
                        const std::function<void(std::string_view, std::string_view)>& use) {
  std::size_t searched = unread_.empty() ? 0 : unread_.size() - 1;
  unread_ += bytes;
  std::size_t start = 0;
  for (std::size_t end = 0; (end = unread_.find("\n\n", searched)) != std::string::npos;
       searched = start = end + 2) {
    const std::string_view event = std::string_view(unread_).substr(start, end - start);
    const auto line = [&](std::string_view key) {
      for (std::size_t at = 0; at < event.size(); at = std::min(event.find('\n', at), event.size()) + 1) {
        if (event.substr(at).starts_with(key))
          return event.substr(0, event.find('\n', at)).substr(at + key.size());
      }
      return std::string_view();
    };
    use(line("event: "), line("data: "));
  }
  unread_.erase(0, start);
}

void follow_all(const Relay& relay, StaleRows& stale, std::shared_ptr<void> keeps, web::Request request,
                web::Reply reply) {
  // It has no ids, since one replica could not resume another's stream. So it always begins with `reset`.
  request.target = "/api/v1/events";
  request.headers.erase("last-event-id");
  relay.answer_here(request, [&relay, &stale, keeps = std::move(keeps), request,
                              reply = std::move(reply)](const auto& build) {
    web::Response response = build();
    if (response.on_stream) {
      response.on_stream = [&relay, &stale, keeps, request,
                            own = std::move(response.on_stream)](std::shared_ptr<web::Stream> out) {
        own(std::make_shared<JoinedEvents>(relay, stale, keeps, request, std::move(out)));
      };
    }
    response.headers[kRegionHeader] = kEveryRegion;
    reply(web::Ready{std::move(response)});
  });
}

}  // namespace fabric::regions
