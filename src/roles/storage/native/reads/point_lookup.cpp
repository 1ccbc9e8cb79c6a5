#include "roles/storage/native/reads/point_lookup.h"

#include "base/checksum.h"
#include "protocol/atomic_operation_list.h"
#include "roles/storage/native/reads/block_reader.h"

namespace cirrus::native_engine {
namespace {

Result<AtomicOperationList> decode_operands(BytesView operands) {
  AtomicOperationList operations;
  if (operations.append_encoded(operands)) return operations;
  return make_error(ErrorCode::data_corrupt, "the engine holds the malformed merge operands {}",
                    escape_bytes(operands));
}

using KeyLocation = SearchProgress::KeyLocation;

Result<KeyLocation> locate_key(const Run& run, BytesView key, uint64_t key_hash, Access access) {
  const Slice* slice = run.find_slice(key);
  if (slice == nullptr) return KeyLocation{};
  const Table& table = *slice->table;
  const size_t section = table.find_section(key);
  const Result<std::shared_ptr<const SectionIndex>> loaded = table.load_index(section, access);
  CIRRUS_RETURN_IF_ERROR(loaded);
  const SectionIndex& index = **loaded;
  const bool is_cleared = index.is_cleared(key);
  if (!index.may_contain(key, key_hash)) return KeyLocation{.is_cleared = is_cleared};
  const size_t block = index.find_block(key);
  const FileExtent extent = get_block_extent(table, section, index, block, block);
  return KeyLocation{&table, extent.begin, extent.end, is_cleared};
}

}  // namespace

Status visit_versions(RunSpan runs, BytesView key, Access access, VersionVisitor visit,
                      SearchProgress* progress) {
  const uint64_t key_hash = compute_checksum(key);
  SearchProgress unshared_progress;
  if (progress == nullptr) progress = &unshared_progress;
  BlockReader reader;
  for (size_t run_index = 0; run_index < runs.size(); ++run_index) {
    if ((progress->skipped_run_mask & get_mask_bit(run_index)) != 0) continue;
    const Result<KeyLocation> location = progress->missed_run_index == run_index
                                             ? Result<KeyLocation>(progress->missed_location)
                                             : locate_key(*runs[run_index], key, key_hash, access);
    CIRRUS_RETURN_IF_ERROR(location);
    if (const Table* table = location->table) {
      const FileExtent extent{location->block_begin, location->block_end};
      const Result<BytesView> payload = reader.read_block(*table, extent, extent, access, true);
      if (!payload.is_ok()) {
        progress->missed_run_index = run_index;
        progress->missed_location = *location;
        return payload.get_error();
      }
      EntryCursor rows(*payload);
      rows.seek(key);
      if (rows.is_malformed()) return table->make_damage_error("a malformed block");
      if (rows.is_valid() && rows.get_key() == key && !visit(rows.get_kind(), rows.get_value())) {
        break;
      }
    } else if (!location->is_cleared) {
      progress->skipped_run_mask |= get_mask_bit(run_index);
    }
    if (location->is_cleared && !visit(EntryKind::key_only, {})) break;
  }
  return {};
}

Result<std::optional<Bytes>> read_value(RunSpan runs, BytesView key, Access access,
                                        SearchProgress* progress) {
  std::optional<Bytes> value;
  Bytes operands;
  const auto add_version = [&](EntryKind kind, BytesView bytes) {
    if (kind == EntryKind::value) value.emplace(bytes);
    if (kind == EntryKind::operands) operands.insert(0, bytes);
    return kind == EntryKind::operands;
  };
  CIRRUS_RETURN_IF_ERROR(visit_versions(runs, key, access, add_version, progress));
  if (operands.empty()) return value;
  return apply_operands(operands, std::move(value));
}

Result<std::optional<Bytes>> apply_operands(BytesView operands, std::optional<Bytes> value) {
  const Result<AtomicOperationList> operations = decode_operands(operands);
  CIRRUS_RETURN_IF_ERROR(operations);
  return operations->apply_to(std::move(value));
}

Result<Bytes> combine_operands(BytesView operands) {
  const Result<AtomicOperationList> operations = decode_operands(operands);
  CIRRUS_RETURN_IF_ERROR(operations);
  return operations->get_encoded();
}

}  // namespace cirrus::native_engine
