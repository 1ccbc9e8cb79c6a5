#include "client/c_api/transaction_handle.h"

#include "client/c_api/option_values.h"
#include "client/c_api/queue_keys.h"

using namespace cirrus;
using namespace cirrus::c_api;

namespace {

Task<Result<std::optional<Bytes>>> read_absent_key() { co_return std::nullopt; }

}  // namespace

void FDB_transaction::record_reset() {
  committed_version_ = kNoVersion;
  local_commit_deadline_ = Instant::min();
  is_modified_ = false;
  is_commit_requested_ = false;
}

bool FDB_transaction::claim_local_commit() {
  if (is_modified_.exchange(true) || has_operations() || pending_option_count_ > 0) return false;
  const Instant deadline = local_commit_deadline_;
  return deadline == Instant::max() || std::chrono::steady_clock::now() < deadline;
}

void FDB_transaction::finish_operation() {
  local_commit_deadline_.store(transaction_->find_local_commit_deadline().value_or(Instant::min()),
                               std::memory_order_relaxed);
}

void FDB_transaction::open(DatabaseHandle& database, Tenant tenant, Instant start_time) {
  database_ = &database;
  start_time_ = start_time;
  transaction_.emplace(*database.database, std::move(tenant));
  transaction_->set_timeout(transaction_->get_options().timeout, start_time);
  add_snapshot_disable_count(database.snapshot_read_your_writes_disable_count);
}

void FDB_transaction::destroy() {
  transaction_->cancel();
  Handle::destroy();
}

void FDB_transaction::reset(Instant start_time) {
  start_time_ = start_time;
  transaction_->reset();
  transaction_->set_timeout(transaction_->get_options().timeout, start_time);
  begin_attempt();
}

void FDB_transaction::begin_attempt() {
  attempt_ = {};
  set_may_hold_claims(false);
  committed_version_.store(kNoVersion, std::memory_order_relaxed);
  add_snapshot_disable_count(database_->snapshot_read_your_writes_disable_count);
}

void FDB_transaction::add_snapshot_disable_count(int increment) {
  attempt_.snapshot_read_your_writes_disable_count += increment;
  transaction_->get_options().is_snapshot_read_your_writes =
      attempt_.snapshot_read_your_writes_disable_count <= 0;
}

void FDB_transaction::set_option(FDBTransactionOption option, BytesView value) {
  apply_option(option, value);
  finish_operation();
  --pending_option_count_;
}

void FDB_transaction::apply_option(FDBTransactionOption option, BytesView value) {
  switch (option) {
    case FDB_TR_OPTION_NEXT_WRITE_NO_WRITE_CONFLICT_RANGE:
      return transaction_->skip_next_write_conflict();
    case FDB_TR_OPTION_SPECIAL_KEY_SPACE_ENABLE_WRITES:
      return attempt_.special_keys.enable_writes();
    case FDB_TR_OPTION_REPORT_CONFLICTING_KEYS:
      attempt_.reports_conflicting_keys = true;
      return;
    case FDB_TR_OPTION_SNAPSHOT_RYW_DISABLE:
      return add_snapshot_disable_count(1);
    case FDB_TR_OPTION_SNAPSHOT_RYW_ENABLE:
      return add_snapshot_disable_count(-1);
    case FDB_TR_OPTION_ACCESS_SYSTEM_KEYS:
    case FDB_TR_OPTION_READ_SYSTEM_KEYS:
      attempt_.can_read_system_keys = true;
      return transaction_->enable_system_key_reads();
    case FDB_TR_OPTION_READ_YOUR_WRITES_DISABLE:
      if (!attempt_.has_reads && !attempt_.has_writes) break;
      return transaction_->fail_attempt({ErrorCode::client_invalid_operation, {}});
    default:
      break;
  }
  TransactionOptions options = transaction_->get_options();
  const Status status = apply_transaction_option(option, value, options);
  if (!status.is_ok()) return transaction_->fail_attempt(status.get_error());
  transaction_->set_timeout(options.timeout, start_time_);
  transaction_->get_options() = options;
}

SpecialKeyContext FDB_transaction::get_special_key_context() {
  return {*database_, *transaction_, attempt_.special_keys,
          attempt_.reports_conflicting_keys || database_->reports_conflicting_keys,
          attempt_.earlier_conflicting_ranges};
}

void FDB_transaction::add_mutation(const MutationView& mutation) {
  const auto& [type, key, value] = mutation;
  if (key.starts_with(kSpecialKeyPrefix) && (type != MutationType::clear_range || key <= value)) {
    if (!transaction_->check_usable().is_ok()) return;
    if (key == kSkipClaimedKey) set_may_hold_claims(true);
    const Status status = write_special_key(get_special_key_context(), mutation);
    if (!status.is_ok()) transaction_->fail_attempt(status.get_error());
    return;
  }
  attempt_.has_writes = true;
  if (type == MutationType::set) return transaction_->set(key, value);
  if (type == MutationType::clear) return transaction_->clear(key);
  transaction_->clear_range(key, value);
}

