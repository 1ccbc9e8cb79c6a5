#pragma once

// The transactions of the change-feed workload, and the checks of what subscribers receive.

#include <atomic>
#include <deque>
#include <map>

#include "base/random.h"
#include "client/change.h"
#include "workloads/traffic/shared_array.h"
#include "workloads/violations.h"

namespace cirrus::traffic {

inline constexpr BytesView kFeedPrefix = "m/";

// What writers have submitted and subscribers have received, in shared memory. Each write is
// submitted once, and its mutations are a function of its id.
class FeedLedger {
 public:
  using WriteId = uint32_t;

  FeedLedger(uint64_t seed, uint32_t value_bytes) : seed_(seed), value_bytes_(value_bytes) {}

  WriteId begin_write(Instant now);
  MutationList make_mutations(WriteId id) const;
  Instant get_submit_time(WriteId id) const { return writes_[id].submit_time; }

  void record_acknowledgment(WriteId id, Version version, Violations& violations);
  void record_abort(WriteId id, Violations& violations);
  // A subscriber has received write `id` at `version`, after `commit_count` earlier commits.
  // Returns false if no writer has submitted it.
  bool record_delivery(uint64_t id, Version version, uint64_t commit_count, Violations& violations);

  // Bounds on the number of commits so far.
  uint64_t get_acknowledged_count() const { return counts_->acknowledged; }
  uint64_t get_possible_count() const;

 private:
  static constexpr size_t kMaxWriteCount = size_t{1} << 26;
  static constexpr Version kAborted = -1;

  struct Write {
    std::atomic<Instant> submit_time;
    std::atomic<Version> version;  // 0 until a writer or a subscriber learns it.
  };
  struct Counts {
    std::atomic<WriteId> submitted;
    std::atomic<uint64_t> acknowledged;
    std::atomic<uint64_t> aborted;
  };

  void record_version(WriteId id, Version version, Violations& violations);

  uint64_t seed_;
  uint32_t value_bytes_;
  SharedValue<Counts> counts_;
  SharedArray<Write> writes_{kMaxWriteCount};
  SharedArray<std::atomic<uint64_t>> commit_order_{kMaxWriteCount};  // Each id plus 1.
};

// One subscriber's copy of the prefix. It checks each change against the write that caused it.
class PrefixCopy {
 public:
  // `rows` are those of the prefix at `version`.
  PrefixCopy(const KeyValueList& rows, Version version);

  // Returns the write whose last change this is, if it is one.
  std::optional<FeedLedger::WriteId> apply_change(const Change& change, FeedLedger& ledger,
                                                  Violations& violations);

  const Bytes& get_next_position() const { return next_position_; }
  bool is_within_write() const { return !expected_changes_.empty(); }
  uint64_t get_commit_count() const;
  bool has_rows(const KeyValueList& rows) const;

 private:
  void expect_write(const Change& first_change, FeedLedger& ledger, Violations& violations);

  std::map<Bytes, Bytes, std::less<>> rows_;
  Bytes next_position_;
  FeedLedger::WriteId write_ = 0;
  std::deque<Change> expected_changes_;  // The rest of `write_`.
};

}  // namespace cirrus::traffic
