#include "roles/commit_proxy/growth_bound.h"

#include <array>

namespace cirrus::commit_proxy {
namespace {

constexpr size_t kMaxReadCount = 1024;
constexpr size_t kMaxCountedRowCount = 16'384;
// A transaction that only inserts is refused after this many reads.
constexpr size_t kMaxConsecutiveMissCount = 32;

// In the order of the reads. Atomic operations are last, because a counted row can conflict.
enum Effect : uint8_t { removal, replacement, update, effect_count };

Effect get_effect(MutationType type) {
  if (!can_grow(type)) return removal;
  const bool is_set = type == MutationType::set || type == MutationType::set_versionstamped_value;
  return is_set ? replacement : update;
}

}  // namespace

GrowthBound::GrowthBound(const MutationList& mutations) : mutations_(mutations) {
  std::array<std::vector<MutationView>, effect_count> mutations_by_effect;
  for (const MutationView& mutation : mutations) {
    if (can_grow(mutation.type))
      growth_bytes_ += std::ssize(mutation.key) + std::ssize(mutation.value);
    if (mutation.type == MutationType::set_versionstamped_key) continue;
    std::vector<MutationView>& candidates = mutations_by_effect.at(get_effect(mutation.type));
    if (candidates.size() < kMaxReadCount) candidates.push_back(mutation);
  }
  for (const std::vector<MutationView>& candidates : mutations_by_effect) {
    for (const MutationView& mutation : candidates) {
      KeyRange range = mutation.type == MutationType::clear_range
                           ? KeyRange{Bytes(mutation.key), Bytes(mutation.value)}
                           : make_single_key_range(mutation.key);
      if (!range.is_empty()) reads_.push_back({mutation, std::move(range)});
    }
  }
}

std::optional<GrowthBound::Read> GrowthBound::take_read() {
  if (growth_bytes_ <= 0 || reads_.empty() || read_count_ == kMaxReadCount ||
      counted_keys_.size() >= kMaxCountedRowCount ||
      consecutive_miss_count_ >= kMaxConsecutiveMissCount) {
    return std::nullopt;
  }
  ++read_count_;
  Read read = std::move(reads_.front());
  reads_.pop_front();
  return read;
}

void GrowthBound::apply_reply(Read read, BytesView end_key, const GetRangeReply& reply) {
  std::optional<KeyRange> counted_range;
  BytesView last_key;
  for (const auto& [key, value] : reply.rows) {
    last_key = key;
    if (growth_bytes_ <= 0) break;
    const size_t freed_bytes = compute_freed_bytes(read.mutation, key, value);
    if (freed_bytes == 0 || !counted_keys_.emplace(key).second) continue;
    growth_bytes_ -= static_cast<int64_t>(freed_bytes);
    if (!counted_range.has_value()) counted_range = KeyRange{Bytes(key), {}};
    counted_range->end = get_key_after(key);
  }
  consecutive_miss_count_ = counted_range.has_value() ? 0 : consecutive_miss_count_ + 1;
  if (counted_range.has_value()) counted_ranges_.push_back(*std::move(counted_range));
  read.range.begin = reply.has_more ? get_key_after(last_key) : Bytes(end_key);
  if (!read.range.is_empty()) reads_.push_front(std::move(read));
}

size_t GrowthBound::compute_freed_bytes(const MutationView& mutation, BytesView key,
                                        BytesView value) const {
  if (mutation.type == MutationType::compare_and_clear) {
    // Another mutation could change the value before the comparison.
    const auto writes_key = [&](const MutationView& other) {
      return other.key == key && can_grow(other.type);
    };
    const bool is_cleared = value == mutation.value && mutations_.size() <= kMaxReadCount &&
                            std::ranges::none_of(mutations_, writes_key);
    return is_cleared ? key.size() + value.size() : 0;
  }
  if (get_effect(mutation.type) != update) return key.size() + value.size();
  if (mutation.type == MutationType::append_if_fits) return key.size();
  return key.size() + std::min(value.size(), mutation.value.size());
}

}  // namespace cirrus::commit_proxy
