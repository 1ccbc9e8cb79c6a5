#pragma once

#include <vector>

#include "workloads/traffic/table_access.h"

namespace cirrus::traffic {

// The checked transactions on queues. Each Task is one attempt. Items are numbered consecutively,
// so the bounds on the head and tail counters prove that each is delivered once and in order.
class QueueTransactions {
 public:
  explicit QueueTransactions(TableAccess& access) : access_(access) {}

  Task<Status> enqueue(uint32_t queue, uint32_t item_count);

  // Removes up to `item_count` items. It enqueues instead if the queue is empty, so that it
  // always writes.
  Task<Status> dequeue(uint32_t queue, uint32_t item_count);

  Task<Status> prepare_queues(IndexRange queues);
  Task<Status> audit_queues(IndexRange queues);

  // Audits only the queues with a tracked counter.
  Task<Status> audit_tracked(IndexRange queues);

 private:
  struct QueueBounds {
    uint32_t head = 0;
    uint32_t tail = 0;
  };

  // The part of a queue that a range read returned. `tail` follows the last item that was read.
  struct QueuePrefix : QueueBounds {
    bool is_complete = false;
  };

  Counter& get_counter(uint32_t queue, QueueEnd end) const {
    return access_.get_counter(access_.get_layout().get_queue_counter(queue, end));
  }
  QueueBounds get_acknowledged_bounds(uint32_t queue) const;
  Task<Result<RangeResult>> read_queues(IndexRange queues, uint32_t row_limit);
  Task<Result<RangeResult>> read_whole_queues(IndexRange queues);
  Task<Result<RangeResult>> read_in_pages(KeyRange range);
  std::optional<QueuePrefix> consume_queue(RowCursor& rows, uint32_t queue, bool may_end_early);
  void check_bounds(uint32_t queue, const QueuePrefix& prefix, QueueBounds minimum);
  void write_items(uint32_t queue, IndexRange items);
  void write_end(uint32_t queue, QueueEnd end, uint32_t sequence);

  TableAccess& access_;
  Bytes key_;
};

}  // namespace cirrus::traffic
