#include "protocol/key_space.h"

namespace cirrus {
namespace {

Error make_key_size_error(BytesView key) {
  return make_error(ErrorCode::key_too_large, "key '{}' has {} bytes; the limit is {}",
                    escape_bytes(key, 40), key.size(), kMaxKeyBytes);
}

Error make_key_range_error(BytesView key) {
  return make_error(ErrorCode::key_outside_legal_range, "key '{}' is not below '{}'",
                    escape_bytes(key), escape_bytes(kRelativeKeyEnd));
}

}  // namespace

Status check_key(BytesView key) {
  if (key.size() > kMaxKeyBytes) return make_key_size_error(key);
  if (key >= kRelativeKeyEnd) return make_key_range_error(key);
  return {};
}

Status check_value(BytesView value) {
  if (value.size() <= kMaxValueBytes) return {};
  return make_error(ErrorCode::value_too_large, "value has {} bytes; the limit is {}", value.size(),
                    kMaxValueBytes);
}

Status check_range(BytesView begin, BytesView end) {
  if (begin.size() > kMaxKeyBytes + 1) return make_key_size_error(begin);
  if (end.size() > kMaxKeyBytes + 1) return make_key_size_error(end);
  if (begin > end) {
    return make_error(ErrorCode::inverted_range, "begin key '{}' is greater than end key '{}'",
                      escape_bytes(begin), escape_bytes(end));
  }
  if (end > kRelativeKeyEnd) return make_key_range_error(end);
  return {};
}

Status check_tenant_name(BytesView name) {
  if (!name.starts_with('\xff') && name.size() <= kMaxTenantNameBytes) return {};
  return make_error(ErrorCode::invalid_tenant_name,
                    "tenant name '{}' must have at most {} bytes and must not begin with \\xff",
                    escape_bytes(name, 40), kMaxTenantNameBytes);
}

}  // namespace cirrus
