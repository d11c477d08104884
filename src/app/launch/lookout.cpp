#include "app/launch/lookout.h"

#include <boost/algorithm/hex.hpp>
#include <boost/json.hpp>
#include <fstream>

#include "app/launch/edition.h"
#include "host/runtime/layout.h"
#include "plant/record.h"
#include "web/api/plant_text.h"

namespace fabric::launch {
namespace {

constexpr auto kTimeToAnswer = 500ms;
constexpr auto kTimeToFetch = 10s;

std::optional<boost::json::value> fetch(const std::string& url, const char* target,
                                        const http::Access& access, std::chrono::milliseconds timeout) {
  const http::Result result = http::BlockingClient(url, access).send({"GET", target}, timeout);
  if (!result.response || result.response->status != 200) return std::nullopt;
  return boost::json::parse(result.response->body);
}

// Under another file, the port may be any server's.
std::optional<Lineage> ask_for_lineage(const std::string& url, const http::Access& access) try {
  const auto body = fetch(url, api::kLineagePath, access, kTimeToAnswer);
  if (!body) return std::nullopt;
  const auto time = [&](const char* key) { return PlantTime{Nanos{body->at(key).as_int64()}}; };
  Lineage lineage{.made = time("made_ns"),
                  .recovered = time("recovered_ns"),
                  .name = value_to<std::string>(body->at("name"))};
  for (const boost::json::value& digest : body->at("digests").as_array())
    lineage.digests.push_back(std::stoull(value_to<std::string>(digest), nullptr, 16));
  if (!body->at("confirmed_ns").is_null()) lineage.confirmed = time("confirmed_ns");
  return lineage.digests.empty() ? std::nullopt : std::optional(lineage);
} catch (const std::exception&) {
  return std::nullopt;
}

bool is_on_course(const Edition& own, const Lineage& theirs) {
  return theirs.digests == own.digests || follows(theirs.digests, own);
}

}  // namespace

bool must_move(const Standing& own, const Lineage& theirs) {
  // A plant may be named after its file, which hosts may have under different names. NMOS ids come from it.
  if (is_on_course(own.edition, theirs)) return theirs.confirmed && !own.joined && theirs.name != own.name;
  const bool same_origin = theirs.digests.front() == own.edition.digests.front();
  const bool has_run_file = std::ranges::count(theirs.digests, own.file) != 0;
  // It was changed while this host was away, and a quorum may need this host's replica.
  if (!theirs.confirmed)
    return !own.joined && own.edition.number() == 0 && has_run_file && theirs.made > own.last_restart;
  if (!own.joined) return same_origin || has_run_file;
  // The registry has carried on without this host's edition.
  return same_origin && std::max(theirs.made, theirs.recovered) > own.edition.made;
}

PlantTime last_restart(const std::filesystem::path& dir) {
  std::int64_t time = 0;
  std::ifstream(restart_path(dir)) >> time;
  return PlantTime{Nanos{time}};
}

std::string ask_for_record(const std::string& url, const http::Access& access,
                           std::chrono::milliseconds timeout) {
  const auto body = fetch(url, api::kPlantFilePath, access, timeout);
  return body ? boost::algorithm::unhex(value_to<std::string>(body->at("record"))) : "";
}

Lookout::Lookout(const Plant& plant, PlantOptions options, const Credentials& credentials)
    : options_(std::move(options)),
      tls_(credentials.has_value()),
      access_(access_as(security::Rank::admin, credentials)),
      file_(plant.edition.started_with.value_or(plant.edition.digests.back())) {}

std::string Lookout::look(const Plant& running) { return look(running, false); }

// A change may have been on its way into the log just as the first edition was confirmed.
void Lookout::note_joined(const Standing& own, const Lineage& theirs) {
  if (theirs.digests.size() > 1 && theirs.made < own.last_restart) keep_restart(options_.dir, theirs.made);
  if (theirs.digests.size() == 1 && !joined_) keep_restart(options_.dir, *theirs.confirmed);
  joined_ = true;
}

std::string Lookout::look(const Plant& running, bool starting) {
  const runtime::PortLayout layout(running, options_.base_port);
  const Standing own{running.edition, file_, last_restart(options_.dir), joined_, running.name};
  const auto is_wanted = [&](const Lineage& theirs) {
    return must_move(own, theirs) || (starting && follows(theirs.digests, own.edition) &&
                                      (theirs.confirmed || theirs.made > own.last_restart));
  };
  std::optional<std::pair<std::string, Lineage>> best;
  for (const ProcessId replica : running.replicas) {
    const std::string url = layout.url(running, replica, tls_);
    const std::optional<Lineage> theirs = ask_for_lineage(url, access_);
    if (!theirs) continue;
    if (is_wanted(*theirs)) {
      best = {url, *theirs};
      if (theirs->confirmed) break;
    } else if (theirs->confirmed) {
      if (!starting && is_on_course(own.edition, *theirs)) note_joined(own, *theirs);
      return {};
    }
  }
  if (!best) return {};
  std::string record = ask_for_record(best->first, access_, kTimeToFetch);
  return digests_in(record) == best->second.digests ? record : "";
}

}  // namespace fabric::launch
