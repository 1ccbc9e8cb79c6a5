#pragma once

// The contents of the blocks of data objects.
//
//   object      block of kNoTenant   block of a tenant
//   pages       PageTable            KeyValueList, with relative keys in ascending order
//   mutations                        VersionedMutationList, from one stream in commit order
//   catalog     Catalog

#include <vector>

#include "protocol/metadata.h"
#include "protocol/mutation.h"

namespace cirrus::backup {

// The object has all rows at `version` from the end of the previous page to `end_key`.
struct PageBound {
  Bytes end_key;
  Version version = 0;
  CIRRUS_FIELDS((1, end_key), (2, version));
};

// Keys are absolute. The first page begins where the object's range does.
struct PageTable {
  std::vector<PageBound> pages;
  CIRRUS_FIELDS((1, pages));
};

// Keys are relative.
struct VersionedMutation {
  Version version = 0;
  MutationView mutation;

  void encode(Writer& writer) const {
    writer.write_varint(static_cast<uint64_t>(version));
    mutation.encode(writer);
  }
  static VersionedMutation decode(Reader& reader) {
    return {static_cast<Version>(reader.read_varint()), MutationView::decode(reader)};
  }
};

using VersionedMutationList = PackedList<VersionedMutation>;

struct CatalogTenant {
  TenantId id = 0;
  Bytes name;
  TenantQuota quota;
  bool is_read_only = false;
  std::vector<FeedInfo> feeds;
  CIRRUS_FIELDS((1, id), (2, name), (3, quota), (4, is_read_only), (30, feeds));
};

inline CatalogTenant convert_tenant(const TenantInfo& tenant) {
  return {tenant.id, tenant.name, tenant.quota, tenant.is_read_only(), tenant.feeds};
}

// All tenants at `version`, staging tenants included.
struct Catalog {
  Version version = 0;
  std::vector<CatalogTenant> tenants;
  TenantQuota default_quota;
  CIRRUS_FIELDS((1, version), (2, tenants), (3, default_quota));
};

}  // namespace cirrus::backup
