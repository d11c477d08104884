#include "web/regions/envoy.h"

#include "control/intent.h"
#include "web/api/salvo_json.h"

namespace fabric::regions {
namespace {

// A read begins to answer at once, so this is for the longest round trips and a new connection.
constexpr std::chrono::milliseconds kReadSilence{1'000};
constexpr std::chrono::milliseconds kChangeSilence{3'500};  // a cancel may wait 2.5 s for its nodes

bool is_final(const web::Response& response) {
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
    : region_(std::move(region)), transport_(std::move(transport)), favourites_(region_->all.size()) {}

void Envoy::send(RegionNumber to, web::Request request, bool repeatable, Transport::Done done) {
  web::Request passed{request.method, request.target, std::move(request.body)};
  for (const char* name : {"content-type", "accept", "fabric-sent", "fabric-deadline"}) {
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
  try_next(
      std::make_shared<Errand>(Errand{to, std::move(passed), repeatable, std::move(done), favourites_[to]}));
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
    errand->best.sent = errand->in_doubt;
    errand->done(std::move(errand->best));
  };
  transport_.send(errand->to, replica, errand->request, reads ? kReadSilence : kChangeSilence, answered);
}

}  // namespace fabric::regions
