#include "registry/core/names_reader.h"

#include "control/catalog.h"
#include "registry/state/stored.pb.h"

namespace fabric::registry {
namespace {

log::NamesReader::Names processes_in_catalog(const std::string& bytes) {
  pb::Catalog catalog;
  if (!catalog.ParseFromString(bytes)) return {};
  return {catalog.processes().begin(), catalog.processes().end()};
}

}  // namespace

// What cannot be read is reported when it is applied.
log::NamesReader names_reader() {
  const auto in_snapshot = [](std::span<const std::string> pieces) {
    std::string catalog;
    for (pb::Piece piece; const std::string& bytes : pieces) {
      if (piece.ParseFromString(bytes)) catalog += piece.catalog();
    }
    return processes_in_catalog(catalog);
  };
  const auto in_entry = [](std::string_view data) {
    pb::Entry entry;
    return processes_in_catalog(entry.ParseFromString(std::string(data)) ? entry.catalog().catalog() : "");
  };
  return {in_snapshot, in_entry};
}

}  // namespace fabric::registry
