#include "roles/storage/transfer/shard_fetcher.h"

#include <functional>
#include <map>

#include "base/checksum.h"
#include "base/probe.h"
#include "protocol/link_messages.h"
#include "runtime/combinators.h"

namespace cirrus::storage {
namespace {

constexpr Duration kPageTimeout = 2s;
constexpr Duration kRetryDelay = 50ms;
constexpr Duration kMemoryPollInterval = 10ms;
// Bounds the mutations that wait in memory for a batch.
constexpr Duration kMaxBatchDuration = 2s;
// A relay has more rows after each of its batches.
constexpr Duration kArrivalTimeout = kMaxBatchDuration + 1s;
// After a relay has failed, all ranges come from their owners for this long.
constexpr Duration kRelayBackoff = 5s;
// A stalled node may be cut off from the owner only, so it asks each teammate for this long.
constexpr Duration kRelayRotationInterval = 8s;

// Blocks. An earlier fetch may have left rows in `range`.
Status delete_rows(Engine& engine, const KeyRange& range) {
  std::vector<MutationView> batch;
  const auto add_clear = [&](BytesView /*key*/, BytesView /*value*/) {
    CIRRUS_PROBE("storage deletes the rows of an unfinished fetch");
    batch.push_back({MutationType::clear_range, range.begin, range.end});
    return false;
  };
  CIRRUS_RETURN_IF_ERROR(engine.scan(range.begin, range.end, false, ReadMode::blocking, add_clear));
  return batch.empty() ? Status() : engine.write(batch);
}

}  // namespace

template <typename Function>
Future<Status> ShardFetcher::run_loader_job(size_t slot, Function function) {
  return state_.get_runtime().get_disk().run(
      DiskLane::storage_background, [engine = state_.engine, slot, function = std::move(function)] {
        return std::invoke(function, engine->get_range_loader(slot));
      });
}

// The new rows are those in the loader of `slot`, if any. The lane orders the change before every
// batch that the persister collects afterwards.
Task<Status> ShardFetcher::replace_rows(KeyRange range, std::optional<size_t> slot) {
  const auto job = state_.get_runtime().get_disk().run(
      DiskLane::storage_write, [engine = state_.engine, range, slot]() -> Status {
        CIRRUS_RETURN_IF_ERROR(delete_rows(*engine, range));
        return slot.has_value() ? engine->get_range_loader(*slot).commit() : Status();
      });
  const Status status = co_await job;
  report_engine_error(status);
  co_return status;
}

void ShardFetcher::report_engine_error(const Status& status) {
  if (!status.is_ok() && !status.has_error(ErrorCode::disk_full)) {
    state_.termination.fail(status.get_error());
  }
}

Task<> ShardFetcher::fetch_incomplete_ranges() {
  while (true) {
    co_await delete_cancelled_rows();
    if (!state_.shards.get_latest().has_incomplete_range()) {
      if (stall_ < kRelayRotationInterval) {
        stall_ = {};
        co_await applier_.wait_for_shard_change();
      } else {
        co_await end_stall_if_connected();
      }
      continue;
    }
    const std::vector<KeyRange> ranges = choose_ranges();
    if (ranges.empty() || !state_.versions.is_following_stream() || state_.versions.is_lagging()) {
      co_await state_.versions.wait_until_committed(state_.versions.get_committed() + 1,
                                                    kRetryDelay);
      continue;
    }
    const Instant start_time = state_.get_runtime().get_time();
    tracker_.begin_fetch();
    std::vector<Task<bool>> fetches;
    fetches.reserve(ranges.size());
    for (const KeyRange& range : ranges) fetches.push_back(fetch_in_slot(range, fetches.size()));
    const std::vector<bool> successes = co_await run_all(std::move(fetches));
    tracker_.end_fetch();
    if (std::ranges::count(successes, true) > 0) continue;
    co_await sleep_for(kRetryDelay);
    stall_ += state_.get_runtime().get_time() - start_time;
  }
}

Task<> ShardFetcher::end_stall_if_connected() {
  const Team* team = state_.context.metadata.get_metadata().find_team(state_.team);
  const std::vector<TeamMember> members = team ? team->members : std::vector<TeamMember>();
  Status status;
  for (const TeamMember& member : members) {
    if (member.node.id == state_.context.node.id) continue;
    auto ping = state_.context.transport.call({member.node.address, kLinkService}, PingRequest{});
    const Result<rpc::Empty> reply = co_await ping.get_result(kPageTimeout);
    status = reply.to_status();
    if (status.is_ok()) break;
  }
  if (status.is_ok()) stall_ = {};
  co_await sleep_for(kRetryDelay);
}

Task<bool> ShardFetcher::fetch_in_slot(KeyRange range, size_t slot) {
  const std::optional<NodeInfo> relay = find_relay(range.begin);
  const Result<NodeInfo> source =
      relay.has_value() ? *relay : choose_source(range.begin, slot + failure_counts_[slot]);
  Batch batch{slot, relay.has_value()};
  Status status = source.to_status();
  if (source.is_ok()) status = co_await fetch_batch(*source, range, batch);
  // A batch also ends where the rows of a relay do.
  if (status.is_ok() || (status.has_error(ErrorCode::wrong_shard) && !batch.pages.empty()))
    co_return true;
  CIRRUS_PROBE("storage retries the fetch of a page");
  state_.get_runtime().log(Severity::debug, "storage_fetch_failed", "{}: {}", range.to_string(),
                           status.get_error().to_string());
  if (relay.has_value()) {
    relay_resume_time_ = state_.get_runtime().get_time() + kRelayBackoff;
  } else {
    ++failure_counts_[slot];
  }
  co_return false;
}

// A failure only wastes space, because a later fetch of the range replaces its rows.
Task<> ShardFetcher::delete_cancelled_rows() {
  for (const KeyRange& range : tracker_.take_cancelled_ranges()) {
    if (tracker_.try_release_range(range)) static_cast<void>(co_await replace_rows(range, {}));
  }
}

// Returns ranges that have been incomplete since the committed version, each within one shard.
std::vector<KeyRange> ShardFetcher::choose_ranges() {
  const RangeMap<Shard>& shards = state_.context.metadata.get_metadata().get_shards();
  // The relays take turns, so that a node fetches its own shards while its teammates wait for them.
  std::map<NodeId, size_t> counts_by_relay;
  std::multimap<size_t, KeyRange> ranges_by_turn;
  for (const auto& [range, state] : state_.shards.get_latest().list_records()) {
    if (!state_.shards.is_incomplete_since(range, state_.versions.get_committed())) continue;
    for (const auto shard : shards.find_intersecting(range.begin, range.end)) {
      KeyRange part = shard.get_range().intersect(range);
      if (!tracker_.try_release_range(part)) continue;
      const NodeId relay = find_relay(part.begin).value_or(state_.context.node).id;
      ranges_by_turn.emplace(counts_by_relay[relay]++, std::move(part));
    }
  }
  std::vector<KeyRange> ranges;
  ranges.reserve(ranges_by_turn.size());
  for (auto& [turn, range] : ranges_by_turn) ranges.push_back(std::move(range));
  if (ranges.size() <= kSlotCount) return ranges;
  // Each range gets several attempts, so that all of its sources are tried.
  constexpr size_t kAttemptsPerRange = 5;
  const auto first = static_cast<ptrdiff_t>(failure_counts_[0] / kAttemptsPerRange % ranges.size());
  std::ranges::rotate(ranges, ranges.begin() + first);
  ranges.resize(kSlotCount);
  return ranges;
}

// One member of the destination fetches a shard and relays it to the others, so the owner, which
// may have lost a member, sends it once. Returns nothing if this node should ask the owner.
std::optional<NodeInfo> ShardFetcher::find_relay(BytesView key) const {
  const Metadata& metadata = state_.context.metadata.get_metadata();
  const auto shard = metadata.get_shards().find(key);
  if (shard.value.destination != state_.team ||
      state_.get_runtime().get_time() < relay_resume_time_) {
    return std::nullopt;
  }
  const std::vector<TeamMember>& members = metadata.find_team(state_.team)->members;
  const auto rotation_count = static_cast<uint64_t>(stall_ / kRelayRotationInterval);
  const NodeInfo& relay =
      members[(compute_checksum(shard.end) + rotation_count) % members.size()].node;
  return relay.id == state_.context.node.id ? std::nullopt : std::optional(relay);
}

// The owner may be the node's own team.
Result<NodeInfo> ShardFetcher::choose_source(BytesView key, size_t source_index) const {
  const Metadata& metadata = state_.context.metadata.get_metadata();
  const auto shard = metadata.get_shards().find(key);
  std::vector<NodeInfo> sources;
  if (const Team* owner = metadata.find_team(shard.value.owner)) {
    for (const TeamMember& member : owner->members) {
      if (member.node.id != state_.context.node.id) sources.push_back(member.node);
    }
  }
  if (sources.empty()) {
    return make_error(ErrorCode::unavailable, "team {} has no other member", shard.value.owner);
  }
  return sources[(state_.context.node.id / 2 + source_index) % sources.size()];
}

Task<Status> ShardFetcher::fetch_batch(NodeInfo source, KeyRange range, Batch& batch) {
  batch.last_job =
      run_loader_job(batch.slot, [range](RangeLoader& loader) { return loader.begin(range.end); });
  const Status fetch_status = co_await fetch_pages(source.get_storage_endpoint(), range, batch);
  report_engine_error(co_await batch.last_job);
  if (batch.pages.empty()) co_return fetch_status;

  const Result<Version> version = co_await install_batch(batch);
  if (!version.is_ok()) {
    const auto removal = run_loader_job(batch.slot, &RangeLoader::discard);
    report_engine_error(co_await removal);
    co_return version.get_error();
  }
  stall_ = {};
  const KeyRange fetched_range{range.begin, batch.pages.back().range.end};
  const bool is_last_batch = fetched_range.end == range.end;
  if (is_last_batch) state_.versions.request_durability(*version);
  state_.get_runtime().log(is_last_batch ? Severity::info : Severity::debug,
                           is_last_batch ? "storage_range_fetched" : "storage_batch_fetched",
                           "{} as of version {}, readable from version {}",
                           fetched_range.to_string(), batch.pages.back().version, *version);
  co_return fetch_status;
}

// Appends the pages of one batch, which cover a prefix of `range`. They are valid after an error
// too.
Task<Status> ShardFetcher::fetch_pages(rpc::Endpoint source, KeyRange range, Batch& batch) {
  const Instant deadline = state_.get_runtime().get_time() + kMaxBatchDuration;
  // The size of the tables that compaction writes.
  const size_t max_bytes =
      std::min(state_.options.fetch_batch_bytes,
               MemoryBudget(state_.options.memory_bytes).get_batch_bytes() / 4);
  FetchPageRequest request{std::move(range), state_.versions.get_committed()};
  for (size_t byte_count = 0; !request.range.is_empty() && byte_count <= max_bytes &&
                              state_.get_runtime().get_time() < deadline;) {
    const bool has_memory = co_await wait_for_deadline_memory(deadline);
    if (!has_memory) break;
    // Each page also covers what the range may have grown by, outside both limits. Otherwise the
    // fetch would never overtake appends that are faster than its rate.
    const size_t growth_bytes = tracker_.take_deferred_byte_count();
    request.byte_limit = state_.options.get_paced_page_bytes() + growth_bytes;
    request.arrival_timeout = batch.is_relayed && batch.pages.empty() ? kArrivalTimeout : 0s;
    Result<FetchPageReply> page = co_await fetch_page(source, request);
    CIRRUS_CO_RETURN_IF_ERROR(page);
    const Status loader_status = co_await batch.last_job;
    CIRRUS_CO_RETURN_IF_ERROR(loader_status);
    co_await index_deadlines(page->rows);
    const size_t page_bytes = page->rows.get_byte_size();
    const size_t paced_bytes = page_bytes - std::min(page_bytes, growth_bytes);
    fetched_bytes_ += page_bytes;
    byte_count += paced_bytes;
    batch.pages.push_back(
        {{std::exchange(request.range.begin, page->end_key), page->end_key}, page->version});
    batch.last_job = run_loader_job(
        batch.slot,
        [rows = std::move(page->rows)](RangeLoader& loader) { return loader.add_rows(rows); });
    co_await state_.transfers.wait_for_bytes(paced_bytes);
  }
  co_return Status();
}

// The wait ends with the batch, because the stream may wait for that, and persistence for the
// stream.
Task<bool> ShardFetcher::wait_for_deadline_memory(Instant deadline) {
  while (state_.memory.has_deadline_backlog()) {
    if (state_.get_runtime().get_time() >= deadline) co_return false;
    CIRRUS_PROBE("a fetch waits for a batch of deadlines");
    state_.versions.wake_persistence();
    co_await sleep_for(kMemoryPollInterval);
  }
  co_return true;
}

// The entries precede the installation, so the batch that completes the range has them too.
Task<> ShardFetcher::index_deadlines(const KeyValueList& rows) {
  for (size_t count = 0; const KeyValueView& row : rows) {
    const UnixTime deadline = StoredValue::decode(row.value).deadline;
    if (deadline == kNoDeadline) continue;
    state_.deadlines.add_fetched_key(row.key, deadline);
    if (++count % (4 * state_.options.slice_row_count) != 0) continue;
    state_.memory.request_eviction();
    co_await wait_for_phase(TurnPhase::next_turn);
  }
}

Task<Result<FetchPageReply>> ShardFetcher::fetch_page(rpc::Endpoint source,
                                                      FetchPageRequest request) {
  auto call = state_.context.transport.call(source, request);
  Result<FetchPageReply> reply = co_await call.get_result(request.arrival_timeout + kPageTimeout);
  CIRRUS_CO_RETURN_IF_ERROR(reply);

  // The source may have chosen a version that this node has yet to apply.
  const Version version = reply->version;
  const bool is_applied = co_await state_.versions.wait_until_committed(version, kPageTimeout);
  if (!is_applied) {
    co_return make_error(ErrorCode::process_behind, "the page has version {}, above {}", version,
                         state_.versions.get_committed());
  }
  if (state_.versions.get_followed_history().is_lost(version)) {
    co_return make_error(ErrorCode::history_diverged, "the page has the lost version {}", version);
  }
  co_return reply;
}

// Returns the version from which the pages are readable.
Task<Result<Version>> ShardFetcher::install_batch(const Batch& batch) {
  Status status = co_await batch.last_job;
  CIRRUS_CO_RETURN_IF_ERROR(status);
  const KeyRange range{batch.pages.front().range.begin, batch.pages.back().range.end};
  // A salvage may have given the range other rows meanwhile.
  if (tracker_.try_release_range(range)) {
    status = co_await replace_rows(range, batch.slot);
    CIRRUS_CO_RETURN_IF_ERROR(status);
    const std::optional<Version> version = co_await install_pages(batch.pages);
    if (version.has_value()) co_return *version;
  }
  co_return make_error(ErrorCode::unavailable, "the move was cancelled");
}

// Makes the adjacent `pages` complete at the next version, and writes the mutations that followed
// each of them. Returns that version, or nothing if they are obsolete.
// Requires: the engine has their rows.
Task<std::optional<Version>> ShardFetcher::install_pages(std::span<const FetchedPage> pages) {
  FairSemaphore::Permit lock(applier_.get_writer_lock(), 0);
  co_await lock.wait_until_granted();
  const KeyRange range{pages.front().range.begin, pages.back().range.end};
  if (!tracker_.is_fetch_current(range)) {
    CIRRUS_PROBE("storage discards an obsolete page");
    co_return std::nullopt;
  }
  const Version version = state_.versions.get_applied() + 1;
  state_.rows.invalidate_range(range);
  state_.shards.modify(version).set_copy_state(range, CopyState::complete);
  tracker_.record_range_change(range, version);
  const MutationList later_mutations = tracker_.list_later_mutations(pages);
  co_await applier_.apply_mutations(later_mutations.get_encoded(), version);
  co_return version;
}

}  // namespace cirrus::storage
