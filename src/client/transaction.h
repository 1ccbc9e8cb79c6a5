#pragma once

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <memory>
#include <optional>
#include <type_traits>
#include <vector>

#include "client/change.h"
#include "client/database.h"
#include "client/key_selector.h"
#include "client/mapped_range.h"
#include "client/read_options.h"
#include "client/retry_identity.h"
#include "client/watch.h"
#include "protocol/set_expiry.h"

namespace cirrus {

struct EstimateSizeReply;

namespace client {
class Attempt;
class WriteIndex;
struct KeyWrite;
}  // namespace client

// The position of a committed transaction in the serial order.
struct CommitPosition {
  Version version = 0;
  uint16_t batch_index = 0;

  Bytes get_versionstamp() const { return make_versionstamp(version, batch_index); }

  friend auto operator<=>(const CommitPosition&, const CommitPosition&) = default;
};

// A strictly serializable transaction within one tenant. run_transaction() is the usual way to
// drive it.
//
// Any number of reads may run concurrently. A read sees the writes made before its Task started.
// Destroying a Task cancels it; the Transaction must exist when a Task starts. An invalid write,
// such as an oversized key, makes every later read and the commit fail with its error.
class Transaction {
 public:
  // Uses the default tenant.
  explicit Transaction(Database& database);
  Transaction(Database& database, Tenant tenant);
  Transaction(const Transaction&) = delete;
  Transaction& operator=(const Transaction&) = delete;
  ~Transaction();

  // Changes affect the operations that start afterwards.
  TransactionOptions& get_options() { return options_; }

  // Counts the timeout from `start_time`, also for running operations. An earlier timeout that has
  // expired stays in effect.
  void set_timeout(Duration timeout, Instant start_time);

  // Runs other work under this transaction's timeout and cancellation.
  Task<Status> run_interruptibly(Task<> task);

  // The read version is below the commit version, whenever it is requested.
  Task<Result<Version>> get_read_version();
  // Fails the attempt if an earlier operation needs a read version.
  void set_read_version(Version version);

  // This attempt's later range reads and selectors extend to \xff\xff, so they see the metadata
  // version key.
  void enable_system_key_reads();
  // The same for its later writes. These keys are for the tools of CirrusKV, not for applications.
  void enable_system_key_writes();

  Task<Result<std::optional<Bytes>>> get(Bytes key, Isolation isolation = Isolation::serializable);
  Task<Result<Bytes>> get_key(KeySelector selector, Isolation isolation = Isolation::serializable);

  // Reads until the range ends or a limit is reached. An inverted range is empty.
  Task<Result<RangeResult>> get_range(KeyRange range, RangeOptions options = {});
  Task<Result<RangeResult>> get_range(KeySelector begin, KeySelector end,
                                      RangeOptions options = {});

  // Reads a range of an index, and the rows to which the tuple `mapper` points each of its rows. In
  // `mapper`, "{K[n]}" and "{V[n]}" stand for element n of the row's key and value, and a final
  // "{...}" for any suffix. The row limit counts index rows, and the byte limit all rows.
  Task<Result<MappedRangeResult>> get_mapped_range(KeySelector begin, KeySelector end, Bytes mapper,
                                                   RangeOptions options = {});

  // Reads the changes with `positions` through the read version, without the transaction's own. An
  // empty begin means the oldest change. Otherwise the read fails with feed_position_trimmed if the
  // feed may lack a change from there on. Unless a limit ends a forward read, a serializable one
  // conflicts as a read of the feed's prefix does.
  Task<Result<ChangePage>> read_changes(std::string feed, KeyRange positions,
                                        RangeOptions options = {});
  // Returns the position of the last change, or else one that precedes every future change.
  Task<Result<Bytes>> get_feed_head(std::string feed,
                                    Isolation isolation = Isolation::serializable);
  // Watches that position, and adds no read conflict. The deletion of the feed is a change too.
  Watch watch_feed_head(std::string feed);

  // For the consumers of a queue. This attempt's later snapshot range reads skip the rows that
  // other such attempts have read and not finished with, and add a read conflict for each returned
  // row. They wait while all rows are claimed.
  void set_skip_claimed(bool is_enabled);
  // Such a read also waits this long for a row, if the attempt has no read version yet. A value
  // above 60 s fails the attempt.
  void set_claim_wait(Duration wait);

  // Both describe recently committed data, whatever the read version.
  Task<Result<uint64_t>> estimate_range_size(KeyRange range);
  // Returns range.begin, the keys that divide the range into chunks, and range.end.
  Task<Result<std::vector<Bytes>>> get_range_split_points(KeyRange range, uint64_t chunk_bytes);

  // Returns the first key of each of the tenant's shards.
  Task<Result<std::vector<Bytes>>> get_shard_boundaries();

  // Returns the addresses of the storage nodes that hold `key`.
  Task<Result<std::vector<Address>>> get_addresses(Bytes key);

  // Returns the names and ids of the tenants in `names` at the read version. Unless it is a
  // snapshot read, the commit of any keys conflicts with each later creation or deletion of a
  // tenant.
  Task<Result<std::vector<TenantInfo>>> list_tenants(KeyRange names,
                                                     Isolation isolation = Isolation::serializable);

  // The keys of this attempt's later sets expire `time_to_live` after the commit; 0 ends that. A
  // set without one removes the key's deadline, and an atomic operation keeps it.
  void set_time_to_live(Duration time_to_live) { set_expiry({time_to_live}); }
  void set_expiry(const Expiry& expiry);
  // Returns the time until the key's deadline, or nothing if it has none. Conflicts as get() does.
  Task<Result<std::optional<Duration>>> get_time_to_live(
      Bytes key, Isolation isolation = Isolation::serializable);

