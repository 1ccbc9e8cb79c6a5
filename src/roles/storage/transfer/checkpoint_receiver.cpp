#include "roles/storage/transfer/checkpoint_receiver.h"

#include <deque>
#include <set>

#include "base/probe.h"
#include "roles/storage/memory_budget.h"
#include "roles/storage/persistence/disk_format.h"
#include "roles/storage/transfer/transfer_messages.h"
#include "roles/storage/transfer/transfer_pacer.h"
#include "runtime/disk_space.h"

namespace cirrus::storage {
namespace {

// Covers the creation of the checkpoint, which waits for the source's current flush.
constexpr Duration kChunkTimeout = 10s;
constexpr size_t kMaxPendingWriteCount = 32;

// Frequent syncs keep the dirty pages few, so that the syncs of logs on the same disk stay short.
constexpr uint64_t kSyncIntervalBytes = 4 * kMebibyte;

// A file has this name until it is complete and durable.
constexpr std::string_view kPartialFileName = "partial";

std::string get_transfer_path(std::string_view name) {
  return fmt::format("{}/{}", kTransferDirectory, name);
}

// Blocks. A file that cannot be read is copied again.
std::vector<FileFingerprint> list_held_files(FileSystem& file_system) {
  std::vector<FileFingerprint> files;
  const Result<std::vector<std::string>> names = file_system.list_directory(kTransferDirectory);
  if (!names.is_ok()) return files;
  for (const std::string& name : *names) {
    const Result<FileFingerprint> file = read_fingerprint(file_system, kTransferDirectory, name);
    if (file.is_ok()) files.push_back(*file);
  }
  return files;
}

// Blocks. Like a compaction, a copy leaves half of the reserve to the other writers on the disk.
Status check_transfer_space(FileSystem& file_system) {
  const Result<DiskSpace> space = file_system.get_space();
  CIRRUS_RETURN_IF_ERROR(space);
  if (space->available_bytes >= compute_disk_reserve(space->total_bytes) / 2) return {};
  return make_error(ErrorCode::disk_full, "only {} bytes are free for the checkpoint",
                    space->available_bytes);
}

// Writes chunks to the files of kTransferDirectory. Its members block.
class CheckpointWriter {
 public:
  explicit CheckpointWriter(FileSystem& file_system) : file_system_(file_system) {}

  // Later chunks are queued already, and must not complete a file that lacks this one.
  Status write_chunk(const CheckpointChunk& chunk) {
    if (status_.is_ok()) status_ = append_chunk(chunk);
    return status_;
  }

  Status finish(const std::string& directory) {
    CIRRUS_RETURN_IF_ERROR(status_);
    CIRRUS_RETURN_IF_ERROR(file_ == nullptr ? prepare_directory() : finish_file());
    CIRRUS_RETURN_IF_ERROR(file_system_.sync_directory(kTransferDirectory));
    return file_system_.rename(kTransferDirectory, directory);
  }

 private:
  Status append_chunk(const CheckpointChunk& chunk) {
    if (chunk.is_held) {
      CIRRUS_PROBE("a checkpoint copy reuses a file of an earlier attempt");
      reused_names_.insert(chunk.file_name);
      return {};
    }
    if (file_ == nullptr || chunk.file_name != file_name_) {
      CIRRUS_RETURN_IF_ERROR(open_next_file(chunk.file_name));
    }
    CIRRUS_RETURN_IF_ERROR(file_->write(offset_, chunk.data));
    const uint64_t previous_offset = std::exchange(offset_, offset_ + chunk.data.size());
    const bool is_sync_due = previous_offset / kSyncIntervalBytes != offset_ / kSyncIntervalBytes;
    if (!is_sync_due) return {};
    CIRRUS_RETURN_IF_ERROR(file_->sync());
    return check_transfer_space(file_system_);
  }

  Status prepare_directory() {
    CIRRUS_RETURN_IF_ERROR(file_system_.create_directory(kTransferDirectory));
    const Result<std::vector<std::string>> names = file_system_.list_directory(kTransferDirectory);
    CIRRUS_RETURN_IF_ERROR(names);
    for (const std::string& name : *names) {
      if (reused_names_.contains(name)) continue;
      CIRRUS_RETURN_IF_ERROR(file_system_.remove_recursively(get_transfer_path(name)));
    }
    return {};
  }

  Status finish_file() {
    CIRRUS_RETURN_IF_ERROR(file_->sync());
    return file_system_.rename(get_transfer_path(kPartialFileName), get_transfer_path(file_name_));
  }

  Status open_next_file(const std::string& name) {
    CIRRUS_RETURN_IF_ERROR(file_ == nullptr ? prepare_directory() : finish_file());
    CIRRUS_RETURN_IF_ERROR(check_transfer_space(file_system_));
    auto file = file_system_.open_file(get_transfer_path(kPartialFileName), OpenMode::truncate);
    CIRRUS_RETURN_IF_ERROR(file);
    file_ = *std::move(file);
    file_name_ = name;
    offset_ = 0;
    return {};
  }

