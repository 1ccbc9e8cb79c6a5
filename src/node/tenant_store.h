#pragma once

// Storage copies know their tenants only by id. So a storage node also keeps the names and quotas
// of its metadata on its disk, for a lossy recovery that follows the loss of the logs.
//
// Invariant: no metadata replaces a stored tenant whose creation it lacks, unless a later lossy
// recovery has decided on that tenant.

#include <map>

#include "cluster/role.h"
#include "protocol/salvage_messages.h"
#include "runtime/future.h"

namespace cirrus::node {

inline constexpr const char* kTenantDirectoryName = "tenants";

// The tenants of one page of consecutive tenant numbers, so that a change rewrites a bounded file.
struct TenantPage {
  Version position = 0;  // Of the metadata.
  std::vector<TenantInfo> tenants;
  CIRRUS_FIELDS((1, position), (2, tenants));
};

class TenantStore {
 public:
  explicit TenantStore(const RoleContext& context);

  // Answers from the files if they are newer than the node's metadata.
  Task<Result<KnownTenants>> list_known_tenants(ListKnownTenantsRequest request);

 private:
  struct PageSummary {
    Version position = 0;
    uint64_t max_tenant_number = 0;
    uint64_t checksum = 0;  // Does not depend on the order of the tenants.

    void add_tenant(const TenantInfo& tenant);
  };
  using PageSummaries = std::map<uint64_t, PageSummary>;  // By page index.

  static PageSummaries read_summaries(FileSystem& file_system);

  Task<> follow_metadata();
  bool is_metadata_settled() const;
  Task<Status> store_tenants(Metadata metadata, Version position);
  Task<Status> store_page(uint64_t page_index, TenantPage page);

  RoleContext context_;
  PageSummaries summaries_;  // Of the intact files.
  Future<bool> has_read_summaries_;
  TaskGroup tasks_;
};

}  // namespace cirrus::node
