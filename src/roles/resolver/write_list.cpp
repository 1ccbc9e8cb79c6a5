#include "roles/resolver/write_list.h"

#include <algorithm>

namespace cirrus::resolver {

void WriteList::append(KeyRangeView range, Version version) {
  const size_t offset = encoded_.size();
  if (!range.is_single_key()) encoded_.append(range.begin);
  const size_t stored_size = encoded_.append(range.end).size() - offset;
  CIRRUS_ASSERT(stored_size <= UINT16_MAX);
  Writer(encoded_).write_fixed(Trailer{version, static_cast<uint16_t>(stored_size),
                                       static_cast<uint16_t>(range.begin.size()),
                                       static_cast<uint16_t>(range.end.size())});
  ++write_count_;
}

std::vector<Write> WriteList::list_oldest_first() const {
  std::vector<Write> writes(write_count_);
  for (size_t index = write_count_; const Write& write : *this) writes[--index] = write;
  return writes;
}

RangeMatcher::RangeMatcher(KeyRangeView range)
    : range_(range),
      prefix_size_(std::ranges::mismatch(range.begin, range.end).in1 - range.begin.begin()),
      word_offset_(prefix_size_ - std::min(prefix_size_, sizeof(prefix_word_))) {
  const size_t word_size = prefix_size_ - word_offset_;
  std::memset(&word_mask_, 0xff, word_size);
  range.begin.copy(reinterpret_cast<char*>(&prefix_word_), word_size, word_offset_);
}

}  // namespace cirrus::resolver
