#include "backup/page_versions.h"

#include "base/probe.h"

namespace cirrus::backup {

void PageVersions::add_page(const KeyRange& range, Version version) {
  versions_.assign(range, version);
  unmerged_pages_.emplace(version, range);
}

void PageVersions::filter_mutation(TenantId tenant, const VersionedMutation& versioned,
                                   MutationList& output) const {
  const auto& [version, mutation] = versioned;
  const Bytes key = make_absolute_key(tenant, mutation.key);
  if (mutation.type != MutationType::clear_range) {
    if (versions_.find(key).value < version) output.push_back(mutation);
    return;
  }
  const Bytes end_key = make_absolute_key(tenant, mutation.value);
  for (const auto page : versions_.find_intersecting(key, end_key)) {
    if (page.value >= version) {
      CIRRUS_PROBE("a restore omits the part of a range clear that a page reflects");
      continue;
    }
    output.push_back({MutationType::clear_range, get_relative_key(std::max(key, page.begin)),
                      get_relative_key(std::min(end_key, page.end))});
  }
}

void PageVersions::merge_pages(Version version) {
  while (!unmerged_pages_.empty() && unmerged_pages_.begin()->first <= version) {
    const auto page = unmerged_pages_.extract(unmerged_pages_.begin());
    versions_.assign(page.mapped(), 0);
    versions_.coalesce(page.mapped());
  }
}

}  // namespace cirrus::backup
