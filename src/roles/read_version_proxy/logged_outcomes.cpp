#include "roles/read_version_proxy/logged_outcomes.h"

#include "protocol/metadata.h"

namespace cirrus::read_version_proxy {

Status LoggedOutcomes::add_entry(Version version, BytesView payload) {
  const Bytes record_key = make_outcome_key(bucket_, version);
  for (Reader reader(payload); !reader.is_at_end();) {
    const MutationView mutation = MutationView::decode(reader);
    if (reader.has_failed()) {
      return make_error(ErrorCode::malformed_message, "cannot decode the mutations of version {}",
                        version);
    }
    if (mutation.type == MutationType::control) {
      const Result<TeamControl> control = deserialize<TeamControl>(mutation.value);
      CIRRUS_RETURN_IF_ERROR(control);
      if (!control->range.contains(record_key)) continue;
      return make_error(ErrorCode::unavailable, "outcome bucket {:016x} moved at version {}",
                        bucket_, version);
    }
    const bool is_record = mutation.type == MutationType::set && mutation.key == record_key;
    if (!is_record || version > end_version_) continue;
    for (Reader record(mutation.value); !record.is_at_end();) {
      const auto entry = record.read_fixed<OutcomeEntry>();
      commits_.try_emplace(CommitId{entry.client, entry.sequence},
                           CommitReply{version, entry.batch_index});
    }
  }
  return {};
}

FindOutcomeReply LoggedOutcomes::find_outcome(const FindOutcomeRequest& request) const {
  CIRRUS_ASSERT(covers_request(request));
  const auto commit = commits_.find(request.id);
  if (commit == commits_.end()) return {FindOutcomeReply::Outcome::absent};
  return {FindOutcomeReply::Outcome::committed, commit->second};
}

}  // namespace cirrus::read_version_proxy
