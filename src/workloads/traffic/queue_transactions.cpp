#include "workloads/traffic/queue_transactions.h"

namespace cirrus::traffic {
namespace {

constexpr uint32_t kInitialItemCount = 4;

KeyRange make_key_range(IndexRange queues) {
  KeyRange range;
  make_queue_key(queues.first, QueueEnd::head, range.begin);
  make_queue_key(queues.get_end() - 1, QueueEnd::tail, range.end);
  range.end.push_back('\0');
  return range;
}

}  // namespace

Task<Status> QueueTransactions::enqueue(uint32_t queue, uint32_t item_count) {
  Counter& counter = get_counter(queue, QueueEnd::tail);
  const uint32_t minimum = counter.acknowledged;
  make_queue_key(queue, QueueEnd::tail, key_);
  std::optional<Bytes> value;
  const Status status = co_await access_.get_session().get({&key_, 1}, {&value, 1});
  CIRRUS_CO_RETURN_IF_ERROR(status);
  const std::optional<uint32_t> tail = access_.check_value(key_, value);
  if (!tail) co_return Status();
  access_.check_sequence(key_, *tail, minimum, counter);
  write_items(queue, {*tail, item_count});
  access_.stage_increment(counter, *tail, item_count);
  co_return co_await access_.commit();
}

Task<Status> QueueTransactions::dequeue(uint32_t queue, uint32_t item_count) {
  const QueueBounds minimum = get_acknowledged_bounds(queue);
  const Result<RangeResult> result = co_await read_queues({queue, 1}, item_count + 1);
  CIRRUS_CO_RETURN_IF_ERROR(result);
  RowCursor rows = result->rows.begin();
  const std::optional<QueuePrefix> prefix =
      consume_queue(rows, queue, result->rows.size() == item_count + 1);
  if (!prefix) co_return Status();
  check_bounds(queue, *prefix, minimum);
  if (prefix->head == prefix->tail) {
    write_items(queue, {prefix->tail, item_count});
    access_.stage_increment(get_counter(queue, QueueEnd::tail), prefix->tail, item_count);
  } else {
    for (uint32_t item = prefix->head; item < prefix->tail; ++item) {
      make_item_key(queue, item, key_);
      access_.get_session().clear(key_);
    }
    write_end(queue, QueueEnd::head, prefix->tail);
    access_.stage_increment(get_counter(queue, QueueEnd::head), prefix->head,
                            prefix->tail - prefix->head);
  }
  co_return co_await access_.commit();
}

Task<Status> QueueTransactions::prepare_queues(IndexRange queues) {
  const Result<RangeResult> result = co_await read_queues(queues, 0);
  CIRRUS_CO_RETURN_IF_ERROR(result);
  RowCursor rows = result->rows.begin();
  for (uint32_t queue = queues.first; queue < queues.get_end(); ++queue) {
    QueueBounds bounds{kInitialSequence, kInitialSequence + kInitialItemCount};
    if (result->rows.empty()) {
      write_end(queue, QueueEnd::head, bounds.head);
      write_items(queue, {bounds.head, kInitialItemCount});
    } else {
      bounds = consume_queue(rows, queue, false).value_or(QueuePrefix{});
    }
    get_counter(queue, QueueEnd::head).reset(bounds.head);
    get_counter(queue, QueueEnd::tail).reset(bounds.tail);
  }
  if (!result->rows.empty()) co_return Status();
  co_return co_await access_.commit();
}

Task<Status> QueueTransactions::audit_queues(IndexRange queues) {
  std::vector<QueueBounds> minimums;
  for (uint32_t queue = queues.first; queue < queues.get_end(); ++queue) {
    minimums.push_back(get_acknowledged_bounds(queue));
  }
  const Result<RangeResult> result = co_await read_whole_queues(queues);
  CIRRUS_CO_RETURN_IF_ERROR(result);
  RowCursor rows = result->rows.begin();
  for (uint32_t queue = queues.first; queue < queues.get_end(); ++queue) {
    const std::optional<QueuePrefix> prefix = consume_queue(rows, queue, false);
    if (!prefix) co_return Status();
    check_bounds(queue, *prefix, minimums[queue - queues.first]);
  }
  access_.check_exhausted(rows);
  co_return Status();
}

Task<Status> QueueTransactions::audit_tracked(IndexRange queues) {
  for (uint32_t queue = queues.first; queue < queues.get_end(); ++queue) {
    if (!get_counter(queue, QueueEnd::head).is_tracked() &&
        !get_counter(queue, QueueEnd::tail).is_tracked())
      continue;
    const Status status = co_await audit_queues({queue, 1});
    CIRRUS_CO_RETURN_IF_ERROR(status);
  }
  co_return Status();
}

QueueTransactions::QueueBounds QueueTransactions::get_acknowledged_bounds(uint32_t queue) const {
  return {get_counter(queue, QueueEnd::head).acknowledged,
          get_counter(queue, QueueEnd::tail).acknowledged};
}

Task<Result<RangeResult>> QueueTransactions::read_queues(IndexRange queues, uint32_t row_limit) {
  return access_.get_session().get_range(make_key_range(queues), row_limit, false);
}

// A queue has no bound, so one read may outlast the read window. Every commit raises a head or a
// tail, so two equal passes over its pages are a snapshot too.
Task<Result<RangeResult>> QueueTransactions::read_whole_queues(IndexRange queues) {
  Result<RangeResult> result = co_await read_queues(queues, 0);
  if (!result.has_error(ErrorCode::transaction_too_old)) co_return result;
  Result<RangeResult> first_pass = co_await read_in_pages(make_key_range(queues));
  CIRRUS_CO_RETURN_IF_ERROR(first_pass);
  const Result<RangeResult> second_pass = co_await read_in_pages(make_key_range(queues));
  CIRRUS_CO_RETURN_IF_ERROR(second_pass);
  if (first_pass->rows.get_encoded() != second_pass->rows.get_encoded()) co_return result;
  co_return first_pass;
}

// Each page has a transaction of its own.
Task<Result<RangeResult>> QueueTransactions::read_in_pages(KeyRange range) {
  const uint32_t row_limit = access_.get_options().max_chunk_key_count;
  RangeResult result;
  while (true) {
    access_.begin_transaction();
    const Result<RangeResult> page =
        co_await access_.get_session().get_range(range, row_limit, false);
    CIRRUS_CO_RETURN_IF_ERROR(page);
    for (const KeyValueView& row : page->rows) {
      result.rows.push_back(row);
      range.begin = get_key_after(row.key);
    }
    if (page->rows.size() < row_limit) co_return result;
  }
}

std::optional<QueueTransactions::QueuePrefix> QueueTransactions::consume_queue(RowCursor& rows,
                                                                               uint32_t queue,
                                                                               bool may_end_early) {
  make_queue_key(queue, QueueEnd::head, key_);
  const std::optional<uint32_t> head = access_.consume_row(rows, key_);
  if (!head) return std::nullopt;
  QueuePrefix prefix{{*head, *head}};
  for (; rows != std::default_sentinel && !(*rows).key.ends_with("/tail"); ++prefix.tail) {
    make_item_key(queue, prefix.tail, key_);
    if (!access_.consume_row(rows, key_)) return std::nullopt;
  }
  if (may_end_early && rows == std::default_sentinel) return prefix;
  make_queue_key(queue, QueueEnd::tail, key_);
  const std::optional<uint32_t> tail = access_.consume_row(rows, key_);
  if (!tail) return std::nullopt;
  if (*tail != prefix.tail) {
    access_.report_violation(key_,
                             fmt::format("tail {}, but the items end at {}", *tail, prefix.tail));
    return std::nullopt;
  }
  prefix.is_complete = true;
  return prefix;
}

void QueueTransactions::check_bounds(uint32_t queue, const QueuePrefix& prefix,
                                     QueueBounds minimum) {
  make_queue_key(queue, QueueEnd::head, key_);
  access_.check_sequence(key_, prefix.head, minimum.head, get_counter(queue, QueueEnd::head));
  make_queue_key(queue, QueueEnd::tail, key_);
  access_.check_sequence(key_, prefix.tail, prefix.is_complete ? minimum.tail : 0,
                         get_counter(queue, QueueEnd::tail));
}

void QueueTransactions::write_items(uint32_t queue, IndexRange items) {
  for (uint32_t item = items.first; item < items.get_end(); ++item) {
    make_item_key(queue, item, key_);
    access_.write_value(key_, item);
  }
  write_end(queue, QueueEnd::tail, items.get_end());
}

void QueueTransactions::write_end(uint32_t queue, QueueEnd end, uint32_t sequence) {
  make_queue_key(queue, end, key_);
  access_.write_value(key_, sequence);
}

}  // namespace cirrus::traffic
