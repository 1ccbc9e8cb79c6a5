#include "roles/storage/persistence/engine.h"

namespace cirrus {

Status Engine::scan(BytesView begin, BytesView end, bool is_reverse, ReadMode mode,
                    RowVisitor visit) {
  Result<KeyRange> remaining = scan_part({begin, end}, is_reverse, mode, visit);
  while (remaining.is_ok() && !remaining->is_empty()) {
    remaining = scan_part({remaining->begin, remaining->end}, is_reverse, mode, visit);
  }
  return remaining.to_status();
}

KeyRange get_unread_range(KeyRangeView range, bool is_reverse, BytesView next_key) {
  return is_reverse ? KeyRange{Bytes(range.begin), get_key_after(next_key)}
                    : KeyRange{Bytes(next_key), Bytes(range.end)};
}

Status Engine::verify() {
  uint64_t position = kFirstFilePosition;
  do {
    const Result<VerifiedFile> file = verify_file(position);
    CIRRUS_RETURN_IF_ERROR(file);
    position = file->next_position;
  } while (position != kFirstFilePosition);
  return {};
}

Status BatchOrderChecker::check_next(const MutationView& mutation) {
  bool is_valid = false;
  if (mutation.type == MutationType::clear_range) {
    is_valid = !previous_key_.has_value() && cleared_end_ <= mutation.key &&
               mutation.key <= mutation.value;
    cleared_end_ = mutation.value;
  } else if (mutation.type == MutationType::set || mutation.type == MutationType::clear ||
             mutation.type == MutationType::merge) {
    is_valid = previous_key_ < mutation.key;
    previous_key_ = mutation.key;
  }
  if (is_valid) return {};
  return make_error(ErrorCode::invalid_argument,
                    "the mutation of type {} at key {} is out of order in an engine batch",
                    static_cast<int>(mutation.type), escape_bytes(mutation.key));
}

uint64_t count_bytes_by_scan(Engine& engine, const KeyRange& range) {
  uint64_t byte_count = 0;
  static_cast<void>(engine.scan(range.begin, range.end, false, ReadMode::blocking,
                                [&](BytesView key, BytesView value) {
                                  byte_count += key.size() + value.size();
                                  return true;
                                }));
  return byte_count;
}

std::vector<Bytes> find_split_keys_by_scan(Engine& engine, const KeyRange& range,
                                           size_t part_count) {
  std::vector<Bytes> keys;
  if (part_count < 2) return keys;
  const uint64_t total_bytes = count_bytes_by_scan(engine, range);
  uint64_t preceding_bytes = 0;
  static_cast<void>(engine.scan(
      range.begin, range.end, false, ReadMode::blocking, [&](BytesView key, BytesView value) {
        const uint64_t row_bytes = key.size() + value.size();
        const uint64_t target_bytes = total_bytes * (keys.size() + 1) / part_count;
        if (preceding_bytes > 0 && preceding_bytes + row_bytes / 2 >= target_bytes) {
          keys.emplace_back(key);
        }
        preceding_bytes += row_bytes;
        return keys.size() + 1 < part_count;
      }));
  return keys;
}

}  // namespace cirrus
