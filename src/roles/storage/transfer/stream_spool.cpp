#include "roles/storage/transfer/stream_spool.h"

#include "base/checksum.h"
#include "base/probe.h"
#include "roles/storage/persistence/disk_format.h"
#include "roles/storage/transfer/checkpoint_receiver.h"

namespace cirrus::storage {
namespace {

// Blocks. If a crash leaves the name, the next start deletes it like a checkpoint.
Result<std::unique_ptr<File>> create_unnamed_file(FileSystem& file_system, uint64_t id) {
  const std::string path = get_checkpoint_directory(id);
  Result<std::unique_ptr<File>> file = file_system.open_file(path, OpenMode::truncate);
  CIRRUS_RETURN_IF_ERROR(file);
  CIRRUS_RETURN_IF_ERROR(file_system.remove_recursively(path));
  return file;
}

}  // namespace

StreamSpool::StreamSpool(const RoleContext& context, TeamId team, size_t block_bytes)
    : context_(context),
      team_(team),
      block_bytes_(block_bytes),
      tasks_(context.runtime.get_scheduler()) {}

StreamSpool::~StreamSpool() { close_file(); }

// That frees its blocks, which may take seconds.
void StreamSpool::close_file() {
  if (std::exchange(file_bytes_, 0) == 0) return;
  context_.runtime.get_disk().run(DiskLane::storage_deletion,
                                  [file = std::move(file_)] { return true; });
}

void StreamSpool::start(Version version) {
  if (begin_version_.has_value()) return;
  begin_version_ = version;
  branch_version_ = context_.views.get()->state.history.branch_version;
  tasks_.spawn(store_stream());
}

// After a recovery that may have lost commits, only the logs tell where a copy ends.
bool StreamSpool::can_continue(const HistoryPoint& point) const {
  const ClusterState& state = context_.views.get()->state;
  return begin_version_.has_value() && *begin_version_ <= point.version &&
         state.history.branch_version == branch_version_ && state.find_accepted_plan() == nullptr &&
         state.history.contains(point, team_);
}

Task<> StreamSpool::store_stream() {
  StreamCursor cursor(context_.transport, context_.views, team_, *begin_version_,
                      {.is_committed_only = true, .local_node = context_.node.id});
  for (size_t tail_bytes = 0;;) {
    Result<CursorBatch> next = co_await cursor.read_next();
    if (!next.is_ok()) {
      is_trimmed_ = next.has_error(ErrorCode::stream_trimmed);
      co_return;
    }
    CIRRUS_ASSERT(!next->rollback_version.has_value());
    known_committed_version_ = next->batch.known_committed_version;
    tail_.end_version = next->batch.end_version;
    for (StreamEntry& entry : next->batch.entries) {
      tail_bytes += sizeof(StreamEntry) + entry.payload.size();
      tail_.entries.push_back(std::move(entry));
    }
    if (tail_bytes < block_bytes_) continue;
    tail_bytes = 0;
    const Status status = co_await write_block();
    if (status.is_ok()) continue;
    if (status.has_error(ErrorCode::io_error))
      co_await context_.runtime.terminate_process(status.get_error());
    // The checkpoint needs the space more.
    discard_entries(status.get_error());
    co_return;
  }
}

// The sync keeps the dirty pages few, so that the syncs of logs on the same disk stay short.
Task<Status> StreamSpool::write_block() {
  CIRRUS_PROBE("a rebuild spools its stream to disk");
  Bytes bytes = serialize(tail_);
  const Block block{file_bytes_, bytes.size(), compute_checksum(bytes)};
  file_bytes_ += block.byte_count;
  Disk& disk = context_.runtime.get_disk();
  const Future<Status> write =
      disk.run(DiskLane::storage_write,
               [&file_system = disk.get_file_system(), file = file_, bytes = std::move(bytes),
                offset = block.offset, id = context_.runtime.get_random().draw_bits()]() -> Status {
                 CIRRUS_RETURN_IF_ERROR(check_transfer_space(file_system));
                 if (*file == nullptr) {
                   Result<std::unique_ptr<File>> created = create_unnamed_file(file_system, id);
                   CIRRUS_RETURN_IF_ERROR(created);
                   *file = *std::move(created);
                 }
                 CIRRUS_RETURN_IF_ERROR((*file)->write(offset, bytes));
                 return (*file)->sync();
               });
  const Status& status = co_await write;
  CIRRUS_CO_RETURN_IF_ERROR(status);
  blocks_.push_back(block);
  tail_ = {};
  co_return Status();
}

Task<std::optional<StreamBatch>> StreamSpool::read_next(Version position) {
  StreamBatch batch;
  while (batch.end_version <= position) {
    if (blocks_.empty()) {
      tasks_.cancel_all();
      batch = std::exchange(tail_, {});
      if (batch.end_version <= position) co_return std::nullopt;
      break;
    }
    const Block block = blocks_.front();
    blocks_.pop_front();
    Result<StreamBatch> stored = co_await read_block(block);
    if (!stored.is_ok()) {
      tasks_.cancel_all();
      discard_entries(stored.get_error());
      co_return std::nullopt;
    }
    batch = *std::move(stored);
  }
  std::erase_if(batch.entries, [&](const StreamEntry& entry) { return entry.version <= position; });
  batch.known_committed_version = std::max(known_committed_version_, batch.end_version);
  co_return batch;
}

Task<Result<StreamBatch>> StreamSpool::read_block(Block block) {
  const Future<Result<StreamBatch>> read = context_.runtime.get_disk().run(
      DiskLane::storage_read, [file = file_, block]() -> Result<StreamBatch> {
        const Result<Bytes> bytes = (*file)->read(block.offset, block.byte_count);
        CIRRUS_RETURN_IF_ERROR(bytes);
        if (compute_checksum(*bytes) == block.checksum) return deserialize<StreamBatch>(*bytes);
        return make_error(ErrorCode::data_corrupt,
                          "the block at offset {} does not match its checksum", block.offset);
      });
  co_return std::move(co_await read);
}

void StreamSpool::discard_entries(const Error& reason) {
  context_.runtime.log(Severity::warning, "storage_spool_discarded",
                       "{}; the rebuild of team {} now depends on the logs", reason.to_string(),
                       team_);
  blocks_.clear();
  tail_ = {};
  close_file();
}

}  // namespace cirrus::storage
