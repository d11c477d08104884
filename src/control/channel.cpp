#include "control/channel.h"

#include "control/catalog.h"
#include "plant/seeded.h"

namespace fabric {

Channel::Channel(Io& io, const Plant& plant) : io_(io), marks_{first_catalog_digest(plant)} {
  replant(plant);
}

void Channel::replant(const Plant& plant) {
  while (marks_.size() <= plant.edition.number())
    marks_.push_back(mix(marks_.back(), plant.edition.digests[marks_.size()]));
}

}  // namespace fabric
