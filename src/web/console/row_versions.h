// When each row of the plant's status last changed, so that a page is sent only what it lacks.
#pragma once

#include <deque>

#include "registry/evidence/status.h"

namespace fabric::console {

class RowVersions {
 public:
  using Version = std::uint64_t;  // counts the statuses that have been noted; a page with 0 has nothing

  void note(const Plant& plant, const StatusSnapshot& status);

  Version latest() const { return latest_; }
  bool knows_changes(Version since) const { return since >= forgotten_ && since <= latest_; }
  std::vector<DestinationId> destinations_changed(Version since) const;  // all of them, since 0
  bool sources_changed(Version since) const { return sources_version_ > since; }

 private:
  Version latest_ = 0;
  std::vector<std::size_t> digests_;  // by destination
  std::deque<std::pair<Version, DestinationId>> changes_;
  Version forgotten_ = 1;  // the latest of which some change is no longer there
  std::vector<Presence> sources_;
  Version sources_version_ = 1;
};

}  // namespace fabric::console
