// What a client asks of the Query API, in a URL or in a subscription's params.
#pragma once

#include "web/nmos_registry/filter.h"
#include "web/nmos_registry/ledger.h"

namespace fabric::nmos {

inline constexpr std::size_t kDefaultPage = 100;
inline constexpr std::size_t kLargestPage = 10'000;

struct Paging {
  std::optional<Stamp> since;
  std::optional<Stamp> until;
  std::size_t limit = kDefaultPage;
  bool by_creation = false;
};

struct Ancestry {
  std::string id;
  std::string type;  // "children" or "parents"
  std::size_t generations = 100;
};

struct Query {
  Kind kind = Kind::node;
  Minor minor = kNewestMinor;   // the version that results are shown in
  Minor oldest = kNewestMinor;  // resources held under earlier versions are hidden
  Filter filter;
  Paging paging;
  Ancestry ancestry;
  std::string lasting;  // the parameters that every page's link repeats, each with its '&'
};

// Both throw api::BadRequest.
Query read_query(Kind kind, Minor minor, std::string_view target);
Query read_params(Kind kind, Minor minor, const boost::json::object& params);

}  // namespace fabric::nmos
