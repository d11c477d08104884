// Which version of its file a plant runs. Each change to a running plant makes a new edition.
//
// From one edition to the next, whatever survives keeps its id, and tables only grow. A row that is taken
// out stays, blank and marked `removed`, and its id is never used again.
#pragma once

#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/io/format.h"
#include "base/io/ids.h"
#include "base/time/instant.h"

namespace fabric {

struct Plant;

// A plant file, with the files that it names.
struct PlantText {
  std::string file_name;
  std::string toml;
  std::map<std::string, std::string> files;
  std::string region = {};  // the one that is read, of a file that names some

  bool operator==(const PlantText&) const = default;
};

// The place that a removed destination of the first edition still takes up in its node's ring.
struct Vacancy {
  ProcessId node = 0;
  std::vector<std::uint32_t> frame_bytes;  // by level
  std::optional<ProcessId> twin = {};
};

struct Edition {
  // The sizes of the first edition's tables, by which ports, labels and rings stay laid out.
  struct Sizes {
    static constexpr std::uint32_t kAll = std::numeric_limits<std::uint32_t>::max();

    std::uint32_t processes = kAll;
    std::uint32_t links = kAll;
    std::uint32_t flows = kAll;
    std::uint32_t destinations = kAll;
  };

  // Counted from 0, for the file that the plant was started with.
  std::uint32_t number() const { return digests.empty() ? 0 : digests.size() - 1; }

  PlantText text;
  std::uint64_t seed = 0;
  std::vector<std::uint64_t> digests;  // of what each edition's file says, up to this one
  std::uint64_t verbatim_digest = 0;   // of this file with its SDP files' own bytes, as format 2 stored it
  std::map<std::string, std::uint64_t> settings;  // a digest of each top-level key that holds a plain value

  // Why the file would not be accepted as a new one. An edition that is stored plays all the same.
  std::vector<std::string> objections;

  std::optional<std::uint64_t> started_with;  // the digest of the file that this one was resumed for

  // Where the first edition's ports are, counted from the base, in the order that PortLayout deals them.
  // Empty if they simply follow one another. Otherwise processes have kept those that an earlier file gave
  // them.
  std::vector<std::uint32_t> port_offsets;

  // Set in a plant that a process runs: they take long to work out, and a later or pruned edition cannot.
  std::optional<std::uint64_t> first_catalog;
  std::optional<std::uint32_t> first_fingerprint;
  std::optional<std::uint64_t> catalog;  // the digest of this edition's, in a replica

  // The rest is set only in later editions.
  Sizes first;
  std::map<DestinationId, Vacancy> vacancies;
  PlantTime made;
  std::string record;  // from which any process can build the same plant
  std::weak_ptr<const Plant> owner;
};

}  // namespace fabric
