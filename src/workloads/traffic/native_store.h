#pragma once

#include <span>

#include "base/hash_map.h"
#include "client/database.h"
#include "workloads/traffic/store.h"

namespace cirrus::traffic {

class NativeStore final : public Store {
 public:
  // Requires: `tenant_names` outlives the store.
  NativeStore(Database& database, std::span<const Bytes> tenant_names)
      : database_(database), tenant_names_(tenant_names) {}

  Task<Status> create_tenants() override;
  std::unique_ptr<Session> open_session() override;

  Database& get_database() const { return database_; }

  // Opens the tenant on first use.
  const Tenant& get_tenant(uint32_t index);

 private:
  Database& database_;
  std::span<const Bytes> tenant_names_;
  HashMap<uint32_t, Tenant> tenants_;
};

}  // namespace cirrus::traffic
