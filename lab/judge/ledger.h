// What clients asked for and were told, parsed.
#pragma once

#include <boost/json/fwd.hpp>
#include <deque>
#include <set>
#include <span>

#include "base/media/mark.h"
#include "lab/judge/evidence.h"
#include "lab/judge/holds.h"
#include "lab/judge/offsets.h"
#include "lab/judge/tape.h"

namespace fabric::lab {

// In a take: the level stays as it is.
inline constexpr FlowId kLeftAlone = kNoFlow - 2;

struct Salvo;

// One route of one salvo.
struct Take {
  enum class State : std::uint8_t { unknown, rejected, accepted, failed, cancelled };

  const Salvo* salvo = nullptr;
  std::optional<DestinationId> destination;
  Route flows;
  State state = State::unknown;
  std::int64_t planned = 0;            // the salvo's frame at this destination
  std::vector<std::int64_t> named;     // that, and every frame named for it since, in order
  std::optional<std::int64_t> fired;   // where the output was seen to change
  std::optional<std::int64_t> picked;  // a sooner frame than its last, on which the record says that it cut
  bool at_start = false;               // that was as its node started again, which shows nothing of its frame
  bool taken_over = false;             // the first answer said that it was replaced
  bool replaced = false;               // an answer said that a later take cut first, which excuses nothing
  bool unchanged = false;              // an answer said that a lock left it no cut to make
  bool kept_out = false;               // or that a lock had it skipped on its frame
  bool said_cut = false;               // an answer gave the frame on which a level cut
  bool stopped = false;                // an answer said that it was cancelled, with no doubt
  bool stray_level = false;            // the request names one that the destination lacks
  std::optional<std::int64_t> withdrawn_on;  // its frame, when an answer first showed it cancelled or failed
  TrueTime failed_by = TrueTime::max();

  std::string why_rescheduled;  // as the registry says
  bool blames_source = false;   // it failed, and the registry says that its source was absent

  bool rescheduled() const { return named.size() > 1; }
  bool rejected() const;  // by itself, or with its whole salvo
  bool withdrawn() const { return state == State::failed || state == State::cancelled; }

  // Whether `other` is certain to come after this in their destination's timeline.
  bool precedes(const Take& other) const;
};

struct Salvo {
  std::string id;
  bool posted = false;
  std::size_t body_hash = 0;
  bool forced = false;
  bool overrides = false;
  bool requires_all = false;
  bool saved = false;        // it was fired by name, so it passes a lock that it would not change
  bool is_part = false;      // of a salvo across regions, whose time and refusals are judged across them all
  bool undoes_last = false;  // an undo that named no salvo
  bool id_disputed = false;  // it was also sent with other contents

  // Of an undo: the id of the salvo that it undoes, once known. Its routes come from its answer, and their
  // flows from the outputs.
  std::optional<std::string> undoes;

  TrueTime due = TrueTime::max();           // of the first attempt
  ProcessId sent_from = 0;                  // the operator's replica, or router
  TrueTime acknowledged = TrueTime::max();  // when a client first learned that it was accepted
  TrueTime forgotten = TrueTime::min();     // when the last lookup that found nothing was sent
  TrueTime found = TrueTime::min();         // and the last that found it
  TrueTime sought = TrueTime::min();        // and the last of all, answered or not
  std::optional<TrueTime> cancel_sent;
  std::optional<TrueTime> cancel_decided;  // the first answer that granted one, or said that it was too late
  std::optional<TrueTime> cancel_stored;   // the same, or that it is on record and unconfirmed
  std::optional<TrueTime> cancel_unanswered;  // or the last lock of one of its destinations
  std::optional<std::int64_t> asked_frame;
  std::int64_t frame = 0;  // the house frame that it was given
  bool all_attempts_rejected = true;
  bool refusals_kept = false;
  bool contradicted = false;  // two replies disagree on whether a route was accepted
  bool misnamed = false;      // a route's frame is not the salvo's, or the salvo's not the one asked for
  std::vector<Take> takes;
  std::vector<Exchange> early;  // answers that came before any attempt was recorded

  bool settled = false;  // no lookup could add anything
  TrueTime next_lookup;

  bool accepted() const { return acknowledged != TrueTime::max(); }
  bool may_be_cancelled() const { return cancel_unanswered && found < *cancel_unanswered; }

  // Lookups were tried and none from then on was answered, so it may have been given a frame that is not
  // known.
  bool out_of_sight(TrueTime from) const { return sought != TrueTime::min() && found < from; }
};

// Of one route, or of a whole request.
struct Refused {
  const Salvo* salvo = nullptr;
  std::optional<std::size_t> route;
  std::optional<DestinationId> destination;
  ProcessId via = 0;
  Window window;  // in which it was decided
  int status = 0;
  std::string reason;
};

// What the history says that one route did.
struct AsRun {
  struct Level {
    FlowId from = kLeftAlone;  // where it is not given
    FlowId to = kLeftAlone;
    std::optional<std::int64_t> frame;
  };

