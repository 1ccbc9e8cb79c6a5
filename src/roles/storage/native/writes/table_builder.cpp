#include "roles/storage/native/writes/table_builder.h"

namespace cirrus::native_engine {
namespace {

// Most CPU time of a smaller write is fixed, and a larger one delays the disk's other requests.
constexpr size_t kWriteBytes = 512 * kKibibyte;

// A block has at least this many times the bytes of its separator, which bounds the index.
constexpr size_t kMinBlockBytesPerSeparatorByte = 8;

}  // namespace

TableBuilder::TableBuilder(TableContext& context, uint64_t number,
                           std::unique_ptr<TableOutput> output, TableFormat format,
                           const WriteGate& gate)
    : context_(context),
      number_(number),
      output_(std::move(output)),
      format_(format),
      gate_(gate),
      index_(format.filter_level) {}

void TableBuilder::begin_section(BytesView begin_key) {
  CIRRUS_ASSERT(directory_.end_key <= begin_key);
  directory_.sections.push_back({Bytes(begin_key)});
}

Status TableBuilder::add_row(EntryKind kind, BytesView key, BytesView value) {
  SectionRecord& section = get_section();
  const BytesView last_key = rows_.get_last_key();
  const size_t common_size = count_common_bytes(last_key, key);
  CIRRUS_ASSERT(
      section.row_count == 0 || is_less(last_key.substr(common_size), key.substr(common_size)),
      "key {} is out of order", escape_bytes(key));
  const size_t block_bytes = rows_.get_byte_count();
  if (block_bytes + key.size() - common_size + value.size() > format_.block_bytes &&
      block_bytes > kMinBlockBytesPerSeparatorByte * common_size) {
    finish_row_block();
    index_.add_separator(key.substr(0, common_size + 1));
    CIRRUS_RETURN_IF_ERROR(write_buffer(kWriteBytes));
  }
  rows_.add_entry(kind, key, value, common_size);
  index_.add_row_key(key, common_size);
  ++section.row_count;
  section.row_bytes += key.size() + value.size();
  return {};
}

void TableBuilder::add_cleared_range(KeyRangeView range) {
  index_.add_cleared_range(range);
  directory_.end_key = range.end;
  ++get_section().cleared_range_count;
  get_section().cleared_range_bytes += range.begin.size() + range.end.size();
}

uint64_t TableBuilder::finish_block(size_t payload_offset, bool should_compress) {
  const uint64_t checksum = encoder_.finish_block(
      buffer_, payload_offset, {number_, written_bytes_ + payload_offset}, should_compress);
  directory_.content_hash = BlockAddress{directory_.content_hash, checksum}.compute_hash();
  return checksum;
}

void TableBuilder::finish_row_block() {
  const size_t offset = rows_.finish_list();
  finish_block(offset, format_.should_compress);
  SectionRecord& section = get_section();
  section.data_bytes += buffer_.size() - offset;
  index_.add_block(section.data_bytes, section.row_bytes);
}

Status TableBuilder::finish_section() {
  SectionRecord& section = get_section();
  if (section.row_count > 0) {
    finish_row_block();
    directory_.end_key =
        std::max(directory_.end_key, concatenate(rows_.get_last_key(), BytesView("\0", 1)));
  }
  const size_t offset = buffer_.size();
  section.key_list_bytes = index_.get_key_list_bytes();
  index_.finish_index(buffer_);
  finish_block(offset, false);
  section.index_bytes = buffer_.size() - offset;
  weight_ += section.get_weight();
  return write_buffer(kWriteBytes);
}

// Writes a multiple of `unit_bytes`, so that the file system never rewrites a partial page.
Status TableBuilder::write_buffer(size_t unit_bytes) {
  const size_t byte_count = buffer_.size() - buffer_.size() % unit_bytes;
  if (byte_count == 0) return {};
  CIRRUS_RETURN_IF_ERROR(gate_(byte_count));
  CIRRUS_RETURN_IF_ERROR(output_->append(BytesView(buffer_).substr(0, byte_count)));
  written_bytes_ += byte_count;
  buffer_.erase(0, byte_count);
  return {};
}

Result<std::shared_ptr<const Table>> TableBuilder::finish_table() {
  TableRecord record{.number = number_, .directory_offset = get_offset()};
  const size_t offset = buffer_.size();
  buffer_ += serialize(directory_);
  record.directory_checksum = finish_block(offset, false);
  record.directory_bytes = buffer_.size() - offset;
  CIRRUS_RETURN_IF_ERROR(write_buffer(1));
  CIRRUS_RETURN_IF_ERROR(output_->sync());
  output_.reset();
  Result<std::unique_ptr<TableInput>> input =
      context_.environment->open_table(context_.get_table_path(number_));
  CIRRUS_RETURN_IF_ERROR(input);
  return std::make_shared<const Table>(context_, record, *std::move(input), std::move(directory_));
}

}  // namespace cirrus::native_engine
