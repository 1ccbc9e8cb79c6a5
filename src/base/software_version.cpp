#include "base/software_version.h"

namespace cirrus {

std::string_view get_software_version() { return CIRRUS_VERSION; }

}  // namespace cirrus
