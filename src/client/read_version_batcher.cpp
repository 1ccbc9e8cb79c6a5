#include "client/read_version_batcher.h"

namespace cirrus::client {

ReadVersionBatcher::ReadVersionBatcher(Runtime& runtime, ProxyCaller& proxies,
                                       const DatabaseOptions& options,
                                       VersionObservation& observation)
    : runtime_(runtime),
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
bool ReadVersionBatcher::can_send_batch() const {
  constexpr uint32_t kSmallBatchSize = 3;
  return is_unsent_batch_urgent_ || sent_batch_count_ < options_.max_read_version_batches ||
         sent_transaction_count_ < kSmallBatchSize * options_.max_read_version_batches;
}

Task<> ReadVersionBatcher::send_batch() {
  while (!can_send_batch()) co_await can_send_.wait();
  co_await wait_for_phase(TurnPhase::end_of_turn);

  const Instant send_time = runtime_.get_time();
  const Version known_version = observation_.version;
  const uint32_t transaction_count = std::max(request_.transaction_count, 1U);
  sent_transaction_count_ += transaction_count;
  ++sent_batch_count_;
  is_unsent_batch_urgent_ = false;
  ReadVersionRequest request = std::exchange(request_, {.transaction_count = 0});
  const Batch batch = *std::exchange(unsent_batch_, std::nullopt);
  Result<ReadVersionReply> reply = co_await proxies_.call_until_answered(std::move(request));
  latency_ = runtime_.get_time() - send_time;
  sent_transaction_count_ -= transaction_count;
  --sent_batch_count_;
  can_send_.notify_all();

  batch.last_writes.set_value(reply.is_ok() ? std::move(reply->last_writes) : LastWrites{});
  if (!reply.is_ok()) co_return batch.version.set_value(reply.get_error());
  if (reply->should_redraw_proxy) tasks_.spawn(proxies_.move_to_another_instance());
  // The cluster was restored from snapshots, and would refuse every expiry of the lost history.
  if (reply->version < known_version) observation_ = {};
  observation_.record(reply->version, runtime_.get_time());
  batch.version.set_value(reply->version);
}

}  // namespace cirrus::client
