// The names behind the ids, as the log has them.
#pragma once

#include <boost/iterator/counting_iterator.hpp>
#include <boost/iterator/transform_iterator.hpp>
#include <memory>
#include <optional>
#include <vector>

#include "base/time/output_times.h"
#include "control/catalog.pb.h"

namespace fabric::registry {

// It never changes. The next edition's shares all of it but the pages that differ, so making that costs what
// the change does, on a plant of any size.
class Catalog {
 public:
  using Item = pb::Catalog::Item;
  using Shape = pb::Catalog::Shape;

  // The sources, or the destinations, by id.
  class Items {
    struct At {
      const Item& operator()(int id) const { return (*items)[id]; }
      const Items* items = nullptr;
    };

   public:
    int size() const { return static_cast<int>(shapes_.size()); }
    const Item& operator[](std::size_t id) const { return (*pages_[id / kPage])[id % kPage]; }
    auto begin() const { return boost::make_transform_iterator(boost::counting_iterator(0), At{this}); }
    auto end() const { return boost::make_transform_iterator(boost::counting_iterator(size()), At{this}); }

   private:
    friend Catalog;
    static constexpr std::size_t kPage = 64;

    void put(std::size_t id, const Item& item, std::uint32_t shape);

    std::vector<std::shared_ptr<std::vector<Item>>> pages_;
    std::vector<std::uint32_t> shapes_;  // each item's again, since every take needs it
  };

  // The ids that an edition's entry lists, in rising order. Those that it removes are among them.
  struct Listed {
    std::vector<std::uint32_t> all;
    std::vector<std::uint32_t> removed;
  };
  struct Next;

  // Each gives nothing if the bytes are damaged, or if any position in them points at nothing.
  static std::optional<Catalog> read(const std::string& bytes);
  std::optional<Next> next(
      const std::string& change) const;  // as make_catalog_change gives it, or a whole one

  std::string bytes() const;
  std::uint64_t digest() const { return head_.digest(); }  // 0 for an empty one
  const std::string& edition() const { return head_.edition(); }
  std::size_t flows() const { return flows_; }

  const auto& processes() const { return head_.processes(); }
  const std::string& processes(int id) const { return head_.processes(id); }
  int processes_size() const { return head_.processes_size(); }
  const auto& shapes() const { return head_.shapes(); }
  const Shape& shapes(int number) const { return head_.shapes(number); }
  const Items& sources() const { return sources_; }
  const Item& sources(int id) const { return sources_[id]; }
  int sources_size() const { return sources_.size(); }
  const Items& destinations() const { return destinations_; }
  const Item& destinations(int id) const { return destinations_[id]; }
  int destinations_size() const { return destinations_.size(); }

  OutputTimes times_of(std::uint32_t destination) const;

 private:
  std::vector<std::uint32_t> add_shapes(const pb::Catalog& change);  // returns their numbers here
  void drop_unused_shapes();

  pb::Catalog head_;                                       // all but the items
  std::vector<std::vector<OffsetChange>> offset_changes_;  // by shape
  Items sources_;
  Items destinations_;
  std::size_t flows_ = 0;
};

struct Catalog::Next {
  Catalog catalog;
  Listed sources;
  Listed destinations;
};

}  // namespace fabric::registry
