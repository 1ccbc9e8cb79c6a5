#pragma once

#include <optional>
#include <vector>

#include "base/hash_map.h"
#include "protocol/metadata.h"
#include "protocol/proxy_messages.h"
#include "protocol/record_draft.h"

namespace cirrus::commit_proxy {

// The versions, both included, at which a transaction may commit.
struct VersionInterval {
  Version first = 0;
  Version last = 0;
};

// Collects the stream payloads of one version.
class RecordBuilder {
 public:
  RecordBuilder(const Metadata& metadata, TenantId outcome_bucket)
      : metadata_(metadata), outcome_bucket_(outcome_bucket) {}

  // These three must precede add_commit(). The keys of a mutation are absolute, and those of a
  // range clear tenant-relative.
  void add_payload(StreamId stream, BytesView payload) { drafts_[stream].payload.append(payload); }
  void add_mutation(const Shard& shard, const MutationView& mutation);
  void add_range_clear(TenantId tenant, const MutationView& clear);

  // Routes the mutations, and lists the commit in the outcome record. Returns false, which leaves
  // the builder unusable, if a versionstamped key has different shards within `versions`.
  bool add_commit(const CommitRequest& request, uint16_t batch_index, VersionInterval versions);

  // Returns the draft of each log group.
  std::vector<RecordDraft> take_drafts(const Generation& generation) &&;

 private:
  struct OpenDraft : PayloadDraft {
    std::optional<uint16_t> last_batch_index;
  };

  const Shard& find_shard(BytesView key) const { return metadata_.get_shards().find(key).value; }
  // The result is valid until the next call.
  BytesView make_key(BytesView relative_key);
  bool add_versionstamped(const MutationView& mutation, VersionInterval versions);
  void reserve_payload(const MutationList& mutations);
  // Returns the draft of `team`, whose last span is then that of the current commit.
  OpenDraft& open_span(TeamId team);

  const Metadata& metadata_;
  TenantId outcome_bucket_;
  HashMap<StreamId, OpenDraft> drafts_;
  Bytes outcomes_;
  // Of the commit that is being added.
  std::optional<uint16_t> batch_index_;
  Bytes key_buffer_;
};

}  // namespace cirrus::commit_proxy
