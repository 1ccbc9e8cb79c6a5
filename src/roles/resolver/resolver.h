#pragma once

#include <memory>

#include "cluster/role.h"

namespace cirrus {

struct ResolverOptions {
  // The slots of the table of recently written keys. A power of two; each takes 32 bytes.
  size_t key_table_slot_count = 128 * 1024;
  // The memory for the writes of the read window, beyond each tenant's recent ones.
  size_t max_history_bytes = 512 * kMebibyte;

  // An aborted transaction waits at most this long for its keys, in a queue of this size.
  Duration max_wait = 3s;
  size_t max_waiter_count = 100'000;
  // Its reservation then lasts the minimum plus twice the duration of the aborted attempt.
  Duration min_reservation = 5ms;
  Duration max_reservation = 250ms;
  // Whether a reservation also aborts first attempts, and not only delays other waiters.
  bool do_reservations_block = true;
};

// Checks batches for conflicts, in version order.
std::unique_ptr<Role> start_resolver(RoleContext context, const ResolverOptions& options,
                                     rpc::ServiceId service, const GenerationLayout& layout);

}  // namespace cirrus
