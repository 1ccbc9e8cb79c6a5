#include "client/reads/claims.h"

#include "client/reads/tuple.h"

namespace cirrus::client {
namespace {

// The directory layer of every binding begins its snapshot range reads with the counters of its
// prefix allocator. They are the tuples (P, "hca", 0, ...) after the prefix P of its metadata.
// Returns P if `begin` is the bound of such a read.
std::optional<Bytes> find_directory_metadata_prefix(BytesView begin) {
  constexpr BytesView kCountersSuffix("\x01hca\x00\x14\x00", 7);
  if (!begin.ends_with(kCountersSuffix)) return std::nullopt;
  begin.remove_suffix(kCountersSuffix.size());
  for (size_t size = 0; 2 * size < begin.size(); ++size) {
    const BytesView prefix = begin.substr(0, size);
    Bytes root_key(prefix);
    append_tuple_element(root_key, kTupleBytesCode, prefix);
    if (root_key == begin) return Bytes(prefix);
  }
  return std::nullopt;
}

}  // namespace

bool Claims::admit_range(const KeyRange& range) {
  if (std::optional<Bytes> prefix = find_directory_metadata_prefix(range.begin)) {
    directory_metadata_prefix_ = std::move(prefix);
  }
  if (directory_metadata_prefix_.has_value() &&
      range.begin.starts_with(*directory_metadata_prefix_)) {
    return false;
  }
  if (!queue_range_.has_value()) queue_range_ = range;
  return queue_range_->begin <= range.begin && range.end <= queue_range_->end;
}

}  // namespace cirrus::client
