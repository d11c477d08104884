// The routing service in HTTP's terms, by the names of one edition. Cheap to copy.
#pragma once

#include "routing/service.h"
#include "web/api/background.h"
#include "web/api/salvo_json.h"
#include "web/api/status_json.h"

namespace fabric::api {

struct Front {
  Io& io;
  Registry& registry;
  std::shared_ptr<const Names> names;
  Background::Post in_background;
  SenderOnAir sender_on_air = nullptr;
  routing::Service service;

  // `use` runs on the machine's thread. With `sought`, it is confirmed only as a look-up of that id would be.
  void with_status(StatusCallback use, std::optional<SalvoKey> sought = {}) const;
  void with_status_within(Nanos patience, StatusCallback use) const;  // unconfirmed, once that is over
  StatusCallback for_this_edition(StatusCallback use) const;  // a status of another is marked overtaken
  void with_whole_status(StatusCallback use) const;           // once every process has had time to report

  // For a request that is judged before it is submitted. Answer it through what this returns.
  web::Reply expecting(const SalvoRequest& request, web::Reply reply) const;

  void show(StatusView view, web::Reply reply, std::optional<SalvoKey> sought = {}) const;
  using WriteResult = web::Response (*)(const SalvoResult&, const Names&);
  void submit(SalvoRequest request, web::Reply reply, WriteResult write = nullptr) const;  // in its turn
  void submit_now(SalvoRequest request, web::Reply reply, WriteResult write = nullptr) const;

  // Calls `act`. A name that the plant has lost is no fault of a resend, which then gets its first answer.
  void unless_resent(const SalvoRequest& request, const web::Reply& reply,
                     const std::function<void()>& act) const;

  // Adds an endpoint whose action is given this front.
  using Act = std::function<void(const Front&, const Call&, const web::Reply&)>;
  void add(Router& router, Endpoint endpoint, Act act) const;
};

void add_lock_routes(Router& router, const Front& front);
void add_saved_routes(Router& router, const Front& front);
void add_user_routes(Router& router, const Front& front);
void add_booking_routes(Router& router, const Front& front);
void add_why_route(Router& router, const Front& front);
void add_events_route(Router& router, const Front& front);
void add_drain_routes(Router& router, const Front& front);
void add_as_run_route(Router& router, const Front& front);
void add_history_routes(Router& router, const Front& front);

}  // namespace fabric::api
