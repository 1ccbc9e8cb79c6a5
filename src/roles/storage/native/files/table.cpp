#include "roles/storage/native/files/table.h"

#include <charconv>

namespace cirrus::native_engine {
namespace {

Error make_table_error(const TableContext& context, uint64_t number, std::string_view defect) {
  return make_error(ErrorCode::data_corrupt, "table {}/{} has {}",
                    context.environment->get_file_system().get_root_path(),
                    context.get_table_path(number), defect);
}

bool is_valid_directory(const TableDirectory& directory, const TableRecord& record) {
  uint64_t byte_count = 0;
  const Bytes* previous_key = nullptr;
  for (const SectionRecord& section : directory.sections) {
    if (previous_key != nullptr && *previous_key >= section.begin_key) return false;
    if ((section.row_count == 0) != (section.data_bytes == 0)) return false;
    previous_key = &section.begin_key;
    byte_count += uint64_t{section.data_bytes} + section.index_bytes;
  }
  return previous_key != nullptr && *previous_key < directory.end_key &&
         byte_count == record.directory_offset;
}

Result<TableDirectory> read_directory(const TableContext& context, const TableRecord& record,
                                      const TableInput& input, Access access) {
  constexpr size_t kMaxDirectoryBytes = 64 * kMebibyte;
  ReadBuffer block_buffer;
  ReadBuffer payload_buffer;
  const Result<BytesView> block = input.read(
      record.directory_offset, std::min<size_t>(record.directory_bytes, kMaxDirectoryBytes), access,
      block_buffer);
  CIRRUS_RETURN_IF_ERROR(block);
  const std::optional<BytesView> payload =
      decode_block(*block, {record.number, record.directory_offset}, payload_buffer);
  if (payload.has_value() && get_block_checksum(*block) == record.directory_checksum) {
    Result<TableDirectory> directory = deserialize<TableDirectory>(*payload);
    if (directory.is_ok() && is_valid_directory(*directory, record)) return directory;
  }
  return make_table_error(context, record.number, "a damaged directory");
}

}  // namespace

std::string get_table_name(uint64_t number) { return fmt::format("{:08}.table", number); }

std::optional<uint64_t> parse_table_name(std::string_view name) {
  uint64_t number = 0;
  std::from_chars(name.data(), name.data() + name.size(), number);
  return name == get_table_name(number) ? std::optional(number) : std::nullopt;
}

std::string TableContext::get_table_path(uint64_t number) const {
  return directory + "/" + get_table_name(number);
}

Result<std::shared_ptr<const Table>> Table::open(TableContext& context, TableRecord record) {
  Result<std::unique_ptr<TableInput>> input =
      context.environment->open_table(context.get_table_path(record.number));
  if (input.has_error(ErrorCode::file_not_found)) {
    return make_table_error(context, record.number, "a manifest entry but no file");
  }
  CIRRUS_RETURN_IF_ERROR(input);
  Result<TableDirectory> directory = read_directory(context, record, **input, Access::blocking);
  CIRRUS_RETURN_IF_ERROR(directory);
  return std::make_shared<const Table>(context, record, *std::move(input), *std::move(directory));
}

Table::Table(TableContext& context, TableRecord record, std::unique_ptr<TableInput> input,
             TableDirectory directory)
    : context_(context),
      record_(record),
      input_(std::move(input)),
      directory_(std::move(directory)),
      section_heads_(get_section_count(),
                     [this](size_t index) { return BytesView(get_section(index).begin_key); }) {
  directory_.sections.shrink_to_fit();
  index_slots_.resize(get_section_count());
  totals_.reserve(get_section_count() + 1);
  totals_.emplace_back();
  for (const SectionRecord& section : directory_.sections) {
    const Totals totals = totals_.back();
    totals_.push_back({totals.file_bytes + section.data_bytes + section.index_bytes,
                       totals.row_bytes + section.row_bytes, totals.weight + section.get_weight()});
    has_cleared_ranges_ |= section.cleared_range_count > 0;
    memory_bytes_ +=
        sizeof(section) + sizeof(totals) + sizeof(index_slots_[0]) + section.begin_key.size();
  }
  memory_bytes_ += section_heads_.get_memory_bytes();
  context_.directory_bytes += memory_bytes_;
}

Table::~Table() {
  for (size_t section = 0; section < get_section_count(); ++section) {
    context_.indexes.erase_block({record_.number, get_index_extent(section).begin});
  }
  context_.directory_bytes -= memory_bytes_;
}

size_t Table::find_section(BytesView key) const {
  const auto is_at_or_before = [&](size_t index) {
    return !is_less(key, get_section(index).begin_key);
  };
  return section_heads_.count_preceding_keys(key, is_at_or_before) - 1;
}

size_t Table::count_sections_before(BytesView key) const {
  const auto is_before = [&](size_t index) { return is_less(get_section(index).begin_key, key); };
  return section_heads_.count_preceding_keys(key, is_before);
}

void Table::prefetch_directory() const {
  section_heads_.prefetch();
  prefetch_bytes(index_slots_.data(), index_slots_.size() * sizeof(index_slots_[0]));
}

void Table::prefetch_section(size_t section) const {
  context_.indexes.prefetch_block(index_slots_[section]);
  prefetch_bytes(&get_section(section), sizeof(SectionRecord) + sizeof(Bytes));
  __builtin_prefetch(&totals_[section]);
}

FileExtent Table::get_index_extent(size_t section) const {
  return {totals_[section].file_bytes + get_section(section).data_bytes,
          totals_[section + 1].file_bytes};
}

Result<std::shared_ptr<const SectionIndex>> Table::load_index(size_t section, Access access) const {
  if (auto cached = find_cached_index(section)) return cached;
  const FileExtent extent = get_index_extent(section);
  ReadBuffer buffer;
  const Result<BytesView> block = read_extent(extent, access, buffer);
  CIRRUS_RETURN_IF_ERROR(block);
  Result<std::shared_ptr<const SectionIndex>> index = decode_index(section, *block);
  if (index.is_ok() && access != Access::compaction) {
    context_.indexes.insert_block({record_.number, extent.begin}, *index, &index_slots_[section]);
  }
  return index;
}

Result<std::shared_ptr<const SectionIndex>> Table::decode_index(size_t section,
                                                                BytesView block) const {
  ReadBuffer buffer;
  const Result<BytesView> payload = decode_payload(block, get_index_extent(section).begin, buffer);
  CIRRUS_RETURN_IF_ERROR(payload);
  auto index = std::make_shared<SectionIndex>(*payload);
  if (!index->decode(get_section(section).data_bytes)) {
    return make_damage_error(fmt::format("a malformed index of section {}", section));
  }
  return index;
}

Result<BytesView> Table::read_extent(FileExtent extent, Access access, ReadBuffer& buffer) const {
  Result<BytesView> bytes = input_->read(extent.begin, extent.end - extent.begin, access, buffer);
  if (bytes.is_ok() && bytes->size() < extent.end - extent.begin) {
    return make_damage_error(fmt::format("fewer than {} bytes", extent.end));
  }
  return bytes;
}

Result<BytesView> Table::decode_payload(BytesView block, uint64_t offset,
                                        ReadBuffer& buffer) const {
  const std::optional<BytesView> payload = decode_block(block, {record_.number, offset}, buffer);
  if (payload.has_value()) return *payload;
  return make_damage_error(fmt::format("a checksum mismatch at offset {}", offset));
}

// It opens the file again, because the open descriptor would not show its removal or replacement.
Status Table::verify() const {
  Result<std::unique_ptr<TableInput>> input =
      context_.environment->open_table(context_.get_table_path(record_.number));
  if (input.has_error(ErrorCode::file_not_found)) return make_damage_error("been removed");
  if (input.is_ok()) {
    CIRRUS_RETURN_IF_ERROR(read_directory(context_, record_, **input, Access::verification));
  } else if (!input.has_error(ErrorCode::unavailable)) {
    return input.get_error();
  }
  ReadBuffer section_buffer;
  ReadBuffer payload_buffer;
  for (size_t section = 0; section < get_section_count(); ++section) {
    const FileExtent extent{totals_[section].file_bytes, totals_[section + 1].file_bytes};
    const Result<BytesView> bytes = read_extent(extent, Access::verification, section_buffer);
    CIRRUS_RETURN_IF_ERROR(bytes);
    const auto index = decode_index(section, bytes->substr(get_section(section).data_bytes));
    CIRRUS_RETURN_IF_ERROR(index);
    for (size_t block = 0; block < (*index)->get_block_count(); ++block) {
      const uint32_t offset = (*index)->get_block_offset(block);
      const BytesView stored =
          bytes->substr(offset, (*index)->get_block_offset(block + 1) - offset);
      CIRRUS_RETURN_IF_ERROR(decode_payload(stored, extent.begin + offset, payload_buffer));
    }
  }
  return {};
}

Error Table::make_damage_error(std::string_view defect) const {
  return make_table_error(context_, record_.number, defect);
}

}  // namespace cirrus::native_engine
