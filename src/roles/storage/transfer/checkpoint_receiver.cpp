#include "roles/storage/transfer/checkpoint_receiver.h"

#include <deque>

#include "roles/storage/transfer/transfer_messages.h"
#include "runtime/disk_space.h"

namespace cirrus::storage {
namespace {

// Covers the creation of the checkpoint, which waits for the source's current flush.
constexpr Duration kChunkTimeout = 10s;
constexpr size_t kMaxPendingWriteCount = 32;

// Frequent syncs keep the dirty pages few, so that the syncs of logs on the same disk stay short.
constexpr uint64_t kSyncIntervalBytes = 4 * kMebibyte;

// Writes chunks to files. Its members block.
class CheckpointWriter {
 public:
  CheckpointWriter(FileSystem& file_system, std::string directory)
      : file_system_(file_system), directory_(std::move(directory)) {}

  Status write_chunk(const CheckpointChunk& chunk) {
    if (file_ == nullptr || chunk.file_name != file_name_) {
      CIRRUS_RETURN_IF_ERROR(open_next_file(chunk.file_name));
    }
    CIRRUS_RETURN_IF_ERROR(file_->write(offset_, chunk.data));
    const uint64_t previous_offset = std::exchange(offset_, offset_ + chunk.data.size());
    const bool is_sync_due = previous_offset / kSyncIntervalBytes != offset_ / kSyncIntervalBytes;
    if (!is_sync_due) return {};
    CIRRUS_RETURN_IF_ERROR(file_->sync());
    return check_space();
  }

  Status finish() {
    if (file_ == nullptr) return {};
    CIRRUS_RETURN_IF_ERROR(file_->sync());
    return file_system_.sync_directory(directory_);
  }

 private:
  // Like a compaction, a copy leaves half of the reserve to the other writers on the disk.
  Status check_space() {
    const Result<DiskSpace> space = file_system_.get_space();
    CIRRUS_RETURN_IF_ERROR(space);
    if (space->available_bytes >= compute_disk_reserve(space->total_bytes) / 2) return {};
    return make_error(ErrorCode::disk_full, "only {} bytes are free for the checkpoint",
                      space->available_bytes);
  }

  Status open_next_file(const std::string& name) {
    CIRRUS_RETURN_IF_ERROR(file_ == nullptr ? file_system_.create_directory(directory_)
                                            : file_->sync());
    CIRRUS_RETURN_IF_ERROR(check_space());
    auto file = file_system_.open_file(directory_ + "/" + name, OpenMode::truncate);
    CIRRUS_RETURN_IF_ERROR(file);
    file_ = *std::move(file);
    file_name_ = name;
    offset_ = 0;
    return {};
  }

  FileSystem& file_system_;
  std::string directory_;
  std::unique_ptr<File> file_;
  std::string file_name_;
  uint64_t offset_ = 0;
};

bool is_plain_file_name(const std::string& name) {
  return !name.empty() && name != "." && name != ".." && name.find('/') == std::string::npos;
}

// Returns once at most `write_count` writes are pending. Fails with disk_full.
Task<Status> wait_for_writes(Runtime& runtime, std::deque<Future<Status>>& writes,
                             size_t write_count) {
  for (; writes.size() > write_count; writes.pop_front()) {
    const Status& status = co_await writes.front();
    if (status.has_error(ErrorCode::disk_full)) co_return status;
    if (!status.is_ok()) co_await runtime.terminate_process(status.get_error());
  }
  co_return Status();
}

}  // namespace

Task<Result<uint64_t>> receive_checkpoint(rpc::Transport& transport, NodeInfo source, TeamId team,
                                          std::string directory) {
  Runtime& runtime = transport.get_runtime();
  Disk& disk = runtime.get_disk();
  const auto writer = std::make_shared<CheckpointWriter>(disk.get_file_system(), directory);
  auto stream = transport.open_stream(source.get_storage_endpoint(), CopyCheckpointRequest{team});
  std::deque<Future<Status>> writes;
  uint64_t byte_count = 0;
  while (true) {
    Result<CheckpointChunk> chunk = co_await stream.read_next(kChunkTimeout);
    if (chunk.has_error(ErrorCode::end_of_stream)) break;
    CIRRUS_CO_RETURN_IF_ERROR(chunk);
    if (!is_plain_file_name(chunk->file_name)) {
      co_return make_error(ErrorCode::malformed_message, "invalid checkpoint file name {}",
                           escape_bytes(chunk->file_name));
    }
    byte_count += chunk->data.size();
    writes.push_back(disk.run(DiskLane::storage_background, [writer, chunk = *std::move(chunk)] {
      return writer->write_chunk(chunk);
    }));
    const Status status = co_await wait_for_writes(runtime, writes, kMaxPendingWriteCount);
    CIRRUS_CO_RETURN_IF_ERROR(status);
  }
  writes.push_back(disk.run(DiskLane::storage_background, [writer] { return writer->finish(); }));
  const Status status = co_await wait_for_writes(runtime, writes, 0);
  CIRRUS_CO_RETURN_IF_ERROR(status);
  co_return byte_count;
}

}  // namespace cirrus::storage
