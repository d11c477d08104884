// The events that are weather.
#pragma once

#include <filesystem>

#include "host/faults/json_fields.h"
#include "lab/sim/weather.h"

namespace fabric::lab {

// None if `kind` is not weather. A trace is looked for from `folder`.
std::optional<Weather> read_weather(const Plant& plant, std::string_view kind, JsonFields& fields,
                                    const std::filesystem::path& folder);

}  // namespace fabric::lab