  FileSystem& file_system_;
  Status status_;
  std::set<std::string> reused_names_;
  std::unique_ptr<File> file_;
  std::string file_name_;
  uint64_t offset_ = 0;
};

bool is_plain_file_name(const std::string& name) {
  return !name.empty() && name != "." && name != ".." && name.find('/') == std::string::npos;
}

struct PendingWrite {
  Future<Status> status;
  size_t byte_count = 0;
};

// Returns once at most `write_count` writes are pending. Fails with disk_full.
Task<Status> wait_for_writes(Runtime& runtime, std::deque<PendingWrite>& writes, size_t write_count,
                             RebuildProgress& progress) {
  while (writes.size() > write_count || (!writes.empty() && writes.front().status.is_ready())) {
    const Status& status = co_await writes.front().status;
    if (status.has_error(ErrorCode::disk_full)) co_return status;
    if (!status.is_ok()) co_await runtime.terminate_process(status.get_error());
    progress.record_written_bytes(writes.front().byte_count, runtime.get_time());
    writes.pop_front();
  }
  co_return Status();
}

}  // namespace

Task<Result<uint64_t>> receive_checkpoint(RoleContext context, const StorageOptions& options,
                                          NodeInfo source, CopyCheckpointRequest request,
                                          std::string directory, RebuildProgress& progress,
                                          StreamSpool& spool) {
  Runtime& runtime = context.runtime;
  Disk& disk = runtime.get_disk();
  const auto writer = std::make_shared<CheckpointWriter>(disk.get_file_system());
  const auto listing =
      disk.run(DiskLane::storage_background,
               [&file_system = disk.get_file_system()] { return list_held_files(file_system); });
  request.held_files = co_await listing;
  request.supports_plain_values = true;
  progress.record_held_files(request.held_files);
  auto stream = context.transport.open_stream(source.get_storage_endpoint(), request);
  std::deque<PendingWrite> writes;
  TransferPacer pacer(context, options, request.team);
  const uint64_t max_compaction_bytes =
      kCompactionBatchCount * MemoryBudget(options.memory_bytes).get_batch_bytes();
  uint64_t byte_count = 0;
  while (true) {
    Result<CheckpointChunk> chunk = co_await stream.read_next(kChunkTimeout);
    if (chunk.has_error(ErrorCode::end_of_stream)) break;
    // The caller takes disk_full for a lack of local space.
    if (chunk.has_error(ErrorCode::disk_full)) {
      co_return make_error(ErrorCode::unavailable, "the source lacks disk space: {}",
                           chunk.get_error().message);
    }
    CIRRUS_CO_RETURN_IF_ERROR(chunk);
    if (!is_plain_file_name(chunk->file_name)) {
      co_return make_error(ErrorCode::malformed_message, "invalid checkpoint file name {}",
                           escape_bytes(chunk->file_name));
    }
    if (chunk->base_version > 0) spool.start(chunk->base_version);
    if (chunk->is_held) {
      const auto file =
          std::ranges::find(request.held_files, chunk->file_name, &FileFingerprint::name);
      if (file != request.held_files.end()) progress.record_reused_bytes(file->byte_count);
    }
    const size_t chunk_bytes = chunk->data.size();
    byte_count += chunk_bytes;
    spool.set_working_bytes(std::min(progress.get_held_bytes() + byte_count, max_compaction_bytes));
    co_await pacer.wait_for_bytes(chunk_bytes);
    auto write_chunk = [writer, chunk = *std::move(chunk)] { return writer->write_chunk(chunk); };
    writes.push_back({disk.run(DiskLane::storage_background, std::move(write_chunk)), chunk_bytes});
    const Status status =
        co_await wait_for_writes(runtime, writes, kMaxPendingWriteCount, progress);
    // The caller would delete the received files, although the end of the spool frees space.
    if (status.has_error(ErrorCode::disk_full) && spool.get_stored_bytes() > 0)
      co_return make_error(ErrorCode::server_overloaded, "the spool holds the needed disk space");
    CIRRUS_CO_RETURN_IF_ERROR(status);
  }
  const bool is_trimmed = co_await spool.check_trimmed();
  if (is_trimmed) {
    CIRRUS_PROBE("the logs are trimmed past a checkpoint and its spool");
    co_return make_error(ErrorCode::stream_trimmed,
                         "the logs no longer continue the checkpoint; resume from a new one");
  }
  writes.push_back({disk.run(DiskLane::storage_background,
                             [writer, directory] { return writer->finish(directory); })});
  const Status status = co_await wait_for_writes(runtime, writes, 0, progress);
  CIRRUS_CO_RETURN_IF_ERROR(status);
  co_return byte_count;
}

}  // namespace cirrus::storage
