// Items: their order, their names for sources, and how they are packed for the disk.
#pragma once

#include "base/time/rate.h"
#include "registry/as_run/as_run.pb.h"
#include "registry/as_run/storage.h"

namespace fabric::as_run {

using Item = pb::AsRunItem;
using Items = std::vector<Item>;

inline PlantTime time_of(const Item& item) { return PlantTime{Nanos{item.time()}}; }
inline Second second_of(PlantTime time) { return std::max<Second>(epoch_ns(time) / kNanosPerSecond, 0); }

bool has_played(const Item& item);  // as all have but takes

// By time. Two items of which neither is before the other tell of the same thing.
bool is_before(const Item& one, const Item& other);

// Whether it says more of that thing, as `cut` does than `unconfirmed`.
bool supersedes(const Item& one, const Item& other);

// Leaves the best of each thing, earliest first.
void put_in_order(Items& items);
void put_in_output_order(Items& items);  // and those of one instant as they were asked for

Term destination_term(std::string_view name);
Term user_term(std::string_view user);
Term node_term(std::string_view node);

std::vector<Term> terms_of(const Items& items);  // by which a block of them is found

Block pack(Second second, const pb::AsRunItems& items);
bool unpack(const std::string& data, Items& into);  // false if the block is damaged

}  // namespace fabric::as_run
