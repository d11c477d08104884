// The outages in which a period begins. Each long run leaves a reminder every minute, so only the minute
// before is read, and for a node that was unheard, the time from a minute before its last word.
#pragma once

#include "registry/as_run/silences.h"

namespace fabric::as_run {

class UnderWay {
 public:
  UnderWay(PlantTime at, const Accounts& accounts);

  // All that must be given to `add`. `terms` are those of the destination, if only one is wanted.
  std::vector<Search> searches(const std::vector<Term>& terms) const;
  void add(Item item);  // in any order

  Items first_items() const;  // of those outages, the latest first

 private:
  std::int64_t at_;
  std::map<std::string, std::int64_t> last_words_;  // of the nodes that were unheard
  std::map<std::string, Item> runs_;                // by destination: the latest item that began or ended one
  std::map<std::string, Item> silences_;            // likewise
};

}  // namespace fabric::as_run
