// What a leader has sent to one follower, and what it sends next.
#pragma once

#include <boost/range/join.hpp>
#include <deque>

#include "registry/log/local_log.h"
#include "registry/log/peer.pb.h"

namespace fabric::log {

using Stamp = std::uint64_t;

inline auto entries_of(const pb::Append& append) { return boost::join(append.entries(), append.early()); }

class Progress {
 public:
  Progress() = default;
  explicit Progress(Index next) : next_(next) {}

  // Whether there is something to send, and room in the window for it.
  // Entries are sent through `last`, which may be ahead of the leader's disk.
  bool has_more(const LocalLog& local, Index last) const;

  // Gives `message`, already stamped, the next entries or pieces, or else makes it a heartbeat.
  void fill(const LocalLog& local, Index last, pb::Message& message);

  void on_ack(const pb::Ack& ack, Stamp echo);

  Index synced() const { return synced_; }
  Index sent_through() const { return snapshot_ ? snapshot_->index : next_ - 1; }  // or being sent

 private:
  struct Flight {
    Index last = 0;
    std::size_t bytes = 0;
  };

  bool has_entries(Index last) const;
  void fill_append(const LocalLog& local, Index last, pb::Append& append);
  void fill_install(pb::Install& install, Stamp stamp);
  void restart_from(Index next);

  Index next_ = 1;
  Index synced_ = 0;
  std::optional<Index> early_;  // the first entry sent that the follower does not know the leader has synced
  std::deque<Flight> flights_;
  std::size_t flying_bytes_ = 0;
  std::optional<Stamp>
      restarted_;  // complaints about earlier messages are old news; empty until the next send

  std::shared_ptr<const Snapshot> snapshot_;
  std::size_t next_piece_ = 0;
  std::optional<Stamp> pieces_sent_;  // one message of pieces is under way at a time
};

}  // namespace fabric::log
