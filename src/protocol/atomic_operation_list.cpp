#include "protocol/atomic_operation_list.h"

#include "protocol/key_space.h"
#include "protocol/stored_value.h"

namespace cirrus {
namespace {

// Whether two operations with operands of one size equal one operation with their combined operand.
bool is_associative(MutationType type) {
  return type != MutationType::append_if_fits && type != MutationType::compare_and_clear;
}

}  // namespace

void AtomicOperationList::push_back(MutationType type, BytesView operand) {
  if (type == last_type_ && operand.size() == last_operand_size_ && is_associative(type)) {
    const size_t offset = encoded_.size() - operand.size();
    encoded_.replace(offset, operand.size(),
                     *apply_atomic_operation(type, BytesView(encoded_).substr(offset), operand));
    return;
  }
  Writer writer(encoded_);
  writer.write_fixed(type);
  writer.write_bytes(operand);
  last_type_ = type;
  last_operand_size_ = operand.size();
}

bool AtomicOperationList::append_encoded(BytesView encoded) {
  for (Reader reader(encoded); !reader.is_at_end();) {
    const auto type = reader.read_fixed<MutationType>();
    const BytesView operand = reader.read_bytes();
    if (reader.has_failed() || !is_atomic_operation(type)) return false;
    push_back(type, operand);
  }
  return true;
}

std::optional<Bytes> AtomicOperationList::apply_to(std::optional<Bytes> stored_value) const {
  StoredValueEditor editor(std::move(stored_value));
  for (Reader reader(encoded_); !reader.is_at_end();) {
    const auto type = reader.read_fixed<MutationType>();
    editor.apply_operation(type, reader.read_bytes());
  }
  return editor.take_stored_value();
}

std::optional<Bytes> AtomicOperationList::apply_to_decoded(std::optional<Bytes> value) const {
  for (Reader reader(encoded_); !reader.is_at_end();) {
    const auto type = reader.read_fixed<MutationType>();
    apply_atomic_operation_in_place(type, value, reader.read_bytes());
  }
  return value;
}

}  // namespace cirrus
