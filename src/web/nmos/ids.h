// NMOS ids, resource kinds and TAI times.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>

#include "base/time/instant.h"

namespace fabric::nmos {

// In the order of registration.
enum class Kind : std::uint8_t { node, device, source, flow, sender, receiver };
inline constexpr std::array kKinds{Kind::node, Kind::device, Kind::source,
                                   Kind::flow, Kind::sender, Kind::receiver};

std::string_view singular(Kind kind);  // "node"
std::string_view plural(Kind kind);    // "nodes"
std::optional<Kind> kind_of_singular(std::string_view word);
std::optional<Kind> kind_of_plural(std::string_view word);

// In lower case, and of version 1 to 5, as the schemas have it.
bool is_uuid(std::string_view text);

// Version 5, so a name always gives the same id.
std::string name_uuid(std::string_view name);

// "seconds:nanoseconds". Nothing if it is not that, or lies past the year 2262.
std::optional<PlantTime> parse_tai(std::string_view text);
std::string tai_text(PlantTime time);

}  // namespace fabric::nmos
