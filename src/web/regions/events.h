// The whole plant's event stream, made of each region's own.
#pragma once

#include "web/regions/lists.h"
#include "web/regions/relay.h"

namespace fabric::regions {

// Each subscriber has its own connection to every other region, so nothing is kept of their rows. `keeps`
// holds the other two alive.
void follow_all(const Relay& relay, StaleRows& stale, std::shared_ptr<void> keeps, web::Request request,
                web::Reply reply);

// Cuts a stream into events, whichever way its bytes come.
class EventSplitter {
 public:
  // `use` is given each event's name, and its data.
  void add(std::string_view bytes, const std::function<void(std::string_view, std::string_view)>& use);

 private:
  std::string unread_;
};

}  // namespace fabric::regions