  void set(BytesView key, BytesView value);
  void clear(BytesView key);
  void clear_range(BytesView begin, BytesView end);

  // Applies an atomic operation, set_versionstamped_key or set_versionstamped_value.
  void apply_atomic(MutationType type, BytesView key, BytesView operand);

  // The next write adds no write conflict range.
  void skip_next_write_conflict();

  // As with a read, keys that the transaction has already set or cleared are left out.
  Status add_read_conflict_range(BytesView begin, BytesView end);
  Status add_write_conflict_range(BytesView begin, BytesView end);

  // Fails if the attempt accepts no more reads or writes, and then interrupts a running commit if
  // that is protected.
  Status check_usable();

  // Makes every later read and the commit fail with `error`, as an invalid write does.
  void fail_attempt(Error error);

  // Adds a read conflict as get() does. The watch becomes active when the transaction commits.
  Watch watch(Bytes key);

  // The conflict ranges so far, in any order, and possibly overlapping.
  KeyRangeList get_read_conflict_ranges() const;
  // Returns once the running reads have added their conflict ranges.
  Task<Status> wait_for_reads();
  KeyRangeList get_write_conflict_ranges() const;

  // After not_committed, returns the read conflict ranges that may have been written since the read
  // version. Returns none in any other state.
  Task<Result<KeyRangeList>> find_conflicting_ranges();

  // The bytes of the mutations and conflict ranges so far.
  size_t get_approximate_size() const;

  // Waits for the running reads, then commits. After a lost reply it finds the true outcome.
  // The commit may have applied after these errors only, none of which on_error() retries:
  // commit_unknown_result_fatal (the outcome is past its retention), commit_outcome_denied,
  // transaction_timed_out, transaction_cancelled and used_during_commit. The same holds if the Task
  // is destroyed while it runs, which cancels the transaction.
  //
  // With `tenant_commit`, the transaction changes tenants, and must not write keys.
  Task<Status> commit(TenantCommit tenant_commit = {});

  // If the transaction is read-only and nothing has failed or is running, returns the time until
  // which its commit is certain to succeed.
  std::optional<Instant> find_local_commit_deadline() const;

  // Commits such a transaction without a Task, and returns whether it was one.
  bool try_commit_locally();

  // Empty before the commit, and after the commit of a read-only transaction.
  std::optional<CommitPosition> get_commit_position() const;

  // Waits for the commit. Fails with its error, or with no_commit_version if it was read-only.
  Task<Result<Bytes>> get_versionstamp();

  // What the current attempt has obtained so far; neither sends a request.
  std::optional<Version> find_read_version() const;
  std::optional<TenantId> find_tenant_id() const;

  // If `error` is retryable, waits for a backoff delay and starts a new attempt. Otherwise, or
  // after the retry limit, returns it.
  Task<Status> on_error(Error error);

  // Running operations, and all later ones until reset(), fail with transaction_cancelled.
  void cancel();

  // Cancels the running operations, and makes this a new transaction in the same tenant.
  void reset();

 private:
  // As check_usable(), but a failure also ends the futures that wait for the commit.
  Status check_committable();
  void add_mutation(const MutationView& mutation);
  boost::intrusive_ptr<client::Attempt> make_attempt() const;
  void start_first_attempt();
  void discard_attempt();
  client::AttemptHashes compute_hashes() const;
  // Call it when the attempt ends. Has no effect if the attempt has begun its commit.
  void release_reservation();
  Duration get_remaining_time() const;
  Duration draw_conflict_delay();
  Duration draw_retry_delay(ErrorCode code);
  std::shared_ptr<const client::WriteIndex> get_visible_writes(Isolation isolation);
  Result<client::KeyWrite> find_visible_write(BytesView key, Isolation isolation,
                                              bool accepts_placeholder = false);
  Status check_watchable();
  Result<client::KeyWrite> prepare_watch(BytesView key);
  Watch start_watch(Bytes key, client::KeyWrite write, Status absence_status);
  Task<Result<EstimateSizeReply>> estimate_size(KeyRange range, uint64_t chunk_bytes);

  // Runs the Task that `start_read(attempt)` returns, subject to the timeout and to cancel().
  template <typename Value, typename Start>
  Task<Result<Value>> run_read(Status argument_status, Start start_read);

  Database& database_;
  client::DatabaseContext& context_;
  Tenant tenant_;
  TransactionOptions options_;
  Instant start_time_;
  client::RetryIdentity identity_;
  client::RetryIdentities::SuccessorHandle successor_handle_;
  uint32_t retry_count_ = 0;
  boost::intrusive_ptr<client::Attempt> attempt_;
};

// The standard retry loop: runs `body` and commits, until that succeeds or fails permanently. The
// transaction applies at most once. `body(transaction)` returns Task<Status> or Task<Result<T>>:
//
//   Status status = co_await run_transaction(
//       transaction, [&](Transaction& current) { return transfer(current, source, target); });
template <typename Body>
std::invoke_result_t<Body&, Transaction&> run_transaction(Transaction& transaction, Body body) {
  while (true) {
    auto result = co_await body(transaction);
    Status status = result.is_ok() ? Status() : Status(result.get_error());
    if (status.is_ok()) status = co_await transaction.commit();
    if (status.is_ok()) co_return result;
    status = co_await transaction.on_error(status.get_error());
    CIRRUS_CO_RETURN_IF_ERROR(status);
  }
}

template <typename Body>
std::invoke_result_t<Body&, Transaction&> run_transaction(Database& database, Tenant tenant,
                                                          Body body) {
  Transaction transaction(database, std::move(tenant));
  co_return co_await run_transaction(transaction, std::move(body));
}

}  // namespace cirrus
