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

// The record of the edition after `running`. `file` is the new file as parse_plant gives it.
std::string write_record(const Plant& running, std::uint64_t first_catalog, const Plant& file,
                         const Numbering& numbering, PlantTime made);

// The record of any edition, the first too.
std::string record_of(const Plant& plant);

// Throws PlantError.
std::shared_ptr<Plant> read_record(std::string_view record, std::uint64_t seed);

// As Edition::digests. Empty if it is not a record.
std::vector<std::uint64_t> digests_in(std::string_view record);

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
