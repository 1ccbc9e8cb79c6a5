#include "roles/storage/persistence/scrubber.h"

#include "base/probe.h"

namespace cirrus::storage {
namespace {

// Limits a pass that an operator or suspected damage has started.
constexpr size_t kMaxBytesPerSecond = 300 * kMebibyte;

Bytes get_position_key() { return concatenate(kAbsoluteKeyEnd, "scrub"); }

// A read error is left for the pass to find.
uint64_t load_position(Engine& engine) {
  const Result<std::optional<Bytes>> value = engine.get(get_position_key(), ReadMode::blocking);
  return value.is_ok() && value->has_value() ? decode_big_endian(**value) : kFirstFilePosition;
}

}  // namespace

Scrubber::Scrubber(ReplicaState& state)
    : state_(state), pacer_(state.get_runtime(), kMaxBytesPerSecond) {}

void Scrubber::add_handlers(rpc::Service& service) {
  service.add_handler(this, &Scrubber::handle_verify_file);
  service.add_handler(this, &Scrubber::handle_suspect_damage);
}

Task<> Scrubber::scrub_continuously() {
  const auto load = state_.get_runtime().get_disk().run(
      DiskLane::storage_verification, [engine = state_.engine] { return load_position(*engine); });
  position_ = co_await load;
  // Suspected damage starts a whole pass without pauses.
  for (bool is_urgent = false;;) {
    if (!is_urgent && std::exchange(is_damage_suspected_, false)) {
      is_urgent = true;
      position_ = kFirstFilePosition;
    }
    const Result<VerifiedFile> file = co_await verify_file(*position_);
    if (!file.is_ok()) co_return;
    position_ = file->next_position;
    is_urgent &= position_ != kFirstFilePosition;
    if (is_urgent || is_damage_suspected_) continue;
    const double share =
        static_cast<double>(file->byte_count) / static_cast<double>(file->total_byte_count);
    co_await damage_suspected_.wait(
        from_seconds(share * to_seconds(state_.options.scrub_interval)));
  }
}

void Scrubber::add_position(EngineBatch& batch) const {
  if (!position_.has_value()) return;
  batch.add_copied_row(MutationType::set, get_position_key(), encode_big_endian(*position_));
}

Task<Result<VerifyFileReply>> Scrubber::handle_verify_file(VerifyFileRequest request) {
  const Result<VerifiedFile> file = co_await verify_file(request.position);
  CIRRUS_CO_RETURN_IF_ERROR(file);
  co_return VerifyFileReply{file->next_position, file->byte_count};
}

void Scrubber::handle_suspect_damage(const SuspectDamageMessage& /*message*/) {
  is_damage_suspected_ = true;
  damage_suspected_.notify_all();
}

Task<Result<VerifiedFile>> Scrubber::verify_file(uint64_t position) {
  const auto job = state_.get_runtime().get_disk().run(
      DiskLane::storage_verification,
      [engine = state_.engine, position] { return engine->verify_file(position); });
  const Result<VerifiedFile>& file = co_await job;
  if (file.is_ok()) {
    co_await pacer_.wait_for_bytes(file->byte_count);
  } else {
    CIRRUS_PROBE("the scrubber finds damage");
    state_.termination.fail(file.get_error());
  }
  co_return file;
}

}  // namespace cirrus::storage
