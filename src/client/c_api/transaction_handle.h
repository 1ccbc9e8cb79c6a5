#pragma once

#include "client/c_api/special_key_modules.h"

// Adds to a native Transaction what only the C ABI has: numbered options, special keys and old
// API versions.
struct FDB_transaction final : cirrus::c_api::Handle {  // NOLINT(readability-identifier-naming)
 public:
  // For any thread.
  int64_t get_committed_version() const { return committed_version_; }
  void record_reset();

  // Records a call that can change the outcome of the commit, before its command is posted.
  void record_modification() { is_modified_.store(true, std::memory_order_relaxed); }

  // An option can fail the commit, which is therefore not local until set_option() has run.
  void record_option() { ++pending_option_count_; }

  // A write must fail a pending commit, so it cannot wait for another call to wake the thread.
  void record_commit() { is_commit_requested_.store(true, std::memory_order_relaxed); }
  cirrus::c_api::Urgency get_write_urgency() const {
    return is_commit_requested_.load(std::memory_order_relaxed) ? get_urgency()
                                                                : cirrus::c_api::Urgency::deferred;
  }

  // Returns true once if the transaction has only read, successfully. Its commit then needs no
  // round trip to the network thread.
  bool claim_local_commit();

  // The rest is for the network thread only.

  // `start_time` is that of the application's call, from which the timeout counts.
  void open(cirrus::c_api::DatabaseHandle& database, cirrus::Tenant tenant,
            cirrus::Instant start_time);
  void reset(cirrus::Instant start_time);
  void destroy() override;
  void set_option(FDBTransactionOption option, cirrus::BytesView value);
  void add_mutation(const cirrus::MutationView& mutation);
  void apply_atomic(FDBMutationType type, cirrus::BytesView key, cirrus::BytesView operand);

  cirrus::Transaction& get_transaction() { return *transaction_; }

  cirrus::Task<cirrus::Result<std::optional<cirrus::Bytes>>> get(cirrus::BytesView key,
                                                                 cirrus::Isolation isolation);
  cirrus::Task<cirrus::Result<cirrus::Bytes>> get_key(cirrus::KeySelector selector,
                                                      cirrus::Isolation isolation);
  cirrus::Task<cirrus::Result<cirrus::RangeResult>> get_range(cirrus::c_api::SelectedRange range);
  cirrus::Task<cirrus::Result<cirrus::MappedRangeResult>> get_mapped_range(
      cirrus::c_api::SelectedRange range, cirrus::Bytes mapper);
  cirrus::Watch watch(cirrus::BytesView key);
  cirrus::Task<cirrus::Result<uint64_t>> get_approximate_size();
  cirrus::Task<cirrus::Status> commit();
  cirrus::Task<cirrus::Status> on_error(cirrus::ErrorCode code);

 private:
  static constexpr int64_t kNoVersion = -1;

  // What on_error() and reset() discard.
  struct AttemptState {
    cirrus::c_api::SpecialKeys special_keys;
    cirrus::KeyRangeList earlier_conflicting_ranges;
    int snapshot_read_your_writes_disable_count = 0;
    bool can_read_system_keys = false;
    bool reports_conflicting_keys = false;
    bool has_reads = false;
    bool has_writes = false;
    bool has_conflicted = false;
  };

  void finish_operation() override;
  void free_memory() override { get_thread().recycle_object(this); }
  void apply_option(FDBTransactionOption option, cirrus::BytesView value);
  void begin_attempt();
  cirrus::c_api::SpecialKeyContext get_special_key_context();
  void add_snapshot_disable_count(int increment);

  std::atomic<int64_t> committed_version_ = kNoVersion;
  std::atomic<bool> is_modified_ = false;
  std::atomic<bool> is_commit_requested_ = false;
  std::atomic<uint32_t> pending_option_count_ = 0;
  std::atomic<cirrus::Instant> local_commit_deadline_{cirrus::Instant::min()};

  alignas(
      cirrus::c_api::kCacheLineBytes) boost::intrusive_ptr<cirrus::c_api::DatabaseHandle> database_;
  std::optional<cirrus::Transaction> transaction_;
  cirrus::Instant start_time_;
  AttemptState attempt_;
};
