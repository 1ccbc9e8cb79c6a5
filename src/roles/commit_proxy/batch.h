#pragma once

#include <vector>

#include "roles/commit_proxy/admission.h"
#include "roles/commit_proxy/record_builder.h"

namespace cirrus::commit_proxy {

// Identifies a request within one proxy.
using RequestId = uint64_t;

struct Commit {
  RequestId id = 0;
  CommitRequest request;
  RequestSummary summary;
};

struct Answer {
  RequestId id = 0;
  Result<CommitReply> result;
};

// A commit that is rejected for a conflict, or because it writes reserved keys.
struct Conflict {
  RequestId id = 0;
  uint32_t batch_index = 0;
  bool accepts_early_reply = false;
  // Whether none of the application's reads is known to be outdated, so the client may resend it.
  bool can_resend = false;
  // Set if the commit has reads and an earlier transmission of it has been held already.
  std::optional<Version> resent_read_version;
};

struct BatchDecision {
  // Valid only once the batch has committed, because even an error may rest on an uncommitted
  // delta.
  std::vector<Answer> answers;
  std::vector<Conflict> conflicts;
  size_t accepted_count = 0;
};

// The commits of one version, from their submission to the grant.
class Batch {
 public:
  // Adds to `submission` the commits that `admission` allows. The others would leave writes in the
  // resolvers, and so abort the clears that are meant to end a refusal of growth.
  Batch(std::vector<Commit> commits, const Admission& admission, SubmitBatchMessage& submission);

  // Adds the accepted commits and their outcome record to `record`.
  // Requires: `admission` has the metadata of the granted version.
  BatchDecision apply_grant(const BatchGrant& event, Admission admission, TenantId outcome_bucket,
                            UnixTime timestamp, RecordBuilder& record);

  // Requires: the batch has not been sent to any log.
  void abort(const Error& error, std::vector<Answer>& answers) const;

  size_t get_commit_count() const { return submitted_.size() + withheld_.size(); }

 private:
  std::vector<Commit> submitted_;  // By batch index.
  std::vector<Commit> withheld_;
};

}  // namespace cirrus::commit_proxy
