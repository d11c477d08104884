// What the nodes say of their sources' pictures and sound.
#pragma once

#include <span>
#include <string>

#include "base/media/content.h"
#include "registry/evidence/status.h"

namespace fabric {

// Each is none, or empty, unless the flow's node has lately reported otherwise.
ContentFault content_fault(const StatusSnapshot& status, FlowId flow);
std::string_view sound_levels(const StatusSnapshot& status, FlowId flow);  // as in a pb::Content

// Such as `the video of "cam1" is black`, for each of those flows. Empty if nothing is wrong.
std::string content_alarm(const StatusSnapshot& status, std::span<const FlowId> flows);

}  // namespace fabric
