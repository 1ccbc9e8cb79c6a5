#include "roles/commit_proxy/batch.h"

namespace cirrus::commit_proxy {

Batch::Batch(const VersionGrant& grant, const Metadata& metadata,
             const std::vector<Bytes>& resolver_boundaries, TenantId outcome_bucket,
             RecordBuilder record)
    : grant_(grant),
      outcome_key_(make_outcome_key(outcome_bucket, grant.version)),
      outcome_shard_(metadata.get_shards().find(outcome_key_).value),
      record_(std::move(record)),
      resolve_requests_(grant, resolver_boundaries) {}

void Batch::add_transaction(TransactionPointer transaction, const Metadata& metadata) {
  CIRRUS_ASSERT(transactions_.size() <= UINT16_MAX);
  const auto index = static_cast<uint16_t>(transactions_.size());
  const CommitRequest& request = transaction->request;
  if (transaction->summary.has_versionstamps) {
    substitute_versionstamps(*transaction, make_versionstamp(grant_.version, index));
  }
  resolve_requests_.add_transaction(index, request);
  record_.add_transaction(metadata.get_shards(), index, request.tenant, request.mutations);
  transactions_.push_back(std::move(transaction));
}

void Batch::add_refusal(TransactionPointer transaction, Error error) {
  refusals_.push_back({std::move(transaction), std::move(error)});
}

std::vector<Conflict> Batch::apply_verdicts(size_t resolver_index, const ResolveReply& reply) {
  const std::vector<uint32_t>& indexes = resolve_requests_.get_transaction_indexes(resolver_index);
  std::vector<Conflict> conflicts;
  for (const Rejection& rejection : reply.rejections) {
    CIRRUS_ASSERT(rejection.transaction_index < indexes.size());
    const TransactionPointer transaction =
        std::move(transactions_[indexes[rejection.transaction_index]]);
    if (transaction == nullptr) continue;
    ++rejected_count_;
    if (rejection.verdict == Verdict::conflict) {
      conflicts.push_back({std::move(transaction->responder),
                           resolve_requests_.make_retry_waits(transaction->request, resolver_index),
                           transaction->request.accepts_early_conflict});
    } else {
      transaction->responder.fail(make_error(
          ErrorCode::transaction_too_old,
          "read_version {} is outside the read window or precedes a recovery; retry with a new "
          "read version",
          transaction->request.read_version));
    }
  }
  return conflicts;
}

std::vector<std::vector<StreamPayload>> Batch::take_payloads(const Generation& generation) {
  std::vector<bool> is_rejected(transactions_.size());
  Bytes outcomes;
  outcomes.reserve(transactions_.size() * sizeof(OutcomeEntry));
  for (size_t index = 0; index < transactions_.size(); ++index) {
    is_rejected[index] = transactions_[index] == nullptr;
    if (is_rejected[index]) continue;
    const CommitId& id = transactions_[index]->request.id;
    Writer(outcomes).write_fixed(
        OutcomeEntry{id.client, id.sequence, static_cast<uint16_t>(index)});
  }
  if (rejected_count_ > 0) record_.remove_transactions(is_rejected);
  if (!outcomes.empty()) {
    record_.add_mutation(outcome_shard_, {MutationType::set, outcome_key_, outcomes});
  }
  return record_.take_payloads(generation);
}

void Batch::acknowledge() {
  for (size_t index = 0; index < transactions_.size(); ++index) {
    if (transactions_[index] == nullptr) continue;
    transactions_[index]->responder.reply({grant_.version, static_cast<uint16_t>(index)});
  }
  for (const Refusal& refusal : refusals_) refusal.transaction->responder.fail(refusal.error);
}

void Batch::abort(const Error& error) {
  for (const TransactionPointer& transaction : transactions_) {
    if (transaction != nullptr) transaction->responder.fail(error);
  }
  for (const Refusal& refusal : refusals_) refusal.transaction->responder.fail(error);
}

}  // namespace cirrus::commit_proxy
