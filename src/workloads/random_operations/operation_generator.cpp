#include "workloads/random_operations/operation_generator.h"

#include <algorithm>
#include <array>

#include "protocol/key_space.h"

namespace cirrus::random_operations {
namespace {

constexpr std::array kKeyBytes = {'\x00', '\x00', '\x01', 'a', 'b', '\x7f', '\xfe', '\xff', '\xff'};

constexpr std::array kAtomicTypes = {
    MutationType::add,
    MutationType::add,
    MutationType::bit_and,
    MutationType::bit_or,
    MutationType::bit_xor,
    MutationType::append_if_fits,
    MutationType::max,
    MutationType::min,
    MutationType::byte_min,
    MutationType::byte_max,
    MutationType::compare_and_clear,
};

template <typename Value>
Value draw_choice(Random& random, std::initializer_list<Value> choices) {
  return random.draw_element(choices);
}

}  // namespace

OperationGenerator::OperationGenerator(uint64_t seed)
    : random_(seed),
      max_operation_count_(draw_choice(random_, {2, 4, 8, 16})),
      long_key_probability_(draw_choice(random_, {0.0, 0.0, 0.02})),
      large_value_probability_(draw_choice(random_, {0.0, 0.0, 0.002, 0.01})),
      clear_probability_(draw_choice(random_, {0.02, 0.1, 0.3})),
      atomic_probability_(draw_choice(random_, {0.05, 0.3, 0.7})),
      snapshot_probability_(draw_choice(random_, {0.0, 0.2, 0.6})),
      range_read_probability_(draw_choice(random_, {0.1, 0.4, 0.7})) {
  const size_t key_count = draw_choice(random_, {4, 16, 60, 200});
  keys_.emplace_back();
  while (keys_.size() < key_count) keys_.push_back(draw_new_key());
  std::ranges::sort(keys_);
}

std::vector<Operation> OperationGenerator::draw_transaction() {
  focus_index_ = random_.draw_below(keys_.size());
  const double read_probability = draw_choice(random_, {0.0, 0.3, 0.5, 0.7, 1.0});
  const size_t operation_count = 1 + random_.draw_below(max_operation_count_);
  std::vector<Operation> operations;
  while (operations.size() < operation_count) {
    if (random_.draw_boolean(read_probability)) {
      operations.push_back(draw_read());
    } else if (random_.draw_boolean(0.1)) {
      operations.push_back(draw_conflict_range());
    } else {
      append_mutation(operations);
    }
  }
  if (read_probability < 1 && random_.draw_boolean(0.1)) {
    operations.push_back(draw_versionstamped_mutation());
  }
  return operations;
}

std::vector<Operation> OperationGenerator::draw_initial_data() {
  std::vector<Operation> operations;
  for (const Bytes& key : keys_) {
    if (random_.draw_boolean(0.2)) continue;
    operations.push_back(make_mutation(MutationType::set, key, draw_value()));
  }
  return operations;
}

// Extends a prefix of an existing key, so that keys share prefixes and are often adjacent.
Bytes OperationGenerator::draw_new_key() {
  Bytes key = random_.draw_element(keys_);
  if (random_.draw_boolean()) key.resize(random_.draw_below(key.size() + 1));
  for (int64_t count = random_.draw_between(1, 3); count > 0; --count) {
    key += random_.draw_boolean(0.8) ? random_.draw_element(kKeyBytes)
                                     : static_cast<char>(random_.draw_bits());
  }
  if (random_.draw_boolean(long_key_probability_)) {
    key.resize(draw_choice<size_t>(random_, {130, 300, kMaxKeyBytes}), key.back());
  }
  key.resize(std::min(key.size(), kMaxKeyBytes));
  if (key.front() == '\xff') key.front() = '\xfe';
  return key;
}

Bytes OperationGenerator::draw_key() {
  if (random_.draw_boolean(0.03)) return draw_new_key();
  if (random_.draw_boolean()) return random_.draw_element(keys_);
  return keys_[(focus_index_ + random_.draw_below(4)) % keys_.size()];
}

KeyRange OperationGenerator::draw_range() {
  if (random_.draw_boolean(0.1)) return make_single_key_range(draw_key());
  KeyRange range;
  range.begin = draw_key();
  range.end = draw_key();
  if (range.begin > range.end) std::swap(range.begin, range.end);
  if (random_.draw_boolean(0.05)) range.begin = "";
  if (random_.draw_boolean(0.05)) range.end = "\xff";
  return range;
}

KeySelector OperationGenerator::draw_selector(Bytes key) {
  KeySelector selector{std::move(key)};
  selector.or_equal = random_.draw_boolean() && selector.key != "\xff";
  const int64_t max_offset = draw_choice(random_, {1, 3, 30});
  selector.offset = static_cast<int32_t>(random_.draw_between(1 - max_offset, max_offset));
  return selector;
}

Bytes OperationGenerator::draw_value() {
  if (random_.draw_boolean(large_value_probability_)) {
    return random_.draw_bytes(draw_choice<size_t>(random_, {5'000, 60'000, kMaxValueBytes}));
  }
  // A few common values let compare_and_clear match, and additions carry.
  if (random_.draw_boolean(0.25)) return draw_choice<Bytes>(random_, {"", {'\0'}, "\xff\xff"});
  return random_.draw_bytes(draw_choice<size_t>(random_, {1, 2, 4, 8, 8, 9, 20, 200}));
}

Operation OperationGenerator::draw_read() {
  Operation read;
  read.is_snapshot = random_.draw_boolean(snapshot_probability_);
  read.is_concurrent = random_.draw_boolean(0.3);
  if (!random_.draw_boolean(range_read_probability_)) {
    read.begin.key = draw_key();
    if (random_.draw_boolean(0.85)) return read;
    read.kind = OperationKind::get_key;
    read.begin = draw_selector(read.begin.key);
    return read;
  }
  const KeyRange range = draw_range();
  read.kind = OperationKind::get_range;
  read.begin = random_.draw_boolean(0.25) ? draw_selector(range.begin) : KeySelector{range.begin};
  read.end = random_.draw_boolean(0.25) ? draw_selector(range.end) : KeySelector{range.end};
  read.is_reverse = random_.draw_boolean(0.4);
  read.row_limit = draw_choice(random_, {0, 1, 2, 5, 20});
  read.byte_limit = draw_choice(random_, {0, 0, 0, 0, 1, 100});
  return read;
}

Operation OperationGenerator::draw_conflict_range() {
  const OperationKind kind =
      draw_choice(random_, {OperationKind::add_read_conflict, OperationKind::add_write_conflict});
  const KeyRange range = draw_range();
  return {.kind = kind, .begin = {range.begin}, .end = {range.end}};
}

Operation OperationGenerator::draw_versionstamped_mutation() {
  const bool is_key_stamped = random_.draw_boolean();
  Bytes key = draw_key();
  Bytes value = draw_value();
  Bytes& parameter = is_key_stamped ? key : value;
  parameter.resize(std::min<size_t>(parameter.size(), 100));
  const auto offset = static_cast<uint32_t>(random_.draw_below(parameter.size() + 1));
  parameter.insert(offset, kVersionstampBytes, '\0');
  Writer(parameter).write_fixed(offset);
  return make_mutation(is_key_stamped ? MutationType::set_versionstamped_key
                                      : MutationType::set_versionstamped_value,
                       key, value);
}

void OperationGenerator::append_mutation(std::vector<Operation>& operations) {
  MutationType type = MutationType::set;
  if (random_.draw_boolean(clear_probability_)) {
    type = draw_choice(random_, {MutationType::clear, MutationType::clear_range});
  } else if (random_.draw_boolean(atomic_probability_)) {
    type = random_.draw_element(kAtomicTypes);
  }
  if (type != MutationType::clear_range) {
    const Bytes key = draw_key();
    return operations.push_back(make_mutation(type, key, draw_value()));
  }
  KeyRange range = draw_range();
  if (range.contains(kReservedBegin)) {
    operations.push_back(make_clear_range(range.begin, kReservedBegin));
    range.begin = kReservedEnd;
  }
  operations.push_back(make_clear_range(range.begin, range.end));
}

}  // namespace cirrus::random_operations
