#include "roles/storage/rows/row_index.h"

#include <new>
#include <utility>

#include "base/assert.h"
#include "roles/storage/rows/row_heap.h"

namespace cirrus::storage {
namespace {

// Allocates `header` followed by a copy of `bytes`.
template <typename Header>
Header* allocate_with_bytes(const Header& header, BytesView bytes) {
  auto* object = new (allocate_row_memory(sizeof(Header) + bytes.size())) Header(header);
  bytes.copy(reinterpret_cast<char*>(object + 1), bytes.size());
  return object;
}

}  // namespace

RowIndex::RowIndex(uint64_t hash_seed) : hashed_(hash_seed) {
  push_revision(insert(ordered_.end(), {})->newest, kBaseVersion, std::nullopt);
}

RowIndex::~RowIndex() {
  for (Row& row : ordered_) destroy_row(&row);
}

RowIndex::Iterator RowIndex::find_at_or_before(BytesView key) const {
  const Row* row = find(key);
  return row != nullptr ? OrderedRows::get_position(*row) : ordered_.find_at_or_before(key);
}

RowIndex::Iterator RowIndex::find_at_or_after(BytesView key) const {
  const Iterator position = find_at_or_before(key);
  return position->get_key() == key ? position : std::next(position);
}

RowIndex::Iterator RowIndex::insert(Iterator next, BytesView key) {
  CIRRUS_ASSERT(key.size() <= std::numeric_limits<uint16_t>::max());
  Row* row = allocate_with_bytes(Row{.key_size = static_cast<uint16_t>(key.size())}, key);
  memory_bytes_ += get_row_memory_bytes(key.size());
  hashed_.insert(row);
  ++row_count_;
  return ordered_.insert(next, row);
}

RowIndex::Iterator RowIndex::erase(Iterator position) {
  Row* row = &*position;
  --row_count_;
  hashed_.erase(row);
  const Iterator next = ordered_.erase(position);
  destroy_row(row);
  return next;
}

void RowIndex::push_revision(Revision*& chain, Version version, OptionalValue value) {
  const BytesView bytes = value.value_or(BytesView());
  chain = allocate_with_bytes(
      Revision{chain, version, static_cast<uint32_t>(bytes.size()), value.has_value()}, bytes);
  memory_bytes_ += get_revision_memory_bytes(bytes.size());
}

void RowIndex::pop_revision(Revision*& chain) {
  memory_bytes_ -= get_revision_memory_bytes(chain->value_size);
  free_row_memory(std::exchange(chain, chain->older));
}

void RowIndex::clear_revisions(Revision*& chain) {
  while (chain != nullptr) pop_revision(chain);
}

void RowIndex::destroy_row(Row* row) {
  clear_revisions(row->newest);
  memory_bytes_ -= get_row_memory_bytes(row->key_size);
  free_row_memory(row);
}

}  // namespace cirrus::storage
