// The values that are only staged, and the times of senders that began late, as text for the node's next run.
// The log has the rest.
#pragma once

#include "web/nmos_node/mirror.h"

namespace fabric::nmos_node {

std::string write_staged(Mirror& mirror);

// Whether the text is out of date: values have been activated, or a restore or an undo has changed an end's
// last activation and left its staged values.
bool outlast_activations(Mirror& mirror);

// It leaves out what an activation has since replaced, and what the plant no longer takes.
void restore_staged(Mirror& mirror, std::string_view text);

}  // namespace fabric::nmos_node
