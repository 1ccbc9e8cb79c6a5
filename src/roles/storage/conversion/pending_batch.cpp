#include "roles/storage/conversion/pending_batch.h"

#include "roles/storage/conversion/conversion_format.h"

namespace cirrus::conversion {
namespace {

bool is_range_clear(const MutationView& mutation) {
  return mutation.type == MutationType::clear_range;
}

// `mutations` are sorted and disjoint.
void exclude_changes(MutationSpan mutations, KeyRange& range, bool is_reverse) {
  const auto precedes_range = [&](const MutationView& mutation) {
    return is_range_clear(mutation) ? mutation.value <= range.begin : mutation.key < range.begin;
  };
  const auto first = std::ranges::partition_point(mutations, precedes_range);
  const auto end = std::ranges::lower_bound(mutations, range.end, {}, &MutationView::key);
  if (first >= end) return;
  if (is_reverse) {
    const MutationView& last = *std::prev(end);
    range.begin = is_range_clear(last) ? Bytes(last.value) : get_key_after(last.key);
  } else {
    range.end = first->key;
  }
}

}  // namespace

KeyRange find_unchanged_part(MutationSpan batch, KeyRange range, bool is_reverse) {
  const auto first_row = std::ranges::partition_point(batch, is_range_clear);
  exclude_changes({batch.begin(), first_row}, range, is_reverse);
  exclude_changes({first_row, batch.end()}, range, is_reverse);
  return range;
}

void PendingBatch::begin_batch(uint64_t batch_number, MutationSpan target_part) {
  const std::scoped_lock lock(mutex_);
  CIRRUS_ASSERT(mutations_.empty() && failure_.is_ok());
  batch_number_ = batch_number;
  mutations_ = target_part;
}

void PendingBatch::end_batch(const Status& status) {
  const std::scoped_lock lock(mutex_);
  mutations_ = {};
  failure_ = status;
  batch_ended_.notify_all();
}

Result<KeyRange> PendingBatch::find_readable_part(Engine& source, KeyRange range, bool is_reverse,
                                                  ReadMode mode) {
  std::unique_lock lock(mutex_);
  CIRRUS_RETURN_IF_ERROR(failure_);
  if (mutations_.empty()) return range;
  KeyRange unchanged_part = find_unchanged_part(mutations_, range, is_reverse);
  if (unchanged_part == range) return range;
  const uint64_t batch_number = batch_number_;
  lock.unlock();

  // The source's write is paced and may take seconds. Reads need not wait for it.
  const Result<std::optional<ConversionState>> state = read_state(source, mode);
  CIRRUS_RETURN_IF_ERROR(state);
  if (state->has_value() && (*state)->batch_number < batch_number) return range;
  if (!unchanged_part.is_empty()) return unchanged_part;
  if (mode == ReadMode::memory_only) return Error{ErrorCode::would_block, {}};
  lock.lock();
  batch_ended_.wait(lock, [&] { return mutations_.empty() || batch_number_ != batch_number; });
  CIRRUS_RETURN_IF_ERROR(failure_);
  return range;
}

}  // namespace cirrus::conversion
