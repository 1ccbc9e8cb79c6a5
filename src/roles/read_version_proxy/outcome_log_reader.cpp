#include "roles/read_version_proxy/outcome_log_reader.h"

#include <algorithm>

#include "base/probe.h"
#include "cluster/streams/stream_span_reader.h"

namespace cirrus::read_version_proxy {
namespace {

constexpr size_t kMaxWaitingCount = 10'000;
constexpr Duration kWaitTimeout = 1s;
// The lookups after one recovery arrive within this time.
constexpr Duration kCacheRetention = 10s;

}  // namespace

Task<Result<FindOutcomeReply>> OutcomeLogReader::find_outcome(FindOutcomeRequest request) {
  if (!is_outcome_bucket(request.context.tenant) || request.expiry_version <= 0) {
    co_return make_error(ErrorCode::invalid_argument,
                         "expected an outcome bucket and a positive expiry_version, got {:016x} "
                         "and {}",
                         request.context.tenant, request.expiry_version);
  }
  if (waiting_count_ >= kMaxWaitingCount) {
    co_return make_error(ErrorCode::server_overloaded, "{} outcome lookups are waiting",
                         waiting_count_);
  }
  // A commit proxy admits no commit earlier than this before its expiry.
  request.after_version =
      std::clamp(request.after_version, request.expiry_version - get_max_commit_span() - 1,
                 request.expiry_version);
  ++waiting_count_;
  const auto reply = co_await run_with_timeout(wait_for_outcome(request), kWaitTimeout);
  --waiting_count_;
  if (reply.has_value() && reply->is_ok()) co_return *reply;
  // After `unavailable`, the client would leave this proxy.
  co_return make_error(
      ErrorCode::process_behind, "the logs have not been read through expiry_version {}: {}",
      request.expiry_version, reply.has_value() ? reply->get_error().to_string() : "timed out");
}

// A lossy recovery or a restore may have removed entries whose mutations other teams have applied.
Status OutcomeLogReader::check_history(const FindOutcomeRequest& request) const {
  const History& history = context_.views.get()->state.history;
  const Metadata& metadata = context_.metadata.get_metadata();
  const Version first_intact_version =
      std::max({history.branch_version, history.forced_timeline.start_version,
                metadata.get_last_replacement_version()});
  if (request.after_version >= first_intact_version && !metadata.is_salvage_pending(history)) {
    return {};
  }
  return make_error(ErrorCode::unavailable, "the logs may have lost commits after version {}",
                    request.after_version);
}

Task<Result<FindOutcomeReply>> OutcomeLogReader::wait_for_outcome(FindOutcomeRequest request) {
  co_await context_.metadata.wait_for_position(request.expiry_version);
  while (true) {
    CIRRUS_CO_RETURN_IF_ERROR(check_history(request));
    const auto cached = outcomes_.find(request.context.tenant);
    if (cached != outcomes_.end() && cached->second.covers_request(request)) {
      CIRRUS_PROBE("a read version proxy answers an outcome lookup from the logs");
      co_return cached->second.find_outcome(request);
    }
    if (std::exchange(is_scan_slot_used_, true)) {
      co_await scan_state_changed_.wait();
      continue;
    }
    // The scan outlives this request, so a long one still serves the client's next request.
    const Future<Status> result;
    tasks_.spawn(run_scan(request, result));
    const Status& status = co_await result;
    CIRRUS_CO_RETURN_IF_ERROR(status);
  }
}

Task<> OutcomeLogReader::run_scan(FindOutcomeRequest request, Future<Status> result) {
  const Instant start_time = context_.runtime.get_time();
  result.set_value(co_await scan_stream(request));
  scan_state_changed_.notify_all();
  co_await sleep_for(context_.runtime.get_time() - start_time);
  is_scan_slot_used_ = false;
  scan_state_changed_.notify_all();
  const bool has_scanned_again = co_await scan_state_changed_.wait(kCacheRetention);
  if (!has_scanned_again) outcomes_.clear();
}

Task<Status> OutcomeLogReader::scan_stream(FindOutcomeRequest request) {
  const TenantId bucket = request.context.tenant;
  const Version metadata_position = context_.metadata.get_position();
  const TeamId team =
      context_.metadata.get_metadata().get_shards().find(make_outcome_key(bucket, 0)).value.owner;
  if (team == kNoTeam || metadata_position < request.expiry_version) {
    co_return make_error(ErrorCode::unavailable,
                         "no team owns outcome bucket {:016x} at version {}", bucket,
                         request.expiry_version);
  }
  // The other commits that the same failure has interrupted expire at about the same version.
  LoggedOutcomes outcomes(
      bucket, request.after_version,
      std::min(metadata_position, request.expiry_version + get_max_commit_span()));
  StreamSpanReader reader(context_, team, request.after_version);
  while (reader.get_position() < metadata_position) {
    const Result<std::vector<StreamEntry>> entries =
        co_await reader.read_entries(metadata_position);
    CIRRUS_CO_RETURN_IF_ERROR(entries);
    for (const StreamEntry& entry : *entries) {
      CIRRUS_CO_RETURN_IF_ERROR(outcomes.add_entry(entry.version, entry.payload));
    }
  }
  outcomes_.insert_or_assign(bucket, std::move(outcomes));
  co_return Status();
}

Version OutcomeLogReader::get_max_commit_span() const {
  return context_.views.get()->state.limits.max_commit_expiry;
}

}  // namespace cirrus::read_version_proxy
