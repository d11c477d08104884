// The whole plant's lists, made of each region's own.
#pragma once

#include "plant/load.h"
#include "web/api/json_text.h"
#include "web/api/router.h"
#include "web/regions/answers.h"

namespace fabric::regions {

enum class Listed : std::uint8_t { destinations, sources, nodes };

// What the plant file says of regions that do not answer. Any thread may use it.
class StaleRows {
 public:
  explicit StaleRows(const Plant& plant) : plant_(plant) {}

  // Into an array that is open, those that `call` asks for. Throws PlantError.
  void write(api::JsonText& json, RegionNumber region, Listed listed, const api::Call& call,
             const std::string& reason);
  void forget(RegionNumber region);  // it has answered, so its outline is only a waste of memory

  // `answers` is by region. One that has none gets its rows from the plant file.
  web::Response join(Listed listed, const api::Call& call, web::Response own, const Answers& answers);

 private:
  std::shared_ptr<const Outline> outline_of(RegionNumber region);

  const Plant& plant_;
  std::mutex mutex_;
  std::map<RegionNumber, std::shared_ptr<const Outline>> outlines_;
};

}  // namespace fabric::regions
