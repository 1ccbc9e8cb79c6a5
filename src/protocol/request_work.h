#pragma once

// What requests cost the cluster, for admission and for the ranking of tenants. The unit is the
// work of storing one byte on all replicas.

#include "protocol/key_space.h"
#include "protocol/mutation.h"

namespace cirrus {

// One index lookup at one node, such as a resolver's for a conflict range.
inline constexpr size_t kLookupWork = 32;

// The work of one mutation within one shard.
inline size_t compute_mutation_work(const MutationView& mutation) {
  // One lookup at a resolver, and one at each of three storage nodes.
  constexpr size_t kMutationWork = 4 * kLookupWork;
  // Storage produces the result of an atomic operation locally, so neither the network nor the logs
  // carry it. Few results have the maximum size.
  constexpr size_t kMaxResultWork = kMaxValueBytes / 64;
  using enum MutationType;
  const bool can_result_exceed_operand = mutation.type == append_if_fits ||
                                         mutation.type == byte_min || mutation.type == byte_max ||
                                         mutation.type == compare_and_clear;
  return kMutationWork + kTenantPrefixBytes + mutation.key.size() + mutation.value.size() +
         (can_result_exceed_operand ? kMaxResultWork : 0);
}

// The work of receiving one read request, finding its first key and answering it.
inline constexpr size_t kReadRequestWork = 2 * kLookupWork;

// The further work of reading `row_count` rows with `byte_count` bytes of keys and values. One node
// copies a byte that is read, while a proxy, three logs and three replicas copy a stored one.
inline size_t compute_read_work(size_t row_count, size_t byte_count) {
  return row_count * (kLookupWork / 4) + byte_count / 8;
}

}  // namespace cirrus
