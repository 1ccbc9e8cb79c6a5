#pragma once

#include <memory>

#include "cluster/role.h"

namespace cirrus {

struct SequencerOptions {};

// Grants commit versions, tracks the committed version and orders metadata deltas.
std::unique_ptr<Role> start_sequencer(RoleContext context, const SequencerOptions& options,
                                      const GenerationLayout& layout);

}  // namespace cirrus
