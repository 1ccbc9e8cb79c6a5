#pragma once

#include "client/read_options.h"
#include "client/writes/write_index.h"
#include "protocol/storage_messages.h"

namespace cirrus::client {

// Assembles one range read from storage replies and the transaction's own writes.
//
//   while (scan.prepare_request(request)) scan.add_reply(request.range, <the reply>);
class RangeScan {
 public:
  // `writes` may be null, and must outlive the scan.
  RangeScan(KeyRange range, const RangeOptions& options, const WriteIndex* writes);

  // Returns false if the scan is complete. Otherwise sets the limits and the direction of a
  // request for get_unread_range().
  bool prepare_request(GetRangeRequest& request);
  const KeyRange& get_unread_range() const { return unread_; }

  // `range` is the leading part of the unread range that was requested.
  void add_reply(const KeyRange& range, GetRangeReply reply);

  // The keys on which the result depends. Requires: the scan is complete.
  KeyRangeView get_covered_range() const;

  // If own writes have hidden rows, returns the scanned keys before the first row of the result.
  // Requires: the scan is complete.
  std::optional<KeyRange> find_hidden_prefix() const;

  // Requires: the scan is complete.
  RangeResult take_result();

 private:
  using Write = WriteIndex::KeyWrites::Entry;

  void reserve_row_bytes(size_t added_byte_count);
  bool is_limit_reached() const;
  bool skip_cleared_range();

  // Adds the rows up to `bound`, in scan order, and moves the unread range past them.
  void merge_rows(Bytes bound, const KeyValueList& stored_rows);

  // Returns the write after `previous` in scan order, or the first unread one; null at `bound`.
  const Write* find_next_write(const Write* previous, BytesView bound) const;
  void advance_to(Bytes bound);
  Bytes get_bound_after(BytesView key) const;

  // Where the scan began: the range's begin key, or its end key if reversed.
  Bytes origin_;
  KeyRange unread_;
  RangeOptions options_;
  const WriteIndex* writes_;
  KeyValueList rows_;
  // The stored rows that own writes have hidden. Requests grow by it, which bounds their number.
  size_t hidden_row_count_ = 0;
};

// Requires: `rows` is not empty.
BytesView get_last_key(const KeyValueList& rows);

}  // namespace cirrus::client
