#include "app/launch/lookout.h"

#include <fstream>

#include "app/launch/edition.h"
#include "app/launch/timing.h"
#include "host/runtime/layout.h"
#include "host/runtime/true_clock.h"
#include "plant/pedigree.h"
#include "plant/record.h"

namespace fabric::launch {
namespace {

// Processes other than the replicas have media to move, so few are asked at a time.
constexpr std::size_t kOthersAtFirst = 48;
constexpr std::size_t kOthersAtOnce = 8;

bool is_on_course(const Edition& own, const Lineage& theirs) {
  return theirs.ports == ports_tag(own) && (theirs.digests == own.digests || follows(theirs.digests, own));
}

// Hosts that ran different files before this one may have kept different ports. Only replicas that agree can
// be a quorum. Until there is one, all follow the host that has the latest news of the plant.
bool yields_ports(const Standing& own, const Lineage& theirs) {
  const PlantTime news = std::max(own.last_restart, own.last_change);
  return theirs.confirmed ||
         (!own.joined && std::pair(theirs.news, theirs.ports) > std::pair(news, ports_tag(own.edition)));
}

// After a crash, it has taken its file for an edit.
bool ignores_file(const Standing& own) { return std::ranges::count(own.edition.digests, own.file) == 0; }

// The file was applied while this host was down. That may have replaced every replica that it knows.
bool has_missed_its_file(const Standing& own, const Lineage& theirs) {
  return !own.joined && ignores_file(own) && std::ranges::count(theirs.digests, own.file) != 0 &&
         (theirs.confirmed || theirs.made > own.last_restart);
}

}  // namespace

bool must_move(const Standing& own, const Lineage& theirs) {
  // A plant may be named after its file, which hosts may have under different names. NMOS ids come from it.
  if (is_on_course(own.edition, theirs))
    return (theirs.confirmed && !own.joined && theirs.name != own.name) || has_missed_its_file(own, theirs);
  if (theirs.digests == own.edition.digests) return yields_ports(own, theirs);
  const bool same_origin = theirs.digests.front() == own.edition.digests.front();
  const std::array file{own.file, own.edition.number() == 0 ? own.edition.verbatim_digest : own.file};
  const bool has_run_file = std::ranges::find_first_of(theirs.digests, file) != theirs.digests.end();
  // It was changed while this host was away, and a quorum may need this host's replica.
  if (!theirs.confirmed)
    return !own.joined && own.edition.number() == 0 && has_run_file && theirs.made > own.last_restart;
  if (!own.joined) return same_origin || has_run_file;
  // The registry has carried on without this host's edition.
  return same_origin && std::max(theirs.made, theirs.recovered) > own.edition.made;
}

bool keeps_a_replica(const Plant& running, const Plant& later) {
  return std::ranges::any_of(later.replicas, [&](ProcessId replica) {
    return std::ranges::count(running.replicas, later.processes[replica].name,
                              [&](ProcessId known) { return running.processes[known].name; }) != 0;
  });
}

PlantTime last_restart(const std::filesystem::path& dir) {
  std::int64_t time = 0;
  std::ifstream(restart_path(dir)) >> time;
  return PlantTime{Nanos{time}};
}

void note_not_new(const std::filesystem::path& dir) {
  if (last_restart(dir) == PlantTime{}) keep_restart(dir, PlantTime{1ns});  // before any edition was made
}

Lookout::Lookout(const Plant& plant, PlantOptions options, const Credentials& credentials)
    : options_(std::move(options)),
      identity_(read_identity(identity_path(options_.dir))),
      tls_(credentials.has_value()),
      access_(access_as(security::Rank::admin, credentials)),
      file_(plant.edition.started_with.value_or(plant.edition.digests.back())),
      last_change_(last_change(options_.dir)) {}

// A change may have been on its way into the log just as the first edition was confirmed.
void Lookout::note_joined(const Standing& own, const Lineage& theirs) {
  if (theirs.digests.size() > 1 && theirs.made < own.last_restart) keep_restart(options_.dir, theirs.made);
  if (theirs.digests.size() == 1 && !joined_) keep_restart(options_.dir, *theirs.confirmed);
  if (theirs.digests.size() > 1) note_not_new(options_.dir);
  joined_ = true;
  others_ = {};
}

Lookout::Sighting Lookout::ask_hubs(const pb::HostIdentity& identity, const Plant& running, Later later) try {
  if (runtime::true_now() < ask_others_at_) return {};
  ask_others_at_ = runtime::true_now() + timing::kVisitPeriod;
  const std::string record = fetch_hubs_edition(identity, visit_tag(running), timing::kTimeToVisit);
  joined_ |= record.empty();
  if (record.empty()) return {.confirmed = true};
  const std::vector<std::uint64_t> theirs = digests_in(record);
  const std::vector<std::uint64_t>& own = running.edition.digests;
  if (theirs.size() < own.size() && std::equal(theirs.begin(), theirs.end(), own.begin()))
    return {};  // it lags
  if (follows(theirs, running.edition)) return {later == Later::none ? "" : record, false, true};
  return {record, true, true};
} catch (const HubsSilent&) {
  return {};
}

Lookout::Sighting Lookout::look(const Plant& running, Later later) {
  if (identity_) return ask_hubs(*identity_, running, later);
  const runtime::PortLayout layout(running, options_.base_port);
  const Standing own{running.edition, file_, last_restart(options_.dir), joined_, running.name, last_change_};
  std::vector<std::string> replicas;
  if (!options_.join.empty() && !joined_) replicas.push_back(options_.join);
  for (const ProcessId replica : running.replicas) replicas.push_back(layout.url(running, replica, tls_));
  Sighting sighting = ask(replicas, own, later);
  const bool may_be_a_guess = !joined_ && (running.edition.number() == 0 || ignores_file(own));
  // If the file is a first edition after all, the replicas judge which later ones still stand.
  if (!sighting.confirmed && sighting.record.empty() && may_be_a_guess)
    sighting = ask(next_others(running), own, std::min(later, Later::confirmed));
  if (joined_ && !own.joined) {
    if (running.edition.number() == 0) keep_edition(options_.dir, running);
    forget_former_edition(options_.dir);
  }
  return sighting;
}

Lookout::Sighting Lookout::ask(std::span<const std::string> urls, const Standing& own, Later later) {
  const auto is_wanted = [&](const Lineage& theirs) {
    if (must_move(own, theirs)) return true;
    if (!follows(theirs.digests, own.edition)) return false;
    return theirs.confirmed ? later != Later::none : later == Later::any && theirs.made > own.last_restart;
  };
  const auto weight = [&](const std::optional<Lineage>& theirs) {
    return theirs && (theirs->confirmed || is_wanted(*theirs))
               ? std::optional(std::pair(theirs->confirmed.has_value(), theirs->made))
               : std::nullopt;
  };
  const std::vector<std::optional<Lineage>> answers = ask_for_lineages(urls, access_);
  const auto best = std::ranges::max_element(answers, {}, weight);
  if (best == answers.end() || !weight(*best)) return {};
  const Lineage& theirs = **best;
  Sighting sighting{.must_move = must_move(own, theirs), .confirmed = theirs.confirmed.has_value()};
  if (later != Later::any && sighting.confirmed && !sighting.must_move && is_on_course(own.edition, theirs))
    note_joined(own, theirs);
  if (!is_wanted(theirs)) return sighting;
  sighting.record = ask_for_record(urls[best - answers.begin()], access_, timing::kTimeToFetchEdition);
  if (digests_in(sighting.record) != theirs.digests) return {};
  if (theirs.digests.size() == 1)
    sighting.record = with_name(sighting.record, theirs.name);  // it may not run under it
  return sighting;
}

// The registry may be lost, or at other ports than the file's, while the rest of the plant plays.
std::vector<std::string> Lookout::next_others(const Plant& file) {
  if (runtime::true_now() < ask_others_at_) return {};
  ask_others_at_ = runtime::true_now() + timing::kPauseForOthers;
  const bool first = others_.empty();
  if (first) others_ = likely_urls(file, former_edition(options_, file).get(), options_.base_port, tls_);
  const std::size_t count = std::min(first ? kOthersAtFirst : kOthersAtOnce, others_.size());
  const auto next = others_.begin() + static_cast<std::ptrdiff_t>(count);
  return {std::rotate(others_.begin(), next, others_.end()), others_.end()};
}

}  // namespace fabric::launch
