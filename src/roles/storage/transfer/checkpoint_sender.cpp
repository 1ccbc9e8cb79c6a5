#include "roles/storage/transfer/checkpoint_sender.h"

#include <deque>
#include <set>

#include "base/probe.h"
#include "protocol/disk_format_2.h"
#include "runtime/combinators.h"
#include "runtime/disk_space.h"

namespace cirrus::storage {
namespace {

constexpr size_t kMaxTransferCount = 2;

// Of the bytes that a receiver gets from a checkpoint, the next one should lack at most one in this
// many. A count of files would not do, because one compacted table may hold most of the data.
constexpr uint64_t kBytesPerObsoleteByte = 4;

// One read at a time would limit a transfer by the latency of the disk.
constexpr size_t kMaxPendingReadCount = 3;

// A checkpoint keeps obsolete tables, and a receiver that loses power closes no stream.
constexpr Duration kReceiverStallTimeout = 10s;

Task<Status> wait_for_receiver(rpc::StreamWriter<CopyCheckpointRequest::Item>& writer) {
  const std::optional<bool> is_open =
      co_await run_with_timeout(writer.wait_until_writable(), kReceiverStallTimeout);
  if (!is_open.has_value()) {
    CIRRUS_PROBE("the receiver of a checkpoint stalls");
    co_return make_error(ErrorCode::timed_out, "the receiver has read nothing for {} s",
                         to_seconds(kReceiverStallTimeout));
  }
  if (!*is_open) co_return make_error(ErrorCode::operation_cancelled, "the receiver has stopped");
  co_return Status();
}

}  // namespace

void CheckpointSender::add_handlers(rpc::Service& service) {
  service.add_handler(this, &CheckpointSender::handle_copy_checkpoint);
}

Task<> CheckpointSender::handle_copy_checkpoint(CopyCheckpointRequest request, Writer writer) {
  // A node with an old disk learns that its position is trimmed before it follows the stream.
  if (request.team != state_.team || !state_.versions.is_following_stream() ||
      (request.requires_complete_copy && !state_.shards.is_owned_data_recoverable()) ||
      transfer_count_ >= kMaxTransferCount) {
    co_return writer.fail(make_error(
        ErrorCode::unavailable, "the node cannot send a checkpoint of team {} now", request.team));
  }
  Runtime& runtime = state_.get_runtime();
  const std::string directory = get_checkpoint_directory(runtime.get_random().draw_bits());
  runtime.log(Severity::info, "storage_checkpoint_started", "team {} at or after version {}",
              state_.team, state_.versions.get_durable());
  ++transfer_count_;
  const Status status = co_await send_checkpoint(directory, request, writer);
  --transfer_count_;
  writer.fail(status.is_ok() ? Error{ErrorCode::end_of_stream} : status.get_error());

  const Status removed = co_await remove_checkpoint(directory);
  if (!removed.is_ok()) state_.termination.fail(removed.get_error());
}

// Each file has a job of its own, so that obsolete tables are deleted meanwhile.
Task<Status> CheckpointSender::remove_checkpoint(std::string directory) {
  Runtime& runtime = state_.get_runtime();
  while (true) {
    auto removal =
        run_when_space_permits(runtime, DiskLane::storage_deletion,
                               [&file_system = runtime.get_disk().get_file_system(),
                                engine = state_.engine, directory]() -> Result<bool> {
                                 if (engine->remove_checkpoint_file(directory)) return true;
                                 CIRRUS_RETURN_IF_ERROR(file_system.remove_recursively(directory));
                                 return false;
                               });
    const Result<bool> has_more_files = co_await std::move(removal);
    if (!has_more_files.is_ok() || !*has_more_files) co_return has_more_files.to_status();
  }
}

Task<Status> CheckpointSender::send_checkpoint(std::string directory,
                                               const CopyCheckpointRequest& request,
                                               Writer& writer) {
  Disk& disk = state_.get_runtime().get_disk();
  const Version base_version = state_.versions.get_durable();
  const auto creation = disk.run(DiskLane::storage_background,
                                 [&file_system = disk.get_file_system(), engine = state_.engine,
                                  directory]() -> Result<std::vector<std::string>> {
                                   CIRRUS_RETURN_IF_ERROR(engine->create_checkpoint(directory));
                                   return file_system.list_directory(directory);
                                 });
  const Result<std::vector<std::string>>& names = co_await creation;
  if (!names.is_ok()) {
    if (!names.has_error(ErrorCode::disk_full)) state_.termination.fail(names.get_error());
    co_return names.get_error();
  }
  if (!request.supports_plain_values && std::ranges::count(*names, kPlainValuesFileName) > 0) {
    co_return make_error(ErrorCode::unavailable,
                         "release 0.4.0 would misread this copy, which comes from disk format 2; "
                         "upgrade the receiving node");
  }
  std::set<std::string> missing_names(names->begin(), names->end());
  uint64_t obsolete_bytes = 0;
  for (const FileFingerprint& held : request.held_files) {
    const auto comparison = disk.run(
        DiskLane::storage_background, [&file_system = disk.get_file_system(), directory, held] {
          const Result<FileFingerprint> own = read_fingerprint(file_system, directory, held.name);
          return own.is_ok() && *own == held;
        });
    const bool is_equal = co_await comparison;
    if (!is_equal) obsolete_bytes += held.byte_count;
    if (is_equal && missing_names.erase(held.name) > 0)
      writer.write({held.name, {}, true, base_version});
  }
  const Instant expiry_time = state_.get_runtime().get_time() + state_.options.checkpoint_lifetime;
  for (uint64_t sent_bytes = 0; const std::string& name : missing_names) {
    if (sent_bytes > kBytesPerObsoleteByte * obsolete_bytes &&
        state_.get_runtime().get_time() > expiry_time) {
      CIRRUS_PROBE("a checkpoint expires during its transfer");
      co_return make_error(ErrorCode::timed_out,
                           "the checkpoint has expired; resume from a new one");
    }
    const Result<uint64_t> file_bytes = co_await send_file(directory, name, base_version, writer);
    if (file_bytes.has_error(ErrorCode::io_error)) {
      state_.context.transport.send(state_.context.node.get_storage_endpoint(),
                                    SuspectDamageMessage{});
    }
    CIRRUS_CO_RETURN_IF_ERROR(file_bytes);
    sent_bytes += *file_bytes;
  }
  co_return Status();
}

Task<Result<uint64_t>> CheckpointSender::send_file(std::string directory, std::string name,
                                                   Version base_version, Writer& writer) {
  Disk& disk = state_.get_runtime().get_disk();
  const auto opening =
      disk.run(DiskLane::storage_background,
               [&file_system = disk.get_file_system(), path = directory + "/" + name] {
                 return file_system.open_file(path, OpenMode::existing);
               });
  Result<std::unique_ptr<File>> opened = std::move(co_await opening);
  CIRRUS_CO_RETURN_IF_ERROR(opened);
  const std::shared_ptr<File> file = *std::move(opened);
  const size_t chunk_bytes = state_.options.checkpoint_chunk_bytes;
  std::deque<Future<Result<Bytes>>> reads;
  for (uint64_t offset = 0, sent_bytes = 0;; reads.pop_front()) {
    // Many files have only one chunk.
    for (const size_t count = offset == 0 ? 1 : kMaxPendingReadCount; reads.size() < count;
         offset += chunk_bytes) {
      reads.push_back(
          disk.run(DiskLane::storage_read, [=] { return file->read(offset, chunk_bytes); }));
    }
    Result<Bytes> data = std::move(co_await reads.front());
    CIRRUS_CO_RETURN_IF_ERROR(data);
    const bool is_last = data->size() < chunk_bytes;
    co_await state_.transfers.wait_for_bytes(data->size());
    const Status receiver_status = co_await wait_for_receiver(writer);
    CIRRUS_CO_RETURN_IF_ERROR(receiver_status);
    sent_bytes += data->size();
    writer.write({name, *std::move(data), false, base_version});
    if (is_last) co_return sent_bytes;
  }
}

}  // namespace cirrus::storage
