#pragma once

#include <string_view>

namespace cirrus {

// The release of this binary, such as "1.2.3".
std::string_view get_software_version();

}  // namespace cirrus