  const Take* take = nullptr;
  bool cut = false;
  std::vector<Level> levels;
  TrueTime answered;
};

// One answer to a request for the list of destinations or of nodes.
struct StatusAnswer {
  enum class Status : std::uint8_t { unlisted, live, degraded, failed, stale, other, fallback };

  struct Row {
    Status status = Status::unlisted;
    Protection protection = Protection::none;
    std::uint32_t wanted = 0;  // for Ledger::wanted
  };

  ProcessId via = 0;
  TrueTime asked;
  TrueTime answered;
  std::vector<Row> rows;  // by destination or by process
  std::optional<ProcessId> leader;
};

class Ledger {
 public:
  Ledger(const Plant& plant, std::span<const Tape> tapes)
      : holds(plant),
        plant_(plant),
        tapes_(tapes),
        timelines_(plant.destinations.size()),
        put_backs_(plant.destinations.size()),
        acknowledgements_(plant.destinations.size()),
        last_wanted_(plant.destinations.size()) {}

  void record(const Exchange& exchange, const boost::json::value& reply);
  void close(std::vector<KeptOffsets> kept);  // once all is recorded

  std::deque<Salvo> salvos;
  std::vector<StatusAnswer> destination_answers;
  std::vector<StatusAnswer> process_answers;
  std::vector<Refused> refusals;
  std::vector<AsRun> as_run;
  Holds holds;
  std::vector<KeptOffsets> kept_offsets;  // by destination
  std::vector<Window> changes;            // when each request that was no read was under way
  std::vector<TrueTime> editions_asked;   // when each change to the plant was asked for
  std::vector<TrueTime> recoveries;       // when each forced one was accepted

  Salvo* find(const std::string& id) const { return by_id_.contains(id) ? by_id_.at(id) : nullptr; }
  std::span<Take* const> takes_for(DestinationId destination) const { return timelines_[destination]; }

  // Of its failed takes, by an operator: from when each was sent until it was surely done.
  std::span<const Window> acknowledgements_of(DestinationId destination) const {
    return acknowledgements_[destination];
  }

  // Of a row that says `live`, `degraded` or `failed`.
  std::span<const FlowId> wanted(const StatusAnswer::Row& row, std::size_t levels) const {
    return {wanted_.data() + row.wanted, levels};
  }

  // The frames that the registry's own salvos name, and whether all of those were listed and looked up.
  std::span<const std::int64_t> put_backs_for(DestinationId destination) const {
    return put_backs_[destination];
  }
  bool knows_put_backs() const { return put_backs_listed_ && unread_put_backs_.empty(); }

  // The registry's history is bounded, but must still hold at `now` what was asked at `asked`, if little came
  // between.
  bool must_remember(TrueTime asked, TrueTime now) const;

 private:
  void list_put_backs(const boost::json::value& reply);
  void record_put_back(const boost::json::value& reply);
  Salvo& salvo_named(const std::string& id);
  void record_attempt(const Exchange& exchange, const boost::json::value& reply);
  void record_question(Salvo& salvo, const Exchange& exchange, const boost::json::value& reply);
  void record_other_change(const Exchange& exchange, const boost::json::value& reply);
  void record_acknowledgement(const Exchange& exchange, const boost::json::value& reply);
  void record_stoppages(const boost::json::value& route);
  void record_as_run(const boost::json::value& reply, TrueTime answered);
  void keep_refusals(Salvo& salvo, const Exchange& exchange, const boost::json::value& reply);
  void add_takes(Salvo& salvo, const boost::json::value& routes);
  void apply(Salvo& salvo, const Exchange& exchange, const boost::json::value& reply);
  void record_offset(const Exchange& exchange, const boost::json::value& row);
  void record_unanswered_offsets(const Exchange& exchange);
  void find_unanswered_offset(const Exchange& exchange, DestinationId id, std::int64_t next, Nanos from);
  void announce_offset(const Exchange& exchange, DestinationId id, std::int64_t frame, Nanos offset);
  void record_status(const Exchange& exchange, const boost::json::value& reply, bool destinations);
  std::uint32_t keep_wanted(DestinationId destination, const boost::json::value& wanted);

  const Plant& plant_;
  std::span<const Tape> tapes_;                       // for their grids
  std::map<DestinationId, TrueTime> offset_learned_;  // its latest change
  std::map<DestinationId, std::vector<Nanos>> unanswered_offsets_;
  // Frames that are misnamed, unless a change of link offset that the judge has yet to hear of gives them.
  std::vector<std::pair<Take*, std::int64_t>> unexplained_frames_;
  std::unordered_map<std::string, Salvo*> by_id_;
  std::vector<std::vector<Take*>> timelines_;
  std::vector<std::vector<std::int64_t>> put_backs_;
  std::vector<std::vector<Window>> acknowledgements_;
  std::vector<FlowId> wanted_;
  std::vector<std::optional<std::uint32_t>> last_wanted_;
  std::set<std::string, std::less<>> unread_put_backs_;
  bool put_backs_listed_ = false;
};

bool is_refusal(const Exchange& exchange, const boost::json::value& reply);

// Null if the text is not JSON.
boost::json::value parse_or_null(std::string_view text);

}  // namespace fabric::lab
