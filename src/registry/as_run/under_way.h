// The outages in which a period begins. Each long run leaves a reminder every minute, so only the minute
// before is read, and for a node that was unheard, the time from a minute before its last word. A rest has
// no reminders, so it is read from a minute before its start.
#pragma once

#include "registry/as_run/silences.h"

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

  Items first_items() const;  // of those outages, the latest first

 private:
  bool is_under_way(const Item& item) const;

  std::int64_t at_;
  std::int64_t listened_;                           // that time, or the start of the rest that it is in
  std::map<std::string, std::int64_t> last_words_;  // of the nodes that were unheard
  std::map<std::string, Item> runs_;                // by destination: the latest item that began or ended one
  std::map<std::string, Item> silences_;            // likewise
  std::map<std::string, Item> starts_;              // by destination: the latest STARTED or HEARD
};

}  // namespace fabric::as_run
