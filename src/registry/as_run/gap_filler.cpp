#include "registry/as_run/gap_filler.h"

#include "registry/as_run/timing.h"

namespace fabric::as_run {

void GapFiller::on_return(SteadyTime now) {
  eager_until_ = now + kEagerFor;
  next_ask_ = now + kEagerAsk;
}

bool GapFiller::is_due(SteadyTime now) const { return now >= next_ask_ && !storing_; }

void GapFiller::send(ProcessId to, const pb::AsRunMessage& message) {
  pb::Control control;
  control.set_as_run(message.SerializeAsString());
  channel_.send(to, control);
}

// A page that comes late is still taken, so a slow link only makes this slow.
void GapFiller::ask(SteadyTime now, const Spans& held) {
  const bool stays = std::exchange(stays_, false) && std::ranges::count(plant_.replicas, peer_) != 0;
  next_ask_ = now + (stays ? kPagePatience : now < eager_until_ ? kEagerAsk : kIdleAsk);
  asked_at_ = now;
  std::vector<ProcessId> others = plant_.replicas;
  std::erase(others, self_);
  if (others.empty()) return;
  if (!stays) peer_ = others[turn_++ % others.size()];
  pb::AsRunMessage message;
  encode_spans(held, *message.mutable_ask()->mutable_held());
  send(peer_, message);
}

void GapFiller::on_message(SteadyTime now, ProcessId from, const std::string& bytes) {
  pb::AsRunMessage message;
  if (!message.ParseFromString(bytes)) return;
  if (message.has_ask()) return serve(from, message.ask());
  if (message.page().has_span() && !storing_) return take(now, from, std::move(*message.mutable_page()));
  if (from == peer_ && now < eager_until_) next_ask_ = std::min(next_ask_, asked_at_ + kEagerAsk);
}

void GapFiller::serve(ProcessId to, const pb::AsRunMessage::Ask& ask) {
  if (!serving_.insert(to).second) return;
  scribe_.run([held = decode_spans(ask.held())](const Archive& archive) { return archive.page_for(held); },
              [this, to](const std::optional<pb::AsRunMessage::Page>& page, const std::string& /*error*/) {
                serving_.erase(to);
                if (!page || std::ranges::count(plant_.replicas, to) == 0) return;
                pb::AsRunMessage message;
                *message.mutable_page() = *page;
                send(to, message);
              });
}

void GapFiller::take(SteadyTime now, ProcessId from, pb::AsRunMessage::Page page) {
  storing_ = true;
  const SteadyTime rested = now + (now - asked_at_);  // so that pages have half of a slow link at most
  scribe_.run(
      [page = std::move(page)](const Archive& archive) { return archive.take_page(page); },
      [this, from, rested](const std::optional<pb::AsRunLedger>& ledger, const std::string& /*error*/) {
        storing_ = false;
        if (!ledger) return;
        on_stored_(*ledger);
        stays_ = true;
        peer_ = from;
        next_ask_ = rested;
      });
}

}  // namespace fabric::as_run
