#pragma once

#include <vector>

#include "client/database.h"
#include "workloads/traffic/store.h"

namespace cirrus::traffic {

class NativeStore final : public Store {
 public:
  NativeStore(Database& database, const std::vector<Bytes>& tenant_names);

  Task<Status> create_tenants() override;
  std::unique_ptr<Session> open_session() override;

 private:
  Database& database_;
  std::vector<Tenant> tenants_;
};

}  // namespace cirrus::traffic
