#include "workloads/random_operations/serial_model.h"

#include <algorithm>
#include <functional>

namespace cirrus::random_operations {
namespace {

constexpr size_t kValueLimitBytes = 100'000;

Bytes insert_versionstamp(const Bytes& parameter, BytesView versionstamp) {
  Bytes result = parameter.substr(0, parameter.size() - 4);
  size_t offset = 0;
  for (size_t index = parameter.size(); index-- > result.size();) {
    offset = offset * 256 + static_cast<uint8_t>(parameter[index]);
  }
  return result.replace(offset, versionstamp.size(), versionstamp);
}

Bytes reverse_bytes(const Bytes& bytes) { return {bytes.rbegin(), bytes.rend()}; }

template <typename Function>
Bytes combine_bytes(Bytes left, const Bytes& right, Function function) {
  for (size_t index = 0; index < left.size(); ++index) {
    left[index] = static_cast<char>(
        function(static_cast<uint8_t>(left[index]), static_cast<uint8_t>(right[index])));
  }
  return left;
}

// Both arguments are little-endian integers of the same size.
Bytes combine_integers(MutationType type, const Bytes& left, const Bytes& right) {
  switch (type) {
    case MutationType::add:
      return combine_bytes(left, right, [sum = 0](int first, int second) mutable {
        sum = sum / 256 + first + second;
        return sum % 256;
      });
    case MutationType::bit_and:
      return combine_bytes(left, right, std::bit_and<>());
    case MutationType::bit_or:
      return combine_bytes(left, right, std::bit_or<>());
    case MutationType::bit_xor:
      return combine_bytes(left, right, std::bit_xor<>());
    case MutationType::max:
      return reverse_bytes(left) > reverse_bytes(right) ? left : right;
    default:
      CIRRUS_ASSERT(type == MutationType::min);
      return reverse_bytes(left) < reverse_bytes(right) ? left : right;
  }
}

std::optional<Bytes> compute_atomic_result(MutationType type, std::optional<Bytes> existing,
                                           const Bytes& operand) {
  if (type == MutationType::compare_and_clear) return existing == operand ? std::nullopt : existing;
  if (!existing) return operand;
  switch (type) {
    case MutationType::append_if_fits:
      return existing->size() + operand.size() > kValueLimitBytes ? *existing : *existing + operand;
    case MutationType::byte_min:
      return std::min(*existing, operand);
    case MutationType::byte_max:
      return std::max(*existing, operand);
    default:
      existing->resize(operand.size(), '\0');
      return combine_integers(type, *existing, operand);
  }
}

}  // namespace

ReadResult SerialModel::read(const Operation& operation) const {
  if (operation.kind == OperationKind::get_range) return read_range(operation);
  if (operation.kind == OperationKind::get_key) return {{{resolve_selector(operation.begin), {}}}};
  const std::optional<Bytes> value = find_value(operation.begin.key);
  if (!value) return {};
  return {{{operation.begin.key, *value}}};
}

void SerialModel::apply_mutation(const Operation& operation, BytesView versionstamp) {
  const Bytes& key = operation.begin.key;
  switch (operation.mutation_type) {
    case MutationType::set:
      return write_value(key, operation.operand);
    case MutationType::clear:
      return write_value(key, std::nullopt);
    case MutationType::clear_range:
      for (auto row = rows_.lower_bound(key);
           row != rows_.end() && row->first < operation.end.key;) {
        undo_log_.emplace_back(row->first, std::move(row->second));
        row = rows_.erase(row);
      }
      return;
    case MutationType::set_versionstamped_key:
      return write_value(insert_versionstamp(key, versionstamp), operation.operand);
    case MutationType::set_versionstamped_value:
      return write_value(key, insert_versionstamp(operation.operand, versionstamp));
    default:
      return write_value(
          key, compute_atomic_result(operation.mutation_type, find_value(key), operation.operand));
  }
}

void SerialModel::roll_back() {
  for (; !undo_log_.empty(); undo_log_.pop_back()) {
    auto& [key, value] = undo_log_.back();
    rows_.erase(key);
    if (value) rows_.emplace(std::move(key), *std::move(value));
  }
}

Bytes SerialModel::resolve_selector(const KeySelector& selector) const {
  // The row at offset 1.
  auto row = selector.or_equal ? rows_.upper_bound(selector.key) : rows_.lower_bound(selector.key);
  for (int32_t offset = 1; offset > selector.offset; --offset, --row) {
    if (row == rows_.begin()) return "";
  }
  for (int32_t offset = 1; offset < selector.offset && row != rows_.end(); ++offset) ++row;
  return row == rows_.end() ? "\xff" : row->first;
}

ReadResult SerialModel::read_range(const Operation& operation) const {
  const Bytes begin_key = resolve_selector(operation.begin);
  const Bytes end_key = resolve_selector(operation.end);
  ReadResult result;
  if (begin_key >= end_key) return result;
  auto begin = rows_.lower_bound(begin_key);
  auto end = rows_.lower_bound(end_key);
  size_t byte_count = 0;
  while (begin != end) {
    const auto& [key, value] = operation.is_reverse ? *--end : *begin++;
    result.rows.push_back({key, value});
    byte_count += get_row_bytes(result.rows.back());
    if (result.rows.size() == operation.row_limit) break;
    if (operation.byte_limit != 0 && byte_count >= operation.byte_limit) break;
  }
  result.has_more = begin != end;
  return result;
}

std::optional<Bytes> SerialModel::find_value(const Bytes& key) const {
  const auto row = rows_.find(key);
  if (row == rows_.end()) return std::nullopt;
  return row->second;
}

void SerialModel::write_value(const Bytes& key, std::optional<Bytes> value) {
  undo_log_.emplace_back(key, find_value(key));
  rows_.erase(key);
  if (value) rows_.emplace(key, *std::move(value));
}

size_t get_row_bytes(const Row& row) {
  const auto add_length = [](size_t size) {
    return size + (size < 128 ? 1 : size < 16384 ? 2 : 3);
  };
  return add_length(row.key.size()) + add_length(row.value.size());
}

KeyRange get_written_range(const Operation& operation, BytesView versionstamp) {
  if (operation.kind == OperationKind::add_write_conflict ||
      operation.mutation_type == MutationType::clear_range) {
    return {operation.begin.key, operation.end.key};
  }
  if (operation.mutation_type == MutationType::set_versionstamped_key) {
    return make_single_key_range(insert_versionstamp(operation.begin.key, versionstamp));
  }
  return make_single_key_range(operation.begin.key);
}

}  // namespace cirrus::random_operations
