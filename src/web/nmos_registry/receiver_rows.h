// Registered receivers as status shows them.
#pragma once

#include "web/nmos_registry/third_parties.h"

namespace fabric::nmos {

std::vector<ThirdParty> list_receivers(const OwnNames& names, const Ledger::Contents& contents,
                                       std::span<const Record> departed, PlantTime now);

}  // namespace fabric::nmos
