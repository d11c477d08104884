// The stored catalog, and each of its destinations' timelines.
#pragma once

#include <set>

#include "control/timeline.h"
#include "registry/admission/prefetch.h"
#include "registry/state/catalog.h"
#include "registry/state/destination_set.h"
#include "registry/state/format_error.h"
#include "registry/state/paged.h"

namespace fabric::registry {

using Timelines = Paged<std::shared_ptr<const Timeline>>;

class Schedule {
 public:
  void set_catalog(const std::string& bytes);  // throws FormatError
  void set_catalog(Catalog catalog) { catalog_ = std::make_shared<const Catalog>(std::move(catalog)); }
  const std::shared_ptr<const Catalog>& catalog() const { return catalog_; }
  std::uint64_t catalog_digest() const { return catalog_->digest(); }  // 0 while nothing is stored
  std::size_t flows() const { return catalog_->flows(); }
  const std::string& name_of(const RouteResult& route) const;

  // As the free functions of timeline.h, by the catalog's rates.
  PlantTime due(DestinationId destination, FrameNumber frame) const;
  FrameNumber first_due(DestinationId destination, PlantTime time) const;

  std::size_t size() const { return timelines_.size(); }
  const Timeline& operator[](DestinationId destination) const { return *timelines_[destination]; }
  void prefetch_for(DestinationId destination) const {  // its timeline will soon be read
    if (destination < size()) prefetch((*this)[destination]);
  }
  void prefetch_takes(DestinationId destination) const {  // this reads what that fetches
    if (destination >= size()) return;
    for (const Take& take : std::span((*this)[destination].takes.data(),
                                      std::min<std::size_t>((*this)[destination].takes.size(), 8)))
      prefetch(take);
  }
  bool holds(DestinationId destination, Revision entry) const {
    return destination < size() && (*this)[destination].find(entry) != nullptr;
  }
  const Take* find(const RouteResult& route, Revision entry) const {
    return route.destination < size() ? (*this)[route.destination].find(entry, route.frame) : nullptr;
  }
  const Timelines& timelines() const { return timelines_; }
  Timelines freeze() { return timelines_.freeze(); }
  const DestinationSet& busy() const { return busy_; }                   // those with takes
  const std::set<DestinationId>& in_doubt() const { return in_doubt_; }  // those with withdrawals

  void append(Timeline timeline);

  // Calls `change(timeline)`. Readers that hold a frozen copy see nothing of it.
  template <class Change>
  void edit(DestinationId destination, Change change) {
    Timeline& timeline = timelines_.edit(destination);
    const bool was_in_doubt = !timeline.withdrawn.empty();
    change(timeline);
    busy_.set(destination, !timeline.takes.empty());
    if (!timeline.withdrawn.empty()) {
      in_doubt_.insert(destination);
    } else if (was_in_doubt) {
      in_doubt_.erase(destination);
    }
  }

 private:
  std::shared_ptr<const Catalog> catalog_ = std::make_shared<Catalog>();
  Timelines timelines_;
  DestinationSet busy_;
  std::set<DestinationId> in_doubt_;
};

}  // namespace fabric::registry
