#pragma once

#include <algorithm>
#include <array>

#include "cluster/role.h"
#include "node/commit_mark.h"

namespace cirrus::node {

// Times the same operations on every node, so that the controller can compare busy machines with
// idle ones.
class SpeedMonitor {
 public:
  SpeedMonitor(RoleContext context, NodeCapabilities capabilities, HistoryPoint commit_mark);

  ProbeTimes get_probe_times() const;

  // Whether the node is a spare for logs, and its disk has no room for a new file.
  bool is_creation_refused() const { return is_creation_refused_; }

 private:
  class SlidingMedian {
   public:
    void record_sample(Duration sample) { samples_[sample_count_++ % samples_.size()] = sample; }

    // The lower median, which is zero until the window is more than half full.
    Duration get_median() const {
      auto samples = samples_;
      std::ranges::sort(samples);
      return samples[(samples.size() - 1) / 2];
    }

   private:
    std::array<Duration, 8> samples_{};
    size_t sample_count_ = 0;
  };

  Task<> probe_cpu();
  Task<> probe_network();
  Task<Status> run_write_probe(DiskLane lane);
  Task<> probe_disk();
  Task<> probe_file_creation();
  Task<> probe_coordinator_disk(bool is_recruit);

  RoleContext context_;
  CommitMark commit_mark_;
  SlidingMedian computations_;
  SlidingMedian round_trips_;
  SlidingMedian durable_writes_;
  bool is_creation_refused_ = false;
  TaskGroup tasks_;
};

}  // namespace cirrus::node
