#pragma once

#include <memory>

#include "cluster/role.h"

namespace cirrus {

struct ResolverOptions {
  // The slots of the table of recently written keys. A power of two; each takes 32 bytes.
  size_t key_table_slot_count = 32 * 1024;
};

// Checks batches for conflicts, in version order.
std::unique_ptr<Role> start_resolver(RoleContext context, const ResolverOptions& options,
                                     rpc::ServiceId service, const GenerationLayout& layout);

}  // namespace cirrus
