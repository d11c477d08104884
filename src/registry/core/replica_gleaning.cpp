// Fetching from other processes what this replica's log may have lost, so that a forced recovery can keep it.
#include <spdlog/spdlog.h>

#include "control/codec.h"
#include "control/timing.h"
#include "plant/record.h"
#include "registry/as_run/recorder.h"
#include "registry/core/adoption.h"
#include "registry/core/replica.h"

namespace fabric::registry {
namespace {

// A process may be ahead of a sound registry for a moment: while an edition spreads, or until one that has
// resumed an edition which a restart had ended finds that out.
constexpr Nanos kTimeAhead = 5s;

constexpr Nanos kTimeToGlean = kTimeAhead + 2s;
constexpr Nanos kTimeToReportAgain = 3 * timing::kReportPeriod;

// Good enough for a preview, where other replicas go on changing what a node holds.
constexpr Nanos kHoldingsAge = 1s;

}  // namespace

void Replica::glean(ProcessId from, const pb::Report& report) {
  context.gleanings.hear(context.steady(), from, report, own_plant.edition.number());
  const Gleanings::Of& of = context.gleanings.of(from);
  const bool adopts = leader_.active() && context.awaits_adoption(from) && !context.is_estranged(from) &&
                      context.evidence.age(from) <= timing::kContact &&
                      holdings_to_adopt(context, from) == nullptr &&
                      judge_journal(context, from, report) != Journaled::lost;
  if (leader_.active() && reconciler_.wants_copy_of(from)) ask_holdings(from, false, 0);
  if (of.ahead_since && context.steady() - *of.ahead_since < kTimeToGlean) recorder->await_node_ahead();
  if (!of.ahead_since && !adopts) return;
  const bool needy = !context.log->has_quorum(context.now, timing::kLease) || context.is_estranged(from) ||
                     shuns(decode(report.era()), context.era()) || context.awaits_adoption(from) ||
                     has_lost(decode(report.era()), report.revision(), report.sitting());
  const bool lasts = of.ahead_since && context.steady() - *of.ahead_since > kTimeAhead;
  const bool edition = of.ahead_since && !leaving_ && context.steady() >= next_ask_ &&
                       (needy ? of.has_routes() || lasts : lasts && context.log->leading());
  if (edition) next_ask_ = context.steady() + timing::kReportPeriod;  // it may be large
  if (edition || adopts) ask_holdings(from, edition, adopts ? context.log->epoch() : 0);
}

void Replica::ask_holdings(ProcessId node, bool edition, log::Epoch epoch) {
  pb::Control message;
  message.mutable_ask_holdings()->set_edition(edition);
  message.mutable_ask_holdings()->set_epoch(epoch);
  context.channel.send(node, message);
}

// A registry with a quorum has all that a node holds, unless that is estranged or has yet to be adopted.
bool Replica::lacks_holdings(ProcessId process) const {
  const Gleanings::Of& of = context.gleanings.of(process);
  return of.has_routes() && context.steady() - of.heard < timing::kContact &&
         (!context.log->has_quorum(context.now, timing::kLease) || context.is_estranged(process) ||
          context.awaits_adoption(process)) &&
         (!of.holdings || (!of.is_current() && context.steady() - of.fetched > kHoldingsAge));
}

void Replica::fetch_holdings() {
  for (const auto& [process, of] : context.gleanings.all()) {
    // An epoch that began without a node's later edition would leave that node ignored for good.
    const bool edition = of.ahead_since && of.has_routes() && !leaving_;
    if (edition || lacks_holdings(process)) ask_holdings(process, edition, 0);
  }
}

// Only an edition that the log has committed is ever run, so one that a process offers is the plant's, unless
// a recovery or a restart has since done without it. A replica that it removes may still be needed to vote.
void Replica::on_holdings(ProcessId from, const pb::Holdings& holdings, bool same_plant) {
  context.gleanings.hear(context.steady(), from, holdings, same_plant);
  reconciler_.on_news();
  const std::string& record = holdings.edition();
  if (!adopt || leaving_ || !follows(digests_in(record), own_plant.edition)) return;
  if (!keeps_process(record, context.self) || made_in(record) < start_of_epoch(context.log->epoch()) ||
      (!context.gleanings.of(from).has_routes() && has_ended(record))) {
    next_ask_ = context.steady() + kTimeAhead;
    return;
  }
  spdlog::info("\"{}\" runs a later edition than this replica's log holds", own_plant.processes[from].name);
  adopt(context.now, record);
  gleaned_at_ = context.steady();
}

bool Replica::has_ended(const std::string& record) const {
  return last_restart && made_in(record) < last_restart();
}

// The log has carried on without this replica's edition, after a restart or a forced recovery that it missed.
bool Replica::runs_lost_edition() const {
  const Edition& own = own_plant.edition;
  if (own.number() == 0 || context.same_plant()) return false;
  const std::vector<std::uint64_t> stored = digests_in(context.state.catalog().edition());
  // A new host took this edition's file, or an earlier one, for a first edition, and has not joined a plant.
  if (last_restart && last_restart() == PlantTime{} && stored.size() <= 1 &&
      std::ranges::count(std::span(own.digests).subspan(1), context.state.naming().file()) != 0)
    return false;
  const bool parted = !stored.empty() && stored.front() == own.digests.front() &&
                      std::ranges::mismatch(stored, own.digests).in1 != stored.end();
  return parted || (!gleaned_at_ && own.made < std::max(start_of_epoch(context.log->epoch()),
                                                        context.sittings.last_active()));
}

bool Replica::is_gleaning() const {
  const auto recent = [&](SteadyTime time, Nanos age) { return context.steady() - time < age; };
  if (gleaned_at_ && recent(*gleaned_at_, kTimeToReportAgain)) return true;
  const bool has_quorum = context.log->has_quorum(context.now, timing::kLease);
  const bool may_lack_edition = !holds_later_edition();  // or a node that is ahead has nothing to teach it
  return std::ranges::any_of(context.gleanings.all(), [&](const auto& each) {
    const auto& [process, of] = each;
    return lacks_holdings(process) ||
           (recent(of.heard, timing::kContact) && (!has_quorum || (may_lack_edition && of.has_routes())) &&
            of.ahead_since && recent(*of.ahead_since, kTimeToGlean));
  });
}

bool Replica::is_of_another_life() const {
  const std::uint64_t own = context.log->status().lineage;
  const std::set<std::uint64_t> lineages = context.gleanings.lineages(context.steady());
  return own != 0 && !lineages.empty() && !lineages.contains(own);
}

Gleanings::LogEnd Replica::log_end() const {
  const log::Status own = context.log->status();
  return is_of_another_life() || own.last == 0 ? Gleanings::LogEnd{}
                                               : Gleanings::LogEnd{own.epoch, own.last_term, own.last};
}

std::optional<ProcessId> Replica::fuller_replica() const {
  Gleanings::LogEnd fullest = log_end();
  std::optional<ProcessId> found;
  for (const auto& [process, of] : context.gleanings.all()) {
    if (context.steady() - of.heard <= timing::kEvidenceAge && of.log_end > fullest)
      std::tie(found, fullest) = std::pair(process, of.log_end);
  }
  return found;
}

// Without a quorum, only one that it came to while it served counts. Any other would forbid recovery for
// good.
bool Replica::holds_later_edition() const {
  const bool applied = follows(digests_in(context.state.catalog().edition()), own_plant.edition);
  if (!context.log->has_quorum(context.now, timing::kLease)) return applied && behind_;
  return applied || std::ranges::any_of(context.log->unapplied(), [](const auto& bytes) {
           pb::Entry entry;
           return entry.ParseFromString(*bytes) && entry.salvo().has_intent() &&
                  verb_of(decode(entry.salvo().intent())) == Verb::new_edition;
         });
}

void Replica::add_to_report(pb::Report& report) const {
  for (const ProcessId node : silent_nodes(context)) report.add_silent(node);
  for (const ProcessId node : faint_nodes(context)) report.add_faint(node);
  for (const ProcessId node : silent_nodes(context, timing::kContact)) report.add_lapsed(node);
  const auto [epoch, term, index] = log_end();
  pb::LogEnd& end = *report.mutable_log_end();
  end.set_epoch(epoch);
  end.set_term(term);
  end.set_index(index);
}

}  // namespace fabric::registry
