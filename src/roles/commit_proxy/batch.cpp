#include "roles/commit_proxy/batch.h"

#include "base/probe.h"
#include "roles/commit_proxy/feed_writer.h"
#include "roles/commit_proxy/submission_encoder.h"

namespace cirrus::commit_proxy {
namespace {

Error make_verdict_error(Verdict verdict, const CommitRequest& request, Version version) {
  if (verdict == Verdict::expired) return make_expiry_error(request, version);
  if (verdict == Verdict::too_new) {
    return make_error(ErrorCode::version_invalid,
                      "read_version {} is not below the commit version {}", request.read_version,
                      version);
  }
  return make_error(ErrorCode::transaction_too_old,
                    "read_version {} is outside the read window or precedes a recovery; retry with "
                    "a new read version",
                    request.read_version);
}

// No resolver has seen a withheld commit, so it cannot apply even if it has become admissible.
Error make_withheld_error(const Commit& commit, const Admission& admission) {
  const Status status = admission.check_permission(commit.request, commit.summary);
  if (!status.is_ok()) return status.get_error();
  CIRRUS_PROBE("a withheld commit has become admissible");
  return make_error(ErrorCode::unavailable, "the metadata changed while the commit was batched");
}

}  // namespace

Batch::Batch(std::vector<Commit> commits, const Admission& admission,
             SubmitBatchMessage& submission) {
  CIRRUS_ASSERT(commits.size() <= UINT16_MAX);
  SubmissionEncoder encoder;
  submitted_.reserve(commits.size());
  for (Commit& commit : commits) {
    if (admission.check_permission(commit.request, commit.summary).is_ok()) {
      commit.summary.has_sweep_conflicts =
          admission.needs_sweep_conflicts(commit.request, commit.summary);
      submission.transactions.push_back(encoder.encode_commit(commit.request, commit.summary));
      submitted_.push_back(std::move(commit));
    } else {
      withheld_.push_back(std::move(commit));
    }
  }
}

BatchDecision Batch::apply_grant(const BatchGrant& event, Admission admission,
                                 TenantId outcome_bucket, UnixTime timestamp,
                                 RecordBuilder& record) {
  const Version version = event.grant.version;
  const RangeMap<Shard>& shards = admission.get_metadata().get_shards();
  std::vector<Verdict> verdicts(submitted_.size(), Verdict::accepted);
  for (const auto& [index, verdict] : event.rejections) verdicts.at(index) = verdict;

  BatchDecision decision;
  decision.answers.reserve(get_commit_count());
  Bytes outcomes;
  FeedWriter feeds(admission.get_metadata(), version, record);
  for (size_t position = 0; position < submitted_.size(); ++position) {
    const auto index = static_cast<uint16_t>(position);
    auto& [id, request, summary] = submitted_[index];
    if (const Status status = admission.admit_transaction(request, summary); !status.is_ok()) {
      CIRRUS_PROBE("a submitted commit is refused at its version");
      decision.answers.push_back({id, status.get_error()});
    } else if (verdicts[index] == Verdict::conflict) {
      const bool is_blind = request.read_ranges.empty() || summary.has_only_added_reads;
      decision.conflicts.push_back({id, index, request.accepts_early_conflict, is_blind,
                                    !is_blind && request.resend_count > 0
                                        ? std::optional(request.read_version)
                                        : std::nullopt});
    } else if (verdicts[index] == Verdict::too_old && summary.has_only_added_reads) {
      decision.answers.push_back(
          {id, make_resend_error("the measurement of its growth is too old")});
    } else if (verdicts[index] != Verdict::accepted) {
      decision.answers.push_back({id, make_verdict_error(verdicts[index], request, version)});
    } else {
      if (summary.has_versionstamps) {
        substitute_versionstamps(request.mutations, make_versionstamp(version, index));
      }
      admission.record_commit(request, summary);
      if (summary.has_value_headers) {
        record.add_transaction(shards, request.tenant, encode_stored_values(request, timestamp));
      } else {
        record.add_transaction(shards, request.tenant, request.mutations);
      }
      feeds.add_changes(request.tenant, index, request.mutations, admission.find_feed_budget());
      Writer(outcomes).write_fixed(OutcomeEntry{request.id.client, request.id.sequence, index});
      decision.answers.push_back({id, CommitReply{version, index}});
      ++decision.accepted_count;
    }
  }
  for (const Commit& commit : withheld_) {
    decision.answers.push_back({commit.id, make_withheld_error(commit, admission)});
  }
  feeds.advance_heads(admission.get_view().state.get_service_seconds(version));
  if (!outcomes.empty()) {
    const Bytes key = make_outcome_key(outcome_bucket, version);
    record.add_mutation(shards.find(key).value, {MutationType::set, key, outcomes});
  }
  return decision;
}

void Batch::abort(const Error& error, std::vector<Answer>& answers) const {
  for (const Commit& commit : submitted_) answers.push_back({commit.id, error});
  for (const Commit& commit : withheld_) answers.push_back({commit.id, error});
}

}  // namespace cirrus::commit_proxy
