#include <fmt/core.h>

#include <boost/json.hpp>
#include <boost/url/parse.hpp>

#include "web/nmos/web.h"
#include "web/nmos_registry/apis.h"

namespace fabric::nmos {
namespace {

using api::Call;
using Entry = Subscriptions::Entry;

std::string stamp_text(Stamp stamp) { return tai_text(PlantTime{Nanos{stamp}}); }

web::Response write_page(const Page& page, const Query& query, const std::string& url) {
  web::Response response;
  constexpr std::size_t kUsualBytes = 1024;
  response.body.reserve(kUsualBytes * page.items.size());
  for (const Item* item : page.items)
    item->append_to(response.body += response.body.empty() ? '[' : ',', query.minor);
  response.body += page.items.empty() ? "[]" : "]";
  response.headers = {
      {"x-paging-limit", std::to_string(query.paging.limit)},
      {"x-paging-since", stamp_text(page.since)},
      {"x-paging-until", stamp_text(page.until)},
      {"link", fmt::format(R"(<{0}&paging.until={1}>; rel="prev", <{0}&paging.since={2}>; rel="next", )"
                           R"(<{0}&paging.since=0:0>; rel="first", <{0}>; rel="last")",
                           fmt::format("{}/{}?{}paging.limit={}", url, plural(query.kind), query.lasting,
                                       query.paging.limit),
                           stamp_text(page.since), stamp_text(page.until))}};
  return response;
}

std::string base_of(Minor minor) { return "/x-nmos/query/" + version_name(minor); }

web::Response write_item(const ItemPtr& item, const Query& query) {
  if (!item || item->place.kind != query.kind)
    return error_response(404, fmt::format("there is no such {}", singular(query.kind)));
  const Minor held = item->place.minor;
  web::Response response;
  if (held < query.oldest) {
    response = error_response(
        409, fmt::format("it is registered under {}; add query.downgrade", version_name(held)));
    response.headers["location"] = fmt::format("{}/{}/{}", base_of(held), plural(query.kind), item->id());
  } else {
    item->append_to(response.body, query.minor);
  }
  return response;
}

boost::json::value describe(const Entry& entry, const std::string& url) {
  boost::json::object json = entry.terms.asked;
  json["id"] = entry.id;
  json["ws_href"] = fmt::format("ws{}/subscriptions/{}/socket", url.substr(std::strlen("http")), entry.id);
  json["secure"] = url.starts_with("https");
  if (entry.terms.query.minor >= 3) json["authorization"] = false;
  return json;
}

web::Response subscribed(const Entry& entry, const std::string& url, int status) {
  web::Response response = json_response(describe(entry, url), status);
  response.headers["location"] =
      fmt::format("{}/subscriptions/{}", base_of(entry.terms.query.minor), entry.id);
  return response;
}

void refuse(const web::Reply& reply, const Verdict& verdict) {
  reply(web::Ready{error_response(verdict.status, verdict.cause)});
}

web::Response no_subscription() { return error_response(404, "this replica has no such subscription"); }

// The server keeps `on_message` for as long as the socket is open, and so the token that it holds.
web::Response open_socket(QueryService& service, const std::string& id, const http::Holder& holder) {
  const auto token = std::make_shared<bool>();
  return {
      .status = web::kWebSocket,
      .on_stream =
          [&service, id, holder, open = std::weak_ptr(token)](const std::shared_ptr<web::Stream>& stream) {
            service.consult([id, holder, open, stream](QueryService& inside) {
              inside.subscriptions().connect(id, {stream, open, holder}, inside.index());
            });
          },
      .on_message = [token](const std::string&) {}};
}

// Each action reads its request on the server's thread, and answers on the service's.
class QueryApi {
 public:
  QueryApi(Registrar& registrar, Minor minor) : registrar_(registrar), minor_(minor) {}

  void list(Kind kind, const Call& call, const web::Reply& reply) const {
    answer(reply, [query = read_query(kind, minor_, call.request.target),
                   url = url_for(call)](QueryService& service) {
      web::Response page = write_page(service.index().page(query), query, url);
      page.headers[kEpochHeader] = std::to_string(service.epoch);
      return page;
    });
  }

  void show(Kind kind, const Call& call, const web::Reply& reply) const {
    answer(reply, [query = read_query(kind, minor_, call.request.target), id = call.arguments.at("id")](
                      QueryService& service) { return write_item(service.index().find(id), query); });
  }

  void subscribe(const Call& call, const web::Reply& reply) const {
    const std::string url = url_for(call);
    Terms terms = read_terms(call.request.body, minor_, url.starts_with("https"));
    terms.holder = http::holder_of(call.request);
    if (terms.persist) return keep(std::move(terms), url, reply);
    answer(reply, [terms = std::move(terms), url](QueryService& service) {
      const auto [entry, fresh] = service.subscriptions().add(terms, Ticks::now());
      if (entry == nullptr)
        return error_response(
            503, "this replica has as many subscriptions as it can hold, and you have your share");
      return subscribed(*entry, url, fresh ? 201 : 200);
    });
  }

