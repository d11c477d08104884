#include "registry/log/progress.h"

namespace fabric::log {
namespace {

constexpr std::size_t kAppendBytes = 256U << 10U;
constexpr std::size_t kInstallBytes = 1U << 20U;
constexpr std::size_t kWindowBytes = 4U << 20U;
constexpr std::size_t kEntryOverhead = 16;

}  // namespace

bool Progress::has_entries(Index last) const { return next_ <= last && flying_bytes_ < kWindowBytes; }

bool Progress::has_more(const LocalLog& local, Index last) const {
  if (snapshot_) return !pieces_sent_;
  return has_entries(last) || (early_ && *early_ <= local.synced());
}

void Progress::fill(const LocalLog& local, Index last, pb::Message& message) {
  if (!restarted_) restarted_ = message.stamp();
  if (!snapshot_ && next_ <= local.base()) {
    snapshot_ = local.snapshot();
    next_piece_ = 0;
    pieces_sent_.reset();
  }
  if (snapshot_) {
    fill_install(*message.mutable_install(), message.stamp());
  } else {
    fill_append(local, last, *message.mutable_append());
    early_ = next_ - 1 > local.synced() ? std::optional(local.synced() + 1) : std::nullopt;
  }
}

void Progress::fill_append(const LocalLog& local, Index last, pb::Append& append) {
  append.set_previous_index(next_ - 1);
  append.set_previous_term(local.term_at(next_ - 1));
  if (!has_entries(last)) return;
  std::size_t bytes = 0;
  for (; next_ <= last && bytes < kAppendBytes; ++next_) {
    const Entry& entry = local.at(next_);
    pb::Entry& sent = next_ <= local.synced() ? *append.add_entries() : *append.add_early();
    sent.set_term(entry.term);
    sent.set_data(*entry.data);
    bytes += entry.data->size() + kEntryOverhead;
  }
  flights_.push_back({next_ - 1, bytes});
  flying_bytes_ += bytes;
}

void Progress::fill_install(pb::Install& install, Stamp stamp) {
  install.set_index(snapshot_->index);
  install.set_term(snapshot_->term);
  install.set_total_pieces(snapshot_->pieces.size());
  install.set_first_piece(next_piece_);
  if (pieces_sent_) return;
  pieces_sent_ = stamp;
  std::size_t bytes = 0;
  for (std::size_t piece = next_piece_; piece < snapshot_->pieces.size() && bytes < kInstallBytes; ++piece) {
    install.add_pieces(snapshot_->pieces[piece]);
    bytes += snapshot_->pieces[piece].size() + kEntryOverhead;
  }
}

void Progress::restart_from(Index next) {
  next_ = next;
  flights_.clear();
  flying_bytes_ = 0;
  restarted_.reset();
}

void Progress::on_ack(const pb::Ack& ack, Stamp echo) {
  synced_ = std::max(synced_, ack.synced());
  for (; !flights_.empty() && flights_.front().last <= synced_; flights_.pop_front()) {
    flying_bytes_ -= flights_.front().bytes;
  }
  if (snapshot_ && ack.matched() >= snapshot_->index) {
    snapshot_.reset();
    restart_from(ack.matched() + 1);
  } else if (snapshot_ && pieces_sent_ && echo >= *pieces_sent_) {
    next_piece_ = ack.snapshot_index() == snapshot_->index ? ack.snapshot_pieces() : 0;
    pieces_sent_.reset();
  } else if (!snapshot_ && ack.resend_from() != 0 && restarted_ && echo >= *restarted_) {
    restart_from(std::min(next_, std::max(ack.resend_from(), synced_ + 1)));
  }
}

}  // namespace fabric::log
