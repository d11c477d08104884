#include "web/api/recovery.h"

#include <fmt/format.h>

#include "control/codec.h"
#include "registry/core/registry.h"
#include "registry/planning/context.h"
#include "web/api/backup_json.h"
#include "web/api/front.h"
#include "web/api/json_text.h"
#include "web/api/known.h"
#include "web/api/restoring.h"
#include "web/api/salvo_json.h"
#include "web/api/settings_json.h"
#include "web/http/error.h"

namespace fabric::api {
namespace {

using Snapshot = std::shared_ptr<const StatusSnapshot>;

// For the nodes to send what they hold, or to count as silent. After that the client is told to ask again.
constexpr Nanos kTimeToFetch = timing::kContact + 2 * timing::kReportPeriod;

std::string cannot_write(std::string_view error) {
  return fmt::format("its disk cannot be written: {}. Nothing has changed", error);
}

// What a new epoch would do, and then what it did.
struct Plan {
  std::optional<Backup> backup;
  std::optional<std::string> confirm;  // the epoch that the operator was shown
  web::Reply reply;
  SalvoRequest sender;  // only who asks, and for how long

  log::Status before;
  Snapshot status;
  std::vector<Route> routes;
  registry::Salvaged held;  // before
  bool override_locks = false;
  PlantTime decided;
  std::function<void()> restore_hosts;
};

class Recovery : public std::enable_shared_from_this<Recovery> {
 public:
  Recovery(const ProcessView& process, Registry& registry, std::shared_ptr<const Names> names)
      : io_(process.io),
        url_of_(process.url_of),
        hosts_(process.hosts),
        registry_(registry),
        names_(std::move(names)) {}

  void show_log(const Call&, web::Reply reply) {
    io_.post([self = shared_from_this(), reply = std::move(reply)](LocalTime) {
      JsonText json;
      write_log(json, self->names_->plant(), self->registry_.log().status(), self->url_of_,
                self->registry_.is_of_another_life());
      reply(web::Ready{json.finish()});
    });
  }

  void back_up(const Call&, web::Reply reply) {
    with_status([self = shared_from_this(), reply = std::move(reply)](LocalTime, Snapshot status) {
      if (auto refusal = unless_known(*status, status->contents().unadopted))
        return reply(web::Ready{std::move(*refusal)});
      reply([self, status = std::move(status), settings = self->all_settings()] {
        return write_backup(*self->names_, *status, settings, self->hosts_.save ? self->hosts_.save() : "");
      });
    });
  }

  void recover(const Call& call, web::Reply reply) {
    begin(call, {.confirm = call.find("confirm"), .reply = std::move(reply)});
  }

  void restore(const Call& call, web::Reply reply) {
    Plan plan{read_backup(call.request.body, *names_), call.find("confirm"), std::move(reply)};
    if (hosts_.read && !plan.backup->hosts.empty()) plan.restore_hosts = hosts_.read(plan.backup->hosts);
    plan.override_locks = read_query_flag(call, "override");
    plan.backup->rest.who = who_asks(call.request);
    begin(call, std::move(plan));
  }

 private:
  std::vector<SettingPtr> all_settings() const {
    std::vector<SettingPtr> all;
    for (ProcessId node = 0; node < names_->plant().processes.size(); ++node) {
      for (const auto& [key, setting] : registry_.settings(node)) all.push_back(setting);
    }
    return all;
  }

  void with_status(std::function<void(LocalTime, Snapshot)> use) {
    io_.post([self = shared_from_this(), use = std::move(use)](LocalTime now) {
      self->registry_.read_status(now, [self, use](Snapshot status) {
        // Afresh, so that the registry is not called from inside itself.
        self->io_.post([use, status = std::move(status)](LocalTime later) { use(later, status); });
      });
    });
  }

  void begin(const Call& call, Plan asked) {
    read_sender(call.request, asked.sender);
    io_.post([self = shared_from_this(), plan = std::make_shared<Plan>(std::move(asked))](LocalTime now) {
      if (plan->confirm) self->registry_.log().hold_others(true);
      self->registry_.fetch_holdings(now);
      self->await_holdings(plan, now + kTimeToFetch);
    });
  }

