#include "control/channel.h"

#include "control/catalog.h"
#include "plant/seeded.h"

namespace fabric {

Channel::Channel(Io& io, const Plant& plant) : io_(io), tags_{first_catalog_digest(plant)} {
  take_edition(plant);
}

void Channel::take_edition(const Plant& plant) {
  while (tags_.size() <= plant.edition.number())
    tags_.push_back(mix(tags_.back(), plant.edition.digests[tags_.size()]));
}

}  // namespace fabric
