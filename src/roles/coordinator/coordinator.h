#pragma once

namespace cirrus {

struct CoordinatorOptions {};

}  // namespace cirrus
