// A plant file in the API, for those that serve it and those that send it.
#pragma once

#include <boost/json/object.hpp>

#include "plant/edition.h"

namespace fabric::api {

inline constexpr const char* kPlantFilePath = "/api/v1/admin/plant";
inline constexpr const char* kLinkOffsetsPath = "/api/v1/admin/plant/link-offsets";
inline constexpr const char* kLineagePath = "/api/v1/admin/plant/lineage";

// The files that it names, as the member "files".
inline boost::json::object files_of(const PlantText& text) {
  boost::json::object files;
  for (const auto& [name, content] : text.files) files[name] = content;
  return files;
}

}  // namespace fabric::api
