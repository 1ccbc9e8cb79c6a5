#pragma once

#include <limits>
#include <map>

#include "backup/block_formats.h"

namespace cirrus::backup {

// Decides which mutations the pages of a restore do not reflect yet. Keys are absolute.
//
// Invariant: a mutation applies to a key only if it is newer than that key's page. A key whose page
// has not been added takes no mutation, so the caller must add each page before any newer mutation.
class PageVersions {
 public:
  void add_page(const KeyRange& range, Version version);

  // Appends the parts of `mutation` that apply. A range clear is split at the bounds of pages.
  void filter_mutation(TenantId tenant, const VersionedMutation& versioned,
                       MutationList& output) const;

  // Merges the pages up to `version`, which bounds the memory. Requires: all further mutations are
  // newer than `version`.
  void merge_pages(Version version);

  size_t get_range_count() const { return versions_.size(); }

 private:
  RangeMap<Version> versions_{kAbsoluteKeyEnd, std::numeric_limits<Version>::max()};
  std::multimap<Version, KeyRange> unmerged_pages_;
};

}  // namespace cirrus::backup
