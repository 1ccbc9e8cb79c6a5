#include "roles/storage/transfer/shard_fetcher.h"

#include "base/probe.h"
#include "roles/storage/transfer/transfer_messages.h"

namespace cirrus::storage {
namespace {

constexpr Duration kPageTimeout = 2s;
constexpr Duration kRetryDelay = 50ms;

}  // namespace

Task<> ShardFetcher::fetch_incomplete_ranges() {
  while (true) {
    while (!state_.shards.get_latest().has_incomplete_range())
      co_await applier_.wait_for_shard_change();
    co_await wait_for_memory();
    const std::optional<KeyRange> range = choose_range();
    if (!range.has_value() || !state_.versions.is_following_stream() ||
        state_.versions.is_lagging()) {
      co_await state_.versions.wait_until_committed(state_.versions.get_committed() + 1,
                                                    kRetryDelay);
      continue;
    }
    const Status status = co_await fetch_page(*range);
    applier_.end_fetch();
    if (status.is_ok()) continue;
    CIRRUS_PROBE("storage retries the fetch of a page");
    state_.get_runtime().log(Severity::debug, "storage_fetch_failed", "{}: {}", range->to_string(),
                             status.get_error().to_string());
    ++failure_count_;
    co_await sleep_for(kRetryDelay);
  }
}

// Returns a range that has been incomplete since the committed version.
std::optional<KeyRange> ShardFetcher::choose_range() const {
  std::vector<KeyRange> ranges;
  for (ShardRecord& record : state_.shards.get_latest().list_records()) {
    if (state_.shards.is_incomplete_since(record.range, state_.versions.get_committed())) {
      ranges.push_back(std::move(record.range));
    }
  }
  if (ranges.empty()) return std::nullopt;
  // Each range gets several attempts, so that all of its sources are tried.
  constexpr size_t kAttemptsPerRange = 5;
  return ranges[failure_count_ / kAttemptsPerRange % ranges.size()];
}

// Only committed pages can leave a full window, and a paused stream commits none.
Task<> ShardFetcher::wait_for_memory() {
  if (!state_.memory.is_window_full()) co_return;
  co_await state_.versions.wait_until_committed(last_page_version_);
}

// Also clips `range` to the shard that it begins in. The owner may be the node's own team.
Result<NodeInfo> ShardFetcher::choose_source(KeyRange& range) const {
  const Metadata& metadata = state_.context.metadata.get_metadata();
  const auto shard = metadata.get_shards().find(range.begin);
  range.end = std::min(range.end, shard.end);
  std::vector<NodeInfo> sources;
  if (const Team* owner = metadata.find_team(shard.value.owner)) {
    for (const TeamMember& member : owner->members) {
      if (member.node.id != state_.context.node.id) sources.push_back(member.node);
    }
  }
  if (sources.empty()) {
    return make_error(ErrorCode::unavailable, "team {} has no other member", shard.value.owner);
  }
  return sources[(state_.context.node.id / 2 + failure_count_) % sources.size()];
}

Task<Status> ShardFetcher::fetch_page(KeyRange range) {
  const Result<NodeInfo> source = choose_source(range);
  CIRRUS_CO_RETURN_IF_ERROR(source);
  const Version oldest_version = applier_.begin_fetch();
  // Each page also covers what the range may have grown by, outside the rate limit. Otherwise the
  // fetch would never overtake appends that are faster than that limit.
  const size_t growth_bytes = applier_.take_deferred_byte_count();
  auto call = state_.context.transport.call(
      source->get_storage_endpoint(),
      FetchPageRequest{range, oldest_version, state_.options.fetch_page_bytes + growth_bytes});
  Result<FetchPageReply> reply = co_await call.get_result(kPageTimeout);
  CIRRUS_CO_RETURN_IF_ERROR(reply);

  // The source may have chosen a version that this node has yet to apply.
  const Version fetch_version = reply->version;
  const bool is_applied =
      co_await state_.versions.wait_until_committed(fetch_version, kPageTimeout);
  if (!is_applied) {
    co_return make_error(ErrorCode::process_behind, "the page has version {}, above {}",
                         fetch_version, state_.versions.get_committed());
  }

  if (state_.versions.get_followed_history().is_lost(fetch_version)) {
    co_return make_error(ErrorCode::history_diverged, "the page has the lost version {}",
                         fetch_version);
  }

  const FetchedPage page{{range.begin, reply->end_key}, fetch_version, std::move(reply->rows)};
  const std::optional<Version> version = co_await applier_.install_page(page);
  if (!version.has_value()) {
    co_return make_error(ErrorCode::unavailable, "the page of version {} is obsolete",
                         fetch_version);
  }
  fetched_bytes_ += page.rows.get_byte_size();
  last_page_version_ = *version;
  const bool is_last_page = page.range.end == range.end;
  if (is_last_page) state_.versions.request_durability(*version);
  state_.get_runtime().log(is_last_page ? Severity::info : Severity::debug,
                           is_last_page ? "storage_range_fetched" : "storage_page_fetched",
                           "{} as of version {}, readable from version {}", page.range.to_string(),
                           fetch_version, *version);
  const size_t page_bytes = page.rows.get_byte_size();
  co_await pacer_.wait_for_bytes(page_bytes - std::min(page_bytes, growth_bytes));
  co_return Status();
}

}  // namespace cirrus::storage
