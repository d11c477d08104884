// The plant's names, as routes to third-party receivers read and write them.
#pragma once

#include <mutex>

#include "web/api/names.h"
#include "web/nmos/resources.h"

namespace fabric::nmos {

// Any thread may use it. Its tables are made when they are first needed, which in most plants is never.
class OwnNames {
 public:
  explicit OwnNames(Resources resources) : resources_(std::move(resources)) {}

  const Resources& resources() const { return resources_; }
  const Plant& plant() const { return resources_.plant(); }

  // "cam1" stands for its first flow of that essence, and "cam1:audio2" for that level. Nothing if the plant
  // has no such source, and kNoFlow if that has no such flow.
  std::optional<FlowId> flow(const std::string& name, const std::string& essence) const;
  std::optional<FlowId> flow_in_any_case(const std::string& name, const std::string& essence) const;
  std::string name_of(FlowId flow, const std::string& essence) const;

  FlowId flow_of_sender(const std::string& id) const;  // or kNoFlow

  // Whether a request that has this name would go to one of the plant's destinations.
  bool is_destination(const std::string& name) const { return destinations_.find(name).has_value(); }

 private:
  const Resources resources_;
  const api::NameIndex sources_{"source", plant().source_ids};
  const api::NameIndex destinations_{"destination", plant().destination_ids};
  mutable std::once_flag senders_made_;
  mutable std::unordered_map<std::string, FlowId> senders_;
};

}  // namespace fabric::nmos
