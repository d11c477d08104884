#include "web/regions/envoy.h"

#include "control/intent.h"
#include "web/api/salvo_json.h"
#include "web/regions/answers.h"

namespace fabric::regions {
namespace {

// A read begins to answer at once, so this is for the longest round trips and a new connection.
constexpr std::chrono::milliseconds kReadSilence{1'000};
constexpr std::chrono::milliseconds kChangeSilence{3'500};  // a cancel may wait 2.5 s for its nodes
constexpr Nanos kBriefSilence = 350ms;  // one that is further off is found again by the full wait

bool is_final(const web::Response& response) {
  if (response.headers.contains(api::kHomeHeader)) return true;  // any doubt in it is about a third party
  const auto confirmed = response.headers.find("fabric-confirmed");
  return response.status < 500 && (confirmed == response.headers.end() || confirmed->second == "true");
}

}  // namespace

struct Envoy::Errand {
  RegionNumber to = 0;
  web::Request request;
  bool repeatable = false;
  Transport::Done done;
  std::size_t first = 0;
  std::size_t tries = 0;
  http::Result best = {};
  bool in_doubt = false;
};

Envoy::Envoy(std::shared_ptr<const Region> region, Transport transport)
    : region_(std::move(region)),
      transport_(std::move(transport)),
      favourites_(region_->all.size()),
      silent_(region_->all.size()),
      sought_(region_->all.size()) {}

web::Request Envoy::as_passed_on(RegionNumber to, web::Request request) const {
  web::Request passed{request.method, request.target, std::move(request.body)};
  for (const char* name : {"content-type", "accept", "fabric-sent", "fabric-deadline", api::kCancelledHeader,
                           api::kCheckedHeader}) {
    if (const auto found = request.headers.find(name); found != request.headers.end())
      passed.headers.insert(*found);
  }
  if (request.rank.empty()) {
    // Without the address, which the other region adds: locks and undo go by all that comes before it.
    passed.headers["from"] = std::string(user_of(api::who_asks(request)));
  } else {  // with credentials the transport vouches for these
    passed.headers.insert(request.headers.extract("from"));
    passed.peer = request.peer;
    passed.rank = request.rank;
    passed.user = request.user;
  }
  passed.headers[kPassedOnHeader] = "true";
  passed.headers[kRegionHeader] = region_->all[to].name;
  return passed;
}

void Envoy::ask(RegionNumber to, std::size_t replica, const web::Request& request, Nanos silence,
                Transport::Done done) {
  transport_.send(to, replica, request, std::chrono::ceil<std::chrono::milliseconds>(silence),
                  [self = shared_from_this(), to, done = std::move(done)](http::Result result) {
                    if (result.response) self->silent_[to] = false;
                    done(std::move(result));
                  });
}

Nanos Envoy::unless_silent(RegionNumber region, Nanos patience) {
  if (!silent_[region]) return patience;
  if (!sought_[region].exchange(true)) {
    send_to_all(region, {"GET", "/healthz"}, kChangeSilence,
                [self = shared_from_this(), region](const http::Result&) { self->sought_[region] = false; });
  }
  return std::min(patience, kBriefSilence);
}

void Envoy::send(RegionNumber to, web::Request request, bool repeatable, Transport::Done done) {
  // A look-up of an id that is not on record is slow to answer, so it keeps its full time.
  if (request.method == "GET" && silent_[to]) {
    const bool seeks =
        request.target.starts_with("/api/v1/salvos/") || request.target.starts_with("/api/v1/history/");
    return send_to_all(to, std::move(request), seeks ? kReadSilence : unless_silent(to, kReadSilence),
                       std::move(done));
  }
  try_next(std::make_shared<Errand>(
      Errand{to, as_passed_on(to, std::move(request)), repeatable, std::move(done), favourites_[to]}));
}

void Envoy::send_to(RegionNumber to, std::size_t replica, web::Request request, Nanos silence,
                    Transport::Done done) {
  ask(to, replica % region_->all[to].replicas.size(), as_passed_on(to, std::move(request)), silence,
      std::move(done));
}

void Envoy::listen(RegionNumber to, std::size_t turn, web::Request request, Nanos silence,
                   http::OnBody on_body, Transport::Done done) {
  if (!transport_.listen) return done({.error = "it cannot be listened to"});
  transport_.listen(
      to, (favourites_[to] + turn) % region_->all[to].replicas.size(), as_passed_on(to, std::move(request)),
      std::chrono::ceil<std::chrono::milliseconds>(silence), std::move(done), std::move(on_body));
}

void Envoy::send_to_all(RegionNumber to, web::Request request, Nanos silence, Transport::Done done) {
  const auto settles = [](const http::Result& each) { return each.response && is_final(*each.response); };
  const auto choose = [self = shared_from_this(), to, settles, done = std::move(done)](Answers answers) {
    const auto best = std::ranges::max_element(answers, {}, [&](const http::Result& each) {
      return std::pair(settles(each), each.response.has_value());
    });
    if (!best->response) self->silent_[to] = true;
    if (settles(*best)) self->favourites_[to] = best - answers.begin();
    best->sent = false;
    done(std::move(*best));
  };
  const std::size_t count = region_->all[to].replicas.size();
  const Note note = gather(count, choose, settles);
  const web::Request passed = as_passed_on(to, std::move(request));
  for (std::size_t replica = 0; replica < count; ++replica)
    ask(to, replica, passed, silence, std::bind_front(note, replica));
}

void Envoy::try_next(const std::shared_ptr<Errand>& errand) {
  const std::size_t count = region_->all[errand->to].replicas.size();
  const std::size_t replica = (errand->first + errand->tries++) % count;
  const bool reads = errand->request.method == "GET";
  const auto answered = [self = shared_from_this(), errand, count, replica, reads](http::Result result) {
    if (result.response && is_final(*result.response)) {
      self->favourites_[errand->to] = replica;
      result.sent = false;
      return errand->done(std::move(result));
    }
    self->favourites_[errand->to] = (replica + 1) % count;
    // A replica's 503 says that it did nothing.
    errand->in_doubt |= !reads && (result.response ? result.response->status != 503 : result.sent);
    if (result.response || !errand->best.response) errand->best = std::move(result);
    if (errand->tries < count && (errand->repeatable || !errand->in_doubt)) return self->try_next(errand);
    if (errand->tries == count && !errand->best.response) self->silent_[errand->to] = true;
    errand->best.sent = errand->in_doubt;
    errand->done(std::move(errand->best));
  };
  ask(errand->to, replica, errand->request, reads ? kReadSilence : kChangeSilence, answered);
}

}  // namespace fabric::regions
