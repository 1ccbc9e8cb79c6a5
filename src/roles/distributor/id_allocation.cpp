#include "roles/distributor/id_allocation.h"

namespace cirrus::distributor {
namespace {

// Whether a timeline that may have lost commits begins its tenant numbers in [`first`, `last`].
bool has_fork_in_range(const ClusterState& state, uint64_t first, uint64_t last) {
  const auto is_in_range = [&](const Timeline& timeline) {
    const uint64_t number = state.get_min_tenant_number(timeline.start_version);
    return !timeline.is_lossless() && first <= number && number <= last;
  };
  return std::ranges::any_of(state.history.timelines, is_in_range) ||
         std::ranges::any_of(state.history.retired_branches, is_in_range);
}

}  // namespace

void mark_tenant_forks(std::vector<MetadataChange>& changes, const Metadata& metadata,
                       const ClusterState& state) {
  const Version branch_version = state.history.branch_version;
  uint64_t next_number = metadata.get_next_tenant_number();
  // A salvage can add a tenant of an abandoned timeline, which `state` does not list.
  bool is_first_since_fork =
      branch_version != 0 && next_number <= state.get_min_tenant_number(branch_version);
  for (MetadataChange& change : changes) {
    PutTenant* put = std::get_if<PutTenant>(&change);
    if (put == nullptr) continue;
    const uint64_t number = get_tenant_number(put->tenant.id);
    put->follows_fork = false;
    if (number < next_number) continue;
    put->follows_fork =
        std::exchange(is_first_since_fork, false) || has_fork_in_range(state, next_number, number);
    next_number = number + 1;
  }
}

}  // namespace cirrus::distributor
