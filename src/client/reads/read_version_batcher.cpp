#include "client/reads/read_version_batcher.h"

namespace cirrus::client {
namespace {

// The replies to a paced client share the wake-ups of the application's calls and of the pacer.
// Call it for each request and each transaction, which have about one reply each.
void expect_reply(Runtime& runtime, const RequestPacer& pacer) {
  runtime.tolerate_client_input_delay(2 * pacer.get_tolerated_delay(runtime.get_time()));
}

}  // namespace

ReadVersionBatcher::ReadVersionBatcher(Runtime& runtime, const ViewFollower& follower,
                                       ProxyCaller& proxies, const DatabaseOptions& options,
                                       VersionObservation& observation)
    : runtime_(runtime),
      follower_(follower),
      proxies_(proxies),
      options_(options),
      observation_(observation),
      tasks_(runtime.get_scheduler()) {}

const ReadVersionBatcher::Batch& ReadVersionBatcher::get_unsent_batch() {
  if (!unsent_batch_.has_value()) {
    unsent_batch_.emplace();
    tasks_.spawn(send_batch());
  }
  return *unsent_batch_;
}

Future<Result<Version>> ReadVersionBatcher::request_read_version() {
  ++request_.transaction_count;
  pacer_.record_transaction(runtime_.get_time());
  expect_reply(runtime_, pacer_);
  return get_unsent_batch().version;
}

std::optional<Validation> ReadVersionBatcher::request_validation(const FirstRead& read) {
  const size_t index = request_.first_reads.size();
  if (index == kMaxFirstReadCount || read.get_max_bound_bytes() > kMaxFirstReadBoundBytes) {
    return std::nullopt;
  }
  request_.first_reads.push_back(read);
  return Validation{get_unsent_batch().last_writes, index};
}

Future<Result<Version>> ReadVersionBatcher::request_read_version(
    const std::optional<Future<Version>>& min_version) {
  if (!min_version.has_value() || min_version->is_ready()) return request_read_version();
  // A hot key is idle until its next writer has a read version.
  if (!std::exchange(is_unsent_batch_urgent_, true)) can_send_.notify_all();
  pacer_.expedite_request();
  const Future<Result<Version>> result;
  tasks_.spawn(raise_version(request_read_version(), *min_version, result));
  return result;
}

Task<> ReadVersionBatcher::raise_version(Future<Result<Version>> read_version,
                                         Future<Version> min_version,
                                         Future<Result<Version>> result) {
  const Result<Version>& version = co_await read_version;
  if (!version.is_ok()) co_return result.set_value(version);
  const Version committed_version = co_await min_version;
  observation_.record(committed_version, runtime_.get_time());
  result.set_value(std::max(*version, committed_version));
}

// While batches have only a few transactions, a wait adds latency and saves hardly any request.
bool ReadVersionBatcher::is_below_batch_limit() const {
  constexpr uint32_t kSmallBatchSize = 3;
  return is_unsent_batch_urgent_ || sent_batch_count_ < options_.max_read_version_batches ||
         sent_transaction_count_ < kSmallBatchSize * options_.max_read_version_batches;
}

bool ReadVersionBatcher::can_send_batch() const {
  return is_below_batch_limit() && pacer_.get_delay(runtime_.get_time()) == Duration();
}

Task<> ReadVersionBatcher::send_batch() {
  while (!can_send_batch()) {
    const Duration delay = pacer_.get_delay(runtime_.get_time());
    co_await can_send_.wait(delay > Duration() ? delay : kNoTimeout);
  }
  co_await wait_for_phase(TurnPhase::end_of_turn);

  const Instant send_time = runtime_.get_time();
  const Version known_version = observation_.seen_versions->get_highest_version();
  const uint32_t transaction_count = std::max(request_.transaction_count, 1U);
  sent_transaction_count_ += transaction_count;
  ++sent_batch_count_;
  is_unsent_batch_urgent_ = false;
  pacer_.record_request(send_time);
  expect_reply(runtime_, pacer_);
  batch_sent_.notify_all();
  ReadVersionRequest request = std::exchange(request_, {.transaction_count = 0});
  const Batch batch = *std::exchange(unsent_batch_, std::nullopt);
  Result<ReadVersionReply> reply = co_await proxies_.call_until_answered(std::move(request));
  latency_ = runtime_.get_time() - send_time;
  sent_transaction_count_ -= transaction_count;
  --sent_batch_count_;
  can_send_.notify_all();

  if (reply.is_ok()) {
    const Status status = check_history(known_version, reply->version);
    if (!status.is_ok()) reply = status.get_error();
  }
  batch.last_writes.set_value(reply.is_ok() ? std::move(reply->last_writes) : LastWrites{});
  if (!reply.is_ok()) co_return batch.version.set_value(reply.get_error());
  pacer_.set_interval(reply->request_interval_microseconds * 1us);
  if (reply->should_redraw_proxy) tasks_.spawn(proxies_.move_to_another_instance());
  observation_.record(reply->version, runtime_.get_time());
  batch.version.set_value(reply->version);
}

// Requires: the client had observed `known_version` before it requested `read_version`.
Status ReadVersionBatcher::check_history(Version known_version, Version read_version) {
  SeenVersions& seen_versions = *observation_.seen_versions;
  if (read_version < known_version) seen_versions.record_loss(known_version);
  const Version highest_version = seen_versions.get_highest_version();
  // A proxy serves one generation, so a view that names it lists every loss before its versions.
  for (const VersionJump& jump : follower_.get_view()->skipped_versions) {
    if (jump.from_version < highest_version && highest_version < jump.to_version) {
      seen_versions.record_loss(highest_version);
    }
  }
  return check_known_loss();
}

Task<Status> ReadVersionBatcher::confirm_history() {
  const Future<Result<Version>> read_version = get_unsent_batch().version;
  const Result<Version>& version = co_await read_version;
  co_return version.to_status();
}

Status ReadVersionBatcher::check_known_loss() const {
  const Version lost_version = observation_.seen_versions->get_lost_version();
  if (lost_version == 0) return {};
  return make_error(ErrorCode::history_diverged,
                    "this client has seen version {}, which the cluster has lost in a restore or a "
                    "forced recovery; open the database again",
                    lost_version);
}

}  // namespace cirrus::client
