#include "roles/storage/rows/value_cache.h"

#include <bit>
#include <cstring>

#include "base/assert.h"
#include "base/probe.h"

namespace cirrus::storage {
namespace {

constexpr size_t kAlignmentBytes = 8;
constexpr size_t kMaxCapacityBytes = kAlignmentBytes << 32;

constexpr size_t kMaxSegmentBytes = 256 * kKibibyte;
constexpr size_t kMinSegmentBytes = 256;
constexpr size_t kMinSegmentCount = 64;
constexpr size_t kMinEntriesPerSegment = 4;
constexpr size_t kProbationDivisor = 8;

constexpr uint8_t kReusedCount = 2;
constexpr uint8_t kMaxUseCount = 5;

// A span takes up to 350 bytes of the heap, and a merge takes time in proportion to their count.
constexpr size_t kCapacityBytesPerSpan = 16 * kKibibyte;
constexpr size_t kMinSpanCount = 4;
constexpr size_t kMaxSpanCount = 16'384;

}  // namespace

// The key and the value follow it.
struct ValueCache::Entry {
  static size_t compute_size(size_t byte_count) {
    return sizeof(Entry) + (byte_count + kAlignmentBytes - 1) / kAlignmentBytes * kAlignmentBytes;
  }
  size_t get_size() const { return compute_size(size_t{key_size} + value_size); }
  BytesView get_key() const { return {reinterpret_cast<const char*>(this + 1), key_size}; }
  OptionalValue get_value() const {
    return is_present ? OptionalValue(std::in_place, get_key().end(), value_size) : std::nullopt;
  }

