#include "client/reads/quota_queue.h"

namespace cirrus::client {
namespace {

constexpr Duration kUnqueuedDuration = 250ms;
constexpr Duration kUnrankedDuration = 2500ms;
constexpr Duration kReadVersionLifetime = 5s;
// For queued reads whose shard has become unavailable. Any other backlog ends with its read
// versions, and attempts that started before then would prolong it.
constexpr Duration kBacklogTimeout = 2 * kReadVersionLifetime;

}  // namespace

QuotaQueue::QueuedRead::QueuedRead(QuotaQueue& queue, const Ticket& ticket)
    : queue_(queue), entry_(queue.entries_.try_emplace(ticket.sequence_number).first) {
  ++entry_->second.read_count;
}

QuotaQueue::QueuedRead::~QueuedRead() {
  if (--entry_->second.read_count > 0) return;
  queue_.entries_.erase(entry_);
  if (!queue_.entries_.empty()) queue_.entries_.begin()->second.became_first.notify_all();
  if (queue_.has_backlog()) return;
  queue_.has_failed_pass_ = false;
  queue_.backlog_ended_.notify_all();
}

QuotaQueue::Ticket QuotaQueue::issue_ticket(Instant now) {
  return {++last_sequence_number_, now + kUnqueuedDuration, now + kUnrankedDuration,
          now + kReadVersionLifetime};
}

Suspension QuotaQueue::wait_for_backlog() { return backlog_ended_.wait(kBacklogTimeout); }

void QuotaQueue::record_failed_pass() { has_failed_pass_ = true; }

}  // namespace cirrus::client
