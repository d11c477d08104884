// Why a take may not have a flow, whatever its destination.
#pragma once

#include "registry/planning/context.h"

namespace fabric::registry {

// Nothing unless it is known to be absent.
std::string absence(const Context& context, FlowId flow);

// Returns any refusal. `force` makes an absence a warning.
std::string check_source(const Context& context, FlowId flow, bool force, std::string& warning);

// A spare input is only a place for a stream. This says whether it has been given another since both that
// entry and that time: a restore renumbers entries, and an input bears the time of the cut that it was set
// for. If it came later and was asked for well before that entry was, the time has gone back.
bool has_new_stream(const Context& context, FlowId flow, Revision entry, PlantTime asked, PlantTime time);

// Why a saved salvo's route would no longer give the stream that was saved, or nothing.
std::string check_saved_spares(const Context& context, const Intent& intent, const RouteRequest& route);

}  // namespace fabric::registry
