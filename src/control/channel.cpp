#include "control/channel.h"

#include "control/catalog.h"

namespace fabric {

Channel::Channel(Io& io, const Plant& plant)
    : io_(io), pedigree_(plant.edition, first_catalog_digest(plant)) {}

void Channel::take_edition(const Plant& plant) { pedigree_.take_edition(plant.edition); }

}  // namespace fabric
