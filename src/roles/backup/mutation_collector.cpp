#include "roles/backup/mutation_collector.h"

#include "base/probe.h"

namespace cirrus::backup {

Status MutationCollector::add_entry(Version version, BytesView payload) {
  for (; applied_change_count_ < changes_.size(); ++applied_change_count_) {
    const DuplicationChange& change = changes_[applied_change_count_];
    if (change.version > version) break;
    duplicate_ranges_.assign(change.range, change.is_duplicate);
    if (!change.is_duplicate) flush_blocks();
  }
  for (Reader reader(payload); !reader.is_at_end();) {
    const MutationView mutation = MutationView::decode(reader);
    if (reader.has_failed()) {
      return make_error(ErrorCode::malformed_message, "cannot decode the mutations of version {}",
                        version);
    }
    if (mutation.type != MutationType::control) add_mutation(version, mutation);
  }
  return {};
}

void MutationCollector::add_mutation(Version version, MutationView mutation) {
  const TenantId tenant = get_tenant_of_key(mutation.key);
  if (is_outcome_bucket(tenant)) return;
  // The proxy has clipped a range clear to one shard, so its begin key decides.
  if (duplicate_ranges_.find(mutation.key).value) {
    CIRRUS_PROBE("a backup omits the second copy of a moving shard's mutation");
    return;
  }
  mutation.key = get_relative_key(mutation.key);
  if (mutation.type == MutationType::clear_range) mutation.value = get_relative_key(mutation.value);

  VersionedMutationList& block = open_blocks_[tenant];
  buffered_bytes_ -= block.get_byte_size();
  block.push_back({version, mutation});
  buffered_bytes_ += block.get_byte_size();
  if (block.get_byte_size() >= block_bytes_) flush_block(tenant, block);
}

void MutationCollector::flush_block(TenantId tenant, VersionedMutationList& block) {
  if (block.empty()) return;
  output_.add_block(tenant, block.get_encoded(), block.begin()->version);
  buffered_bytes_ -= block.get_byte_size();
  block.clear();
}

void MutationCollector::flush_blocks() {
  for (auto& [tenant, block] : open_blocks_) flush_block(tenant, block);
  open_blocks_.clear();
}

}  // namespace cirrus::backup
