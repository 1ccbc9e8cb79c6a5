#include "roles/storage/versions/outcome_search.h"

namespace cirrus::storage {
namespace {

using Outcome = FindOutcomeReply::Outcome;

// The search checks its turn budget after this many bytes of records.
constexpr size_t kSliceBytes = 32 * kKibibyte;
// Comparing ids costs much less than copying the same bytes into a reply.
constexpr size_t kSearchedBytesPerChargedByte = 16;
// The lookups after a recovery have nearly the same range. With its end rounded up, they share one
// read of the engine.
constexpr Version kRangeEndStep = kVersionsPerSecond / 4;

std::optional<uint16_t> find_batch_index(BytesView record, CommitId id) {
  for (Reader reader(record); !reader.is_at_end();) {
    const auto entry = reader.read_fixed<OutcomeEntry>();
    if (entry.client == id.client && entry.sequence == id.sequence) return +entry.batch_index;
  }
  return std::nullopt;
}

}  // namespace

Task<Result<FindOutcomeReply>> find_outcome(RowReader& reader, TurnScheduler& turns,
                                            TenantId tenant, FindOutcomeRequest request) {
  const TenantId bucket = request.context.tenant;
  if (!is_outcome_bucket(bucket)) {
    co_return make_error(ErrorCode::invalid_argument, "{:016x} is not an outcome bucket", bucket);
  }
  const ReadPoint point{request.context.version, request.context.is_known_committed};
  const Result<std::optional<Bytes>> horizon =
      co_await reader.get(make_outcome_horizon_key(bucket), point);
  CIRRUS_CO_RETURN_IF_ERROR(horizon);

  const Version last_version = std::clamp<Version>(request.expiry_version, 0, point.version);
  const Version first_version = std::clamp<Version>(request.after_version, 0, last_version) + 1;
  const Version end_version = last_version - last_version % kRangeEndStep + kRangeEndStep;
  const Bytes end_key = make_outcome_key(bucket, end_version);
  Bytes last_key;
  FindOutcomeReply reply;
  const auto search_record = [&](BytesView key, BytesView record) {
    last_key = key;
    turns.charge_read(tenant, record.size() / kSearchedBytesPerChargedByte);
    const std::optional<uint16_t> batch_index = find_batch_index(record, request.id);
    if (!batch_index.has_value()) return true;
    const uint64_t version = decode_big_endian(key.substr(key.size() - sizeof(Version)));
    reply = {Outcome::committed, {static_cast<Version>(version), *batch_index}};
    return false;
  };
  for (Bytes begin_key = make_outcome_key(bucket, first_version);;) {
    if (!turns.can_run(tenant)) co_await turns.wait_for_turn(tenant);
    turns.charge_read(tenant, 0);
    RangeScan scan{{begin_key, end_key}, point, {.byte_count = kSliceBytes}};
    const Status status = co_await reader.scan(scan, search_record);
    CIRRUS_CO_RETURN_IF_ERROR(status);
    if (reply.outcome == Outcome::committed) co_return reply;
    if (!scan.is_stopped) break;
    begin_key = get_key_after(last_key);
  }
  const auto horizon_version = static_cast<Version>(decode_big_endian(horizon->value_or(Bytes())));
  co_return FindOutcomeReply{first_version < horizon_version ? Outcome::forgotten
                                                             : Outcome::absent};
}

}  // namespace cirrus::storage
