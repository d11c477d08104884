// What a node keeps on its disk, and starts from: its timelines and settings, the takes that it has aired,
// and the outages that the replicas have yet to store. This notes what has changed, and says when to write
// it. See journal/nodes-journal.md.
#pragma once

#include <set>

#include "control/steady.h"
#include "control/timeline.h"
#include "node/agent/journal_file.h"

namespace fabric {

class Crosspoint;

class Journal {
 public:
  // Returns the starts, stops and runs of lost frames that the last run may never have told.
  std::vector<pb::Blemish> open(JournalDisk disk, const Plant& plant);

  // What the last run held, until this one enters an era. It has no position if that was nothing whole.
  const pb::JournalEntry& recalled() const { return recalled_; }

  // Marks the takes that an earlier run aired, and those that it held and did not.
  void recall(const Destination& destination, DestinationId id, Timeline& timeline) const;

  // Tells it how an earlier run cut its takes, since that run may have died before any replica heard.
  void recall_cuts(const Destination& destination, Crosspoint& crosspoint) const;

  void set_on_air(bool on_air) { is_on_air_ = on_air; }  // in a hand-over, the file is the other process's

  void note_era();
  void note_timeline(DestinationId destination) { changes_.timelines.insert(destination); }
  void note_setting(const std::string& key) { changes_.settings.insert(key); }
  void note_cuts(const Destination& destination, const Crosspoint& crosspoint);

  struct Changes {
    std::set<DestinationId> timelines;
    std::set<std::string> settings;
    Revision written_through = 0;
  };

  // `fill` moves as many of the changes as it has time for into the entry, with any outages. It returns
  // whether it added anything.
  using Fill = std::function<bool(Changes& changes, pb::JournalEntry& entry)>;
  void poll(SteadyTime now, const Fill& fill);

 private:
  // As in a JournalEntry's Cuts.
  struct Marks {
    boost::container::small_vector<std::uint64_t, 2> aired;
    boost::container::small_vector<std::pair<std::uint64_t, FrameNumber>, 1> picks;

    bool operator==(const Marks&) const = default;
  };

  std::optional<FrameNumber> pick_of(const Destination& destination, SalvoKey key, FrameNumber place) const;

  std::shared_ptr<JournalFile> file_;
  decltype(JournalDisk::aside) aside_;

  pb::JournalEntry recalled_;
  std::set<std::uint64_t> recalled_marks_;
  std::set<std::pair<DestinationId, SalvoKey>> recalled_takes_;
  std::map<std::uint64_t, FrameNumber> recalled_picks_;

  Changes changes_;
  std::map<DestinationId, Marks> aired_;  // of the takes that are still on their timelines
  std::set<DestinationId> cuts_;          // those of them that have changed
  bool is_afresh_ = false;

  bool is_on_air_ = true;
  bool is_writing_ = false;
  bool is_synced_ = true;
  SteadyTime next_sync_;
  SteadyTime next_look_;
};

}  // namespace fabric
