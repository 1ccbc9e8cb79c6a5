#include "restore/mutation_buffer.h"

namespace cirrus::restore {
namespace {

constexpr size_t kEntryOverheadBytes = 100;

}  // namespace

void MutationBuffer::add_mutation(TenantId tenant, const MutationView& mutation) {
  byte_count_ += kEntryOverheadBytes + 2 * mutation.key.size() + mutation.value.size();
  if (mutation.type == MutationType::clear_range) {
    const KeyRange range = make_absolute_range(tenant, mutation.key, mutation.value);
    mutations_by_key_.erase(mutations_by_key_.lower_bound(range.begin),
                            mutations_by_key_.lower_bound(range.end));
    cleared_ranges_.assign(range, true);
    return cleared_ranges_.coalesce(range);
  }
  MutationList& mutations = mutations_by_key_[make_absolute_key(tenant, mutation.key)];
  if (!is_atomic_operation(mutation.type)) mutations.clear();
  mutations.push_back(mutation);
  has_full_key_ |= is_atomic_operation(mutation.type) && mutations.get_byte_size() >= batch_bytes_;
}

MutationList& MutationBuffer::select_batch(TenantId tenant,
                                           std::vector<WriteBatch>& batches) const {
  if (batches.empty() || batches.back().tenant != tenant ||
      batches.back().mutations.get_byte_size() >= batch_bytes_) {
    batches.push_back({tenant});
  }
  return batches.back().mutations;
}

MutationBuffer::Batches MutationBuffer::take_batches() {
  Batches batches;
  for (const auto range : cleared_ranges_) {
    if (!range.value) continue;
    select_batch(get_tenant_of_key(range.begin), batches.range_clears)
        .push_back({MutationType::clear_range, get_relative_key(range.begin),
                    get_relative_key(range.end)});
  }
  for (const auto& [key, mutations] : mutations_by_key_) {
    select_batch(get_tenant_of_key(key), batches.key_batches).append(mutations);
  }
  *this = MutationBuffer(capacity_bytes_, batch_bytes_);
  return batches;
}

}  // namespace cirrus::restore
