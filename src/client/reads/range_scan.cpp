#include "client/reads/range_scan.h"

#include <limits>

namespace cirrus::client {

BytesView get_last_key(const KeyValueList& rows) {
  BytesView key;
  for (const KeyValueView& row : rows) key = row.key;
  return key;
}

RangeScan::RangeScan(KeyRange range, const RangeOptions& options, const WriteIndex* writes)
    : origin_(options.is_reverse ? range.end : range.begin),
      unread_(std::move(range)),
      options_(options),
      writes_(writes) {}

bool RangeScan::prepare_request(GetRangeRequest& request) {
  do {
    if (unread_.is_empty() || is_limit_reached()) return false;
  } while (skip_cleared_range());

  const auto compute_limit = [](uint32_t limit, size_t used, size_t extra) -> uint32_t {
    if (limit == 0) return 0;
    return std::min<size_t>(limit - used + extra, std::numeric_limits<uint32_t>::max());
  };
  constexpr size_t kAssumedRowBytes = 256;
  request.row_limit = compute_limit(options_.row_limit, rows_.size(), hidden_row_count_);
  request.byte_limit = compute_limit(options_.byte_limit, rows_.get_byte_size(),
                                     hidden_row_count_ * kAssumedRowBytes);
  request.is_reverse = options_.is_reverse;
  return true;
}

void RangeScan::add_reply(const KeyRange& range, GetRangeReply reply) {
  const bool is_row_limit_reached =
      options_.row_limit != 0 && rows_.size() + reply.rows.size() >= options_.row_limit;
  const bool is_byte_limit_reached =
      options_.byte_limit != 0 &&
      rows_.get_byte_size() + reply.rows.get_byte_size() >= options_.byte_limit;
  // At a limit the result does not depend on the keys after the last row.
  const bool ends_at_last_row =
      reply.has_more || (writes_ == nullptr && (is_row_limit_reached || is_byte_limit_reached));
  Bytes bound = ends_at_last_row && !reply.rows.empty()
                    ? get_bound_after(get_last_key(reply.rows))
                    : (options_.is_reverse ? range.begin : range.end);
  if (writes_ != nullptr) return merge_rows(std::move(bound), reply.rows);
  if (rows_.empty()) {
    rows_ = std::move(reply.rows);
  } else {
    reserve_row_bytes(reply.rows.get_byte_size());
    rows_.append(reply.rows);
  }
  advance_to(std::move(bound));
}

KeyRangeView RangeScan::get_covered_range() const {
  if (options_.is_reverse) return {unread_.end, origin_};
  return {origin_, unread_.begin};
}

std::optional<KeyRange> RangeScan::find_hidden_prefix() const {
  if (hidden_row_count_ == 0) return std::nullopt;
  const auto [begin, end] = get_covered_range();
  if (rows_.empty()) return KeyRange{Bytes(begin), Bytes(end)};
  const BytesView first_key = rows_.begin()->key;
  return options_.is_reverse ? KeyRange{get_key_after(first_key), origin_}
                             : KeyRange{origin_, Bytes(first_key)};
}

RangeResult RangeScan::take_result() {
  const bool has_more = is_limit_reached();
  return {std::move(rows_), has_more};
}

// Doubling would write a long result twice, into pages that are new each time. Reserved pages cost
// nothing until they are written.
void RangeScan::reserve_row_bytes(size_t added_byte_count) {
  constexpr size_t kGrowthFactor = 8;
  const size_t byte_count = rows_.get_byte_size() + added_byte_count;
  if (byte_count > rows_.get_encoded().capacity()) rows_.reserve_bytes(kGrowthFactor * byte_count);
}

bool RangeScan::is_limit_reached() const {
  return (options_.row_limit != 0 && rows_.size() >= options_.row_limit) ||
         (options_.byte_limit != 0 && rows_.get_byte_size() >= options_.byte_limit);
}

bool RangeScan::skip_cleared_range() {
  if (writes_ == nullptr) return false;
  const RangeSet& cleared_ranges = writes_->get_cleared_ranges();
  if (options_.is_reverse) {
    const std::optional<KeyRangeView> cleared = cleared_ranges.find_before(unread_.end);
    if (!cleared.has_value()) return false;
    merge_rows(Bytes(std::max<BytesView>(cleared->begin, unread_.begin)), {});
  } else {
    const std::optional<KeyRangeView> cleared = cleared_ranges.find_next(unread_.begin);
    if (!cleared.has_value() || cleared->begin > unread_.begin) return false;
    merge_rows(Bytes(std::min<BytesView>(cleared->end, unread_.end)), {});
  }
  return true;
}

const RangeScan::Write* RangeScan::find_next_write(const Write* previous, BytesView bound) const {
  const WriteIndex::KeyWrites& writes = writes_->get_key_writes();
  if (options_.is_reverse) {
    const Write* write = writes.find_last_before(previous == nullptr ? unread_.end : previous->key);
    return write != nullptr && write->key >= bound ? write : nullptr;
  }
  const Write* write = previous == nullptr ? writes.find_first_from(unread_.begin)
                                           : writes.find_first_after(previous->key);
  return write != nullptr && write->key < bound ? write : nullptr;
}

void RangeScan::merge_rows(Bytes bound, const KeyValueList& stored_rows) {
  KeyValueList::Iterator row = stored_rows.begin();
  const Write* write = find_next_write(nullptr, bound);
  while (!is_limit_reached() && (row != stored_rows.end() || write != nullptr)) {
    const bool has_row = row != stored_rows.end();
    const bool is_row_first =
        write == nullptr ||
        (has_row && (options_.is_reverse ? row->key > write->key : row->key < write->key));
    if (is_row_first) {
      if (writes_->get_cleared_ranges().contains(row->key)) {
        ++hidden_row_count_;
      } else {
        rows_.push_back(*row);
      }
      ++row;
      continue;
    }
    std::optional<Bytes> value;
    if (has_row && row->key == write->key) {
      value = row->value;
      ++row;
    }
    value = write->value.apply_to(std::move(value));
    if (value.has_value()) {
      rows_.push_back({write->key, *value});
    } else {
      ++hidden_row_count_;
    }
    write = find_next_write(write, bound);
  }
  advance_to(is_limit_reached() ? get_bound_after(get_last_key(rows_)) : std::move(bound));
}

void RangeScan::advance_to(Bytes bound) {
  // Otherwise rows would repeat, or lie outside the range and its conflict range.
  CIRRUS_ASSERT(unread_.begin <= bound && bound <= unread_.end);
  (options_.is_reverse ? unread_.end : unread_.begin) = std::move(bound);
}

Bytes RangeScan::get_bound_after(BytesView key) const {
  return options_.is_reverse ? Bytes(key) : get_key_after(key);
}

}  // namespace cirrus::client
