#include "roles/storage/conversion/row_copy.h"

#include "roles/storage/conversion/conversion_format.h"

namespace cirrus::conversion {
namespace {

constexpr size_t kPageBytes = 256 * kKibibyte;

void add_row(CopiedRows& rows, BytesView key, BytesView value) {
  rows.byte_count += key.size() + value.size();
  rows.checksum = add_to_checksum(rows.checksum, {MutationType::set, key, value});
}

Status load_rows(Engine& source, RangeLoader& loader, uint64_t max_bytes, CopiedRows& rows) {
  const KeyRange range = rows.range;
  CIRRUS_RETURN_IF_ERROR(loader.begin(range.end));
  KeyValueList page;
  Status load_status;
  const auto load_row = [&](BytesView key, BytesView value) {
    if (rows.byte_count >= max_bytes) {
      rows.range.end = key;
      return false;
    }
    add_row(rows, key, value);
    page.push_back({key, value});
    if (page.get_byte_size() < kPageBytes) return true;
    load_status = loader.add_rows(page);
    page.clear();
    return load_status.is_ok();
  };
  CIRRUS_RETURN_IF_ERROR(source.scan(range.begin, range.end, false, ReadMode::blocking, load_row));
  CIRRUS_RETURN_IF_ERROR(load_status);
  CIRRUS_RETURN_IF_ERROR(loader.add_rows(page));
  return loader.commit();
}

}  // namespace

Result<CopiedRows> copy_rows(Engine& source, Engine& target, const KeyRange& range,
                             uint64_t max_bytes) {
  const Result<VerifiedFile> newest_file = target.verify_file(kFirstFilePosition);
  CIRRUS_RETURN_IF_ERROR(newest_file);
  CopiedRows rows{.range = range, .old_file_position = newest_file->next_position};
  RangeLoader& loader = target.get_range_loader(0);
  const Status status = load_rows(source, loader, std::max<uint64_t>(max_bytes, 1), rows);
  if (status.is_ok()) return rows;
  static_cast<void>(loader.discard());
  return status.get_error();
}

Status verify_copied_rows(Engine& target, const CopiedRows& rows) {
  uint64_t position = kFirstFilePosition;
  do {
    const Result<VerifiedFile> file = target.verify_file(position);
    CIRRUS_RETURN_IF_ERROR(file);
    position = file->next_position;
  } while (position > rows.old_file_position);

  CopiedRows stored;
  CIRRUS_RETURN_IF_ERROR(target.scan(rows.range.begin, rows.range.end, false, ReadMode::blocking,
                                     [&](BytesView key, BytesView value) {
                                       add_row(stored, key, value);
                                       return true;
                                     }));
  if (stored.checksum == rows.checksum) return {};
  return make_error(ErrorCode::data_corrupt,
                    "the copy of {} has {} bytes with checksum {:x}, expected {} bytes with {:x}",
                    rows.range.to_string(), stored.byte_count, stored.checksum, rows.byte_count,
                    rows.checksum);
}

}  // namespace cirrus::conversion
