#pragma once

#include <map>

#include "runtime/wait.h"

namespace cirrus::client {

// The attempts of one tenant that its read quota has delayed for long. With equal parts of the
// quota, all of their read versions would expire. So only the first one resends its throttled
// reads, and new attempts wait before they request a read version.
class QuotaQueue {
  struct Entry {
    uint32_t read_count = 0;
    Condition became_first;
  };
  using Entries = std::map<uint64_t, Entry>;  // By Ticket::sequence_number.

 public:
  // An attempt gets one at its first throttled read. Its reads are queued from `queue_time` on,
  // and take turns with those of other clients from `rank_time` on. At `expiry_time` its read
  // version has expired, and they are resent so that they fail.
  struct Ticket {
    uint64_t sequence_number = 0;
    Instant queue_time;
    Instant rank_time;
    Instant expiry_time;
  };

  // Keeps an attempt in the queue while one of its throttled reads has not ended.
  class QueuedRead {
   public:
    QueuedRead(QuotaQueue& queue, const Ticket& ticket);
    QueuedRead(const QueuedRead&) = delete;
    QueuedRead& operator=(const QueuedRead&) = delete;
    ~QueuedRead();

    bool is_first() const { return entry_ == queue_.entries_.begin(); }
    Suspension wait_until_first(Duration timeout) const {
      return entry_->second.became_first.wait(timeout);
    }

   private:
    QuotaQueue& queue_;
    Entries::iterator entry_;
  };

  Ticket issue_ticket(Instant now);

  // One long attempt alone delays no new one.
  bool has_backlog() const { return entries_.size() > 1; }
  // Requires: has_backlog().
  Suspension wait_for_backlog();

  // An attempt that passes the backlog and is then throttled has wasted its served reads. Its retry
  // may be a new transaction, so no further attempt passes until the backlog ends.
  // Requires: has_backlog().
  void record_failed_pass();
  bool is_backlog_passable() const { return !has_failed_pass_; }

 private:
  Entries entries_;
  uint64_t last_sequence_number_ = 0;
  Condition backlog_ended_;
  bool has_failed_pass_ = false;
};

}  // namespace cirrus::client
