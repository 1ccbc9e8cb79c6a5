#pragma once

// An absolute key is a tenant's 8-byte prefix followed by a tenant-relative key. Clients send
// and receive relative keys only; the servers add and enforce the prefix.

#include <cstddef>
#include <cstdint>

#include "base/error.h"
#include "base/key_range.h"
#include "protocol/identifiers.h"

namespace cirrus {

inline constexpr size_t kMaxKeyBytes = 10'000;
inline constexpr size_t kMaxValueBytes = 100'000;
inline constexpr size_t kMaxTransactionBytes = 10'000'000;
inline constexpr size_t kMaxTenantNameBytes = 1'000;
inline constexpr size_t kTenantPrefixBytes = sizeof(TenantId);

// Applications use the relative keys below this one. The others are reserved.
inline constexpr BytesView kUserKeyEnd = "\xff";

// The one reserved key that applications may read, and change with a versionstamped value.
inline constexpr BytesView kMetadataVersionKey = "\xff/metadataVersion";

// Only servers write the relative keys from this one on, and the resolvers do not see those writes.
inline constexpr BytesView kServerKeyBegin = "\xff\xfe";

// Servers accept relative keys below this one.
inline constexpr BytesView kRelativeKeyEnd = "\xff\xff";

// Every absolute key is below this one.
inline constexpr BytesView kAbsoluteKeyEnd = "\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff";

inline constexpr BytesView kDefaultTenantName = "default";

// Tenants are numbered in creation order, and numbers are never reused. Reversing the bits spreads
// any run of consecutive numbers evenly over the key space, and so over teams and resolvers.
inline TenantId make_tenant_id(uint64_t tenant_number) {
  return __builtin_bitreverse64(tenant_number);
}

inline uint64_t get_tenant_number(TenantId tenant) { return __builtin_bitreverse64(tenant); }

// The first tenant numbers are outcome buckets, which hold the ids of recent commits. They have no
// name, no client can address them, and no shard boundary lies inside one.
inline constexpr uint32_t kOutcomeBucketCount = 64;

inline bool is_outcome_bucket(TenantId tenant) {
  return get_tenant_number(tenant) < kOutcomeBucketCount;
}

inline Bytes make_absolute_key(TenantId tenant, BytesView relative_key) {
  Bytes key;
  key.reserve(kTenantPrefixBytes + relative_key.size());
  append_big_endian(key, tenant);
  return key.append(relative_key);
}

inline KeyRange make_absolute_range(TenantId tenant, BytesView begin, BytesView end) {
  return {make_absolute_key(tenant, begin), make_absolute_key(tenant, end)};
}

inline KeyRange get_tenant_range(TenantId tenant) {
  return make_absolute_range(tenant, {}, kRelativeKeyEnd);
}

inline TenantId get_tenant_of_key(BytesView absolute_key) {
  return decode_big_endian(absolute_key);
}

inline BytesView get_relative_key(BytesView absolute_key) {
  return absolute_key.substr(kTenantPrefixBytes);
}

// Clients and servers apply the same checks to relative keys. Each error names the sizes or keys.
Status check_key(BytesView key);
Status check_value(BytesView value);

// A bound may be one byte longer than a key, so that it can follow the longest key.
Status check_range(BytesView begin, BytesView end);
Status check_tenant_name(BytesView name);

}  // namespace cirrus
