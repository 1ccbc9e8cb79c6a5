#include "cluster/disaster_recovery/salvage_former_copies.h"

#include <algorithm>
#include <functional>
#include <tuple>

#include "base/probe.h"

namespace cirrus {
namespace {

using enum CopyDescription::State;

bool is_better_source(const RangeSource& source, const RangeSource& other) {
  return source.node != 0 && (other.node == 0 || source.version > other.version);
}

// Whether the plan needs the own copy of `node` for more than its rows: a team without a following
// copy is abandoned, and a copy that is ahead of the metadata decides which tenants exist. The
// team of a following copy must keep `min_following_count` other copies.
bool is_needed_by_team(const SalvageSources& sources, NodeId node, int64_t min_following_count) {
  const CopyDescription& copy = sources.get_inventory().at(node).description;
  if (copy.state == absent) return false;
  const RowVersion version = sources.get_row_version(copy);
  if (copy.state == stranded && !sources.is_ahead_of_metadata(version)) return false;
  const int64_t teammate_count =
      std::ranges::count_if(sources.get_inventory(), [&](const auto& entry) {
        const CopyDescription& other = entry.second.description;
        return entry.first != node && !entry.second.former_copy_id.has_value() &&
               !other.is_damaged && other.team == copy.team &&
               (other.state == following || other.state == stranded) &&
               sources.get_row_version(other) >= version;
      });
  return teammate_count < (copy.state == following ? min_following_count : 1);
}

// Whether `after` has a better source for some range, and a worse one for none.
bool improves_sources(const RangeMap<RangeSource>& before, const RangeMap<RangeSource>& after) {
  bool has_better_source = false;
  for (const auto old_source : before) {
    for (const auto source : after.find_intersecting(old_source.begin, old_source.end)) {
      if (is_better_source(old_source.value, source.value)) return false;
      has_better_source |= is_better_source(source.value, old_source.value);
    }
  }
  return has_better_source;
}

}  // namespace

bool may_need_former_copies(const SalvageSources& sources) {
  const RangeMap<RangeSource> best_sources = sources.find_sources(true);
  for (const auto source : best_sources) {
    if (!sources.is_newest(source.value.version)) return true;
  }
  return !sources.are_logs_current();
}

std::vector<HeldRange> compare_former_ranges(const SalvageSources& sources,
                                             const RangeMap<RangeSource>& best_sources,
                                             const CopyDescription& former) {
  const RowVersion copy_version = sources.get_row_version(former);
  std::vector<HeldRange> parts;
  for (const HeldRange& held : former.ranges) {
    const RowVersion version = sources.get_range_version(held, copy_version);
    for (const auto source : best_sources.find_intersecting(held.range.begin, held.range.end)) {
      HeldRange& part = parts.emplace_back(held);
      part.range = source.get_range().intersect(held.range);
      part.is_complete &= source.value.node == 0 || version > source.value.version;
    }
  }
  return parts;
}

void choose_former_copies(const Metadata& metadata, const ClusterState& state,
                          CopyInventory& inventory, const RowPredictor& predict_rows) {
  // It refers to `inventory`. The loops below do not use its newest version, which becomes
  // outdated.
  const SalvageSources sources(metadata, state, inventory);
  // Only with current logs can a team gain replicas before the loss is accepted.
  const int64_t min_following_count =
      sources.are_logs_current() ? std::max<int64_t>(state.configuration.replica_count, 2) - 1 : 1;
  std::set<std::tuple<RowVersion, NodeId, size_t>, std::greater<>> candidates;
  for (const auto& [node, copy] : inventory) {
    if (copy.description.state == changing) continue;
    for (size_t index = 0; index < copy.former_copies.size(); ++index) {
      candidates.emplace(sources.get_row_version(copy.former_copies[index].description), node,
                         index);
    }
  }
  const auto predict_sources = [&] {
    CopyInventory predicted = inventory;
    if (predict_rows) predict_rows(predicted);
    return SalvageSources(metadata, state, predicted).find_sources(true);
  };
  for (const auto& [version, node, index] : candidates) {
    InventoriedCopy& copy = inventory.at(node);
    if (copy.former_copy_id.has_value() || is_needed_by_team(sources, node, min_following_count))
      continue;
    const FormerCopy& former = copy.former_copies[index];
    std::vector<HeldRange> ranges =
        compare_former_ranges(sources, sources.find_sources(true), former.description);
    if (std::ranges::none_of(ranges, &HeldRange::is_complete)) continue;
    const RangeMap<RangeSource> previous_sources = predict_sources();
    CopyDescription own_description = std::exchange(copy.description, former.description);
    copy.description.ranges = std::move(ranges);
    copy.former_copy_id = former.id;
    if (improves_sources(previous_sources, predict_sources())) {
      CIRRUS_PROBE("a salvage chooses a quarantined copy of a former team");
    } else {
      copy.former_copy_id.reset();
      copy.description = std::move(own_description);
    }
  }
}

}  // namespace cirrus
