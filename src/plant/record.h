// Editions as bytes, and back.
#pragma once

#include <span>

#include "plant/load.h"

namespace fabric {

// The id of each thing in a plant file, in the file's order.
struct Numbering {
  struct Ids {
    std::vector<std::uint32_t> of;
    std::uint32_t rows = 0;  // of the table, with those that are removed
  };

  Ids processes, links, sources, flows, destinations;
};

using AskedOffsets = std::map<DestinationId, Nanos>;  // link offsets, in place of the file's

// The edition after `running`, just as read_record would give it. `file` is as parse_plant gives it for these
// ids.
std::shared_ptr<Plant> make_edition(const Plant& running, std::uint64_t first_catalog, Plant file,
                                    const Numbering& numbering, PlantTime made, const AskedOffsets& asked);

// A later edition, or its record, as if made at another time. Link offsets move on the frames that they had.
std::shared_ptr<Plant> redated(const Plant& plant, PlantTime made);
std::string with_date(std::string_view bytes, PlantTime made);

// The record of any edition, the first too, as a host keeps it. Unlike Edition::record, it has the ports.
std::string record_of(const Plant& plant);

// Throws PlantError.
std::shared_ptr<Plant> read_record(std::string_view record, std::uint64_t seed);

// As Edition::digests. Empty if it is not a record.
std::vector<std::uint64_t> digests_in(std::string_view record);

std::vector<std::uint32_t> port_offsets_in(std::string_view record);

std::string name_in(std::string_view bytes);  // the plant's, if its file gives none
std::string with_name(std::string_view bytes, const std::string& name);

// Of a later edition.
PlantTime made_in(std::string_view record);
bool keeps_process(std::string_view record, ProcessId process);

// Whether an edition with these digests was made from `edition`, in one step or more.
bool follows(std::span<const std::uint64_t> digests, const Edition& edition);

// As Edition::first, but true of the first edition itself too, where that holds no numbers.
Edition::Sizes first_sizes(const Plant& plant);

// Of the first edition's tables. Processes talk only if theirs are the same.
std::uint32_t fingerprint(const Plant& plant);

}  // namespace fabric
