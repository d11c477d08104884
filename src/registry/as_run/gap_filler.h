// Copies from the other replicas the times that this one lacks, the latest first, and serves them likewise.
#pragma once

#include "control/channel.h"
#include "control/steady.h"
#include "registry/as_run/scribe.h"

namespace fabric::as_run {

class GapFiller {
 public:
  using OnStored = std::function<void(const pb::AsRunLedger&)>;

  GapFiller(const Plant& plant, ProcessId self, Channel& channel, Scribe& scribe, OnStored on_stored)
      : plant_(plant), self_(self), channel_(channel), scribe_(scribe), on_stored_(std::move(on_stored)) {}

  // This replica may have missed something: it has begun to watch, has had a snapshot, or has met damage.
  void on_return(SteadyTime now, PlantTime time);
  void set_lineage(std::uint64_t lineage) { lineage_ = lineage; }
  void set_watched_until(std::int64_t time) { watched_until_ = time; }  // see AsRunMessage.Ask
  void hurry(SteadyTime now);  // a node has come or gone, and another replica may have heard more of it
  bool is_due(SteadyTime now) const;
  void ask(SteadyTime now, PlantTime time, const Spans& held, const Accounts& accounts,
           const pb::AsRunLedger& ledger);

  // Whether most replicas, with this one, cover none of those times. Then no quorum served in them.
  // `before` are the replicas that the plant had as they began, if the file says so.
  using Names = google::protobuf::RepeatedPtrField<std::string>;
  bool do_most_lack(const Spans& times, const Names& before) const;
  std::vector<std::string> replica_names() const;

  // `covered` has doubts that may not have reached the disk.
  void on_message(SteadyTime now, ProcessId from, const std::string& bytes, const Spans& covered);

 private:
  struct Held {
    Spans times;
    std::int64_t watched_until = 0;
  };

  void send(ProcessId to, pb::AsRunMessage& message);
  void serve(ProcessId to, const pb::AsRunMessage::Ask& ask, const Spans& covered);
  void take(SteadyTime now, ProcessId from, pb::AsRunMessage::Page page, const Spans& covered);

  const Plant& plant_;
  ProcessId self_;
  Channel& channel_;
  Scribe& scribe_;
  OnStored on_stored_;
  std::uint64_t lineage_ = 0;
  std::int64_t watched_until_ = 0;
  std::map<ProcessId, Spans> copied_;       // the times of which each has sent all that it had
  std::map<ProcessId, std::int64_t> born_;  // as the last page from each had it
  std::map<ProcessId, Held> held_;          // as each said when it last asked
  std::optional<SteadyTime> copy_again_at_;
  PlantTime returned_;
  SteadyTime eager_until_;
  SteadyTime asked_at_;
  SteadyTime next_ask_;
  std::size_t turn_ = 0;  // among the other replicas
  ProcessId peer_ = 0;
  bool stays_ = false;  // with that one, since it had a page
  bool storing_ = false;
  std::set<ProcessId> serving_;
};

}  // namespace fabric::as_run
