#pragma once

#include "protocol/proxy_session_messages.h"
#include "roles/commit_proxy/transaction.h"

namespace cirrus::commit_proxy {

// Extracts from each commit what the sequencer and the resolvers need.
class SubmissionEncoder {
 public:
  // The result points into `request` and into this encoder, and is valid until the next call.
  SubmittedTransaction encode_commit(const CommitRequest& request, const RequestSummary& summary);

 private:
  void add_sweep_conflicts(const MutationList& mutations);
  void add_write(const MutationView& mutation);

  KeyRangeList writes_;
  Bytes versionstamped_keys_;
  Bytes key_buffer_;
};

}  // namespace cirrus::commit_proxy