  void list_subscriptions(const Call& call, const web::Reply& reply) const {
    answer(reply, [minor = minor_, url = url_for(call)](QueryService& service) {
      boost::json::array list;
      for (const Entry& entry : service.subscriptions().all()) {
        if (entry.terms.query.minor == minor) list.push_back(describe(entry, url));
      }
      return json_response(list);
    });
  }

  void show_subscription(const Call& call, const web::Reply& reply) const {
    with_subscription(call, reply, [url = url_for(call)](QueryService&, const Entry& entry) {
      return json_response(describe(entry, url));
    });
  }

  void unsubscribe(const Call& call, const web::Reply& reply) const {
    registrar_.consult(
        [&registrar = registrar_, minor = minor_, id = call.arguments.at("id"),
         reply](QueryService& service) {
          const Entry* entry = service.subscriptions().find(id, minor);
          if (entry == nullptr) return reply(web::Ready{no_subscription()});
          if (!entry->kept)
            return refuse(reply, {403, "a subscription that does not persist goes by itself"});
          stored::Change change;
          change.set_unsubscribe(id);
          registrar.change(std::move(change), [reply](const Verdict& verdict) {
            verdict.status == 204 ? reply(web::Ready{web::Response{204}}) : refuse(reply, verdict);
          });
        },
        std::bind_front(refuse, reply));
  }

  void connect(const Call& call, const web::Reply& reply) const {
    with_subscription(call, reply,
                      [holder = http::holder_of(call.request)](QueryService& service, const Entry& entry) {
                        return service.subscriptions().has_room_for_socket(holder)
                                   ? open_socket(service, entry.id, holder)
                                   : error_response(503, "this replica has as many sockets as it can feed");
                      });
  }

 private:
  template <class Build>
  void answer(const web::Reply& reply, Build build) const {
    registrar_.consult(
        [reply, build = std::move(build)](QueryService& service) { reply(web::Ready{build(service)}); },
        std::bind_front(refuse, reply));
  }

  void keep(Terms terms, const std::string& url, const web::Reply& reply) const {
    stored::Change change;
    const stored::Subscription& kept = *change.mutable_subscribe() = to_keep(terms);
    read_terms(kept.terms(), minor_,
               false);  // as every replica will, since writing it out can make it longer
    auto done = [id = kept.id(), terms = std::move(terms), url, reply](const Verdict& verdict) {
      if (verdict.status >= 300) return refuse(reply, verdict);
      reply(web::Ready{subscribed({id, terms}, url, verdict.status)});
    };
    registrar_.change(std::move(change), std::move(done));
  }

  template <class Build>
  void with_subscription(const Call& call, const web::Reply& reply, Build build) const {
    answer(reply,
           [minor = minor_, id = call.arguments.at("id"), build = std::move(build)](QueryService& service) {
             const Entry* entry = service.subscriptions().find(id, minor);
             return entry != nullptr ? build(service, *entry) : no_subscription();
           });
  }

  // Links use the name by which the client came.
  std::string url_for(const Call& call) const {
    const std::string& own = registrar_.url();
    const auto host = call.request.headers.find("host");
    const bool named = host != call.request.headers.end() && !host->second.empty() &&
                       boost::urls::parse_authority(host->second);
    return (named ? own.substr(0, own.rfind('/') + 1) + host->second : own) + base_of(minor_);
  }

  Registrar& registrar_;
  Minor minor_;
};

}  // namespace

void add_query_api(api::Router& router, Registrar& registrar, Minor minor) {
  const QueryApi api(registrar, minor);
  std::vector<std::string> children{"subscriptions"};
  for (const Kind kind : kKinds) {
    const std::string path = base_of(minor) + '/' + children.emplace_back(plural(kind));
    router.add({"GET", path, {"*"}}, std::bind_front(&QueryApi::list, api, kind));
    router.add({"GET", path + "/{id}", {"query.downgrade"}}, std::bind_front(&QueryApi::show, api, kind));
  }
  add_listing(router, base_of(minor), children);
  const std::string path = base_of(minor) + "/subscriptions";
  router.add({"POST", path}, std::bind_front(&QueryApi::subscribe, api));
  router.add({"GET", path, {"query.downgrade"}}, std::bind_front(&QueryApi::list_subscriptions, api));
  router.add({"GET", path + "/{id}"}, std::bind_front(&QueryApi::show_subscription, api));
  router.add({"DELETE", path + "/{id}"}, std::bind_front(&QueryApi::unsubscribe, api));
  router.add({"GET", path + "/{id}/socket"}, std::bind_front(&QueryApi::connect, api));
}

}  // namespace fabric::nmos
