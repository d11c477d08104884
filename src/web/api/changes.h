// Turns successive snapshots into server-sent events that carry only the rows which changed.
#pragma once

#include "web/api/status_json.h"

namespace fabric::api {

class Changes {
 public:
  explicit Changes(std::shared_ptr<const Names> names) : names_(std::move(names)) {}

  // The events since the last snapshot. Empty if nothing changed.
  std::string advance(const StatusSnapshot& status);

  // Between two of those, at far less cost: only the destinations of which a node has said something new.
  std::string advance_reported(const StatusSnapshot& status);

  // The events that bring a new subscriber up to `status`, which must be the last snapshot.
  std::string everything(const StatusSnapshot& status) const;

 private:
  using Rows = std::vector<std::string>;

  std::string advance_salvos(const StatusSnapshot& status);

  std::shared_ptr<const Names> names_;
  Rows destinations_, sources_, nodes_;
  std::set<std::string> guests_;
  std::shared_ptr<const registry::Library> library_;
  std::optional<registry::History::Records> records_;  // of the last snapshot
  registry::Timelines timelines_;                      // likewise
  registry::Observations observations_;                // likewise
  std::map<SalvoKey, std::string> open_;               // salvos whose rows also depend on what nodes report
};

std::string event_text(std::string_view name, std::string_view data);

}  // namespace fabric::api
