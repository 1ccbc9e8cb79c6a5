#include "roles/commit_proxy/record_builder.h"

#include <algorithm>

#include "roles/commit_proxy/clear_routing.h"

namespace cirrus::commit_proxy {
namespace {

void visit_teams(const Shard& shard, auto visit) {
  for (const TeamId team : {shard.owner, shard.destination}) {
    if (team != kNoTeam) visit(team);
  }
}

}  // namespace

RecordBuilder::OpenDraft& RecordBuilder::open_span(TeamId team) {
  OpenDraft& draft = drafts_[team];
  if (std::exchange(draft.last_batch_index, batch_index_) != batch_index_) {
    draft.spans.push_back({*batch_index_, static_cast<uint32_t>(draft.payload.size())});
  }
  return draft;
}

void RecordBuilder::add_mutation(const Shard& shard, const MutationView& mutation) {
  visit_teams(shard, [&](TeamId team) {
    Writer writer(open_span(team).payload);
    mutation.encode(writer);
  });
}

void RecordBuilder::add_range_clear(TenantId tenant, const MutationView& clear) {
  split_clear(metadata_.get_shards(), tenant, clear,
              [&](const Shard& shard, const MutationView& part) {
                add_mutation(shard, part);
                return true;
              });
}

BytesView RecordBuilder::make_key(BytesView relative_key) {
  key_buffer_.resize(kTenantPrefixBytes);
  return key_buffer_.append(relative_key);
}

// Growing by doubling would copy and page in a large transaction twice. Most have one team.
void RecordBuilder::reserve_payload(const MutationList& mutations) {
  constexpr size_t kSpareBytes = 256 * kKibibyte;
  const BytesView key = make_key(mutations.begin()->key);
  if (key >= kAbsoluteKeyEnd) return;
  Bytes& payload = drafts_[find_shard(key).owner].payload;
  payload.reserve(payload.size() + mutations.get_byte_size() +
                  mutations.size() * kTenantPrefixBytes + kSpareBytes);
}

bool RecordBuilder::add_commit(const CommitRequest& request, uint16_t batch_index,
                               VersionInterval versions) {
  batch_index_ = batch_index;
  key_buffer_.clear();
  append_big_endian(key_buffer_, request.tenant);
  if (request.mutations.get_byte_size() >= kMebibyte) reserve_payload(request.mutations);
  for (const MutationView& mutation : request.mutations) {
    if (mutation.type == MutationType::clear_range) {
      add_range_clear(request.tenant, mutation);
    } else if (!is_versionstamped(mutation.type)) {
      const BytesView key = make_key(mutation.key);
      add_mutation(find_shard(key), {mutation.type, key, mutation.value});
    } else if (!add_versionstamped(mutation, versions)) {
      return false;
    }
  }
  Writer(outcomes_).write_fixed(OutcomeEntry{request.id.client, request.id.sequence, batch_index});
  return true;
}

// A versionstamped key increases with the version, so the ends of the interval decide its shard.
bool RecordBuilder::add_versionstamped(const MutationView& mutation, VersionInterval versions) {
  const bool is_key_stamped = mutation.type == MutationType::set_versionstamped_key;
  const BytesView parameter = is_key_stamped ? mutation.key : mutation.value;
  const auto stamp_parameter = [&](Version version) {
    return substitute_versionstamp(parameter, make_versionstamp(version, *batch_index_));
  };
  const Bytes stamped = stamp_parameter(versions.first);
  const Bytes key(make_key(is_key_stamped ? stamped : mutation.key));
  const Shard& shard = find_shard(key);
  if (is_key_stamped && &shard != &find_shard(make_key(stamp_parameter(versions.last))))
    return false;

  const BytesView value = is_key_stamped ? mutation.value : stamped;
  visit_teams(shard, [&](TeamId team) {
    OpenDraft& draft = open_span(team);
    const size_t mutation_offset = draft.payload.size();
    Writer writer(draft.payload);
    MutationView{MutationType::set, key, value}.encode(writer);
    Reader reader(BytesView(draft.payload).substr(mutation_offset));
    const MutationView encoded = MutationView::decode(reader);
    const char* const parameter_begin = (is_key_stamped ? encoded.key : encoded.value).data();
    draft.versionstamp_offsets.push_back(parameter_begin - draft.payload.data() +
                                         (is_key_stamped ? kTenantPrefixBytes : 0) +
                                         *get_versionstamp_offset(parameter));
  });
  return true;
}

std::vector<RecordDraft> RecordBuilder::take_drafts(const Generation& generation) && {
  // No shard boundary lies inside a bucket.
  if (!outcomes_.empty()) {
    visit_teams(find_shard(make_outcome_horizon_key(outcome_bucket_)),
                [&](TeamId team) { drafts_[team].outcomes = outcomes_; });
  }
  std::vector<RecordDraft> groups(generation.log_groups.size(),
                                  {.outcome_bucket = outcome_bucket_});
  for (auto& [stream, draft] : drafts_) {
    draft.stream = stream;
    groups[generation.get_group_index(stream)].payloads.push_back(std::move(draft));
  }
  for (RecordDraft& group : groups) std::ranges::sort(group.payloads, {}, &PayloadDraft::stream);
  return groups;
}

}  // namespace cirrus::commit_proxy
