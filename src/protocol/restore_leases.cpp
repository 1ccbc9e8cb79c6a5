#include "protocol/restore_leases.h"

namespace cirrus {

std::vector<RestoreId> list_restores(const Metadata& metadata) {
  const PagedMap<TenantId>& names = metadata.get_tenant_names();
  std::vector<RestoreId> restores;
  for (auto name = names.lower_bound(kStagingNamePrefix); name != names.end();
       name = names.lower_bound(make_staging_name(restores.back(), "\xff"))) {
    restores.push_back(get_restore_id(name->first));
  }
  return restores;
}

const RestoreLease* find_restore_lease(const Metadata& metadata, RestoreId restore) {
  const TenantInfo* tenant = metadata.find_tenant_by_name(make_lease_name(restore));
  return tenant != nullptr && tenant->restore_lease.has_value() ? &*tenant->restore_lease : nullptr;
}

bool is_store_leased(const Metadata& metadata, uint64_t store_id) {
  return std::ranges::any_of(list_restores(metadata), [&](RestoreId restore) {
    const RestoreLease* lease = find_restore_lease(metadata, restore);
    return lease == nullptr || lease->store_id.value_or(store_id) == store_id;
  });
}

}  // namespace cirrus
