#include "roles/commit_proxy/growth_bound.h"

#include "base/checksum.h"
#include "protocol/key_space.h"
#include "protocol/stored_value.h"

namespace cirrus::commit_proxy {
namespace {

constexpr size_t kVersionstampOffsetBytes = sizeof(uint32_t);

// An append lowers the bound only by its key, although storage loads the whole value. So the rows
// of atomic operations are measured only until they exceed the written bytes by this much.
constexpr int64_t kMaxExtraUpdatedBytes = 4 * kMebibyte;

size_t get_header_bytes(bool has_header) { return has_header ? kDeadlineHeaderBytes : 0; }

}  // namespace

void GrowthBound::RowEffect::apply_mutation(const MutationView& mutation, bool has_deadline) {
  using enum MutationType;
  const size_t size = mutation.value.size();
  const bool needs_header = has_deadline || mutation.value.starts_with(kDeadlineMarker);
  switch (mutation.type) {
    case clear:
      *this = make_removal();
      return;
    case compare_and_clear:
      if (keeps_value && !is_written) compared_value = mutation.value;
      return;
    case set:
    case set_versionstamped_key:
      *this = {true, false, false, needs_header, size};
      return;
    case set_versionstamped_value:
      *this = {true, false, false, needs_header, size - kVersionstampOffsetBytes};
      return;
    case append_if_fits:
      added_bytes += size;
      min_bytes += size;
      break;
    case byte_min:
    case byte_max:
      min_bytes = std::max(min_bytes, size);
      break;
    default:  // An integer operation gives the value the size of its operand.
      keeps_value = false;
      added_bytes = min_bytes = size;
  }
  is_written = true;
  has_header |= needs_header;
}

GrowthBound::Kind GrowthBound::RowEffect::get_kind() const {
  if (!is_written) return Kind::removal;
  return keeps_header ? Kind::update : Kind::replacement;
}

int64_t GrowthBound::compute_row_bytes(BytesView key, const RowEffect& effect,
                                       const RowSizes& stored) const {
  const bool is_stored =
      stored.byte_count > 0 &&
      !(effect.compared_value.has_value() &&
        compute_checksum(*effect.compared_value, checksum_seed_) == stored.value_checksum);
  const bool keeps_value = is_stored && effect.keeps_value;
  if (!keeps_value && !effect.is_written) return 0;
  const size_t kept_bytes =
      keeps_value ? stored.byte_count - key.size() - get_header_bytes(stored.has_header) : 0;
  const size_t value_bytes =
      std::min(std::max(kept_bytes + effect.added_bytes, effect.min_bytes), kMaxValueBytes);
  const bool has_header =
      effect.has_header || (is_stored && effect.keeps_header && stored.has_header);
  return static_cast<int64_t>(key.size() + get_header_bytes(has_header) + value_bytes);
}

void GrowthBound::add_mutation(const MutationView& mutation, bool has_deadline) {
  CIRRUS_ASSERT(!next_range_.has_value());
  if (mutation.type == MutationType::clear_range) {
    for (auto entry = effects_.lower_bound(mutation.key);
         entry != effects_.end() && entry->first < mutation.value; entry = effects_.erase(entry)) {
      written_bytes_ -= compute_row_bytes(entry->first, entry->second, {});
    }
    return cleared_.assign({Bytes(mutation.key), Bytes(mutation.value)}, true);
  }
  if (mutation.type == MutationType::set_versionstamped_key) {
    RowEffect effect;
    effect.apply_mutation(mutation, has_deadline);
    written_bytes_ += compute_row_bytes(mutation.key.substr(kVersionstampOffsetBytes), effect, {});
    return;
  }
  RowEffect& effect = effects_[mutation.key];
  written_bytes_ -= compute_row_bytes(mutation.key, effect, {});
  effect.apply_mutation(mutation, has_deadline);
  written_bytes_ += compute_row_bytes(mutation.key, effect, {});
}

std::optional<GrowthBound::Read> GrowthBound::take_read() {
  if (!returned_reads_.empty()) {
    Read read = std::move(returned_reads_.front());
    returned_reads_.pop_front();
    return read;
  }
  if (!next_range_.has_value()) {
    next_range_ = cleared_.begin();
    next_effect_ = effects_.begin();
  }
  while (*next_range_ != cleared_.end()) {
    const auto entry = **next_range_;
    ++*next_range_;
    if (entry.value) return Read{entry.get_range(), true};
  }
  if (updated_stored_bytes_ > written_bytes_ + kMaxExtraUpdatedBytes) return std::nullopt;
  while (next_kind_ != Kind::none) {
    if (next_effect_ == effects_.end()) {
      next_kind_ = static_cast<Kind>(static_cast<uint8_t>(next_kind_) + 1);
      next_effect_ = effects_.begin();
      continue;
    }
    const auto& [key, effect] = *next_effect_++;
    // The read of a cleared range counts all its stored rows.
    if (effect.get_kind() == next_kind_ && !cleared_.find(key).value) {
      return Read{make_single_key_range(key)};
    }
  }
  return std::nullopt;
}

void GrowthBound::apply_sizes(const Read& read, const RowSizes& sizes) {
  const auto stored_bytes = static_cast<int64_t>(sizes.byte_count);
  int64_t row_bytes = 0;
  int64_t freed_bytes = stored_bytes;
  if (!read.is_cleared_range) {
    const BytesView key = read.range.begin;
    const RowEffect& effect = effects_.at(key);
    row_bytes = compute_row_bytes(key, effect, sizes);
    freed_bytes += compute_row_bytes(key, effect, {}) - row_bytes;
    if (effect.get_kind() == Kind::update) updated_stored_bytes_ += stored_bytes;
  }
  if (sizes.has_more && sizes.counted_range.end < read.range.end) {
    return_read({{sizes.counted_range.end, read.range.end}, true});
  }
  CIRRUS_ASSERT(freed_bytes >= 0);
  if (freed_bytes == 0) return;
  freed_bytes_ += freed_bytes;
  removes_stored_row_ |= row_bytes == 0;
  counted_ranges_.push_back(sizes.counted_range.is_empty() ? read.range : sizes.counted_range);
}

}  // namespace cirrus::commit_proxy
