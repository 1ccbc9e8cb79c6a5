#include "backup/chain_rules.h"

#include "backup/lost_spans.h"

namespace cirrus::backup {
namespace {

// One block of a file system.
constexpr uint64_t kManifestCostBytes = 4 * kKibibyte;

bool is_pass_complete(const Manifest& manifest, const RunningPass& pass) {
  // A window must begin at a sampled version, so that its first time is restorable too.
  return std::ranges::all_of(pass.remaining_ranges, &KeyRange::is_empty) &&
         pass.newest_version <= manifest.end_version &&
         manifest.time_samples.back().version == manifest.end_version;
}

// `previous` is in the chain's time, and `wall_time` is what the wall clocks showed at `sample`.
void record_disputed_times(const TimeSample& sample, UnixTime wall_time, const TimeSample& previous,
                           bool is_set_back, ChainState& state) {
  // A step precedes its first sample by up to the first, and its acceptance by up to the second.
  constexpr Duration kMaxDetectionDelay = 5s;
  constexpr Duration kMaxAcceptanceDelay = 70s;
  constexpr size_t kMaxSpanCount = 64;
  std::vector<WallTimeSpan>& spans = state.disputed_times;
  if (previous.disputed_wall_time.has_value() && !spans.empty() &&
      spans.back().begin <= wall_time && wall_time <= spans.back().end + kMaxAcceptanceDelay) {
    spans.back().end = std::max(spans.back().end, wall_time);
  } else if (sample.disputed_wall_time.has_value()) {
    const Duration gap = std::min(sample.time - previous.time, kMaxAcceptanceDelay);
    spans.push_back({wall_time - gap - kMaxDetectionDelay, wall_time});
  } else if (is_set_back) {
    spans.push_back({wall_time - kMaxAcceptanceDelay, wall_time - 1us});
  }
  if (spans.size() > kMaxSpanCount) spans.erase(spans.begin());
}

// Converts `sample` from the cluster's time to the chain's, where it follows `previous`.
TimeSample convert_sample(TimeSample sample, const TimeSample& previous, ChainState& state) {
  // A lesser one may only be the uncertainty of the previous sample.
  constexpr Duration kMaxRegression = 2s;
  constexpr size_t kMaxWallOffsetCount = 64;
  const UnixTime min_time = previous.time + 1us;
  const UnixTime wall_time = sample.disputed_wall_time.value_or(sample.get_wall_time());
  const bool is_set_back =
      !sample.is_estimated && min_time - (sample.time + state.time_shift) > kMaxRegression;
  if (is_set_back) state.time_shift = min_time - sample.time;
  sample.time += state.time_shift;
  sample.wall_offset -= state.time_shift;
  sample.uncertainty += std::max<Duration>(min_time - sample.time, 0s);
  sample.time = std::max(sample.time, min_time);
  record_disputed_times(sample, wall_time, previous, is_set_back, state);
  if (sample.wall_offset != previous.wall_offset) {
    std::vector<Duration>& offsets = state.earlier_wall_offsets;
    std::erase(offsets, previous.wall_offset);
    offsets.push_back(previous.wall_offset);
    std::erase(offsets, sample.wall_offset);
    if (offsets.size() > kMaxWallOffsetCount) offsets.erase(offsets.begin());
  }
  return sample;
}

}  // namespace

Manifest continue_chain(const Manifest& previous) {
  return {.sequence = previous.sequence + 1,
          .begin_version = previous.end_version,
          .end_version = previous.end_version,
          .time_samples = {previous.time_samples.back()},
          .layout = previous.layout,
          .state = previous.state};
}

Manifest restart_chain(const std::optional<Manifest>& previous, Version version, TimeSample sample,
                       StreamLayout layout) {
  CIRRUS_ASSERT(sample.version <= version);
  Manifest manifest = previous.has_value() ? continue_chain(*previous) : Manifest{};
  manifest.begin_version = version;
  manifest.end_version = version;
  if (previous.has_value()) {
    sample = convert_sample(sample, previous->time_samples.back(), manifest.state);
  }
  manifest.time_samples = {sample};
  manifest.layout = std::move(layout);
  manifest.state.completed_pass.reset();
  manifest.state.running_pass.reset();
  return manifest;
}

Version choose_end_version(Version begin_version, Version max_length, Version committed_version,
                           const ClusterState& state) {
  Version limit = begin_version + max_length;
  for (const Generation& generation : state.generations) {
    // No commit has a version between these two.
    if (generation.recovery_version < limit) limit = std::max(limit, generation.start_version);
  }
  return std::clamp(committed_version, begin_version, limit);
}

void add_time_sample(Manifest& manifest, TimeSample sample) {
  CIRRUS_ASSERT(sample.version <= manifest.end_version);
  std::vector<TimeSample>& samples = manifest.time_samples;
  if (sample.version < samples.back().version) return;
  sample = convert_sample(sample, samples.back(), manifest.state);
  // Of consecutive samples with one version, only the first and the last carry information.
  if (samples.size() > 1 && sample.version == samples[samples.size() - 2].version) {
    samples.pop_back();
  }
  samples.push_back(sample);
}

bool is_pass_due(const Manifest& manifest, Duration min_interval, Duration max_interval) {
  const ChainState& state = manifest.state;
  if (state.running_pass.has_value()) return false;
  if (!state.completed_pass.has_value() || find_open_span(state) != nullptr) return true;
  const Duration age = manifest.get_end_time() - state.completed_pass->end.time;
  return age >= max_interval ||
         (age >= min_interval && state.bytes_since_pass >= state.completed_pass->byte_count);
}

std::vector<KeyRange> divide_shards(const Metadata& metadata, size_t max_task_count) {
  const size_t task_count = std::clamp<size_t>(metadata.get_teams().size(), 1, max_task_count);
  const size_t shards_per_task = (metadata.get_shards().size() + task_count - 1) / task_count;
  std::vector<KeyRange> ranges;
  size_t shard_index = 0;
  for (const auto shard : metadata.get_shards()) {
    if (shard_index++ % shards_per_task == 0) ranges.push_back({shard.begin});
    ranges.back().end = shard.end;
  }
  return ranges;
}

void begin_pass(Manifest& manifest, std::vector<KeyRange> ranges, DataObject catalog,
                Version version) {
  CIRRUS_ASSERT(version >= manifest.end_version && manifest.page_objects.empty());
  manifest.catalog = std::move(catalog);
  manifest.state.running_pass = RunningPass{manifest.sequence, std::move(ranges), version};
  manifest.state.bytes_since_pass = 0;
}

void add_pages(Manifest& manifest, PageObject pages) {
  CIRRUS_ASSERT(manifest.state.running_pass.has_value());
  RunningPass& pass = *manifest.state.running_pass;
  std::vector<KeyRange>& ranges = pass.remaining_ranges;
  const auto range = std::ranges::find_if(
      ranges, [&](const KeyRange& remaining) { return remaining.contains(pages.range.begin); });
  CIRRUS_ASSERT(range != ranges.end() && range->contains(pages.range), "the pass does not need {}",
                pages.range.to_string());
  KeyRange lower_part{std::exchange(range->begin, pages.range.end), pages.range.begin};
  ranges.insert(range, std::move(lower_part));
  std::erase_if(ranges, [](const KeyRange& remaining) { return remaining.is_empty(); });
  pass.newest_version = std::max(pass.newest_version, pages.newest_version);
  pass.byte_count += pages.object.size;
  manifest.page_objects.push_back(std::move(pages));
}

void finish_manifest(Manifest& manifest) {
  ChainState& state = manifest.state;
  state.bytes_since_pass += kManifestCostBytes;
  for (const DataObject& object : manifest.mutation_objects) state.bytes_since_pass += object.size;

  if (state.running_pass.has_value() && is_pass_complete(manifest, *state.running_pass)) {
    const CompletedPass pass{state.running_pass->first_sequence, manifest.sequence,
                             manifest.time_samples.back(), state.running_pass->byte_count};
    if (!state.completed_pass.has_value()) state.windows.push_back({pass});
    state.completed_pass = pass;
    for (LostSpan& span : state.lost_spans) span.next_pass = span.next_pass.value_or(pass);
    state.running_pass.reset();
  }
  if (!state.completed_pass.has_value()) return;
  Window& window = state.windows.back();
  window.last_sequence = manifest.sequence;
  window.latest_version = manifest.end_version;
  window.latest_time = manifest.get_end_time();
  window.latest_wall_offset = manifest.time_samples.back().wall_offset;
}

void shorten_windows(ChainState& state, const CompletedPass& first_pass) {
  std::erase_if(state.windows, [&](const Window& window) {
    return window.last_sequence < first_pass.last_sequence;
  });
  CIRRUS_ASSERT(!state.windows.empty(), "retention has removed the last window");
  CompletedPass& current = state.windows.front().first_pass;
  if (current.last_sequence < first_pass.last_sequence) current = first_pass;
  std::erase_if(state.lost_spans, [&](const LostSpan& span) {
    return span.next_pass.has_value() && span.next_pass->last_sequence <= current.last_sequence;
  });
}

SequenceNumber find_first_needed_sequence(SequenceNumber sequence, const ChainState& state) {
  if (!state.windows.empty()) return state.windows.front().first_pass.first_sequence;
  return state.running_pass.has_value() ? state.running_pass->first_sequence : sequence;
}

}  // namespace cirrus::backup
