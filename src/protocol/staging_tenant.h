#pragma once

// A restore writes into staging tenants, and then renames them. Their names begin with \xff, so no
// application can create, list or open them.

#include <fmt/core.h>

#include "base/bytes.h"

namespace cirrus {

// Random for each restore.
using RestoreId = uint64_t;

inline constexpr BytesView kStagingNamePrefix = "\xff/restore/";
inline constexpr size_t kStagingNameHeaderBytes = kStagingNamePrefix.size() + sizeof(RestoreId);

inline Bytes make_staging_name(RestoreId restore, BytesView final_name) {
  return concatenate(kStagingNamePrefix, encode_big_endian(restore)).append(final_name);
}

// Of the staging tenant with the RestoreLease. The random id keeps it apart from the others.
inline Bytes make_lease_name(RestoreId restore) {
  return make_staging_name(restore, fmt::format("lease-{:016x}", restore));
}

inline bool is_staging_name(BytesView name) {
  return name.starts_with(kStagingNamePrefix) && name.size() >= kStagingNameHeaderBytes;
}

// Both require: is_staging_name(staging_name).
inline RestoreId get_restore_id(BytesView staging_name) {
  return decode_big_endian(staging_name.substr(kStagingNamePrefix.size()));
}

inline BytesView get_final_name(BytesView staging_name) {
  return staging_name.substr(kStagingNameHeaderBytes);
}

}  // namespace cirrus
