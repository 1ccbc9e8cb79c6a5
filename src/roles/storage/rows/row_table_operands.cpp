// Atomic operations of a RowTable. One on an unknown or large value is kept as an operand, so that
// it neither waits for the disk nor copies the value. The value is stored whole again once its
// operands weigh as much as it does, which bounds both the memory and the work of a read.

#include <algorithm>
#include <ranges>

#include "base/probe.h"
#include "protocol/key_space.h"
#include "protocol/stored_value.h"
#include "roles/storage/rows/row_table.h"

namespace cirrus::storage {
namespace {

// About the memory of a change with an empty value.
constexpr size_t kBytesPerWeight = 128;

constexpr size_t get_value_weight(size_t value_size) { return value_size / kBytesPerWeight; }
size_t get_operand_weight(size_t operand_size) { return 1 + get_value_weight(operand_size); }

size_t get_remaining_weight(const Revision* revision) {
  if (revision == nullptr) return get_operand_weight(kMaxValueBytes);
  return revision->is_operand() ? revision->remaining_weight
                                : get_value_weight(revision->value_size);
}

bool is_append(const Revision* revision) {
  return revision != nullptr && revision->type == MutationType::append_if_fits;
}

// The value size by which a row is sampled. To bound the work of a write, a row with many appends
// counts as large.
size_t get_sampled_size(const Revision* revision) {
  constexpr size_t kMaxAppendCount = 16;
  size_t value_size = 0;
  for (size_t count = 0; is_append(revision); revision = revision->older) {
    if (++count > kMaxAppendCount) return kMaxValueBytes;
    value_size += revision->value_size;
  }
  return value_size + (revision == nullptr ? 0 : revision->value_size);
}

SampledRow measure_row(BytesView key, const Revision* revision, Version engine_version) {
  size_t appended_bytes = 0;
  for (; is_append(revision) && revision->version > engine_version; revision = revision->older) {
    appended_bytes += revision->value_size;
  }
  const bool is_appended = revision == nullptr || revision->version <= engine_version;
  return {Bytes(key), appended_bytes + (is_appended ? 0 : revision->value_size), is_appended};
}

}  // namespace

std::vector<SampledRow> RowTable::sample_new_rows(const KeyRange& range, size_t max_row_count) {
  struct Candidate {
    BytesView key;
    const Revision* revision;
    size_t row_bytes;
  };
  std::vector<Candidate> candidates;
  size_t total_bytes = 0;
  for (const auto& [key, entry] : new_rows_.find_entries(range)) {
    const Row* row = index_.find(key);
    const Revision* revision = row == nullptr ? nullptr : find_revision(*row, kNever);
    if (revision == nullptr || !revision->is_present) continue;
    const size_t row_bytes = std::min(entry.row_bytes, key.size() + get_sampled_size(revision));
    if (!new_rows_.is_sampled(key, row_bytes)) continue;
    candidates.push_back({key, revision, row_bytes});
    total_bytes += std::max(row_bytes, ByteSample::kBytesPerEntry);
  }

  std::vector<SampledRow> rows;
  const size_t row_count = std::min(max_row_count, candidates.size());
  size_t chosen_bytes = 0;
  for (size_t index = 0; index < row_count; ++index) {
    const auto& [key, revision, row_bytes] = candidates[index * candidates.size() / row_count];
    const size_t represented_bytes = std::max(row_bytes, ByteSample::kBytesPerEntry);
    chosen_bytes += represented_bytes;
    rows.push_back(measure_row(key, revision, engine_version_));
    rows.back().represented_row_count =
        static_cast<double>(represented_bytes) / static_cast<double>(row_bytes);
  }
  for (SampledRow& row : rows) {
    row.represented_row_count *=
        static_cast<double>(total_bytes) / static_cast<double>(chosen_bytes);
  }
  return rows;
}

bool RowTable::apply_atomic_operation(const MutationView& mutation, Version version) {
  Row& row = find_or_insert(mutation.key);
  row.record_use();
  const Revision* previous = find_revision(row, version);
  const size_t remaining_weight = get_remaining_weight(previous);
  const size_t weight = get_operand_weight(mutation.value.size());
  if (weight <= remaining_weight) {
    add_operand(row, mutation, version, remaining_weight - weight);
    return true;
  }
  const KnownValue value = get_value(previous);
  if (value.has_value()) {
    StoredValueEditor editor{std::optional<Bytes>(*value)};
    editor.apply_operation(mutation.type, mutation.value);
    write_row(row, editor.take_stored_value(), version);
  } else {
    add_operand(row, mutation, version, std::numeric_limits<uint16_t>::max());
  }
  return value.has_value();
}

void RowTable::add_operand(Row& row, const MutationView& mutation, Version version,
                           size_t remaining_weight) {
  if (mutation.type == MutationType::append_if_fits && row.newest != nullptr) {
    const size_t old_size = get_sampled_size(row.newest);
    new_rows_.enlarge_row(mutation.key, old_size, old_size + mutation.value.size(), version);
  } else {
    record_if_new(row, mutation.value.size(), version);
  }
  index_.push_revision(row.newest, version, mutation.value);
  row.newest->type = mutation.type;
  row.newest->remaining_weight = static_cast<uint16_t>(remaining_weight);
  add_change(version, &row, RowIndex::get_memory_bytes(row, *row.newest), Change::Kind::row);
}

// Lists the consecutive operands above `after_version` that end with `newest`.
AtomicOperationList RowTable::list_operands(const Revision& newest, Version after_version) {
  std::vector<const Revision*> operands;
  for (const Revision* revision = &newest;
       revision != nullptr && revision->is_operand() && revision->version > after_version;
       revision = revision->older) {
    operands.push_back(revision);
    step_count_ += get_operand_weight(revision->value_size);
  }
  AtomicOperationList operations;
  for (const Revision* operand : operands | std::views::reverse) {
    operations.push_back(operand->type, operand->get_bytes());
  }
  return operations;
}

KnownValue RowTable::compute_value(const Revision& operand) {
  const Revision* base = operand.find_base();
  if (base == nullptr) return std::nullopt;
  computed_value_ =
      list_operands(operand, kBaseVersion).apply_to(std::optional<Bytes>(base->get_value()));
  return KnownValue(std::in_place, computed_value_);
}

// A row with a whole value at or before oldest_version_ needs nothing from the engine. Any other
// row has changed only by operands between the engine's pinned state and oldest_version_.
void RowTable::set_base_value(Row& row, OptionalValue value, Version engine_version) {
  const Revision* expired = row.find_link(oldest_version_);
  if (expired != nullptr && expired->find_base() != nullptr) return;
  // The value replaces the operands that it includes. Their version protects it for earlier pins.
  Revision*& included = row.find_link(engine_version);
  const Version version = included == nullptr ? kBaseVersion : included->version;
  index_.clear_revisions(included);
  index_.push_revision(included, version, value);
  row.newest->remaining_weight = static_cast<uint16_t>(
      std::min<size_t>(row.newest->remaining_weight, get_value_weight(included->value_size)));
}

// Adds the unpersisted operands through `operand` to `batch`. If the engine lacks their base, or
// that is small, it replaces them with their result instead and returns false.
bool RowTable::collect_operands(Row& row, Revision*& operand, EngineBatch& batch) {
  const Revision* base = operand->find_base();
  if (base != nullptr && (base->version > engine_version_ || get_remaining_weight(base) == 0)) {
    const Version version = operand->version;
    const OptionalValue value = *compute_value(*operand);
    index_.clear_revisions(operand);
    index_.push_revision(operand, version, value);
    return false;
  }
  CIRRUS_PROBE("storage persists operands");
  merged_version_ = oldest_version_;
  batch.add_copied_row(MutationType::merge, Bytes(row.get_key()),
                       list_operands(*operand, engine_version_).get_encoded());
  dirty_copy_bytes_ += 2 * sizeof(Bytes) + row.key_size + batch.rows.back().value.size();
  return true;
}

}  // namespace cirrus::storage
