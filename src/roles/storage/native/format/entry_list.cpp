#include "roles/storage/native/format/entry_list.h"

#include <optional>

#include "base/serialization.h"

namespace cirrus::native_engine {
namespace {

constexpr size_t kRestartInterval = 16;
constexpr int kKindBitCount = 2;

bool has_value(EntryKind kind) { return kind <= EntryKind::operands; }

EntryKind get_header_kind(uint64_t header) {
  return static_cast<EntryKind>(header & ((1 << kKindBitCount) - 1));
}

char* write_varint(char* output, uint64_t value) {
  return output + protozero::add_varint_to_buffer(output, value);
}

// Removes a varint from `input`. Returns false if it is malformed.
[[gnu::always_inline]] inline bool read_varint(BytesView& input, uint64_t& value) {
  constexpr size_t kMaxByteCount = 5;
  if (!input.empty() && static_cast<uint8_t>(input[0]) < 0x80) [[likely]] {
    value = static_cast<uint8_t>(input[0]);
    input.remove_prefix(1);
    return true;
  }
  value = 0;
  for (size_t index = 0; index < std::min(input.size(), kMaxByteCount); ++index) {
    const auto byte = static_cast<uint8_t>(input[index]);
    value |= uint64_t{byte & 0x7fU} << (7 * index);
    if (byte < 0x80) {
      input.remove_prefix(index + 1);
      return true;
    }
  }
  return false;
}

// Replaces `entry` by the next one, which it removes from `input`. Returns false if that is
// malformed. An empty `entry` precedes a restart point.
[[gnu::always_inline]] inline bool decode_entry(BytesView& input, EncodedEntry& entry) {
  uint64_t shared_size = 0;
  uint64_t header = 0;
  uint64_t value_size = 0;
  if (!read_varint(input, shared_size) || !read_varint(input, header)) return false;
  const EntryKind kind = get_header_kind(header);
  if (has_value(kind) && !read_varint(input, value_size)) return false;
  const uint64_t suffix_size = header >> kKindBitCount;
  if (suffix_size + value_size > input.size() ||
      shared_size > entry.shared_size + entry.suffix.size()) {
    return false;
  }
  const char* suffix = input.begin();
  entry = {shared_size, kind, {suffix, suffix_size}, {suffix + suffix_size, value_size}};
  input.remove_prefix(suffix_size + value_size);
  return true;
}

}  // namespace

void EntryListBuilder::add_entry(EntryKind kind, BytesView key, BytesView value,
                                 size_t common_size) {
  const bool is_restart = entry_count_ % kRestartInterval == 0;
  if (is_restart && entry_count_ > 0) {
    Writer(restart_offsets_).write_fixed(static_cast<uint32_t>(entry_bytes_));
  }
  const size_t shared_size = is_restart ? 0 : common_size;
  const BytesView suffix = key.substr(shared_size);
  std::array<char, 3 * protozero::max_varint_length> header;
  char* end = write_varint(header.data(), shared_size);
  end = write_varint(end, suffix.size() << kKindBitCount | static_cast<size_t>(kind));
  if (has_value(kind)) end = write_varint(end, value.size());
  const size_t offset = output_.size();
  output_.append(header.data(), end - header.data());
  output_ += suffix;
  if (has_value(kind)) output_ += value;
  entry_bytes_ += output_.size() - offset;
  last_key_.replace_suffix(shared_size, suffix);
  ++entry_count_;
}

size_t EntryListBuilder::finish_list() {
  const size_t offset = output_.size() - std::exchange(entry_bytes_, 0);
  if (entry_count_ == 0) return offset;
  output_ += restart_offsets_;
  Writer(output_).write_fixed(std::exchange(entry_count_, 0));
  restart_offsets_.clear();
  return offset;
}

EntryList::EntryList(BytesView list) : is_malformed(!list.empty()) {
  if (list.size() < sizeof(uint32_t)) return;
  const size_t size = list.size() - sizeof(uint32_t);
  const size_t count = load_integer<uint32_t>(list.substr(size), 0);
  const size_t restart_bytes = (count - 1) / kRestartInterval * sizeof(uint32_t);
  if (count == 0 || restart_bytes > size) return;
  is_malformed = false;
  entry_count = count;
  entries = list.substr(0, size - restart_bytes);
  restart_offsets = list.substr(entries.size(), restart_bytes);
}

size_t EntryList::get_restart_count() const {
  return (entry_count + kRestartInterval - 1) / kRestartInterval;
}

BytesView EntryList::find_restart_entry(size_t restart_index) const {
  if (restart_index == 0) return entries;
  const size_t offset = load_integer<uint32_t>(restart_offsets, restart_index - 1);
  return entries.substr(std::min(offset, entries.size()));
}

BytesView EntryList::get_restart_key(size_t restart_index) const {
  BytesView input = find_restart_entry(restart_index);
  EncodedEntry entry;
  return decode_entry(input, entry) ? entry.suffix : BytesView();
}

IndexedEntryList::IndexedEntryList(BytesView list)
    : EntryList(list),
      restart_heads(get_restart_count(), [this](size_t index) { return get_restart_key(index); }) {}

void IndexedEntryList::prefetch_restart_points() const {
  restart_heads.prefetch();
  prefetch_bytes(restart_offsets.data(), restart_offsets.size());
}

void IndexedEntryList::prefetch_entries(BytesView key) const {
  constexpr size_t kTypicalIntervalBytes = 8 * kRestartInterval;
  if (entry_count == 0) return;
  const size_t restart_index = std::max<size_t>(restart_heads.find_candidates(key).end, 1) - 1;
  const BytesView bytes = find_restart_entry(restart_index).substr(0, kTypicalIntervalBytes);
  prefetch_bytes(bytes.data(), bytes.size());
}

void EntryCursor::report_malformed_list() {
  list_.is_malformed = true;
  list_.entry_count = 0;
  index_ = 0;
}

size_t EntryCursor::find_restart_point(BytesView key) const {
  const auto is_preceding = [&](size_t index) {
    return !is_less(key, list_.get_restart_key(index));
  };
  if (restart_heads_ != nullptr) {
    return std::max<size_t>(restart_heads_->count_preceding_keys(key, is_preceding), 1) - 1;
  }
  const auto indexes = std::views::iota(size_t{1}, list_.get_restart_count());
  return std::ranges::partition_point(indexes, is_preceding) - indexes.begin();
}

// The loop keeps its state in local variables, which the compiler holds in registers.
SeekResult EntryCursor::seek(BytesView key) {
  if (list_.entry_count == 0) return SeekResult::other;
  const size_t restart_index = find_restart_point(key);
  size_t index = restart_index * kRestartInterval;
  BytesView input = list_.find_restart_entry(restart_index);
  __builtin_prefetch(input.data() + std::min<size_t>(input.size(), 64));
  EncodedEntry entry;
  std::optional<size_t> prefix_index;
  // The previous entry is below `key`, and has its first `matched_size` bytes. So an entry that
  // shares more with the previous one is below `key` too.
  for (size_t matched_size = 0; index < list_.entry_count; ++index) {
    if (!decode_entry(input, entry)) {
      report_malformed_list();
      return SeekResult::other;
    }
    if (entry.shared_size > matched_size) continue;
    const BytesView remainder = key.substr(entry.shared_size);
    const size_t count = count_common_bytes(entry.suffix, remainder);
    if (count == remainder.size()) break;
    if (count == entry.suffix.size()) {
      if (entry.kind == EntryKind::key_prefix) prefix_index = index;
    } else if (static_cast<uint8_t>(entry.suffix[count]) > static_cast<uint8_t>(remainder[count])) {
      break;
    }
    matched_size = entry.shared_size + count;
  }
  index_ = index;
  if (is_valid()) {
    next_entries_ = input;
    entry_ = entry;
    key_.assign(key.substr(0, entry.shared_size));
    key_.replace_suffix(entry.shared_size, entry.suffix);
  }
  return prefix_index == index - 1 ? SeekResult::after_prefix : SeekResult::other;
}

void EntryCursor::seek_after(BytesView key) {
  seek(key);
  if (is_valid() && get_key() == key) move_to_next();
}

void EntryCursor::seek_to_index(size_t index) {
  index_ = index;
  if (!is_valid()) return;
  index_ -= index % kRestartInterval;
  next_entries_ = list_.find_restart_entry(index / kRestartInterval);
  entry_ = {};
  if (!decode_entry(next_entries_, entry_)) return report_malformed_list();
  key_.assign(entry_.suffix);
  while (is_valid() && index_ < index) move_to_next();
}

void EntryCursor::move_to_next() {
  if (++index_ >= list_.entry_count) return;
  if (decode_entry(next_entries_, entry_) &&
      is_less(get_key().substr(entry_.shared_size), entry_.suffix)) {
    key_.replace_suffix(entry_.shared_size, entry_.suffix);
  } else {
    report_malformed_list();
  }
}

}  // namespace cirrus::native_engine
