#pragma once

// The subset of a transactional store that the measured workloads use. The native client and any
// libfdb_c.so implement it, so the same workload code drives both.

#include <memory>
#include <optional>
#include <span>

#include "base/key_range.h"
#include "client/read_options.h"
#include "runtime/task.h"

namespace cirrus {
class Database;
class Transaction;
}  // namespace cirrus

namespace cirrus::traffic {

// Runs one transaction at a time.
class Session {
 public:
  virtual ~Session() = default;

  // Starts a new transaction. `tenant` indexes the store's tenant names.
  virtual void begin(uint32_t tenant) = 0;

  virtual Task<Status> get_read_version() = 0;

  // Reads the keys concurrently.
  virtual Task<Status> get(std::span<const Bytes> keys, std::span<std::optional<Bytes>> values) = 0;

  // A `row_limit` of 0 means no limit.
  virtual Task<Result<RangeResult>> get_range(KeyRange range, uint32_t row_limit,
                                              bool is_reverse) = 0;

  virtual void set(BytesView key, BytesView value) = 0;
  virtual void append(BytesView key, BytesView suffix) = 0;
  virtual void clear(BytesView key) = 0;
  virtual void clear_range(BytesView begin, BytesView end) = 0;
  virtual Status add_conflict_range(BytesView begin, BytesView end, bool is_write) = 0;

  virtual Task<Status> commit() = 0;
  virtual Task<Status> on_error(Error error) = 0;

  // For operations outside this subset. Null for other clients, and valid until begin().
  virtual Transaction* find_native_transaction() { return nullptr; }
  virtual Database* find_native_database() { return nullptr; }
};

// A client's access to a fixed list of tenants, on one event loop.
class Store {
 public:
  virtual ~Store() = default;

  // Creates the tenants that do not exist.
  virtual Task<Status> create_tenants() = 0;

  virtual std::unique_ptr<Session> open_session() = 0;
};

inline bool is_outcome_unknown(const Status& commit_status) {
  return commit_status.has_error(ErrorCode::commit_unknown_result) ||
         commit_status.has_error(ErrorCode::commit_unknown_result_fatal) ||
         commit_status.has_error(ErrorCode::commit_outcome_denied) ||
         commit_status.has_error(ErrorCode::transaction_timed_out) ||
         commit_status.has_error(ErrorCode::transaction_cancelled);
}

// The workloads' checks allow for a commit that applies twice, so they retry an expired outcome
// too.
inline Task<Status> prepare_retry(Session& session, Error error) {
  if (error.code == ErrorCode::commit_unknown_result_fatal) {
    error.code = ErrorCode::commit_unknown_result;
  }
  return session.on_error(std::move(error));
}

}  // namespace cirrus::traffic