  InvalidatedRanges::Epoch epoch = 0;
  uint16_t key_size = 0;
  uint16_t value_size = 0;
  bool is_present = false;
  bool is_live = true;  // Whether the index refers to it.
  uint8_t use_count = 0;
};

ValueCache::ValueCache(size_t max_capacity_bytes, uint64_t seed)
    : seed_(seed),
      segment_bytes_(std::clamp(std::bit_floor(max_capacity_bytes / kMinSegmentCount),
                                kMinSegmentBytes, kMaxSegmentBytes)),
      arena_(std::min(max_capacity_bytes, kMaxCapacityBytes)),
      invalidated_ranges_(
          std::clamp(max_capacity_bytes / kCapacityBytesPerSpan, kMinSpanCount, kMaxSpanCount)) {
  static_assert(kMaxSegmentBytes / kMinEntriesPerSegment - sizeof(Entry) <= UINT16_MAX);
}

// Requires: `visit` overwrites no later entry.
void ValueCache::visit_live_entries(size_t segment, size_t byte_count, auto visit) {
  const size_t begin = segment * segment_bytes_;
  for (size_t offset = begin; offset < begin + byte_count;) {
    Entry& entry = get_entry(static_cast<Position>(offset / kAlignmentBytes));
    offset += entry.get_size();
    if (entry.is_live) visit(entry);
  }
}

void ValueCache::set_limits(size_t capacity_bytes, double key_share) {
  max_segment_count_ = std::min(capacity_bytes, arena_.get_size()) / segment_bytes_;
  if (max_segment_count_ < kProbationDivisor) max_segment_count_ = 0;
  key_share_ = max_segment_count_ == 0 ? 0 : key_share;
  if (segment_sizes_.size() <= max_segment_count_) return;
  CIRRUS_PROBE("the value cache returns memory");
  for (size_t segment = max_segment_count_; segment < segment_sizes_.size(); ++segment) {
    visit_live_entries(segment, segment_sizes_[segment],
                       [this](Entry& entry) { remove_entry(entry); });
  }
  segment_sizes_.resize(max_segment_count_);
  for (Queue* queue : {&probation_queue_, &main_queue_}) {
    std::erase_if(*queue, [this](size_t segment) { return segment >= max_segment_count_; });
  }
  arena_.release_suffix(get_memory_bytes());
}

// The share uses other bits of the hash than the index.
bool ValueCache::accepts_value(BytesView key, OptionalValue value) const {
  constexpr double kScale = UINT16_MAX + 1;
  const size_t byte_count = Entry::compute_size(key.size() + value.value_or(BytesView()).size());
  return byte_count <= segment_bytes_ / kMinEntriesPerSegment &&
         static_cast<uint16_t>(compute_checksum(key, seed_) >> 16) < key_share_ * kScale;
}

ValueCache::IndexKey ValueCache::make_index_key(BytesView key) {
  const uint64_t hash = compute_checksum(key, seed_);
  return {partitions_[hash % kPartitionCount], static_cast<uint32_t>(hash >> 32)};
}

ValueCache::Entry& ValueCache::get_entry(Position position) const {
  return *reinterpret_cast<Entry*>(arena_.get_data() + size_t{position} * kAlignmentBytes);
}

void ValueCache::insert_value(BytesView key, OptionalValue value, bool skips_probation) {
  const BytesView bytes = value.value_or(BytesView());
  const size_t byte_count = Entry::compute_size(key.size() + bytes.size());
  Queue& queue = skips_probation ? main_queue_ : probation_queue_;
  make_room(queue, byte_count);
  const Position position = allocate_entry(queue, byte_count);
  auto* entry = new (&get_entry(position))
      Entry{invalidated_ranges_.get_epoch(), static_cast<uint16_t>(key.size()),
            static_cast<uint16_t>(bytes.size()), value.has_value()};
  std::ranges::copy(bytes, std::ranges::copy(key, reinterpret_cast<char*>(entry + 1)).out);

  const auto [partition, tag] = make_index_key(key);
  const auto [slot, is_new] = partition.try_emplace(tag, position);
  if (is_new) {
    ++entry_count_;
  } else {
    get_entry(std::exchange(slot->second, position)).is_live = false;
  }
}

ValueCache::Entry* ValueCache::find_valid_entry(BytesView key) {
  if (entry_count_ == 0) return nullptr;
  const auto [partition, tag] = make_index_key(key);
  const auto slot = partition.find(tag);
  if (slot == partition.end()) return nullptr;
  Entry& entry = get_entry(slot->second);
  if (entry.get_key() != key) return nullptr;
  if (invalidated_ranges_.is_invalidated(key, entry.epoch)) {
    CIRRUS_PROBE("the value cache discards the value of a cleared key");
    remove_entry(entry);
    return nullptr;
  }
  entry.epoch = invalidated_ranges_.get_epoch();
  return &entry;
}

KnownValue ValueCache::find(BytesView key) {
  Entry* entry = find_valid_entry(key);
  if (entry == nullptr) return std::nullopt;
  if (entry->use_count < kMaxUseCount) ++entry->use_count;
  return KnownValue(std::in_place, entry->get_value());
}

KnownValue ValueCache::take_reused_value(BytesView key) {
  Entry* entry = find_valid_entry(key);
  if (entry == nullptr) return std::nullopt;
  remove_entry(*entry);
  if (entry->use_count < kReusedCount) return std::nullopt;
  return KnownValue(std::in_place, entry->get_value());
}

void ValueCache::invalidate_range(KeyRangeView range) {
  if (entry_count_ > 0) invalidated_ranges_.add_range(range);
}

void ValueCache::remove_entry(Entry& entry) {
  const auto [partition, tag] = make_index_key(entry.get_key());
  const size_t erased_count = partition.erase(tag);
  CIRRUS_ASSERT(erased_count == 1 && entry.is_live);
  entry.is_live = false;
  --entry_count_;
}

bool ValueCache::has_room(const Queue& queue, size_t byte_count) const {
  return !queue.empty() && segment_sizes_[queue.back()] + byte_count <= segment_bytes_;
}

// Requires: has_room().
ValueCache::Position ValueCache::allocate_entry(const Queue& queue, size_t byte_count) {
  size_t& size = segment_sizes_[queue.back()];
  const size_t offset = queue.back() * segment_bytes_ + std::exchange(size, size + byte_count);
  return static_cast<Position>(offset / kAlignmentBytes);
}

void ValueCache::make_room(Queue& queue, size_t byte_count) {
  CIRRUS_ASSERT(max_segment_count_ > 0);
  while (!has_room(queue, byte_count)) {
    if (!is_full()) {
      queue.push_back(segment_sizes_.size());
      segment_sizes_.push_back(0);
    } else if (const std::optional<size_t> segment = recycle_oldest_segment()) {
      queue.push_back(*segment);
    }
  }
}

// Returns the segment if it is now empty. Otherwise it has become the tail of the main queue. The
// moved entries fill at most three quarters of a segment, so a few calls yield an empty one.
std::optional<size_t> ValueCache::recycle_oldest_segment() {
  const bool is_probation = probation_queue_.size() > max_segment_count_ / kProbationDivisor;
  Queue& queue = is_probation ? probation_queue_ : main_queue_;
  const size_t segment = queue.front();
  queue.pop_front();
  size_t movable_bytes = segment_bytes_ / 4 * 3;
  visit_live_entries(segment, std::exchange(segment_sizes_[segment], 0), [&](Entry& entry) {
    const size_t byte_count = entry.get_size();
    if (entry.use_count < kReusedCount || byte_count > movable_bytes) return remove_entry(entry);
    movable_bytes -= byte_count;
    --entry.use_count;
    if (!has_room(main_queue_, byte_count)) main_queue_.push_back(segment);
    const Position position = allocate_entry(main_queue_, byte_count);
    const auto [partition, tag] = make_index_key(entry.get_key());
    partition.at(tag) = position;
    std::memmove(&get_entry(position), &entry, byte_count);
  });
  return segment_sizes_[segment] == 0 ? std::optional(segment) : std::nullopt;
}

}  // namespace cirrus::storage