  void await_holdings(const std::shared_ptr<Plan>& plan, LocalTime until) {
    with_status([self = shared_from_this(), plan, until](LocalTime now, Snapshot status) {
      if (self->registry_.is_gleaning() && now < until) {
        self->registry_.fetch_holdings(now);
        return self->registry_.after(now, timing::kReportPeriod,
                                     [self, plan, until](LocalTime) { self->await_holdings(plan, until); });
      }
      // If it starts an epoch, the others hear no more from it until that is written.
      if (plan->confirm) self->registry_.log().hold_others(false);
      plan->status = std::move(status);
      plan->before = self->registry_.log().status();
      self->decide(now, plan);
    });
  }

  std::string objection(const Plan& plan) const {
    if (plan.status->time() == PlantTime{})
      return "it does not know plant time; it needs a link to a running router";
    if (!plan.backup && plan.status->confirmed() && !registry_.nodes_are_estranged())
      return "it has a quorum, so there is nothing to recover";
    if (registry_.holds_later_edition())
      return "it has not taken up a change to the plant, which this would undo: ask another replica, or "
             "start this one again";
    if (const auto fuller = registry_.fuller_replica(); fuller && !plan.status->confirmed()) {
      return fmt::format(
          "\"{}\" has a fuller log, which this would set aside: ask that replica, or stop it first",
          names_->plant().processes[*fuller].name);
    }
    if (!plan.confirm) return {};
    if (*plan.confirm != std::to_string(plan.before.epoch)) {
      return fmt::format("\"confirm\" must be its present epoch, {}; look at the differences again",
                         plan.before.epoch);
    }
    return plan.before.disk_error.empty() ? "" : cannot_write(plan.before.disk_error);
  }

  // Returns why there is no room for the routes, if so.
  std::string choose_routes(Plan& plan, const Paths& paths) const {
    plan.routes = plan.held.routes;
    if (!plan.backup) return {};
    lay_backup_over(names_->plant(), plan.held, *plan.status, paths, plan.override_locks, *plan.backup);
    plan.routes = plan.backup->rest.routes;
    return overbooking(names_->plant(), paths, plan.held.routes, plan.routes);
  }

  void decide(LocalTime now, const std::shared_ptr<Plan>& plan) {
    const auto answer = [self = shared_from_this(), plan](std::string_view outcome, int status) {
      plan->reply([self, plan, outcome, status, after = self->registry_.log().status()] {
        if (plan->restore_hosts) plan->restore_hosts();  // here, since it writes to the disk
        return self->write_plan(*plan, after, outcome).finish(status);
      });
    };
    if (registry_.log().may_give_up_epoch() && plan->before.last == 0) {
      return plan->reply(
          web::Ready{http::error_response(503, "it is waiting for another replica's epoch; ask again")});
    }
    if (registry_.is_gleaning() ||
        registry_.wake(now).plant.edition.number() != names_->plant().edition.number()) {
      return plan->reply(
          web::Ready{http::error_response(503, "it is still learning what the nodes hold; ask again")});
    }
    if (const std::string cause = objection(*plan); !cause.empty()) {
      return plan->reply(web::Ready{http::error_response(409, cause)});
    }
    const PlantTime time = registry_.wake(now).time();
    if (plan->confirm && (plan->sender.patience.is_untimely(time) || plan->sender.patience.is_past(time)))
      return plan->reply(
          web::Ready{write_salvo(*untimely_result(plan->sender, time), SalvoVerb::submit, *names_)});
    const registry::Restored* restored = plan->backup ? &plan->backup->rest : nullptr;
    plan->decided = time;
    plan->held = registry_.held_routes(now, restored, !plan->confirm);
    Paths paths = registry_.wake(now).transit.paths();  // a copy, for any thread
    paths.take_edition(names_->plant());
    if (!plan->confirm) {
      // Weighing the links takes too long for the registry's thread, if only a preview is wanted.
      return plan->reply([self = shared_from_this(), plan, paths] {
        const std::string cause = self->choose_routes(*plan, paths);
        return cause.empty() ? self->write_plan(*plan, plan->before, "preview").finish(200)
                             : http::error_response(409, cause);
      });
    }
    if (const std::string cause = choose_routes(*plan, paths); !cause.empty())
      return plan->reply(web::Ready{http::error_response(409, cause)});
    const auto done = [this, plan, answer](bool begun) {
      const log::Status log = registry_.log().status();
      if (begun || log.epoch_error.empty() || log.epoch != plan->before.epoch)
        return answer(begun ? "accepted" : "unknown", begun ? 201 : 504);
      plan->reply(web::Ready{http::error_response(409, cannot_write(log.epoch_error))});
    };
    registry_.start_epoch(now, restored, done,
                          plan->status->confirmed() ? log::Beginning::with_quorum : log::Beginning::forced);
  }

