#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <vector>

#include "base/time.h"

namespace cirrus::bench {

// Times here are durations since the Unix epoch, so that the records of several machines merge.

struct CommitCounts {
  int64_t read_only = 0;
  int64_t writing = 0;
};

struct CommitGap {
  Duration start_time{};
  Duration end_time{};
};

// Finds the intervals in which a periodically sampled count does not change.
class GapTracker {
 public:
  static constexpr Duration kMinListedGap = 200ms;

  GapTracker(int64_t count, Duration now) : count_(count), last_change_time_(now) {}

  void record_progress(int64_t count, Duration now) {
    const Duration gap = now - last_change_time_;
    longest_gap_ = std::max(longest_gap_, gap);
    if (gap > kMinListedGap) {
      if (gaps_.empty() || gaps_.back().start_time != last_change_time_)
        gaps_.push_back({last_change_time_});
      gaps_.back().end_time = now;
    }
    if (count != count_) last_change_time_ = now;
    count_ = count;
  }

  Duration get_longest_gap() const { return longest_gap_; }
  const std::vector<CommitGap>& get_long_gaps() const { return gaps_; }

 private:
  int64_t count_;
  Duration last_change_time_;
  Duration longest_gap_{};
  std::vector<CommitGap> gaps_;
};

// The commits of a job over time, from periodic samples of its cumulative counts.
class CommitTimeline {
 public:
  CommitTimeline(CommitCounts totals, Duration now)
      : totals_(totals),
        read_only_gaps_(totals.read_only, now),
        writing_gaps_(totals.writing, now) {}

  void record_progress(CommitCounts totals, Duration now) {
    CommitCounts& counts = counts_by_second_[now / 1s];
    counts.read_only += totals.read_only - totals_.read_only;
    counts.writing += totals.writing - totals_.writing;
    totals_ = totals;
    read_only_gaps_.record_progress(totals.read_only, now);
    writing_gaps_.record_progress(totals.writing, now);
  }

  const std::map<int64_t, CommitCounts>& get_counts_by_second() const { return counts_by_second_; }

  // Between write commits, or between read-only ones if the job has never written.
  const GapTracker& get_gaps() const {
    return totals_.writing > 0 ? writing_gaps_ : read_only_gaps_;
  }

 private:
  CommitCounts totals_;
  std::map<int64_t, CommitCounts> counts_by_second_;
  GapTracker read_only_gaps_;
  GapTracker writing_gaps_;
};

inline Duration get_unix_time() { return std::chrono::system_clock::now().time_since_epoch(); }

}  // namespace cirrus::bench
