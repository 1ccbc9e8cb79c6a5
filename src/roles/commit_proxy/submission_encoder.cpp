#include "roles/commit_proxy/submission_encoder.h"

#include "protocol/expiry_conflicts.h"

namespace cirrus::commit_proxy {

SubmittedTransaction SubmissionEncoder::encode_commit(const CommitRequest& request,
                                                      const RequestSummary& summary) {
  writes_ = request.write_ranges;
  versionstamped_keys_.clear();
  for (const MutationView& mutation : request.mutations) {
    if (mutation.type != MutationType::set_versionstamped_key) {
      if (request.do_mutations_conflict) add_write(mutation);
    } else if (!summary.are_versionstamped_keys_listed) {
      // The client cannot name this key among its write conflict ranges, so it always is one.
      Writer(versionstamped_keys_).write_bytes(mutation.key);
    }
  }
  if (summary.has_sweep_conflicts) add_sweep_conflicts(request.mutations);
  const ConflictRanges ranges{
      .tenant = request.tenant,
      .read_version = request.read_version,
      .reads = {request.read_ranges.get_encoded()},
      .writes = {writes_.get_encoded()},
      .retry_id = Random(request.id.client).draw_bits() + request.transaction_id,
      .conflict_count = request.conflict_count,
      .has_unlisted_writes = !request.do_mutations_conflict && !request.mutations.empty()};
  return {ranges, request.expiry_version, versionstamped_keys_};
}

// A clear needs none: a sweep that follows it only clears the key again.
void SubmissionEncoder::add_sweep_conflicts(const MutationList& mutations) {
  constexpr size_t kMaxKeyCount = 1024;
  if (mutations.size() > kMaxKeyCount) {
    const KeyRange all_keys = get_sweep_conflict_range();
    return writes_.push_back({all_keys.begin, all_keys.end});
  }
  for (const MutationView& mutation : mutations) {
    if (!can_grow(mutation.type)) continue;
    add_write({MutationType::set, make_sweep_conflict_key(mutation.key), {}});
  }
}

void SubmissionEncoder::add_write(const MutationView& mutation) {
  if (mutation.type == MutationType::clear_range) {
    return writes_.push_back({mutation.key, mutation.value});
  }
  key_buffer_.assign(mutation.key).push_back('\0');
  writes_.push_back({mutation.key, key_buffer_});
}

}  // namespace cirrus::commit_proxy
