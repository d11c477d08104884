// An id that the log lacks may be that of a salvo which it has lost, and which a node still holds and will
// fire. Nobody may then be told that it is rejected, or not found.
#pragma once

#include "registry/planning/context.h"

namespace fabric::registry {

// Whether any node holds routes that this registry has lost, and so takes none from it.
bool nodes_are_estranged(const Context& context);

// A node that awaits adoption, and would hold the salvo if this request were a resend of it.
std::optional<ProcessId> may_hold(const Context& context, const SalvoRequest& request);

}  // namespace fabric::registry
