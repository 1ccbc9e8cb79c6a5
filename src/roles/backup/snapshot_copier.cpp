#include "roles/backup/snapshot_copier.h"

#include "backup/chain_rules.h"
#include "base/backoff.h"
#include "base/probe.h"

namespace cirrus::backup {
namespace {

constexpr Duration kMinRetryDelay = 100ms;
constexpr Duration kMaxRetryDelay = 2s;
constexpr size_t kMaxResultCount = 64;

}  // namespace

SnapshotCopier::SnapshotCopier(ManagerContext& context, const RunningPass& pass)
    : context_(context) {
  for (const KeyRange& range : pass.remaining_ranges) start_copy(range);
}

void SnapshotCopier::start_copy(KeyRange range) {
  RangeCopy& copy = copies_.emplace_back(context_.role.runtime.get_scheduler());
  copy.remaining_range = std::move(range);
  copy.task.spawn(copy_range(copy));
}

void SnapshotCopier::move_pages_to(Manifest& manifest) {
  for (RangeCopy& copy : copies_) {
    for (CopiedPages& result : std::exchange(copy.results, {})) {
      if (manifest.sequence > result.base_sequence + kMaxPageDelay) {
        CIRRUS_PROBE("a backup copies delayed pages again");
        copy.task.cancel_all();
        copy.remaining_range.begin = result.pages.range.begin;
        copy.task.spawn(copy_range(copy));
        break;
      }
      add_pages(manifest, std::move(result.pages));
    }
  }
  copies_.remove_if([](const RangeCopy& copy) { return copy.remaining_range.is_empty(); });
}

Task<> SnapshotCopier::copy_range(RangeCopy& copy) {
  KeyRange& range = copy.remaining_range;
  uint32_t failure_count = 0;
  while (!range.is_empty()) {
    while (copy.results.size() == kMaxResultCount) co_await sleep_for(kMinRetryDelay);
    const SequenceNumber base_sequence = context_.get_manifest().sequence;
    Result<PageObject> pages = co_await context_.page_dispatcher.run_task(
        CopyPagesRequest{context_.make_task_context(), range, context_.get_manifest().end_version});
    if (!pages.is_ok()) {
      context_.snapshot_error = pages.get_error();
      co_await sleep_for(apply_backoff(kMinRetryDelay, failure_count++, kMaxRetryDelay));
      continue;
    }
    failure_count = 0;
    context_.snapshot_error.reset();
    range.begin = pages->range.end;
    copy.results.push_back({*std::move(pages), base_sequence});
    if (!range.is_empty()) split_range(range);
  }
}

// Gives the second half of the shards of `range` to a new task, unless enough tasks run.
void SnapshotCopier::split_range(KeyRange& range) {
  const Metadata& metadata = context_.role.metadata.get_metadata();
  const size_t max_task_count =
      std::min(std::max(metadata.get_teams().size(), context_.page_dispatcher.count_workers()),
               context_.options.max_snapshot_task_count);
  const auto task_count = std::ranges::count_if(
      copies_, [](const RangeCopy& copy) { return !copy.remaining_range.is_empty(); });
  if (std::cmp_greater_equal(task_count, max_task_count)) return;
  std::vector<Bytes> shard_keys;
  for (const auto shard : metadata.get_shards().find_intersecting(range.begin, range.end)) {
    if (shard.begin > range.begin) shard_keys.emplace_back(shard.begin);
  }
  if (shard_keys.empty()) return;
  CIRRUS_PROBE("a snapshot pass splits a range");
  const Bytes& split_key = shard_keys[shard_keys.size() / 2];
  start_copy({split_key, std::exchange(range.end, split_key)});
}

}  // namespace cirrus::backup
