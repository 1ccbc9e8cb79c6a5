#pragma once

#include "cluster/role.h"
#include "roles/storage/storage_options.h"
#include "roles/storage/transfer/byte_pacer.h"
#include "roles/storage/transfer/transfer_rate.h"
#include "runtime/task_group.h"

namespace cirrus::storage {

// The one limit on all shard pages and checkpoint chunks that a node sends or receives. It feeds a
// TransferRate with the delays of clients' reads, which show the disk and the stream, with those of
// commits, which show the logs, and with pings of a log, which show the network and the CPU.
class TransferPacer {
 public:
  TransferPacer(const RoleContext& context, const StorageOptions& options, TeamId team);

  // Returns once the rate covers `byte_count` more bytes.
  Task<> wait_for_bytes(size_t byte_count);

  // Counts a read that has waited for its version or for the disk.
  void record_read_delay(Duration delay) { read_delays_.add_delay(delay); }
  void record_commit_delay(Duration delay) { commit_delays_.add_delay(delay); }

  double get_bytes_per_second() const { return rate_.get_bytes_per_second(); }

  // Is 1 during a transfer, and falls to 0 over the next half minute.
  double get_activity() const;

 private:
  static constexpr Duration kMaxRecordedDelay = 250ms;

  struct Delays {
    void add_delay(Duration delay) {
      sum += std::clamp<Duration>(delay, 0s, kMaxRecordedDelay);
      ++count;
    }
    Duration get_mean() const { return sum / std::max<int64_t>(count, 1); }

    Duration sum{};
    int64_t count = 0;
  };

  // The totals for the next line in the log.
  struct Report {
    Duration duration{};
    size_t sample_count = 0;
    TransferRate::Sample sum;
  };

  Task<> adapt_rate();
  Task<Duration> measure_round_trip();
  void report_sample(const TransferRate::Sample& sample, Duration duration);

  RoleContext context_;
  TeamId team_;
  TransferRate rate_;
  BytePacer pacer_;
  // These three cover the current interval.
  size_t byte_count_ = 0;
  Delays read_delays_;
  Delays commit_delays_;
  Instant activity_end_time_ = Instant::min();
  Report report_;
  Condition transfer_started_;
  TaskGroup tasks_;
};

}  // namespace cirrus::storage
