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
  for (size_t index = 0; index < pass.remaining_ranges.size(); ++index) {
    copies_.emplace_back(context.role.runtime.get_scheduler())
        .task.spawn(copy_range(index, pass.remaining_ranges[index]));
  }
}

void SnapshotCopier::move_pages_to(Manifest& manifest) {
  CIRRUS_ASSERT(manifest.state.running_pass.has_value());
  const RunningPass& pass = *manifest.state.running_pass;
  for (size_t index = 0; index < copies_.size(); ++index) {
    RangeCopy& copy = copies_[index];
    for (CopiedPages& result : std::exchange(copy.results, {})) {
      if (manifest.sequence > result.base_sequence + kMaxPageDelay) {
        CIRRUS_PROBE("a backup copies delayed pages again");
        copy.task.cancel_all();
        copy.task.spawn(copy_range(index, pass.remaining_ranges[index]));
        break;
      }
      add_pages(manifest, std::move(result.pages));
    }
  }
}

Task<> SnapshotCopier::copy_range(size_t index, KeyRange range) {
  uint32_t failure_count = 0;
  while (!range.is_empty()) {
    while (copies_[index].results.size() == kMaxResultCount) co_await sleep_for(kMinRetryDelay);
    const SequenceNumber base_sequence = context_.get_manifest().sequence;
    Result<PageObject> pages = co_await context_.dispatcher.run_task(
        index + 1,
        CopyPagesRequest{context_.make_task_context(), range, context_.get_manifest().end_version});
    if (!pages.is_ok()) {
      context_.snapshot_error = pages.get_error();
      co_await sleep_for(apply_backoff(kMinRetryDelay, failure_count++, kMaxRetryDelay));
      continue;
    }
    failure_count = 0;
    context_.snapshot_error.reset();
    range.begin = pages->range.end;
    copies_[index].results.push_back({*std::move(pages), base_sequence});
  }
}

}  // namespace cirrus::backup
