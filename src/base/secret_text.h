#pragma once

#include <string>
#include <string_view>

namespace cirrus {

// What an error shows in place of a value for which may_contain_key() is true.
inline constexpr std::string_view kOmittedSecret =
    "<omitted, because it may be a key; pass a path>";

// Whether `text` has a PEM marker, or what looks like a key in Base64 or in hexadecimal.
bool may_contain_key(std::string_view text);

// Replaces the PEM blocks in `message`, and all between them, with kOmittedSecret.
std::string omit_pem_blocks(std::string message);

}  // namespace cirrus
