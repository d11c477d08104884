// What an SW-P-08 panel is told of the matrix, as whole frames. The plant is matrix 0, and others are empty.
// A reply is extended if the panel asks so, or if its numbers need it.
#pragma once

#include "panels/swp08_wire.h"

namespace fabric::panels::swp08 {

// A lock's owner, by which a protect is known again after any restart.
std::string protect_owner(Number device, std::string_view address);

// Each fills in the point's value.
std::string source_reply(const Matrix& matrix, Command command, Point point, bool extended);
std::string protect_reply(const Matrix& matrix, Command command, Point point, bool extended);

// The answer to a request that only reads the matrix, or nothing if it is not one.
std::optional<std::string> answer_query(const Matrix& matrix, Reader& request);

std::string announce(const Matrix& matrix, const MatrixChanges& changes, bool extended);

}  // namespace fabric::panels::swp08
