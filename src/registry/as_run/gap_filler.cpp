#include "registry/as_run/gap_filler.h"

#include "registry/as_run/timing.h"

namespace fabric::as_run {

void GapFiller::on_return(SteadyTime now, PlantTime time) {
  copied_.clear();
  copy_again_at_ = now + kSettledAfter;  // by when the others have written what they now know
  returned_ = time;
  eager_until_ = now + kEagerFor;
  next_ask_ = now + kEagerAsk;
}

void GapFiller::hurry(SteadyTime now) {
  eager_until_ = now + kEagerFor;
  next_ask_ = std::min(next_ask_, now + kEagerAsk);
}

bool GapFiller::is_due(SteadyTime now) const { return now >= next_ask_ && !storing_; }

void GapFiller::send(ProcessId to, pb::AsRunMessage& message) {
  message.set_lineage(lineage_);
  pb::Control control;
  control.set_as_run(message.SerializeAsString());
  channel_.send(to, control);
}

// A page that comes late is still taken, so a slow link only makes this slow.
void GapFiller::ask(SteadyTime now, PlantTime time, const Spans& held, const Accounts& accounts,
                    const pb::AsRunLedger& ledger) {
  const bool stays = std::exchange(stays_, false) && std::ranges::count(plant_.replicas, peer_) != 0;
  next_ask_ = now + (stays ? kPagePatience : now < eager_until_ ? kEagerAsk : kIdleAsk);
  asked_at_ = now;
  std::vector<ProcessId> others = plant_.replicas;
  std::erase(others, self_);
  if (others.empty()) return;
  if (!stays) peer_ = others[turn_++ % others.size()];
  pb::AsRunMessage message;
  encode_spans(held, *message.mutable_ask()->mutable_held());
  encode_accounts(accounts, *message.mutable_ask()->mutable_accounts());
  message.mutable_ask()->set_expired_before(ledger.expired_before());
  *message.mutable_ask()->mutable_rests() = ledger.rests();
  message.mutable_ask()->set_watched_until(watched_until_);
  if (copy_again_at_ && now >= *copy_again_at_) {
    copy_again_at_.reset();
    copied_.clear();
  }
  // A cue that was cancelled while this replica was away is filed under a time after its return.
  const Span ahead(epoch_ns(std::max(returned_, time - kEagerFor) - kSettledAfter), kForever);
  encode_spans(Spans(Span(0, kForever)) - held + ahead - copied_[peer_],
               *message.mutable_ask()->mutable_wanted());
  send(peer_, message);
}

std::vector<std::string> GapFiller::replica_names() const {
  std::vector<std::string> names;
  for (const ProcessId replica : plant_.replicas) names.push_back(plant_.processes[replica].name);
  return names;
}

// One that was added since cannot have served without most of those before it, but it may show that they did.
bool GapFiller::do_most_lack(const Spans& times, const Names& before) const {
  const auto was_there = [&](ProcessId replica) {
    return before.empty() || std::ranges::count(before, plant_.processes[replica].name) != 0;
  };
  std::size_t lacking = 1;
  for (const ProcessId replica : plant_.replicas) {
    const auto held = held_.find(replica);
    if (held == held_.end() && !was_there(replica)) return false;
    if (held == held_.end()) continue;
    const auto& [covered, watched_until] = held->second;
    if (boost::icl::intersects(covered, times)) return false;
    // One that has lost its file may have served, and have copied the earlier times since.
    const bool has_its_file =
        was_there(replica) && watched_until != 0 && watched_until < boost::icl::upper(times);
    if (has_its_file && boost::icl::intersects(covered, Span(0, boost::icl::lower(times)))) ++lacking;
  }
  return 2 * lacking > (before.empty() ? plant_.replicas.size() : static_cast<std::size_t>(before.size()));
}

void GapFiller::on_message(SteadyTime now, ProcessId from, const std::string& bytes, const Spans& covered) {
  pb::AsRunMessage message;
  // A replica that was started on a folder from another life of the plant has nothing of this one's.
  if (!message.ParseFromString(bytes) || message.lineage() != lineage_) return;
  if (message.has_ask()) return serve(from, message.ask(), covered);
  const pb::AsRunMessage::Page& page = message.page();
  if ((page.has_span() || page.has_accounts() || !page.rests().empty() || page.born() != born_[from]) &&
      !storing_)
    return take(now, from, std::move(*message.mutable_page()), covered);
  if (from == peer_ && now < eager_until_) next_ask_ = std::min(next_ask_, asked_at_ + kEagerAsk);
}

void GapFiller::serve(ProcessId to, const pb::AsRunMessage::Ask& ask, const Spans& covered) {
  held_[to] = {decode_spans(ask.held()), ask.watched_until()};
  if (!serving_.insert(to).second) return;
  scribe_.run([ask, doubted = Spans(Span(0, kForever)) -
                              covered](const Archive& archive) { return archive.answer(ask, doubted); },
              [this, to](const std::optional<pb::AsRunMessage::Page>& page, const std::string& /*error*/) {
                serving_.erase(to);
                if (!page || std::ranges::count(plant_.replicas, to) == 0) return;
                pb::AsRunMessage message;
                *message.mutable_page() = *page;
                send(to, message);
              });
}

void GapFiller::take(SteadyTime now, ProcessId from, pb::AsRunMessage::Page page, const Spans& covered) {
  storing_ = true;
  const Span span = decode_span(page.span());
  const std::int64_t born = page.born();
  // So that pages have half of a slow link at most. This one may answer the process before, though.
  const SteadyTime rested = now + std::min(now - asked_at_, kPagePatience);
  scribe_.run(
      [page = std::move(page), covered](const Archive& archive) { return archive.take_page(page, covered); },
      [this, from, rested, span, born](const std::optional<pb::AsRunLedger>& ledger,
                                       const std::string& /*error*/) {
        storing_ = false;
        if (!ledger) return;
        copied_[from] += span;
        born_[from] = born;
        on_stored_(*ledger);
        stays_ = true;
        peer_ = from;
        next_ask_ = rested;
      });
}

}  // namespace fabric::as_run
