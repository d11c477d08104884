// Text as people's programs save and type it.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace fabric {

// A file in UTF-8, UTF-16 or Windows-1252, as UTF-8. Nothing if it is not text. UTF-16 with no byte-order
// mark must begin with a Latin-1 character.
std::optional<std::string> decode_text(std::string_view bytes);

// Whether one of its strings or comments is in UTF-8 and another is not, so that either reading garbles some.
bool mixes_encodings(std::string_view bytes);

// What a name has in common with its spellings in other letter cases, or with its accents stored apart.
std::string fold_name(std::string_view name);

// For displays that have only printable ASCII. Accents are dropped, and any other character becomes "?".
std::string in_ascii(std::string_view text);

}  // namespace fabric
