// The outages in which a period begins. Each long run leaves a reminder every minute, so only the minute
// before is read, and for a node that was unheard, the time from a minute before its last word. A rest has
// no reminders, so it is read from a minute before its start.
#pragma once

#include "registry/as_run/silences.h"
#include "registry/state/catalog.h"

namespace fabric::as_run {

class UnderWay {
 public:
  UnderWay(PlantTime at, const Accounts& accounts, const Spans& rests);

  // All that must be given to `add`. `terms` are those of the destination, if only one is wanted.
  std::vector<Search> searches(const std::vector<Term>& terms) const;
  void add(Item item);  // in any order

  // What must be given after those, from this second on. A restart may have moved an unheard node's outputs,
  // and only their starts on other nodes say so.
  std::optional<Search> search_for_moves(Second first) const;

  // For a log that is whole from `whole_from` until now. A restart may have taken an output off its node with
  // no line. If the plant lacks it, and there may have been a restart since the node's last word, it is taken
  // to have left. This gives the search for a later removal that says otherwise, to be given to `add`.
  std::optional<Search> search_for_removals(const registry::Catalog& plant, const Accounts& accounts,
                                            std::int64_t whole_from);

  Items first_items() const;  // of those outages, the latest first

 private:
  using Output = std::pair<std::string, std::string>;  // a destination and its node

  bool is_under_way(const Item& item) const;

  std::int64_t at_;
  std::int64_t listened_;                           // that time, or the start of the rest that it is in
  std::map<std::string, std::int64_t> last_words_;  // of the nodes that were unheard
  std::map<Output, Item> runs_;                     // the latest item that began or ended one
  std::map<Output, Item> silences_;                 // likewise
  std::map<std::string, Item> starts_;              // by destination: the latest STARTED or HEARD
  std::set<Output> gone_;
};

}  // namespace fabric::as_run
