#include "web/editions/routes.h"

#include <fmt/format.h>

#include <boost/algorithm/hex.hpp>
#include <boost/json/serialize.hpp>

#include "control/timing.h"
#include "plant/pedigree.h"
#include "plant/record.h"
#include "plant/stored_offsets.h"
#include "plant/units.h"
#include "registry/core/founding.h"
#include "registry/core/recovery.h"
#include "web/api/field.h"
#include "web/api/known.h"
#include "web/api/offsets_json.h"
#include "web/api/plant_text.h"
#include "web/api/words.h"
#include "web/editions/proposal.h"
#include "web/editions/timing.h"
#include "web/http/error.h"

namespace fabric::editions {
namespace {

using api::Call;
using api::Front;
using api::JsonText;

constexpr std::string_view kKeys[] = {"id", "toml", "file_name", "files", "dry_run", "force"};

struct Order {
  SalvoRequest request;
  PlantText text;
  AskedOffsets offsets = {};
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

// The same file again, with other link offsets.
Order read_offset_order(const Call& call, const api::Names& names) {
  constexpr std::string_view kOffsetKeys[] = {"id", "link_offsets", "dry_run"};
  auto [request, body] = api::read_body(call, names, ask::NewEdition{}, kOffsetKeys);
  Order order{std::move(request), names.plant().edition.text};
  const api::Field offsets(body["link_offsets"], "link_offsets");
  for (const auto& [key, value] : offsets.object()) {
    const std::string name(key);
    const auto id = names.destinations().find(name);
    if (!id) throw api::BadRequest(names.destinations().unknown(name, true));
    if (names.plant().destinations[*id].has_auto_offset())
      throw api::BadRequest(
          fmt::format(R"(the link offset of "{}" is "auto"; change that in the plant file)", name));
    const api::Field offset(value, name, &offsets);
    try {
      order.offsets[*id] = parse_duration(offset.name());
    } catch (const std::invalid_argument& error) {
      throw api::BadRequest(error.what());
    }
    offset.require(is_link_offset(order.offsets[*id]), "from 1 ms to 2 s");
  }
  return order;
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
  json.close(']').key("link_offsets").open('[');
  for (const Destination& each : proposal.retimed) {
    api::write_offset(json.open('{').key("name").text(each.name), each, proposal.made);
    json.close('}');
  }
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
      registry.after(context.now, timing::kTimeToKeep, [answer, &context](LocalTime) {
        if (!context.same_plant()) answer({});
      });
    }
  };
}

// A refusal goes through the log too, so that its id is decided once.
void decide(const Front& front, const Editor& editor, SalvoRequest request, const Situation& judged,
            const std::shared_ptr<const Plant>& next, const web::Reply& reply) {
  Proposal proposal = propose(judged, *next, request.force, editor.hooks);
  const std::string summary = summarise(proposal.differences);
  const std::string objection = fmt::to_string(fmt::join(proposal.objections, "; "));
  request.intent = ask::NewEdition{.summary = summary,
                                   .catalog = std::move(proposal.catalog),
                                   .running = proposal.running_catalog,
                                   .judged = {judged.status->revision(), objection}};
  SalvoCallback done = [names = front.names, proposal = std::move(proposal), reply](const auto& result) {
    reply([names, proposal, result] { return write_outcome(*result, proposal, *names); });
  };
  if (!request.dry_run) {
    const auto submit = [front, &editions = editor.editions, request, done, reply](LocalTime now) {
      const registry::Context& context = front.registry.wake(now);
      const SalvoCallback answer = [&editions, names = front.names, done, reply](const auto& result) {
        if (!result->resent && result->refusal != Refusal::id_reused) return done(result);
        // What the file would change now says nothing of what its first sending did.
        reply([names, result, edition = editions.latest()->edition.number()] {
          return write_outcome(*result, {.edition = edition}, *names);
        });
      };
      front.registry.submit(now, request, once_kept(front.registry, context, editions, answer));
    };
    return front.io.post([editor, next, submit](LocalTime now) { editor.notice.give(now, *next, submit); });
  }
  SalvoResult result{.id = request.id, .outcome = Outcome::accepted, .reason = objection};
  result.dry_run = true;
  result.verb = Verb::new_edition;
  result.subject = summary;
  if (!objection.empty())
    std::tie(result.outcome, result.refusal) = std::pair(Outcome::rejected, Refusal::invalid);
  done(std::make_shared<const SalvoResult>(std::move(result)));
}

void change(const Front& front, const Editor& editor, decltype(&read_order) read, const Call& call,
            const web::Reply& answer) {
  const Order order = read(call, *front.names);
  front.with_whole_status([front, editor, order,
                           reply = front.expecting(order.request, answer)](auto status) {
    if (status->contents().overtaken)
      return reply(web::Ready{http::error_response(503, "the plant has just been changed; ask again")});
    if (auto refusal = api::unless_known(*status)) return reply(web::Ready{std::move(*refusal)});
    front.in_background([front, editor, order, reply,
                         now = situation(front.registry, editor.context, status)] {
      try {
        const auto next = editor.editions.drafts().of_file(now.status->plant(), order.text,
                                                           now.status->time(), order.offsets);
        // The other replicas build it while this one judges it.
        front.io.post([editor, next](LocalTime time) { editor.notice.give(time, *next, [](LocalTime) {}); });
        decide(front, editor, order.request, now, next, reply);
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

// The time of the latest restart or change that this host knows of.
PlantTime news_of(const Hooks& hooks) {
  return std::max(hooks.last_change, hooks.last_restart ? hooks.last_restart() : PlantTime{});
}

// `confirmed_at` is unset unless a quorum confirms that this is the edition in the log.
web::Response write_lineage(const Plant& plant, const std::string& name, PlantTime news, PlantTime recovered,
                            std::optional<PlantTime> confirmed_at) {
  const Edition& edition = plant.edition;
  JsonText json;
  json.open('{').key("name").text(name).key("digests").open('[');
  for (const std::uint64_t digest : edition.digests) json.plain(fmt::format("{:016x}", digest));
  json.close(']').key("made_ns").number(epoch_ns(edition.made));
  json.key("ports").plain(fmt::format("{:016x}", ports_tag(edition)));
  json.key("news_ns").number(epoch_ns(news));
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
  front.io.post([front, hooks, news = news_of(hooks), reply](LocalTime now) {
    const registry::Context& context = front.registry.wake(now);
    const auto answer = [&context, news,
                         founded = registry::hosts_awaited(context, hooks.last_restart).empty(),
                         reply](bool confirmed) {
      const std::optional<std::string> name = agreed_name(context);
      confirmed = confirmed && founded && name && !registry::nodes_are_estranged(context);
      reply(web::Ready{write_lineage(context.plant, confirmed ? *name : context.plant.name, news,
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

web::Response write_edition(const Plant& plant, bool with_ids, const StatusSnapshot& status) {
  const std::uint32_t edition = plant.edition.number();
  JsonText json;
  json.open('{').key("edition").number(edition).key("made");
  edition > 0 ? json.plain(api::time_text(plant.edition.made)) : json.null();
  const auto moves = [&](const Destination& each) { return status.time() < each.times().settled_at(); };
  json.key("link_offsets_moving").number(std::ranges::count_if(plant.destinations, moves));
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
  json.close(']');
  if (with_ids) {
    write_ids(json, "sources", plant.sources);
    write_ids(json, "destinations", plant.destinations);
  }
  return api::finish(json.close('}'), status);
}

void add_file_route(api::Router& router, const Plant& plant) {
  router.add({"GET", api::kPlantFilePath}, [&plant](const Call&, const web::Reply& reply) {
    reply([&plant] { return write_file(plant); });
  });
}

}  // namespace

api::Router with_own_edition(api::Router router, const Plant& plant, const Hooks& hooks) {
  add_file_route(router, plant);
  router.add({"GET", api::kLineagePath}, [&plant, hooks](const Call&, const web::Reply& reply) {
    reply(web::Ready{write_lineage(plant, plant.name, news_of(hooks), {}, std::nullopt)});
  });
  return router;
}

void add_routes(api::Router& router, const Front& front, const Editor& editor) {
  const Plant& plant = front.names->plant();
  router.add({"POST", api::kPlantFilePath}, std::bind_front(change, front, editor, read_order));
  router.add({"POST", api::kLinkOffsetsPath}, std::bind_front(change, front, editor, read_offset_order));
  add_file_route(router, plant);
  router.add({"GET", api::kLineagePath}, std::bind_front(show_lineage, front, editor.hooks));
  router.add({"GET", "/api/v1/plant/edition", {"brief"}}, [front, &plant](const Call& call,
                                                                          const web::Reply& reply) {
    front.show(std::bind_front(write_edition, std::cref(plant), call.find("brief") != "true"), reply);
  });
}

}  // namespace fabric::editions
