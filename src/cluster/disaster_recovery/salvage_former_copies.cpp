#include "cluster/disaster_recovery/salvage_former_copies.h"

#include <algorithm>
#include <functional>
#include <tuple>

#include "base/probe.h"

namespace cirrus {
namespace {

using enum CopyDescription::State;

// Returns `ranges`, with the parts that have a source as incomplete.
std::vector<HeldRange> exclude_ranges_with_source(const std::vector<HeldRange>& ranges,
                                                  const RangeMap<RangeSource>& sources) {
  std::vector<HeldRange> parts;
  for (const HeldRange& held : ranges) {
    for (const auto source : sources.find_intersecting(held.range.begin, held.range.end)) {
      parts.push_back({source.get_range().intersect(held.range), held.is_owned,
                       held.is_complete && source.value.node == 0, held.dropped_version});
    }
  }
  return parts;
}

// Whether the plan needs the own copy of `node` for more than its rows: a team without a following
// copy is abandoned, and a copy that is ahead of the metadata decides which tenants exist. The
// team of a following copy must keep `min_following_count` other copies.
bool is_needed_by_team(const SalvageSources& sources, NodeId node, int64_t min_following_count) {
  const CopyDescription& copy = sources.get_survey().at(node).description;
  if (copy.state == absent) return false;
  const RowVersion version = sources.get_row_version(copy);
  if (copy.state == stranded && !sources.is_ahead_of_metadata(version)) return false;
  const int64_t teammate_count =
      std::ranges::count_if(sources.get_survey(), [&](const auto& entry) {
        const CopyDescription& other = entry.second.description;
        return entry.first != node && !entry.second.former_copy_id.has_value() &&
               !other.is_damaged && other.team == copy.team &&
               (other.state == following || other.state == stranded) &&
               sources.get_row_version(other) >= version;
      });
  return teammate_count < (copy.state == following ? min_following_count : 1);
}

// Whether `after` gives a source to a further range, and keeps the version of all others.
bool extends_sources(const RangeMap<RangeSource>& before, const RangeMap<RangeSource>& after) {
  bool has_further_range = false;
  for (const auto old_source : before) {
    for (const auto source : after.find_intersecting(old_source.begin, old_source.end)) {
      if (old_source.value.node == 0) {
        has_further_range |= source.value.node != 0;
      } else if (source.value.node == 0 || source.value.version != old_source.value.version) {
        return false;
      }
    }
  }
  return has_further_range;
}

}  // namespace

void choose_former_copies(const Metadata& metadata, const ClusterState& state, CopySurvey& survey) {
  // It refers to `survey`. The loops below do not use its newest version, which becomes outdated.
  const SalvageSources sources(metadata, state, survey);
  // Only with current logs can a team gain replicas before the loss is accepted.
  const int64_t min_following_count =
      sources.are_logs_current() ? std::max<int64_t>(state.configuration.replica_count, 2) - 1 : 1;
  std::set<std::tuple<RowVersion, NodeId, size_t>, std::greater<>> candidates;
  for (const auto& [node, copy] : survey) {
    if (copy.description.state == changing) continue;
    for (size_t index = 0; index < copy.former_copies.size(); ++index) {
      candidates.emplace(sources.get_row_version(copy.former_copies[index].description), node,
                         index);
    }
  }
  for (const auto& [version, node, index] : candidates) {
    SurveyedCopy& copy = survey.at(node);
    if (copy.former_copy_id.has_value() || is_needed_by_team(sources, node, min_following_count))
      continue;
    const RangeMap<RangeSource> best_sources = sources.find_sources(true);
    const FormerCopy& former = copy.former_copies[index];
    CopyDescription own_description = std::exchange(copy.description, former.description);
    copy.description.ranges = exclude_ranges_with_source(former.description.ranges, best_sources);
    if (extends_sources(best_sources, sources.find_sources(true))) {
      CIRRUS_PROBE("a salvage chooses a quarantined copy of a former team");
      copy.former_copy_id = former.id;
    } else {
      copy.description = std::move(own_description);
    }
  }
}

}  // namespace cirrus
