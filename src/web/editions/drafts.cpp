#include "web/editions/drafts.h"

#include <utility>

#include "control/catalog.h"
#include "plant/change.h"
#include "plant/link_offsets.h"

namespace fabric::editions {

std::shared_ptr<const Plant> Drafts::of_file(const Plant& running, const PlantText& text, PlantTime now,
                                             const AskedOffsets& offsets) {
  const std::uint64_t catalog = catalog_digest(running);
  if (const Draft draft = last();
      draft.follows == catalog && offsets.empty() && draft.plant->edition.text == text)
    return keep({redated(*draft.plant, now), catalog});
  const std::shared_ptr<Plant> next =
      next_edition(running, first_catalog_digest(running), text, now, offsets);
  return keep({next, retimed(running, *next).empty() ? std::optional(catalog) : std::nullopt});
}

std::shared_ptr<const Plant> Drafts::of_record(const std::string& record, std::uint64_t seed) {
  const auto [plant, follows] = last();
  if (!plant || with_date(record, plant->edition.made) != plant->edition.record)
    return keep({read_record(record, seed)});
  return plant->edition.record == record ? plant : keep({redated(*plant, made_in(record)), follows});
}

std::shared_ptr<Plant> Drafts::take(const std::string& record, std::uint64_t seed) {
  std::shared_ptr<Plant> plant = replace({}).plant;
  if (!plant || plant->edition.record != record) return read_record(record, seed);
  // Taking a copy of the pointer orders this thread after any that has just let go of it.
  return std::shared_ptr<Plant>(plant).use_count() == 2 ? plant : copy_of(*plant);
}

void Drafts::forget(const std::string& record) {
  Draft forgotten;  // it is freed outside the lock
  const std::lock_guard lock(mutex_);
  if (last_.plant && last_.plant->edition.record == record) std::swap(forgotten, last_);
}

Drafts::Draft Drafts::last() const {
  const std::lock_guard lock(mutex_);
  return last_;
}

Drafts::Draft Drafts::replace(Draft draft) {
  const std::lock_guard lock(mutex_);
  return std::exchange(last_, std::move(draft));
}

std::shared_ptr<const Plant> Drafts::keep(Draft draft) {
  std::shared_ptr<Plant> plant = draft.plant;
  plant->edition.catalog = catalog_digest(*plant);
  replace(std::move(draft));
  return plant;
}

}  // namespace fabric::editions
