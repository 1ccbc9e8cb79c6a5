#include "protocol/record_draft.h"

#include <utility>

#include "base/hash_map.h"
#include "protocol/mutation.h"
#include "protocol/outcome_record.h"

namespace cirrus {
namespace {

using BatchIndexes = HashSet<uint32_t>;

bool are_offsets_valid(const PayloadDraft& draft) {
  size_t last_offset = 0;
  for (const TransactionSpan& span : draft.spans) {
    if (span.begin_offset < std::exchange(last_offset, span.begin_offset)) return false;
  }
  for (const size_t offset : draft.versionstamp_offsets) {
    if (offset + kVersionstampBytes > draft.payload.size()) return false;
  }
  return last_offset <= draft.payload.size();
}

void remove_mutations(PayloadDraft& draft, const BatchIndexes& rejected) {
  Bytes& payload = draft.payload;
  size_t kept_size = 0;
  size_t begin_offset = 0;
  bool is_kept = true;
  const auto end_span = [&](size_t end_offset) {
    const size_t size = is_kept ? end_offset - begin_offset : 0;
    Bytes::traits_type::move(payload.data() + kept_size, payload.data() + begin_offset, size);
    kept_size += size;
    begin_offset = end_offset;
  };
  for (const TransactionSpan& span : draft.spans) {
    end_span(span.begin_offset);
    is_kept = !rejected.contains(span.batch_index);
  }
  end_span(payload.size());
  payload.resize(kept_size);
}

void remove_outcomes(PayloadDraft& draft, const BatchIndexes& rejected) {
  const Bytes outcomes = std::exchange(draft.outcomes, {});
  for (Reader reader(outcomes); !reader.is_at_end();) {
    const auto entry = reader.read_fixed<OutcomeEntry>();
    if (!rejected.contains(uint32_t{entry.batch_index})) Writer(draft.outcomes).write_fixed(entry);
  }
}

}  // namespace

Status check_draft(const RecordDraft& draft) {
  for (const PayloadDraft& part : draft.payloads) {
    if (are_offsets_valid(part)) continue;
    return make_error(ErrorCode::malformed_message,
                      "the draft of stream {} has offsets that do not fit its {} bytes",
                      part.stream, part.payload.size());
  }
  return {};
}

std::vector<StreamPayload> complete_draft(RecordDraft draft, Version version,
                                          std::span<const Rejection> rejections) {
  BatchIndexes rejected;
  for (const Rejection& rejection : rejections) rejected.insert(rejection.transaction_index);
  const Bytes encoded_version = encode_big_endian(static_cast<uint64_t>(version));
  std::vector<StreamPayload> payloads;
  payloads.reserve(draft.payloads.size());
  for (PayloadDraft& part : draft.payloads) {
    for (const uint32_t offset : part.versionstamp_offsets) {
      part.payload.replace(offset, encoded_version.size(), encoded_version);
    }
    if (!rejected.empty()) {
      remove_mutations(part, rejected);
      remove_outcomes(part, rejected);
    }
    if (!part.outcomes.empty()) {
      Writer writer(part.payload);
      MutationView{MutationType::set, make_outcome_key(draft.outcome_bucket, version),
                   part.outcomes}
          .encode(writer);
    }
    if (!part.payload.empty()) payloads.push_back({part.stream, std::move(part.payload)});
  }
  return payloads;
}

}  // namespace cirrus