void FDB_transaction::apply_atomic(FDBMutationType type, BytesView key, BytesView operand) {
  constexpr int kFourByteOffsetVersion = 520;
  attempt_.has_writes = true;
  const auto native_type = static_cast<MutationType>(type);
  if (static_cast<int>(native_type) != type) {
    return transaction_->fail_attempt({ErrorCode::invalid_mutation_type, {}});
  }
  if (get_api_version() < kFourByteOffsetVersion) {
    // A key then had a 2-byte offset, and a value had its versionstamp at the start.
    if (native_type == MutationType::set_versionstamped_key) {
      return transaction_->apply_atomic(native_type, concatenate(key, Bytes(2, '\0')), operand);
    }
    if (native_type == MutationType::set_versionstamped_value) {
      return transaction_->apply_atomic(native_type, key, concatenate(operand, Bytes(4, '\0')));
    }
  }
  transaction_->apply_atomic(native_type, key, operand);
}

Task<Result<std::optional<Bytes>>> FDB_transaction::get(BytesView key, Isolation isolation) {
  if (key.starts_with(kSpecialKeyPrefix)) {
    return read_special_key(get_special_key_context(), Bytes(key), isolation);
  }
  attempt_.has_reads = true;
  if (attempt_.can_read_system_keys && key >= kUserKeyEnd && key != kMetadataVersionKey) {
    return run_interruptibly(*transaction_, read_absent_key());
  }
  return transaction_->get(Bytes(key), isolation);
}

Task<Result<Bytes>> FDB_transaction::get_key(KeySelector selector, Isolation isolation) {
  attempt_.has_reads = true;
  return transaction_->get_key(std::move(selector), isolation);
}

Task<Result<RangeResult>> FDB_transaction::get_range(SelectedRange range) {
  if (range.begin.key.starts_with(kSpecialKeyPrefix) &&
      range.end.key.starts_with(kSpecialKeyPrefix)) {
    return read_special_range(get_special_key_context(), std::move(range));
  }
  attempt_.has_reads = true;
  if (attempt_.can_read_system_keys && is_shard_boundary_range(range)) {
    return read_shard_boundaries(*transaction_, std::move(range));
  }
  return transaction_->get_range(std::move(range.begin), std::move(range.end), range.options);
}

Task<Result<MappedRangeResult>> FDB_transaction::get_mapped_range(SelectedRange range,
                                                                  Bytes mapper) {
  attempt_.has_reads = true;
  return transaction_->get_mapped_range(std::move(range.begin), std::move(range.end),
                                        std::move(mapper), range.options);
}

Watch FDB_transaction::watch(BytesView key) {
  if (key.starts_with(kSpecialKeyPrefix)) return watch_special_key(get_special_key_context(), key);
  return transaction_->watch(Bytes(key));
}

Task<Result<uint64_t>> FDB_transaction::get_approximate_size() {
  co_return transaction_->get_approximate_size() + attempt_.special_keys.compute_write_byte_size();
}

Task<Status> FDB_transaction::commit() {
  TenantCommit tenant_commit;
  if (attempt_.special_keys.has_writes()) {
    tenant_commit = attempt_.special_keys.make_commit(*database_->database);
  }
  const Status status = co_await transaction_->commit(std::move(tenant_commit));
  if (status.has_error(ErrorCode::not_committed)) attempt_.has_conflicted = true;
  if (const std::optional<CommitPosition> position = transaction_->get_commit_position()) {
    committed_version_ = position->version;
  }
  // A callback of the commit's future may wait for the versionstamp, which must thus be ready
  // first.
  if (has_other_operations()) co_await wait_for_phase(TurnPhase::end_of_turn);
  co_return status;
}

Task<Status> FDB_transaction::on_error(ErrorCode code) {
  // As in FoundationDB, the retry can read the conflicting keys.
  Result<KeyRangeList> conflicting_ranges = attempt_.earlier_conflicting_ranges;
  if (attempt_.has_conflicted && get_special_key_context().reports_conflicting_keys) {
    conflicting_ranges = co_await transaction_->find_conflicting_ranges();
    CIRRUS_CO_RETURN_IF_ERROR(conflicting_ranges);
  }
  const ErrorCode equivalent_code = get_equivalent_error(code);
  const Status status = co_await transaction_->on_error({equivalent_code, {}});
  if (status.has_error(equivalent_code)) co_return Error{code, {}};
  CIRRUS_CO_RETURN_IF_ERROR(status);
  // Only these three options persist across attempts.
  TransactionOptions& options = transaction_->get_options();
  const TransactionOptions previous =
      std::exchange(options, database_->database->get_options().transaction);
  options.timeout = previous.timeout;
  options.retry_limit = previous.retry_limit;
  options.max_retry_delay = previous.max_retry_delay;
  SpecialKeys special_keys = attempt_.special_keys.prepare_retry(attempt_.has_conflicted);
  begin_attempt();
  attempt_.special_keys = std::move(special_keys);
  attempt_.earlier_conflicting_ranges = *std::move(conflicting_ranges);
  co_return Status();
}
