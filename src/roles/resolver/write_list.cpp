#include "roles/resolver/write_list.h"

#include <algorithm>

namespace cirrus::resolver {
namespace {

size_t compute_prefix_size(KeyRangeView range) {
  if (range.end.starts_with(range.begin)) return range.begin.size();
  return std::ranges::mismatch(range.begin, range.end).in1 - range.begin.begin();
}

}  // namespace

void WriteList::append(KeyRangeView range, Version version) {
  const size_t offset = encoded_.size();
  if (!range.is_single_key()) encoded_.append(range.begin);
  const size_t stored_size = encoded_.append(range.end).size() - offset;
  CIRRUS_ASSERT(stored_size <= UINT16_MAX);
  Writer(encoded_).write_fixed(Trailer{
      version, static_cast<uint16_t>(stored_size), static_cast<uint16_t>(range.begin.size()),
      static_cast<uint16_t>(range.end.size()), static_cast<uint16_t>(compute_prefix_size(range))});
  ++write_count_;
}

std::vector<Write> WriteList::list_oldest_first() const {
  std::vector<Write> writes(write_count_);
  for (size_t index = write_count_; const Write& write : *this) writes[--index] = write;
  return writes;
}

RangeMatcher::RangeMatcher(KeyRangeView range)
    : range_(range), prefix_size_(compute_prefix_size(range)) {
  range.begin.copy(reinterpret_cast<char*>(&first_word_), sizeof(first_word_));
}

}  // namespace cirrus::resolver
