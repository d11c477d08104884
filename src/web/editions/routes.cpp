#include "web/editions/routes.h"

#include <fmt/format.h>

#include <boost/algorithm/hex.hpp>
#include <boost/json/serialize.hpp>

#include "control/timing.h"
#include "plant/record.h"
#include "registry/core/founding.h"
#include "registry/core/recovery.h"
#include "web/api/field.h"
#include "web/api/known.h"
#include "web/api/plant_text.h"
#include "web/api/words.h"
#include "web/editions/proposal.h"
#include "web/http/error.h"

namespace fabric::editions {
namespace {

using api::Call;
using api::Front;
using api::JsonText;

constexpr Nanos kTimeToKeep = 2s;
constexpr std::string_view kKeys[] = {"id", "toml", "file_name", "files", "dry_run", "force"};

struct Order {
  SalvoRequest request;
  PlantText text;
};

Order read_order(const Call& call, const api::Names& names) {
  auto [request, body] = api::read_body(call, names, ask::NewEdition{}, kKeys);
  const auto* toml = body.if_contains("toml");
  if (toml == nullptr) throw api::BadRequest("\"toml\" is missing");
  const auto content = [](std::string_view key, const boost::json::value& value) {
    return std::string(api::Field(value, key).text());
  };
  PlantText text{"plant.toml", content("toml", *toml)};
  if (const auto* name = body.if_contains("file_name"))
    text.file_name = api::Field(*name, "file_name").name();
  if (const auto* files = body.if_contains("files")) {
    for (const auto& [name, value] : api::Field(*files, "files").object())
      text.files[name] = content(name, value);
  }
  return {std::move(request), std::move(text)};
}

web::Response write_outcome(const SalvoResult& result, const Proposal& proposal, const api::Names& names) {
  JsonText json;
  api::write_heading(json.open('{'), result, names.plant()).key("rejected").number(0).key("routes").raw("[]");
  json.key("edition").number(proposal.edition).key("changes").open('[');
  for (const Difference& each : proposal.differences)
    json.open('{')
        .key("change")
        .plain(each.change)
        .key("kind")
        .plain(each.kind)
        .key("name")
        .text(each.name)
        .close('}');
  json.close(']').key("objections").open('[');
  for (const std::string& objection : proposal.objections) json.text(objection);
  json.close(']').key("warnings").open('[');
  for (const std::string& warning : proposal.warnings) json.text(warning);
  json.close(']').key("unprotected").number(static_cast<std::int64_t>(proposal.unprotected));
  if (proposal.settling) json.key("settling").flag(true);
  return json.close('}').finish(api::write_salvo(result, api::SalvoVerb::submit, names).status);
}

// Whoever hears that a file is accepted may start a host with it. Unless some host's folder knows the edition
// by then, as it might not after a power cut, that host would take the file for another plant.
SalvoCallback once_kept(Registry& registry, const registry::Context& context, Editions& editions,
                        SalvoCallback done) {
  return [&registry, &context, &editions,
          done = std::move(done)](const std::shared_ptr<const SalvoResult>& result) {
    if (result->outcome != Outcome::accepted) return done(result);
    const auto answer = [done, result,
                         once = std::make_shared<std::once_flag>()](const std::string& failure) {
      SalvoResult told = *result;
      if (!failure.empty()) {
        told.outcome = Outcome::unknown;
        told.reason = "the change is in the log, but this host has not kept the edition on disk (" + failure +
                      "); send it again with the same id before you start any host with the new file";
      }
      std::call_once(*once, done, std::make_shared<const SalvoResult>(std::move(told)));
    };
    editions.once_kept(!context.same_plant(), answer);
    // One that is leaving may hear of the edition only much later, but those that stay have it by then.
    if (!context.same_plant()) {
      registry.after(context.now, kTimeToKeep, [answer, &context](LocalTime) {
        if (!context.same_plant()) answer({});
      });
    }
  };
}

// A refusal goes through the log too, so that its id is decided once.
void decide(const Front& front, Editions& editions, SalvoRequest request, const StatusSnapshot& status,
            Proposal proposal, const web::Reply& reply) {
  const std::string summary = summarise(proposal.differences);
  const std::string objection = fmt::to_string(fmt::join(proposal.objections, "; "));
  request.intent = ask::NewEdition{.summary = summary,
                                   .catalog = std::move(proposal.catalog),
                                   .running = proposal.running_catalog,
                                   .judged = {status.revision(), objection}};
  SalvoCallback done = [names = front.names, proposal = std::move(proposal), reply](const auto& result) {
    reply([names, proposal, result] { return write_outcome(*result, proposal, *names); });
  };
  if (!request.dry_run) {
    return front.io.post([front, &editions, request, done, reply](LocalTime now) {
      const registry::Context& context = front.registry.wake(now);
      const SalvoCallback answer = [&editions, names = front.names, done, reply](const auto& result) {
        if (!result->resent && result->refusal != Refusal::id_reused) return done(result);
        // What the file would change now says nothing of what its first sending did.
        reply([names, result, edition = editions.latest()->edition.number()] {
          return write_outcome(*result, {.edition = edition}, *names);
        });
      };
      front.registry.submit(now, request, once_kept(front.registry, context, editions, answer));
    });
  }
  SalvoResult result{.id = request.id, .outcome = Outcome::accepted, .reason = objection};
  result.dry_run = true;
  result.verb = Verb::new_edition;
  result.subject = summary;
  if (!objection.empty())
    std::tie(result.outcome, result.refusal) = std::pair(Outcome::rejected, Refusal::invalid);
  done(std::make_shared<const SalvoResult>(std::move(result)));
}

Situation situation(const Front& front, std::shared_ptr<const StatusSnapshot> status) {
  Situation now{std::move(status),
                front.registry.annals().values_at(registry::Topic::link, PlantTime::max())};
  for (ProcessId id = 0; id < front.names->plant().processes.size(); ++id)
    now.settings.push_back(front.registry.settings(id));
  return now;
}

void change(const Front& front, Editions& editions, const Hooks& hooks, const Call& call,
            const web::Reply& answer) {
  const Order order = read_order(call, *front.names);
  front.with_whole_status(
      [front, &editions, hooks, order, reply = front.expecting(order.request, answer)](auto status) {
        if (status->contents().overtaken)
          return reply(web::Ready{http::error_response(503, "the plant has just been changed; ask again")});
        if (auto refusal = api::unless_known(*status)) return reply(web::Ready{std::move(*refusal)});
        front.in_background([front, &editions, hooks, order, reply, now = situation(front, status)] {
          try {
            decide(front, editions, order.request, *now.status,
                   propose(front.names->plant(), now, order.text, order.request.force, hooks), reply);
          } catch (const PlantError& error) {
            reply(web::Ready{http::error_response(400, error.what())});
          }
        });
      });
}

web::Response write_file(const Plant& plant) {
  const PlantText& text = plant.edition.text;
  JsonText json;
  json.open('{').key("edition").number(plant.edition.number()).key("file_name").text(text.file_name);
  json.key("toml").text(text.toml).key("files").raw(serialize(api::files_of(text)));
  return json.key("record").plain(boost::algorithm::hex(record_of(plant))).close('}').finish();
}

// `confirmed_at` is unset unless a quorum confirms that this is the edition in the log.
web::Response write_lineage(const Plant& plant, const std::string& name, PlantTime recovered,
                            std::optional<PlantTime> confirmed_at) {
  const Edition& edition = plant.edition;
  JsonText json;
  json.open('{').key("name").text(name).key("digests").open('[');
  for (const std::uint64_t digest : edition.digests) json.plain(fmt::format("{:016x}", digest));
  json.close(']').key("made_ns").number(epoch_ns(edition.made));
  json.key("recovered_ns").number(epoch_ns(recovered)).key("confirmed_ns");
  confirmed_at ? json.number(epoch_ns(*confirmed_at)) : json.null();
  return json.close('}').finish();
}

// Nothing until the log has one for this file.
std::optional<std::string> agreed_name(const registry::Context& context) {
  const Edition& edition = context.plant.edition;
  if (edition.number() > 0 || edition.settings.contains("name")) return context.plant.name;
  const pb::Naming& naming = context.state.naming();
  return naming.file() == edition.digests.front() ? std::optional(naming.name()) : std::nullopt;
}

// A process that starts waits for this, so a replica that has no quorum answers at once.
void show_lineage(const Front& front, const Hooks& hooks, const Call& /*call*/, const web::Reply& reply) {
  front.io.post([front, hooks, reply](LocalTime now) {
    const registry::Context& context = front.registry.wake(now);
    const auto answer = [&context, founded = registry::hosts_awaited(context, hooks.last_restart).empty(),
                         reply](bool confirmed) {
      const std::optional<std::string> name = agreed_name(context);
      confirmed = confirmed && founded && name && !registry::nodes_are_estranged(context);
      reply(web::Ready{write_lineage(context.plant, confirmed ? *name : context.plant.name,
                                     registry::start_of_epoch(context.log->epoch()),
                                     confirmed ? std::optional(context.time()) : std::nullopt)});
    };
    context.in_service() && context.log->has_quorum(now, timing::kLease) ? front.registry.confirm(answer)
                                                                         : answer(false);
  });
}

void write_ids(JsonText& json, std::string_view key, const auto& table) {
  json.key(key).open('[');
  for (const auto& row : table) row.removed ? json.null() : json.text(row.name);
  json.close(']');
}

web::Response write_edition(const Plant& plant, const StatusSnapshot& status) {
  const std::uint32_t edition = plant.edition.number();
  JsonText json;
  json.open('{').key("edition").number(edition).key("made");
  edition > 0 ? json.plain(api::time_text(plant.edition.made)) : json.null();
  json.key("behind").open('[');
  for (const ProcessId id : present(plant.processes)) {
    if (id == status.contents().self || status.contents().latest[id].edition >= edition) continue;
    json.open('{')
        .key("name")
        .text(plant.processes[id].name)
        .key("alive")
        .flag(status.process(id).alive)
        .close('}');
  }
  write_ids(json.close(']'), "sources", plant.sources);
  write_ids(json, "destinations", plant.destinations);
  return api::finish(json.close('}'), status);
}

void add_file_route(api::Router& router, const Plant& plant) {
  router.add({"GET", api::kPlantFilePath}, [&plant](const Call&, const web::Reply& reply) {
    reply([&plant] { return write_file(plant); });
  });
}

}  // namespace

api::Router with_own_edition(api::Router router, const Plant& plant) {
  add_file_route(router, plant);
  router.add({"GET", api::kLineagePath}, [&plant](const Call&, const web::Reply& reply) {
    reply(web::Ready{write_lineage(plant, plant.name, {}, std::nullopt)});
  });
  return router;
}

void add_routes(api::Router& router, const Front& front, Editions& editions, const Hooks& hooks) {
  const Plant& plant = front.names->plant();
  router.add({"POST", api::kPlantFilePath}, std::bind_front(change, front, std::ref(editions), hooks));
  add_file_route(router, plant);
  router.add({"GET", api::kLineagePath}, std::bind_front(show_lineage, front, hooks));
  router.add({"GET", "/api/v1/plant/edition"}, [front, &plant](const Call&, const web::Reply& reply) {
    front.show(std::bind_front(write_edition, std::cref(plant)), reply);
  });
}

}  // namespace fabric::editions
