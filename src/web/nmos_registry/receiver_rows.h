// Registered receivers as status shows them.
#pragma once

#include "web/nmos_registry/third_parties.h"

namespace fabric::nmos {

std::vector<ThirdParty> list_receivers(const OwnNames& names, const registry::Paged<Record>& records,
                                       std::span<const Record> departed, PlantTime now);

}  // namespace fabric::nmos
