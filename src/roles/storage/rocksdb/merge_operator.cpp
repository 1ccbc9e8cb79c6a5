#include "roles/storage/rocksdb/merge_operator.h"

#include <rocksdb/compaction_filter.h>
#include <rocksdb/merge_operator.h>

#include "protocol/atomic_operation_list.h"
#include "roles/storage/rocksdb/conversions.h"

namespace cirrus::rocksdb_engine {
namespace {

std::optional<AtomicOperationList> join_operands(const auto& operands) {
  AtomicOperationList operations;
  for (const rocksdb::Slice& operand : operands) {
    if (!operations.append_encoded(to_view(operand))) return std::nullopt;
  }
  return operations;
}

class AtomicMergeOperator final : public rocksdb::MergeOperator {
 public:
  explicit AtomicMergeOperator(bool has_plain_values) : has_plain_values_(has_plain_values) {}

  const char* Name() const override { return "AtomicMergeOperator"; }

  bool FullMergeV2(const MergeOperationInput& input, MergeOperationOutput* output) const override {
    const std::optional<AtomicOperationList> operations = join_operands(input.operand_list);
    if (!operations.has_value()) return false;
    std::optional<Bytes> value;
    if (input.existing_value != nullptr) {
      value = add_missing_header(to_view(*input.existing_value), has_plain_values_);
      if (!value.has_value()) value = decode_stored_value(to_view(*input.existing_value));
    }
    value = operations->apply_to(std::move(value));
    Bytes buffer;
    output->new_value = encode_stored_value(value, buffer);
    return true;
  }

  bool PartialMergeMulti(const rocksdb::Slice& /*key*/, const std::deque<rocksdb::Slice>& operands,
                         std::string* joined, rocksdb::Logger* /*logger*/) const override {
    const std::optional<AtomicOperationList> operations = join_operands(operands);
    if (operations.has_value()) *joined = operations->get_encoded();
    return operations.has_value();
  }

 private:
  bool has_plain_values_;
};

class AbsentValueFilter final : public rocksdb::CompactionFilter {
 public:
  const char* Name() const override { return "AbsentValueFilter"; }

  bool Filter(int /*level*/, const rocksdb::Slice& /*key*/, const rocksdb::Slice& value,
              std::string* /*new_value*/, bool* /*is_value_changed*/) const override {
    return to_view(value) == kAbsentValue;
  }
};

class AbsentValueFilterFactory final : public rocksdb::CompactionFilterFactory {
 public:
  const char* Name() const override { return "AbsentValueFilterFactory"; }

  std::unique_ptr<rocksdb::CompactionFilter> CreateCompactionFilter(
      const rocksdb::CompactionFilter::Context& /*context*/) override {
    return std::make_unique<AbsentValueFilter>();
  }
};

}  // namespace

void enable_merges(rocksdb::Options& options, bool has_plain_values) {
  options.merge_operator = std::make_shared<AtomicMergeOperator>(has_plain_values);
  options.compaction_filter_factory = std::make_shared<AbsentValueFilterFactory>();
}

}  // namespace cirrus::rocksdb_engine
