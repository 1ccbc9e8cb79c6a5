#include "restore/tenant_writer.h"

#include "base/probe.h"
#include "protocol/stored_value.h"
#include "restore/backup_client.h"
#include "restore/batch_markers.h"

namespace cirrus::restore {
namespace {

constexpr Duration kBackupPollInterval = 250ms;
// A page of a backup slightly exceeds the size of a transaction, and should not become two.
constexpr size_t kRowBatchFactor = 2;

UnixTime shift_deadline(UnixTime deadline, Duration shift) {
  if (deadline == kNoDeadline) return deadline;
  const UnixTime max_deadline = UnixTime::max() - std::max<Duration>(shift, 0s);
  return std::max<UnixTime>(std::min(deadline, max_deadline) + shift, 1ns);
}

bool has_deadline(const MutationView& mutation) {
  return mutation.type == MutationType::set && mutation.key < kUserKeyEnd &&
         StoredValue::decode(mutation.value).deadline != kNoDeadline;
}

}  // namespace

Task<Status> add_mutations(Transaction& transaction, const MutationList& mutations,
                           Duration deadline_shift) {
  transaction.get_options().is_read_your_writes = false;
  for (const auto& [type, key, value] : mutations) {
    if (key == kMetadataVersionKey && type != MutationType::clear_range) {
      // A new value invalidates what applications have cached under the tenant's name.
      transaction.apply_atomic(MutationType::set_versionstamped_value, key,
                               Bytes(kVersionstampBytes + sizeof(uint32_t), '\0'));
    } else if (key >= kUserKeyEnd) {
      // Among the reserved keys are the markers of earlier restores, and the rows of feeds. A
      // subscriber may have seen later changes than the restored ones, so each feed starts again.
      continue;
    } else if (type == MutationType::set) {
      const StoredValue stored = StoredValue::decode(value);
      transaction.set_expiry({.deadline = shift_deadline(stored.deadline, deadline_shift)});
      transaction.set(key, stored.value);
    } else if (type == MutationType::clear) {
      transaction.clear(key);
    } else if (type == MutationType::clear_range) {
      transaction.clear_range(key, std::min(value, kUserKeyEnd));
    } else {
      transaction.apply_atomic(type, key, value);
    }
  }
  co_return Status();
}

TenantWriter::TenantWriter(Database& database, std::map<TenantId, Tenant> destinations,
                           Bytes fingerprint, Duration deadline_shift,
                           const RestoreOptions& options, RestoreProgress& progress)
    : database_(database),
      destinations_(std::move(destinations)),
      fingerprint_(std::move(fingerprint)),
      deadline_shift_(deadline_shift),
      options_(options),
      progress_(progress),
      buffer_(options.mutation_buffer_bytes, options.transaction_bytes),
      window_(options.max_in_flight_bytes),
      backlog_(options.backup_backlog_bytes),
      monitor_(database.get_runtime().get_scheduler()),
      commits_(database.get_runtime().get_scheduler()) {
  monitor_.spawn(monitor_backup());
}

Task<> TenantWriter::monitor_backup() {
  BackupClient client(database_);
  while (true) {
    co_await sleep_for(kBackupPollInterval);
    const uint64_t written_bytes = progress_.written_bytes;
    const Result<BackupStatus> cluster = co_await client.get_status();
    // After a permanent error, the commits must run to report it.
    backlog_.record_status(cluster.is_ok() ? *cluster : BackupStatus(), written_bytes,
                           database_.get_runtime().get_time());
    if (backlog_.is_excessive()) CIRRUS_PROBE("a restore waits for the running backup");
    limits_changed_.notify_all();
  }
}

Task<Status> TenantWriter::write_rows(TenantId tenant, KeyValueList rows) {
  const size_t max_batch_bytes = kRowBatchFactor * options_.transaction_bytes;
  WriteBatch batch{tenant};
  // A mutation has one byte more than its row.
  batch.mutations.reserve_bytes(std::min(rows.get_byte_size() + rows.size(), max_batch_bytes));
  for (const auto& [key, value] : rows) {
    batch.mutations.push_back({MutationType::set, key, value});
    if (batch.mutations.get_byte_size() >= max_batch_bytes) {
      co_await start_batch(std::exchange(batch, {tenant}));
    }
  }
  if (!batch.mutations.empty()) co_await start_batch(std::move(batch));
  co_return status_;
}

Task<Status> TenantWriter::write_mutations(TenantId tenant, MutationList mutations) {
  for (const MutationView& mutation : mutations) {
    buffer_.add_mutation(tenant, mutation);
    if (buffer_.is_full()) co_await flush_buffer();
  }
  co_return status_;
}

Task<Status> TenantWriter::finish_writes() {
  co_await flush_buffer();
  co_await commits_.join();
  co_return status_;
}

Task<> TenantWriter::flush_buffer() {
  MutationBuffer::Batches batches = buffer_.take_batches();
  co_await commits_.join();
  for (WriteBatch& batch : batches.range_clears) co_await start_batch(std::move(batch));
  co_await commits_.join();
  for (WriteBatch& batch : batches.key_batches) co_await start_batch(std::move(batch));
}

Task<> TenantWriter::start_batch(WriteBatch batch) {
  while (status_.is_ok() && (!window_.has_room() || backlog_.is_excessive()))
    co_await limits_changed_.wait();
  if (!status_.is_ok()) co_return;
  window_.record_start(batch.mutations.get_byte_size());
  commits_.spawn(commit_batch(std::move(batch), batch_count_++));
}

Task<Result<bool>> TenantWriter::add_batch(Transaction& transaction, const WriteBatch& batch,
                                           uint64_t batch_index) {
  Result<bool> is_claimed = true;
  if (!fingerprint_.empty())
    is_claimed = co_await claim_batch(transaction, fingerprint_, batch_index);
  CIRRUS_CO_RETURN_IF_ERROR(is_claimed);
  // Here it shares the cache misses with the copy into the transaction.
  for (const MutationView& mutation : batch.mutations)
    progress_.has_deadlines |= has_deadline(mutation);
  if (!*is_claimed) co_return false;
  const Status status = co_await add_mutations(transaction, batch.mutations, deadline_shift_);
  CIRRUS_CO_RETURN_IF_ERROR(status);
  co_return true;
}

Task<> TenantWriter::commit_batch(WriteBatch batch, uint64_t batch_index) {
  const size_t byte_count = batch.mutations.get_byte_size();
  const Instant start_time = database_.get_runtime().get_time();
  size_t attempt_count = 0;
  const Result<bool> is_written = co_await run_transaction(
      database_, destinations_.at(batch.tenant), [&](Transaction& transaction) {
        ++attempt_count;
        return add_batch(transaction, batch, batch_index);
      });
  if (is_written.is_ok() && *is_written) {
    progress_.written_bytes += byte_count;
    window_.record_commit(byte_count, database_.get_runtime().get_time() - start_time,
                          attempt_count > 1);
  } else if (is_written.is_ok()) {
    progress_.skipped_bytes += byte_count;
  } else if (status_.is_ok()) {
    status_ = is_written.has_error(ErrorCode::tenant_not_found) ? make_expired_lease_error()
                                                                : is_written.get_error();
  }
  window_.record_end(byte_count);
  limits_changed_.notify_all();
}

}  // namespace cirrus::restore
