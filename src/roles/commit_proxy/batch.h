#pragma once

#include <vector>

#include "roles/commit_proxy/record_builder.h"
#include "roles/commit_proxy/reply_holder.h"
#include "roles/commit_proxy/resolve_request_builder.h"
#include "roles/commit_proxy/transaction.h"

namespace cirrus::commit_proxy {

// The transactions of one commit version, from the grant to the replies. Destroying it answers
// the remaining transactions with request_dropped, an unknown outcome.
class Batch {
 public:
  // `metadata` is that of the granted version.
  Batch(const VersionGrant& grant, const Metadata& metadata,
        const std::vector<Bytes>& resolver_boundaries, TenantId outcome_bucket,
        RecordBuilder record);

  void add_transaction(TransactionPointer transaction, const Metadata& metadata);

  // The error may rest on an uncommitted delta, so it is sent only once the batch has committed.
  void add_refusal(TransactionPointer transaction, Error error);

  const VersionGrant& get_grant() const { return grant_; }
  const ResolveRequest& get_resolve_request(size_t resolver_index) const {
    return resolve_requests_.get_request(resolver_index);
  }

  // Removes the transactions that a resolver has rejected, and answers all but the conflicts.
  std::vector<Conflict> apply_verdicts(size_t resolver_index, const ResolveReply& reply);

  // Returns the payloads of each log group. Requires: every resolver's verdicts are applied.
  std::vector<std::vector<StreamPayload>> take_payloads(const Generation& generation);

  // Requires: the version is committed.
  void acknowledge();

  // Requires: the batch has not been sent to any log.
  void abort(const Error& error);

  size_t get_accepted_count() const { return transactions_.size() - rejected_count_; }
  size_t get_rejected_count() const { return rejected_count_; }

 private:
  struct Refusal {
    TransactionPointer transaction;
    Error error;
  };

  VersionGrant grant_;
  Bytes outcome_key_;
  Shard outcome_shard_;
  RecordBuilder record_;
  ResolveRequestBuilder resolve_requests_;
  std::vector<TransactionPointer> transactions_;  // By batch index; null once rejected.
  std::vector<Refusal> refusals_;
  size_t rejected_count_ = 0;
};

}  // namespace cirrus::commit_proxy
