#include "roles/storage/native/format/entry_list.h"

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

[[gnu::always_inline]] inline uint64_t read_short_varint(Reader& reader) {
  const BytesView input = reader.get_remaining();
  if (input.empty() || static_cast<uint8_t>(input[0]) >= 0x80) return reader.read_varint();
  reader = Reader(input.substr(1));
  return static_cast<uint8_t>(input[0]);
}

// The key of the first entry of `entries`, which shares no bytes; empty if that is malformed.
BytesView get_restart_key(BytesView entries) {
  Reader reader(entries);
  read_short_varint(reader);
  const uint64_t header = read_short_varint(reader);
  if (has_value(get_header_kind(header))) reader.read_varint();
  return reader.read_raw(header >> kKindBitCount);
}

}  // namespace

void EntryListBuilder::add_entry(EntryKind kind, BytesView key, BytesView value) {
  const bool is_restart = entry_count_ % kRestartInterval == 0;
  if (is_restart && entry_count_ > 0) {
    Writer(restart_offsets_).write_fixed(static_cast<uint32_t>(entry_bytes_));
  }
  const size_t shared_size = is_restart ? 0 : count_common_bytes(last_key_.get_view(), key);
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

void EntryCursor::reset(BytesView list) {
  entry_count_ = 0;
  index_ = 0;
  is_malformed_ = !list.empty();
  if (list.size() < sizeof(uint32_t)) return;
  const size_t size = list.size() - sizeof(uint32_t);
  const size_t entry_count = load_integer<uint32_t>(list.substr(size), 0);
  const size_t restart_bytes = (entry_count - 1) / kRestartInterval * sizeof(uint32_t);
  if (entry_count == 0 || restart_bytes > size) return;
  is_malformed_ = false;
  entry_count_ = entry_count;
  entries_ = list.substr(0, size - restart_bytes);
  restart_offsets_ = list.substr(entries_.size(), restart_bytes);
}

bool EntryCursor::report_malformed_list() {
  is_malformed_ = true;
  entry_count_ = 0;
  index_ = 0;
  return false;
}

[[gnu::always_inline]] inline bool EntryCursor::decode_next_entry() {
  Reader reader(entries_.substr(next_offset_));
  const size_t previous_size = entry_.shared_size + entry_.suffix.size();
  entry_.shared_size = read_short_varint(reader);
  const uint64_t header = read_short_varint(reader);
  entry_.kind = get_header_kind(header);
  const uint64_t value_size = has_value(entry_.kind) ? reader.read_varint() : 0;
  entry_.suffix = reader.read_raw(header >> kKindBitCount);
  entry_.value = reader.read_raw(value_size);
  next_offset_ = entries_.size() - reader.get_remaining().size();
  return (!reader.has_failed() && entry_.shared_size <= previous_size) || report_malformed_list();
}

BytesView EntryCursor::find_restart_entry(size_t restart_index) const {
  if (restart_index == 0) return entries_;
  const size_t offset = load_integer<uint32_t>(restart_offsets_, restart_index - 1);
  return entries_.substr(std::min(offset, entries_.size()));
}

bool EntryCursor::decode_restart_entry(size_t restart_index) {
  index_ = restart_index * kRestartInterval;
  next_offset_ = entries_.size() - find_restart_entry(restart_index).size();
  entry_ = {};
  return decode_next_entry();
}

void EntryCursor::seek(BytesView key) {
  if (entry_count_ == 0) return;
  size_t low = 0;
  for (size_t high = (entry_count_ - 1) / kRestartInterval; low < high;) {
    const size_t middle = (low + high + 1) / 2;
    // One of these is the next probe, and in a list of keys each probe is a cache miss.
    __builtin_prefetch(find_restart_entry((low + middle) / 2).data());
    __builtin_prefetch(find_restart_entry((middle + high + 1) / 2).data());
    if (is_less(key, get_restart_key(find_restart_entry(middle)))) {
      high = middle - 1;
    } else {
      low = middle;
    }
  }
  if (!decode_restart_entry(low)) return;
  // The previous entry is below `key`, and has its first `matched_size` bytes. So an entry that
  // shares more with the previous one is below `key` too.
  for (size_t matched_size = 0;;) {
    if (entry_.shared_size <= matched_size) {
      const BytesView remainder = key.substr(entry_.shared_size);
      const size_t count = count_common_bytes(entry_.suffix, remainder);
      if (count == remainder.size()) break;
      if (count < entry_.suffix.size() &&
          static_cast<uint8_t>(entry_.suffix[count]) > static_cast<uint8_t>(remainder[count])) {
        break;
      }
      matched_size = entry_.shared_size + count;
    }
    if (++index_ == entry_count_ || !decode_next_entry()) return;
  }
  key_.assign(key.substr(0, entry_.shared_size));
  key_.replace_suffix(entry_.shared_size, entry_.suffix);
}

void EntryCursor::seek_after(BytesView key) {
  seek(key);
  if (is_valid() && get_key() == key) move_to_next();
}

void EntryCursor::seek_to_index(size_t index) {
  index_ = index;
  if (!is_valid() || !decode_restart_entry(index / kRestartInterval)) return;
  key_.assign(entry_.suffix);
  while (is_valid() && index_ < index) move_to_next();
}

void EntryCursor::move_to_next() {
  if (++index_ >= entry_count_ || !decode_next_entry()) return;
  if (is_less(get_key().substr(entry_.shared_size), entry_.suffix)) {
    key_.replace_suffix(entry_.shared_size, entry_.suffix);
  } else {
    report_malformed_list();
  }
}

}  // namespace cirrus::native_engine
