// Where a salvo's time went, as its look-up shows it.
#pragma once

#include "control/salvo.h"
#include "registry/evidence/phase_book.h"
#include "web/api/json_text.h"

namespace fabric::api {

// One object. Its nodes are in the order in which they were ready.
void write_phases(JsonText& json, const Plant& plant, const SalvoResult& salvo,
                  const registry::SalvoPhases& phases);

}  // namespace fabric::api