  void write_lifted_locks(JsonText& json, const Plan& plan) const {
    const auto& after = plan.backup->rest.locks;
    for (const auto& [id, lock] : plan.held.locks) {
      if (after && !(after->contains(id) && after->at(id)->owner() == lock->owner()))
        json.text("the lock on " + describe_lock(names_->plant(), id, *lock));
    }
    for (const auto& [id, held] : plan.held.third_party_locks) {
      const pb::Lock* restored = registry::find_lock(plan.backup->rest.third_party_locks, id);
      if (after && (restored == nullptr || restored->owner() != held->lock().owner()))
        json.text(fmt::format("the lock on {}: {}", held->name(), registry::describe(held->lock())));
    }
  }

  void write_adopted(JsonText& json, const registry::Salvaged& held) const {
    const Plant& plant = names_->plant();
    for (const DestinationId id : held.adopted_locks)
      json.text("the lock on " + describe_lock(plant, id, *held.locks.at(id)));
    for (const SalvoResult& salvo : held.adopted_salvos) {
      json.text(fmt::format("salvo \"{}\", for {}, on {} of the destinations that are heard", salvo.id,
                            plant.time_zone.format("%F %T %Z", salvo.time), salvo.routes.size()));
    }
  }

  JsonText write_plan(const Plan& plan, const log::Status& log, std::string_view outcome) const {
    JsonText json;
    json.open('{').key("outcome").plain(outcome);
    if (plan.backup && plan.confirm) json.key("salvo").text(registry::restore_id(plan.decided));
    write_log(json.key("log"), names_->plant(), log, url_of_);
    json.key("may_lose").open('[');
    if (plan.backup) {
      json.text(
          "every change to routes, locks, saved salvos, bookings and settings since the backup, and every "
          "scheduled take");
      write_lifted_locks(json, plan);
      for (const std::string& loss : plan.backup->may_lose) json.text(loss);
    }
    json.text(
        fmt::format("whatever was asked after its entry {} and no node holds: a lookup will not find it, "
                    "and a resend will cut again",
                    plan.before.last));
    if (!plan.status->confirmed())
      json.text("whatever the other replicas accept until they hear from this one");
    json.close(']').key("kept").open('[');
    if (!plan.backup) write_adopted(json, plan.held);
    json.close(']').key("warnings").open('[');
    for (const std::string& warning :
         warn_of_sources(names_->plant(), *plan.status, plan.held.routes, plan.routes))
      json.text(warning);
    json.close(']').key("skipped").open('[');
    if (plan.backup)
      std::ranges::for_each(plan.backup->skipped, [&](const auto& cause) { json.text(cause); });
    write_differences(json.close(']').key("differences"), *names_, *plan.status, plan.held.routes,
                      plan.routes, plan.held.locks);
    if (plan.backup && plan.backup->rest.settings)
      write_setting_differences(json.key("settings"), plan.status->time(), plan.held.settings,
                                *plan.backup->rest.settings);
    json.close('}');
    return json;
  }

  Io& io_;
  std::function<std::string(ProcessId)> url_of_;
  KeptHosts hosts_;
  Registry& registry_;
  std::shared_ptr<const Names> names_;
};

}  // namespace

void add_recovery_routes(Router& router, const ProcessView& process, Registry& registry,
                         const std::shared_ptr<const Names>& names) {
  const auto recovery = std::make_shared<Recovery>(process, registry, names);
  router.add({"GET", "/api/v1/admin/log"}, std::bind_front(&Recovery::show_log, recovery));
  router.add({"GET", "/api/v1/admin/backup"}, std::bind_front(&Recovery::back_up, recovery));
  router.add({"POST", "/api/v1/admin/recover", {"confirm"}}, std::bind_front(&Recovery::recover, recovery));
  router.add({"POST", "/api/v1/admin/restore", {"confirm", "override"}},
             std::bind_front(&Recovery::restore, recovery));
}

}  // namespace fabric::api
