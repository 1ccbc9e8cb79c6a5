#include "workloads/random_operations/attempt_runner.h"

#include <algorithm>

namespace cirrus::random_operations {
namespace {

bool may_have_committed(const Status& status) {
  return status.has_error(ErrorCode::commit_unknown_result_fatal) ||
         status.has_error(ErrorCode::transaction_timed_out) ||
         status.has_error(ErrorCode::transaction_cancelled);
}

bool is_plain_key(const KeySelector& selector) {
  return !selector.or_equal && selector.offset == 1;
}

}  // namespace

Task<Status> AttemptRunner::run_operations(bool is_read_version_explicit) {
  transaction_.get_options().is_read_your_writes = attempt_.is_read_your_writes;
  transaction_.get_options().is_snapshot_read_your_writes = attempt_.is_snapshot_read_your_writes;
  if (attempt_.is_read_version_set) transaction_.set_read_version(*attempt_.read_version);
  if (is_read_version_explicit) status_ = co_await record_read_version();
  for (Operation& operation : attempt_.operations) {
    if (!status_.is_ok()) break;
    if (!operation.is_read()) {
      status_ = apply_local_operation(operation);
    } else if (operation.is_concurrent) {
      reads_.spawn(run_read(operation));
      // The read must start before the next write.
      co_await wait_for_phase(TurnPhase::end_of_turn);
    } else {
      co_await run_read(operation);
    }
  }
  co_await reads_.join();
  co_return status_;
}

Task<Status> AttemptRunner::commit() {
  attempt_.known_version_at_commit = history_.known_version;
  attempt_.outcome = Outcome::unknown;
  const Status status = co_await transaction_.commit();
  // An explicit read conflict range makes the commit fetch a read version.
  if (!attempt_.read_version) attempt_.read_version = transaction_.find_read_version();
  if (may_have_committed(status)) co_return status;
  attempt_.outcome = Outcome::aborted;
  CIRRUS_CO_RETURN_IF_ERROR(status);
  const std::optional<CommitPosition> position = transaction_.get_commit_position();
  if (!position) co_return make_error(ErrorCode::check_failed, "the commit has no position");
  attempt_.outcome = Outcome::committed;
  if (transaction_.get_options().is_first_in_batch && position->batch_index != 0) {
    co_return make_error(ErrorCode::check_failed,
                         "a commit that is first in its batch has index {}", position->batch_index);
  }
  attempt_.versionstamp = position->get_versionstamp();
  history_.known_version = std::max(history_.known_version, position->version);
  co_return Status();
}

Task<> AttemptRunner::run_read(Operation& read) {
  Result<ReadResult> result = co_await fetch_result(read);
  Status status = result.to_status();
  if (status.is_ok()) status = co_await record_read_version();
  if (status.is_ok()) {
    read.result = *std::move(result);
  } else if (status_.is_ok()) {
    status_ = status;
  }
}

Task<Result<ReadResult>> AttemptRunner::fetch_result(const Operation& read) {
  const Isolation isolation = read.is_snapshot ? Isolation::snapshot : Isolation::serializable;
  ReadResult result;
  if (read.kind == OperationKind::get) {
    const Result<std::optional<Bytes>> value = co_await transaction_.get(read.begin.key, isolation);
    CIRRUS_CO_RETURN_IF_ERROR(value);
    if (value->has_value()) result.rows.push_back({read.begin.key, **value});
  } else if (read.kind == OperationKind::get_key) {
    const Result<Bytes> key = co_await transaction_.get_key(read.begin, isolation);
    CIRRUS_CO_RETURN_IF_ERROR(key);
    result.rows.push_back({*key, {}});
  } else {
    const RangeOptions options{read.row_limit, read.byte_limit, read.is_reverse, isolation};
    auto task = is_plain_key(read.begin) && is_plain_key(read.end)
                    ? transaction_.get_range(KeyRange{read.begin.key, read.end.key}, options)
                    : transaction_.get_range(read.begin, read.end, options);
    const Result<RangeResult> range = co_await task;
    CIRRUS_CO_RETURN_IF_ERROR(range);
    for (const auto& row : range->rows) result.rows.push_back({Bytes(row.key), Bytes(row.value)});
    result.has_more = range->has_more;
  }
  co_return result;
}

Task<Status> AttemptRunner::record_read_version() {
  if (attempt_.read_version) co_return Status();
  const Result<Version> version = co_await transaction_.get_read_version();
  CIRRUS_CO_RETURN_IF_ERROR(version);
  attempt_.read_version = *version;
  history_.known_version = std::max(history_.known_version, *version);
  co_return Status();
}

Status AttemptRunner::apply_local_operation(const Operation& operation) {
  const Bytes& key = operation.begin.key;
  if (operation.kind == OperationKind::add_read_conflict) {
    return transaction_.add_read_conflict_range(key, operation.end.key);
  }
  if (operation.kind == OperationKind::add_write_conflict) {
    return transaction_.add_write_conflict_range(key, operation.end.key);
  }
  switch (operation.mutation_type) {
    case MutationType::set:
      transaction_.set(key, operation.operand);
      break;
    case MutationType::clear:
      transaction_.clear(key);
      break;
    case MutationType::clear_range:
      transaction_.clear_range(key, operation.end.key);
      break;
    default:
      transaction_.apply_atomic(operation.mutation_type, key, operation.operand);
  }
  return {};
}

}  // namespace cirrus::random_operations
