#include "protocol/stored_value.h"

namespace cirrus {

Bytes StoredValue::encode() const {
  if (!needs_header()) return Bytes(value);
  Bytes stored;
  stored.reserve(kDeadlineHeaderBytes + value.size());
  stored.append(kDeadlineMarker);
  append_big_endian(stored, static_cast<uint64_t>(deadline.count()));
  stored.append(value);
  return stored;
}

StoredValueEditor::StoredValueEditor(std::optional<Bytes> stored) : value_(std::move(stored)) {
  if (!value_.has_value()) return;
  const StoredValue decoded = StoredValue::decode(*value_);
  deadline_ = decoded.deadline;
  value_->erase(0, value_->size() - decoded.value.size());
}

void StoredValueEditor::apply_operation(MutationType type, BytesView operand) {
  apply_atomic_operation_in_place(type, value_, operand);
  if (!value_.has_value()) deadline_ = kNoDeadline;
}

std::optional<Bytes> StoredValueEditor::take_stored_value() {
  if (!value_.has_value()) return std::nullopt;
  const StoredValue result{*value_, deadline_};
  return result.needs_header() ? result.encode() : *std::move(value_);
}

}  // namespace cirrus
