#include "roles/storage/conversion/split_store.h"

#include <thread>

#include "base/probe.h"
#include "cluster/disk_space_table.h"
#include "roles/storage/conversion/row_copy.h"
#include "runtime/disk_space.h"

namespace cirrus::conversion {
namespace {

// The target refuses a batch above this size if less than this fraction of the reserve is free.
constexpr uint64_t kMaxUncheckedBatchBytes = 1 * kMebibyte;
constexpr uint64_t kReserveDivisor = 4;

uint64_t count_bytes(MutationSpan batch) {
  uint64_t byte_count = 0;
  for (const MutationView& mutation : batch)
    byte_count += sizeof(uint64_t) + mutation.key.size() + mutation.value.size();
  return byte_count;
}

// After a commit, disk_full would wrongly tell the caller that nothing is applied.
Status stop_if_disk_is_full(Status status) {
  if (!status.has_error(ErrorCode::disk_full)) return status;
  CIRRUS_PROBE("a half-converted engine stops between its two writes");
  return make_error(kEngineStopped, "the engine has stopped: {}", status.get_error().message);
}

Error defer_unverified_step(const Status& verification) {
  return make_error(kConversionDeferred, "the verification of the native files has failed: {}",
                    verification.get_error().to_string());
}

}  // namespace

SplitStore::SplitStore(FileSystem& file_system, EngineOptions options, EngineOpener open_target,
                       EnginePair engines, ConversionState state)
    : file_system_(file_system),
      options_(std::move(options)),
      open_target_(std::move(open_target)),
      engines_(std::make_shared<EnginePair>(std::move(engines))),
      state_(std::move(state)) {
  estimate_unconverted_bytes();
}

std::shared_ptr<const EnginePair> SplitStore::get_engines() const {
  const std::scoped_lock lock(engines_mutex_);
  return engines_;
}

// Returns once no read uses the previous pair.
void SplitStore::publish_engines(EnginePair engines) {
  std::shared_ptr<const EnginePair> pair = std::make_shared<EnginePair>(std::move(engines));
  {
    const std::scoped_lock lock(engines_mutex_);
    engines_.swap(pair);
    if (engines_->source == nullptr) retired_source_ = pair->source;
  }
  while (pair.use_count() > 1) std::this_thread::sleep_for(1ms);
}

Result<KeyRange> SplitStore::find_readable_part(const EnginePair& engines, KeyRange range,
                                                bool is_reverse, ReadMode mode) {
  if (engines.source == nullptr) return range;
  return pending_batch_.find_readable_part(*engines.source, std::move(range), is_reverse, mode);
}

// The outcome of a failed write is unknown, so the two engines may differ by it.
Status SplitStore::finish_change(Status status) {
  if (status.is_ok()) {
    is_confirmed_ = true;
  } else if (!status.has_error(ErrorCode::disk_full) &&
             !status.has_error(ErrorCode::invalid_argument)) {
    failure_ = status;
  }
  return status;
}

Status SplitStore::write_batch(MutationSpan batch) {
  const std::scoped_lock lock(write_mutex_);
  CIRRUS_RETURN_IF_ERROR(failure_);
  const EnginePair engines = *get_engines();
  if (engines.source == nullptr) return finish_change(engines.target->write(batch));
  if (engines.target == nullptr) {
    CIRRUS_RETURN_IF_ERROR(finish_change(engines.source->write(batch)));
  } else {
    Result<EnginePair::SplitBatch> split = engines.split_batch(batch);
    CIRRUS_RETURN_IF_ERROR(split);
    CIRRUS_RETURN_IF_ERROR(finish_change(split->target_part.empty()
                                             ? engines.source->write(split->source_part)
                                             : write_both_engines(engines, *std::move(split))));
  }
  estimate_unconverted_bytes();
  return {};
}

Status SplitStore::write_both_engines(const EnginePair& engines, EnginePair::SplitBatch batch) {
  CIRRUS_PROBE("a batch changes both engines of a half-converted copy");
  CIRRUS_RETURN_IF_ERROR(check_batch_space(batch));
  const Result<uint64_t> checksum =
      write_batch_file(file_system_, options_.directory, batch.target_part);
  Status status = checksum.to_status();
  ConversionState state = state_;
  pending_batch_.begin_batch(++state.batch_number, batch.target_part);
  if (status.is_ok()) {
    state.batch_checksum = *checksum;
    status = write_with_state(*engines.source, std::move(batch.source_part), state);
  }
  if (status.is_ok()) {
    state_ = state;
    status = stop_if_disk_is_full(
        write_with_state(*engines.target, batch.target_part, {state.batch_number}));
  }
  const bool are_engines_consistent = status.is_ok() || status.has_error(ErrorCode::disk_full);
  pending_batch_.end_batch(are_engines_consistent ? Status() : status);
  // A file that remains only takes space until the next batch.
  if (are_engines_consistent)
    static_cast<void>(remove_batch_file(file_system_, options_.directory));
  return status;
}

// A lack of space before the commit lets the node serve reads, and one after it does not.
Status SplitStore::check_batch_space(const EnginePair::SplitBatch& batch) const {
  const uint64_t target_bytes = count_bytes(batch.target_part);
  const Result<DiskSpace> space = file_system_.get_space();
  if (!space.is_ok() || target_bytes < kMaxUncheckedBatchBytes / 2) return {};
  const uint64_t required_bytes = compute_disk_reserve(space->total_bytes) / kReserveDivisor +
                                  3 * target_bytes + count_bytes(batch.source_part);
  if (space->available_bytes >= required_bytes) return {};
  return make_error(ErrorCode::disk_full, "only {} bytes are free for a batch that needs {} in {}",
                    space->available_bytes, required_bytes, options_.directory);
}

Status SplitStore::create_checkpoint(const std::string& directory) {
  std::unique_lock lock(write_mutex_);
  CIRRUS_RETURN_IF_ERROR(failure_);
  const std::vector<std::shared_ptr<Engine>> engines = get_engines()->list_engines();
  CIRRUS_RETURN_IF_ERROR(engines.front()->create_checkpoint(directory));
  if (engines.size() == 1) return {};
  CIRRUS_PROBE("a half-converted copy has a checkpoint");
  Status status = add_target_checkpoint(file_system_, *engines.back(), directory);
  if (!status.is_ok()) static_cast<void>(file_system_.remove_recursively(directory));
  return status;
}

void SplitStore::begin_load() {
  const std::scoped_lock lock(load_mutex_);
  ++load_count_;
}

void SplitStore::end_load() {
  const std::scoped_lock lock(load_mutex_);
  CIRRUS_ASSERT(load_count_ > 0);
  --load_count_;
}

Status SplitStore::commit_load(std::span<RangeLoader* const> loaders) {
  const std::scoped_lock lock(write_mutex_);
  CIRRUS_RETURN_IF_ERROR(failure_);
  for (RangeLoader* loader : loaders) {
    const Status status = loader->commit();
    CIRRUS_RETURN_IF_ERROR(
        finish_change(loader == loaders.front() ? status : stop_if_disk_is_full(status)));
  }
  return {};
}

Result<bool> SplitStore::remove_source_file() {
  std::unique_lock lock(engines_mutex_);
  // A compaction, a verification or an earlier read may still use the source.
  if (engines_->source != nullptr || retired_source_.use_count() > 1) return false;
  std::shared_ptr<Engine> source = std::move(retired_source_);
  lock.unlock();
  source.reset();
  return remover_.remove_next_file();
}

void SplitStore::estimate_unconverted_bytes() {
  const EnginePair engines = *get_engines();
  if (engines.source == nullptr) return;
  unconverted_bytes_ = engines.source->estimate_bytes({engines.boundary, Bytes(kStateKey)});
}

std::optional<uint64_t> SplitStore::get_unconverted_bytes() const {
  if (get_engines()->source == nullptr) return std::nullopt;
  return unconverted_bytes_;
}

Result<uint64_t> SplitStore::run_conversion_step(uint64_t max_bytes) {
  if (get_engines()->source == nullptr) return 0;
  if (!is_confirmed_) return make_error(kConversionDeferred, "the node has yet to write a batch");
  if (!growth_limit_.admit_step(count_table_bytes(file_system_, options_.directory)))
    return make_error(kConversionDeferred, "RocksDB has yet to free the space of converted rows");

  const std::scoped_lock load_lock(load_mutex_);
  if (load_count_ > 0) return make_error(kConversionDeferred, "the node receives a shard");
  const std::scoped_lock write_lock(write_mutex_);
  CIRRUS_RETURN_IF_ERROR(failure_);
  Result<uint64_t> byte_count = convert_next_rows(max_bytes);
  if (byte_count.has_error(ErrorCode::disk_full))
    return Error{kConversionDeferred, byte_count.get_error().message};
  if (!byte_count.has_error(kConversionDeferred))
    CIRRUS_RETURN_IF_ERROR(finish_change(byte_count.to_status()));
  return byte_count;
}

// The conversion and its temporary growth stay outside the margin in which the distributor
// restricts tenants. That margin begins two compactions before the last usable space.
Status SplitStore::check_conversion_space() const {
  const Result<DiskSpace> space = file_system_.get_space();
  if (!space.is_ok()) return Error{kConversionDeferred, space.get_error().message};
  const uint64_t file_bytes = count_table_bytes(file_system_, options_.directory);
  const uint64_t batch_bytes = options_.write_buffer_bytes;
  const uint64_t required_bytes = compute_disk_reserve(space->total_bytes) +
                                  compute_disk_margin(space->total_bytes) +
                                  2 * std::min(file_bytes, kCompactionBatchCount * batch_bytes) +
                                  std::min(file_bytes, batch_bytes);
  if (space->available_bytes >= required_bytes) return {};
  return make_error(ErrorCode::disk_full, "the conversion needs {} MiB of free disk space",
                    required_bytes / kMebibyte + 1);
}

// The state of the source is the commit point, so a crash before it leaves a target without effect.
Status SplitStore::start_conversion() {
  CIRRUS_RETURN_IF_ERROR(prepare_target_files(file_system_, options_.directory));
  EngineOptions options = options_;
  options.create_if_missing = true;
  options.pending_load_bytes = unconverted_bytes_;
  const Result<std::shared_ptr<Engine>> target = open_target_(file_system_, options);
  CIRRUS_RETURN_IF_ERROR(target);
  const std::shared_ptr<Engine> source = get_engines()->source;
  CIRRUS_RETURN_IF_ERROR(write_with_state(**target, {}, state_));
  if (const Status status = (*target)->verify(); !status.is_ok())
    return defer_unverified_step(status);
  CIRRUS_RETURN_IF_ERROR(write_with_state(*source, {}, state_));
  remove_start_marker(file_system_, options_.directory);
  publish_engines({source, *target, state_.boundary});
  may_have_uncommitted_rows_ = false;
  return {};
}

Result<uint64_t> SplitStore::convert_next_rows(uint64_t max_bytes) {
  CIRRUS_RETURN_IF_ERROR(check_conversion_space());
  if (get_engines()->target == nullptr) CIRRUS_RETURN_IF_ERROR(start_conversion());
  const EnginePair engines = *get_engines();
  const KeyRange range{engines.boundary, Bytes(kStateKey)};
  if (std::exchange(may_have_uncommitted_rows_, true)) {
    const MutationView clear{MutationType::clear_range, range.begin, range.end};
    CIRRUS_RETURN_IF_ERROR(engines.target->write({&clear, 1}));
  }
  const Result<CopiedRows> rows = copy_rows(*engines.source, *engines.target, range, max_bytes);
  CIRRUS_RETURN_IF_ERROR(rows);
  if (const Status status = verify_copied_rows(*engines.target, *rows); !status.is_ok()) {
    // The source still has the rows, and the scrubber must not take the bad copy for damage.
    CIRRUS_PROBE("the verification of converted rows fails");
    const MutationView clear{MutationType::clear_range, range.begin, range.end};
    CIRRUS_RETURN_IF_ERROR(engines.target->write({&clear, 1}));
    return defer_unverified_step(status);
  }
  CIRRUS_RETURN_IF_ERROR(rows->range.end == kStateKey ? complete_conversion()
                                                      : move_boundary(rows->range.end));
  may_have_uncommitted_rows_ = false;
  estimate_unconverted_bytes();
  return rows->byte_count;
}

// Both engines have the rows between the two boundaries, so reads may switch before the commit.
Status SplitStore::move_boundary(Bytes boundary) {
  const EnginePair previous = *get_engines();
  ConversionState state = state_;
  state.boundary = std::move(boundary);
  publish_engines({previous.source, previous.target, state.boundary});
  const Status status = write_with_state(*previous.source, {}, state);
  if (status.has_error(ErrorCode::disk_full)) publish_engines(previous);
  CIRRUS_RETURN_IF_ERROR(status);
  state_ = state;
  // After a range clear, one compaction might rewrite all remaining rows.
  return previous.source->drop_files_below(state.boundary);
}

// A target without a state is complete.
Status SplitStore::complete_conversion() {
  const EnginePair engines = *get_engines();
  const MutationView clear{MutationType::clear, kStateKey, {}};
  CIRRUS_RETURN_IF_ERROR(engines.target->write({&clear, 1}));
  CIRRUS_PROBE("a copy completes its conversion");
  publish_engines({nullptr, engines.target, Bytes(kStateKey)});
  engines.source->stop_compaction();
  return {};
}

}  // namespace cirrus::conversion
