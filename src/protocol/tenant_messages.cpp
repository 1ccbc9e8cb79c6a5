#include "protocol/tenant_messages.h"

namespace cirrus {
namespace {

constexpr size_t kMaxTenantsPerRequest = 100'000;
constexpr size_t kMaxKeyRangeCount = 25'000;

Status check_limit(std::string_view unit, size_t count, size_t max_count) {
  if (count <= max_count) return {};
  return make_error(ErrorCode::transaction_too_large,
                    "the tenant change has {} {}, above the limit of {}; split it", count, unit,
                    max_count);
}

}  // namespace

Status validate_tenant_changes(const ChangeTenantsRequest& request, size_t size_limit_bytes) {
  for (const Bytes& name : request.created_names) {
    CIRRUS_RETURN_IF_ERROR(check_tenant_name(name));
    // No command could name such a tenant.
    if (name.empty())
      return Error{ErrorCode::invalid_tenant_name, "a tenant name must not be empty"};
  }
  const size_t tenant_count = request.deleted_tenants.size() + request.created_names.size();
  CIRRUS_RETURN_IF_ERROR(check_limit("tenants", tenant_count, kMaxTenantsPerRequest));
  if (request.key_reads.has_value()) {
    const KeyRangeList& ranges = request.key_reads->ranges;
    CIRRUS_RETURN_IF_ERROR(check_limit("read conflict ranges", ranges.size(), kMaxKeyRangeCount));
    for (const KeyRangeView& range : ranges) {
      CIRRUS_RETURN_IF_ERROR(check_range(range.begin, range.end));
    }
  }
  return check_limit("bytes", serialize(request).size(),
                     std::min(size_limit_bytes, kMaxTransactionBytes));
}

}  // namespace cirrus
