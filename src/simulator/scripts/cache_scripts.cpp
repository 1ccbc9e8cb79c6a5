#include "roles/storage/storage_options.h"
#include "runtime/disk_space.h"
#include "simulator/scripts/fault_script.h"

namespace cirrus::simulator {
namespace {

void restart_storage_nodes(FaultContext& context) {
  for (Process* node : context.find_roles(RoleKind::storage)) node->restart();
}

// Each row's value begins with the number of the round that wrote it.
struct RewrittenRows {
  static constexpr size_t kRowCount = 48;
  static constexpr size_t kRowsPerRound = 8;

  static size_t get_first_index(uint64_t round) { return round * kRowsPerRound % kRowCount; }

  std::array<uint64_t, kRowCount> acknowledged_rounds{};
  uint64_t started_round = 0;
};

Task<Result<Bytes>> read_row(Transaction& transaction, size_t index, bool should_scan) {
  const Bytes key = ScriptClient::make_row_key(index);
  if (should_scan) {
    const Result<RangeResult> result = co_await transaction.get_range({key, key + "~"});
    CIRRUS_CO_RETURN_IF_ERROR(result);
    co_return result->rows.empty() ? Bytes() : Bytes(result->rows.begin()->value);
  }
  const Result<std::optional<Bytes>> value = co_await transaction.get(key);
  CIRRUS_CO_RETURN_IF_ERROR(value);
  co_return value->value_or("");
}

// A point read soon leaves its load to the next one. A scan waits for its own, of a row that is
// about to change.
Task<> check_rewritten_rows(Database& database, const RewrittenRows& rows, bool should_scan,
                            Violations& violations) {
  Random& random = database.get_runtime().get_random();
  while (true) {
    co_await sleep_for(10ms);
    const size_t index = should_scan ? RewrittenRows::get_first_index(rows.started_round + 1) +
                                           random.draw_below(RewrittenRows::kRowsPerRound)
                                     : random.draw_below(RewrittenRows::kRowCount);
    const uint64_t min_round = rows.acknowledged_rounds.at(index);
    Transaction transaction(database);
    transaction.get_options().timeout = should_scan ? 2s : 40ms;
    const Result<Version> read_version = co_await transaction.get_read_version();
    if (!read_version.is_ok()) continue;
    const uint64_t max_round = rows.started_round;
    const Result<Bytes> value = co_await read_row(transaction, index, should_scan);
    if (!value.is_ok()) continue;
    const uint64_t round = decode_big_endian(*value);
    if (min_round <= round && round <= max_round) continue;
    violations.add("wrong read: row {} is of round {} at read version {}; expected {} to {}", index,
                   round, *read_version, min_round, max_round);
  }
}

// Reads wait for the disk while large writes shrink the read window, and overwrite and evict rows.
bool delay_cold_reads(FaultContext& context, Violations& violations) {
  constexpr Duration kDuration = 4s;
  constexpr int kReaderCount = 8;
  if (context.budget.has_damage()) return false;
  RewrittenRows rows;
  ScriptClient client(context, "rewriter", {});
  restart_storage_nodes(context);
  const Duration max_delay = context.random.draw_duration(100ms, 500ms);
  for (Process* node : context.find_roles(RoleKind::storage)) {
    node->get_device().read_delay = {0.8, max_delay};
    context.end_fault_after(kScriptTimeout, [node] { node->get_device().read_delay = {}; });
  }
  for (int count = 0; count < kReaderCount; ++count) {
    client.get_process().spawn(
        check_rewritten_rows(client.get_database(), rows, count % 2 == 0, violations));
  }
  const Bytes padding = context.random.draw_bytes(6 * kKibibyte);
  const auto write_round = [&]() -> Status {
    const uint64_t round = ++rows.started_round;
    const size_t first_index = RewrittenRows::get_first_index(round);
    constexpr size_t kCount = RewrittenRows::kRowsPerRound;
    CIRRUS_RETURN_IF_ERROR(
        client.write_rows(first_index, kCount, encode_big_endian(round) + padding));
    std::ranges::fill(std::span(rows.acknowledged_rounds).subspan(first_index, kCount), round);
    return Status();
  };
  // Backpressure may refuse a write for as long as the disks are slow, but no longer.
  Status status;
  Duration write_start_time{};
  for (const Duration end_time = context.world.get_time() + kDuration;
       context.world.get_time() < end_time && status.is_ok(); context.world.run_for(50ms)) {
    write_start_time = context.world.get_time();
    status = write_round();
  }
  // The lookup of an outcome is a read, so it may also be delayed beyond the retention.
  const double write_seconds = to_seconds(context.world.get_time() - write_start_time);
  const Version retention = context.cluster.get_options().limits.outcome_retention;
  const bool has_outlasted_retention =
      status.has_error(ErrorCode::commit_unknown_result_fatal) &&
      write_seconds * kVersionsPerSecond >= static_cast<double>(retention);
  if (!status.has_error(ErrorCode::timed_out) && !has_outlasted_retention) {
    violations.add_if_error("a write", status);
  }
  context.end_all_faults();
  violations.add_if_error("a write after the slow reads", write_round());
  return true;
}

Task<Status> clear_rows(Transaction& transaction, std::vector<KeyRange> ranges) {
  for (const KeyRange& range : ranges) transaction.clear_range(range.begin, range.end);
  co_return Status();
}

// The point read brings the first block into the engine's cache, and not the one after the range.
Task<Result<size_t>> count_rows(Transaction& transaction, KeyRange range) {
  const Result<std::optional<Bytes>> first_value = co_await transaction.get(range.begin);
  CIRRUS_CO_RETURN_IF_ERROR(first_value);
  const Result<RangeResult> result = co_await transaction.get_range(range);
  CIRRUS_CO_RETURN_IF_ERROR(result);
  co_return result->rows.size();
}

// Scans across cleared ranges that have reached the engine, while its cache is cold.
bool scan_across_clears(FaultContext& context, Violations& violations) {
  constexpr size_t kRowCount = 1200;
  constexpr size_t kPeriod = 200;
  constexpr size_t kMargin = 3;
  if (context.budget.has_damage()) return false;
  ScriptClient client(context, "scanner", {});
  const auto persist_and_restart = [&] {
    context.world.run_for(1500ms);
    restart_storage_nodes(context);
    violations.add_if_error("a restart",
                            context.cluster.wait_until_fully_replicated(kScriptTimeout));
  };
  const auto list_ranges = [](size_t margin) {
    std::vector<KeyRange> ranges;
    for (size_t index = kMargin; index < kRowCount; index += kPeriod) {
      ranges.push_back({ScriptClient::make_row_key(index - margin),
                        ScriptClient::make_row_key(index + kPeriod / 2 + margin)});
    }
    return ranges;
  };
  violations.add_if_error("a write",
                          client.write_rows(0, kRowCount, context.random.draw_bytes(200)));
  persist_and_restart();
  violations.add_if_error("a clear", client.run_with_retries([&](Transaction& transaction) {
    return clear_rows(transaction, list_ranges(0));
  }));
  persist_and_restart();
  for (const KeyRange& range : list_ranges(kMargin)) {
    const Result<size_t> row_count = client.run_with_retries(
        [&](Transaction& transaction) { return count_rows(transaction, range); });
    violations.add_if_error("a scan", row_count.to_status());
    if (row_count.is_ok() && *row_count != 2 * kMargin) {
      violations.add("a scan of {} returns {} rows; expected {}", range.to_string(), *row_count,
                     2 * kMargin);
    }
  }
  return true;
}

bool has_little_memory(const ClusterOptions& options) {
  return options.roles.storage->memory_bytes <= 256 * kKibibyte;
}

bool has_production_engine(const ClusterOptions& options) {
  return options.engine != EngineKind::model && has_short_read_window(options);
}

// A node pauses its stream under memory pressure, which then ends. Its disk is full meanwhile, so
// that no persisted batch wakes the stream.
bool end_memory_pressure(FaultContext& context, Violations& violations) {
  ScriptClient client(context, "writer", {});
  const Result<ProcessList> replicas = client.find_replicas();
  if (!replicas.is_ok() || !is_storage_only(context, *replicas->front())) return false;
  Process& node = *replicas->front();
  const NodeId id = get_node_ids(context, {&node}).at(0);
  const auto inspect_progress = [&] {
    context.snapshot = context.cluster.inspect();
    return context.snapshot.reports[id].storage.value_or(StorageProgress{});
  };
  const size_t memory_bytes = context.cluster.get_options().roles.storage->memory_bytes;
  static_cast<void>(client.write_rows(0, memory_bytes / 8 / kKibibyte, Bytes(kKibibyte, 'v')));
  DiskDevice& device = node.get_device();
  device.image.remove(kBallastFileName);
  device.capacity_bytes = device.image.get_used_bytes();
  context.end_fault_after(kScriptTimeout,
                          [&device] { device.capacity_bytes = DiskDevice::kDefaultCapacityBytes; });
  node.set_resident_bytes(memory_bytes);
  context.world.run_for(700ms);

  const StorageProgress paused = inspect_progress();
  const GenerationId generation = get_generation_id(context);
  node.set_resident_bytes(0);
  // The node has room for more under its full budget.
  const bool must_resume = paused.has_complete_copy && paused.unpersisted_bytes < memory_bytes / 2;
  context.world.run_for(1s);
  const StorageProgress resumed = inspect_progress();
  const auto is_ahead = [&](const auto& entry) {
    return entry.second.storage.value_or(StorageProgress{}).applied_version >
           paused.applied_version + kVersionsPerSecond;
  };
  if (must_resume && resumed.applied_version == paused.applied_version &&
      get_generation_id(context) == generation &&
      std::ranges::any_of(context.snapshot.reports, is_ahead)) {
    violations.add("liveness: {} does not resume its stream after memory pressure",
                   node.get_name());
  }
  return true;
}

bool has_small_batches(const ClusterOptions& options) {
  return options.roles.storage->memory_bytes <= kMebibyte && has_short_read_window(options);
}

Task<Status> clear_rows(Transaction& transaction, size_t row_count, bool has_point_clears) {
  if (has_point_clears) {
    for (size_t index = 0; index < row_count; ++index)
      transaction.clear(ScriptClient::make_row_key(index));
  } else {
    transaction.clear_range(ScriptClient::make_row_key(0), ScriptClient::make_row_key(row_count));
  }
  transaction.set(ScriptClient::make_row_key(0), "new");
  co_return Status();
}

// A user quota blocks the batch of a member, and a clear of older rows follows that batch.
bool clear_behind_blocked_batch(FaultContext& context, Violations& violations) {
  ScriptClient client(context, "writer", {});
  const Result<ProcessList> replicas = client.find_replicas();
  if (!replicas.is_ok() || !is_storage_only(context, *replicas->front())) return false;
  const size_t row_count =
      context.cluster.get_options().roles.storage->memory_bytes / 8 / kKibibyte;
  const Bytes value = context.random.draw_bytes(kKibibyte);
  if (!client.write_rows(0, row_count, value).is_ok()) return true;
  context.world.run_for(4s);
  DiskDevice& device = replicas->front()->get_device();
  device.image.remove(kBallastFileName);
  device.is_capacity_hidden = true;
  device.capacity_bytes = device.image.get_used_bytes() + row_count * kKibibyte / 4;
  context.end_fault_after(8s, [&device] {
    device.capacity_bytes = DiskDevice::kDefaultCapacityBytes;
    device.is_capacity_hidden = false;
  });
  static_cast<void>(client.write_rows(row_count, row_count / 2, value));
  const bool has_point_clears = context.random.draw_boolean();
  const Status status = client.run_with_retries([=](Transaction& transaction) {
    return clear_rows(transaction, row_count, has_point_clears);
  });
  context.world.run_for(8s);
  const auto rows = client.run_with_retries([row_count](Transaction& transaction) {
    return transaction.get_range(
        {ScriptClient::make_row_key(0), ScriptClient::make_row_key(row_count)});
  });
  if (status.is_ok() && rows.is_ok() && rows->rows.size() != 1)
    violations.add("{} rows remain after a clear and one write; expected 1", rows->rows.size());
  return true;
}

// Reads the last of `row_count` rows between a clear of all rows and a write of that one.
Task<Result<std::optional<Bytes>>> read_between_clear_and_write(Database& database,
                                                                size_t row_count) {
  const Bytes key = ScriptClient::make_row_key(row_count - 1);
  Transaction clear(database);
  clear.clear_range(ScriptClient::make_row_key(0), ScriptClient::make_row_key(row_count));
  const Status cleared = co_await clear.commit();
  CIRRUS_CO_RETURN_IF_ERROR(cleared);
  Transaction read(database);
  const Result<Version> version = co_await read.get_read_version();
  CIRRUS_CO_RETURN_IF_ERROR(version);
  Transaction write(database);
  write.set(key, "new");
  const Status written = co_await write.commit();
  CIRRUS_CO_RETURN_IF_ERROR(written);
  co_return co_await read.get(key);
}

// The replicas pause, so they meet a write in the same batch as a wide clear.
bool write_behind_wide_clear(FaultContext& context, Violations& violations) {
  constexpr size_t kRowCount = 600;
  ScriptClient client(context, "writer", {});
  const Result<ProcessList> replicas = client.find_replicas();
  if (!replicas.is_ok() || !client.write_rows(0, kRowCount, "old").is_ok()) return true;
  context.world.run_for(200ms);
  for (Process* node : *replicas) {
    node->pause();
    context.end_fault_after(150ms, [node] { node->resume(); });
  }
  const auto value = context.world.try_run(
      client.get_process(), read_between_clear_and_write(client.get_database(), kRowCount),
      kTransactionTimeout);
  if (value.has_value() && value->is_ok() && (*value)->has_value()) {
    violations.add("a read after a wide clear returns \"{}\"; expected no value", ***value);
  }
  return true;
}

constexpr size_t kAppendedRowCount = 24;

// Appends `suffix` to each row. The operations on `busy_index` change nothing, but outweigh a
// value.
Task<Status> append_to_rows(Transaction& transaction, Bytes suffix, size_t busy_index) {
  for (size_t index = 0; index < kAppendedRowCount; ++index) {
    const Bytes key = ScriptClient::make_row_key(index);
    transaction.apply_atomic(MutationType::append_if_fits, key, suffix);
    if (index != busy_index) continue;
    for (int count = 0; count < 800; ++count) {
      transaction.apply_atomic(MutationType::compare_and_clear, key, "");
    }
  }
  co_return Status();
}

// Appends to rows that are not in memory, and reads some of them while batches persist the
// operands.
bool append_to_cold_rows(FaultContext& context, Violations& violations) {
  constexpr int kRoundCount = 20;
  if (context.budget.has_damage()) return false;
  Random& random = context.random;
  ScriptClient client(context, "appender", {});
  Bytes expected = random.draw_bytes(random.draw_between(1, 400));
  if (!client.write_rows(0, kAppendedRowCount, expected).is_ok()) return true;
  context.world.run_for(1500ms);
  for (int round = 0; round < kRoundCount; ++round) {
    if (round % (kRoundCount / 2) == 0) restart_storage_nodes(context);
    const Bytes suffix = random.draw_bytes(2);
    const size_t busy_index = random.draw_below(8 * kAppendedRowCount);
    const Status appended = client.run_with_retries(
        [&](Transaction& transaction) { return append_to_rows(transaction, suffix, busy_index); });
    if (!appended.is_ok()) return true;
    expected += suffix;
    context.world.run_for(random.draw_duration(0ms, 400ms));

    const size_t index = random.draw_below(kAppendedRowCount);
    const Result<Bytes> value = client.run_with_retries(
        [&](Transaction& transaction) { return read_row(transaction, index, round % 2 == 0); });
    if (!value.is_ok() || *value == expected) continue;
    violations.add("wrong read: row {} has {} bytes after {} appends; expected {} bytes", index,
                   value->size(), round + 1, expected.size());
  }
  return true;
}

bool has_small_slices(const ClusterOptions& options) {
  return has_storage_only_nodes(options) && options.roles.storage->slice_row_count <= 2;
}

bool has_moderate_memory(const ClusterOptions& options) {
  const size_t memory_bytes = options.roles.storage->memory_bytes;
  return has_storage_only_nodes(options) && memory_bytes >= 512 * kKibibyte &&
         memory_bytes <= kMebibyte;
}

constexpr auto kScripts = std::to_array<FaultScript>({
    {"clear_behind_blocked_batch", clear_behind_blocked_batch, has_small_batches},
    {"write_behind_wide_clear", write_behind_wide_clear, has_small_slices},
    {"cold_appends", append_to_cold_rows, has_short_read_window},
    {"memory_pressure", end_memory_pressure, has_moderate_memory, true},
    {"delayed_cold_reads", delay_cold_reads, has_little_memory},
    {"scan_across_clears", scan_across_clears, has_production_engine},
});

}  // namespace

std::span<const FaultScript> get_cache_scripts() { return kScripts; }

}  // namespace cirrus::simulator
