#include "client/c_api/feed_keys.h"

#include "client/reads/tuple.h"
#include "protocol/feed_rows.h"

namespace cirrus::c_api {
namespace {

Bytes encode_change(const Change& change) {
  Bytes tuple;
  client::append_tuple_element(tuple, client::kTupleStringCode, get_operation_name(change.type));
  client::append_tuple_element(tuple, client::kTupleBytesCode, change.key);
  client::append_tuple_element(tuple, client::kTupleBytesCode, change.value);
  return tuple;
}

// Returns the bound of positions that `selector` is among the keys with `feed_prefix`.
Bytes get_position_bound(const KeySelector& selector, BytesView feed_prefix) {
  if (!selector.key.starts_with(feed_prefix)) {
    return selector.key < feed_prefix ? Bytes() : Bytes(kPositionEnd);
  }
  const BytesView position = BytesView(selector.key).substr(feed_prefix.size());
  return selector.or_equal && !position.empty() ? get_key_after(position) : Bytes(position);
}

}  // namespace

Task<Result<RangeResult>> read_change_range(Transaction& transaction, SelectedRange range) {
  if (range.begin.offset != 1 || range.end.offset != 1) {
    co_return make_error(ErrorCode::unsupported_operation,
                         "the selectors of changes need offset 1, but have {} and {}",
                         range.begin.offset, range.end.offset);
  }
  const BytesView path = BytesView(range.begin.key).substr(kChangesPrefix.size());
  const std::string feed(path.substr(0, path.find('/')));
  const Bytes feed_prefix = concatenate(kChangesPrefix, feed) + '/';
  const Result<ChangePage> page = co_await transaction.read_changes(
      feed,
      {get_position_bound(range.begin, feed_prefix), get_position_bound(range.end, feed_prefix)},
      range.options);
  CIRRUS_CO_RETURN_IF_ERROR(page);
  RangeResult result{.has_more = page->has_more};
  for (const Change& change : page->changes) {
    result.rows.push_back({feed_prefix + change.position, encode_change(change)});
  }
  co_return result;
}

Task<Result<std::optional<Bytes>>> read_head_key(Transaction& transaction, Bytes key,
                                                 Isolation isolation) {
  Result<Bytes> head =
      co_await transaction.get_feed_head(key.substr(kChangesHeadPrefix.size()), isolation);
  CIRRUS_CO_RETURN_IF_ERROR(head);
  co_return *std::move(head);
}

Watch watch_head_key(Transaction& transaction, BytesView key) {
  return transaction.watch_feed_head(std::string(key.substr(kChangesHeadPrefix.size())));
}

}  // namespace cirrus::c_api
