// The routes of a salvo's record, as items.
#pragma once

#include "registry/as_run/items.h"
#include "registry/evidence/status.h"

namespace fabric::as_run {

// Whether only its node can end it, or say how it ended.
constexpr bool is_open(TakeState state) { return is_pending(state) || state == TakeState::withdrawn; }
bool is_open(const registry::Record& salvo);

// A route that was rejected, or had nothing to cut, is no take. Nor is the blank for one that a recovery
// lost.
bool is_take(const SalvoResult& salvo, const RouteResult& route);

// Names by a catalog, since a replica that is catching up applies the entries of other editions than its own.
class TakeNames {
 public:
  explicit TakeNames(std::shared_ptr<const registry::Catalog> catalog);

  const std::string& destination(const RouteResult& route) const;
  std::string source(FlowId flow, std::string_view on_level) const;

  // `route` has its levels, and is the one at `place`.
  Item item(const registry::Record& salvo, std::size_t place, const RouteResult& route,
            Progress progress) const;

  // Adds the takes that have ended, of the destinations that `is_wanted`.
  void add_ended(const registry::Record& salvo, const std::function<bool(const std::string&)>& is_wanted,
                 Items& into) const;

 private:
  struct Origin {
    int source = -1;
    int level = 0;
  };

  const pb::Catalog::Shape* shape_of(const RouteResult& route) const;
  PlantTime due(const SalvoResult& salvo, const RouteResult& route, FrameNumber frame) const;
  void name(const SalvoResult& salvo, const RouteResult& route, const LevelChange& change,
            Item::Line& line) const;
  std::string played(const SalvoResult& salvo, FlowId flow, std::string_view level) const;

  std::shared_ptr<const registry::Catalog> catalog_;
  std::vector<std::vector<std::string>> levels_;  // by shape
  std::vector<Origin> origins_;                   // by flow
};

}  // namespace fabric::as_run
