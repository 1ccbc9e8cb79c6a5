#pragma once

#include <map>
#include <set>

#include "backup/tenant_copy_messages.h"

namespace cirrus::backup {

std::vector<OwnedRange> list_owners(const Metadata& metadata, TenantId tenant);

// Collects the mutations of the copied keys of one tenant, from the version of a cursor to an end
// version. It takes all metadata deltas first, and then one stream after another.
//
// Invariant: each mutation is taken from the stream of its key's owner at its version. Beyond
// `max_bytes` the end version decreases, but stays above that of the cursor.
class StepMutations {
 public:
  // Requires: the ranges and the key of `cursor` belong to `tenant`.
  StepMutations(TenantId tenant, const TenantCopyCursor& cursor, Version end_version,
                size_t max_bytes);

  // Fails with tenant_not_found, or with history_diverged if rows change without a commit.
  Status apply_delta(const MetadataDelta& delta, Version version);

  // The teams that own a copied key at some version.
  std::set<TeamId> list_streams() const;

  // Ignores a version above the end version. Fails with malformed_message.
  Status add_entry(TeamId team, Version version, BytesView payload);

  Version get_end_version() const { return end_version_; }
  // Keys are relative.
  MutationList merge_mutations() const;
  std::vector<OwnedRange> list_final_owners() const;
  const std::optional<CatalogTenant>& get_final_tenant() const;

 private:
  const RangeMap<TeamId>& find_owners(Version version) const;

  TenantId tenant_;
  KeyRange copied_range_;
  Version end_version_;
  size_t max_bytes_;
  // Each entry is valid from its version on.
  std::map<Version, RangeMap<TeamId>> owners_by_version_;
  std::map<Version, std::optional<CatalogTenant>> tenant_by_version_;
  std::map<Version, MutationList> mutations_by_version_;
  size_t byte_count_ = 0;
};

}  // namespace cirrus::backup
