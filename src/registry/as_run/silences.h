// Which `unheard` and `heard` items a question shows. Each replica stores them for what it failed to hear
// itself. Only those are the plant's that lie at the edge of a time for which no replica has an account.
// Likewise, the `removed` that came of an entry stands only while its node has not told of that itself.
#pragma once

#include "registry/as_run/archive.h"

namespace fabric::as_run {

class Silences {
 public:
  // `watched`: the times until now at which some replica was listening.
  Silences(const Accounts& accounts, const Spans& watched);

  bool shows(const Item& item) const;  // true of every other kind

  // Says so if the node restarted, and no replica kept its word of the start.
  void explain(Item& item) const;

 private:
  enum class Return : std::uint8_t { same_process, first_word, restart };

  struct Edges {
    Account account;
    std::set<std::int64_t> unheard;
    std::map<std::int64_t, Return> heard;
    Spans inexact;  // where stretches have been dropped, so that every item stands
  };

  bool twin_speaks(const Item& item) const;
  static Edges edges_of(const Account& account, const Spans& watched);

  std::map<std::string, Edges> nodes_;
};

}  // namespace fabric::as_run
