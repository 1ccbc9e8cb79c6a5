#pragma once

#include <string_view>

namespace cirrus {

// What an error shows in place of a value for which may_contain_key() is true.
inline constexpr std::string_view kOmittedSecret =
    "<omitted, because it may be a key; pass a path>";

// Whether `text` has a PEM marker, or what looks like a key in Base64 or in hexadecimal.
bool may_contain_key(std::string_view text);

}  // namespace cirrus
