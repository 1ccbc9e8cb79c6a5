#include "roles/storage/native/reads/point_lookup.h"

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

}  // namespace

Status visit_versions(RunSpan runs, BytesView key, Access access, VersionVisitor visit) {
  const uint64_t key_hash = compute_checksum(key);
  BlockReader reader;
  for (const auto& run : runs) {
    const Slice* slice = run->find_slice(key);
    if (slice == nullptr) continue;
    const Table& table = *slice->table;
    const size_t section = table.find_section(key);
    const Result<std::shared_ptr<const SectionIndex>> loaded = table.load_index(section, access);
    CIRRUS_RETURN_IF_ERROR(loaded);
    const SectionIndex& index = **loaded;
    if (index.may_contain(key, key_hash)) {
      const size_t block = index.find_block(key);
      const FileExtent extent = get_block_extent(table, section, index, block, block);
      const Result<BytesView> payload = reader.read_block(table, extent, extent, access, true);
      CIRRUS_RETURN_IF_ERROR(payload);
      EntryCursor rows(*payload);
      rows.seek(key);
      if (rows.is_malformed()) return table.make_damage_error("a malformed block");
      if (rows.is_valid() && rows.get_key() == key && !visit(rows.get_kind(), rows.get_value())) {
        break;
      }
    }
    if (index.is_cleared(key) && !visit(EntryKind::key_only, {})) break;
  }
  return {};
}

Result<std::optional<Bytes>> read_value(RunSpan runs, BytesView key, Access access) {
  std::optional<Bytes> value;
  Bytes operands;
  CIRRUS_RETURN_IF_ERROR(visit_versions(runs, key, access, [&](EntryKind kind, BytesView bytes) {
    if (kind == EntryKind::value) value.emplace(bytes);
    if (kind == EntryKind::operands) operands.insert(0, bytes);
    return kind == EntryKind::operands;
  }));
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
