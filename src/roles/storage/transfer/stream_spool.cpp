#include "roles/storage/transfer/stream_spool.h"

#include "base/checksum.h"
#include "base/probe.h"
#include "roles/storage/persistence/disk_format.h"
#include "runtime/combinators.h"
#include "runtime/disk_space.h"

namespace cirrus::storage {
namespace {

// The replay frees whole files. Each has up to this fraction of the spool, so they stay few.
constexpr uint64_t kFileSizeDivisor = 4;

constexpr Duration kSpaceCheckInterval = 100ms;
constexpr Duration kLogProbeTimeout = 2s;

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

StreamSpool::~StreamSpool() { close_files(); }

// That frees their blocks, which may take seconds.
void StreamSpool::close_files() {
  if (file_ == nullptr) return;
  stored_bytes_ = 0;
  context_.runtime.get_disk().run(
      DiskLane::storage_deletion,
      [file = std::move(file_), blocks = std::exchange(blocks_, {})] { return true; });
}

void StreamSpool::start(Version version) {
  if (begin_version_.has_value()) return;
  begin_version_ = end_version_ = version;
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

Task<bool> StreamSpool::check_trimmed() const {
  if (!has_ended_) co_return false;
  StreamCursor cursor(context_.transport, context_.views, team_, end_version_,
                      {.is_committed_only = true, .local_node = context_.node.id});
  const std::optional<Result<CursorBatch>> next =
      co_await run_with_timeout(cursor.read_next(), kLogProbeTimeout);
  co_return next.has_value() && next->has_error(ErrorCode::stream_trimmed);
}

Task<> StreamSpool::store_stream() {
  TaskGroup writer(context_.runtime.get_scheduler());
  writer.spawn(store_batches());
  while (true) {
    co_await sleep_for(kSpaceCheckInterval);
    if (blocks_.empty()) continue;
    const int64_t spare_bytes = co_await measure_spare_bytes();
    if (spare_bytes < 0) break;
  }
  writer.cancel_all();
  discard_entries("the copy needs its disk space");
}

Task<> StreamSpool::store_batches() {
  StreamCursor cursor(context_.transport, context_.views, team_, end_version_,
                      {.is_committed_only = true, .local_node = context_.node.id});
  for (size_t tail_bytes = 0;;) {
    Result<CursorBatch> next = co_await cursor.read_next();
    if (!next.is_ok()) break;
    CIRRUS_ASSERT(!next->rollback_version.has_value());
    known_committed_version_ = next->batch.known_committed_version;
    tail_.end_version = end_version_ = next->batch.end_version;
    for (StreamEntry& entry : next->batch.entries) {
      tail_bytes += sizeof(StreamEntry) + entry.payload.size();
      tail_.entries.push_back(std::move(entry));
    }
    if (tail_bytes < block_bytes_) continue;
    const int64_t spare_bytes = co_await measure_spare_bytes();
    if (std::cmp_less(spare_bytes, stored_bytes_ + 2 * std::exchange(tail_bytes, 0))) {
      CIRRUS_PROBE("a spool ends for lack of space");
      break;
    }
    const Status status = co_await write_block();
    if (status.has_error(ErrorCode::io_error))
      co_await context_.runtime.terminate_process(status.get_error());
    if (!status.is_ok()) break;
  }
  has_ended_ = true;
}

// Returns the free bytes beyond the working space and one and a half reserves, at which a full disk
// would count as usable again.
Task<int64_t> StreamSpool::measure_spare_bytes() {
  Disk& disk = context_.runtime.get_disk();
  const Future<Result<DiskSpace>> job =
      disk.run(DiskLane::storage_read,
               [&file_system = disk.get_file_system()] { return file_system.get_space(); });
  const Result<DiskSpace>& space = co_await job;
  if (!space.is_ok()) co_return 0;
  co_return static_cast<int64_t>(space->available_bytes) -
      static_cast<int64_t>(compute_disk_reserve(space->total_bytes) * 3 / 2 + working_bytes_);
}

// The sync keeps the dirty pages few, so that the syncs of logs on the same disk stay short.
Task<Status> StreamSpool::write_block() {
  CIRRUS_PROBE("a rebuild spools its stream to disk");
  SharedFile finished_file;
  if (file_ == nullptr || file_bytes_ > stored_bytes_ / kFileSizeDivisor) {
    finished_file = std::exchange(file_, std::make_shared<std::unique_ptr<File>>());
    file_bytes_ = 0;
  }
  Bytes bytes = serialize(tail_);
  const uint64_t offset = file_bytes_;
  const size_t byte_count = bytes.size();
  const uint64_t checksum = compute_checksum(bytes);
  file_bytes_ += byte_count;
  Disk& disk = context_.runtime.get_disk();
  const Future<Status> write =
      disk.run(DiskLane::storage_write,
               [&file_system = disk.get_file_system(), file = file_, bytes = std::move(bytes),
                finished_file = std::move(finished_file), offset,
                id = context_.runtime.get_random().draw_bits()]() -> Status {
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
  blocks_.push_back({file_, offset, byte_count, checksum});
  stored_bytes_ += byte_count;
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
    Result<StreamBatch> stored = co_await read_block();
    if (!stored.is_ok()) {
      tasks_.cancel_all();
      discard_entries(stored.get_error().to_string());
      co_return std::nullopt;
    }
    batch = *std::move(stored);
  }
  std::erase_if(batch.entries, [&](const StreamEntry& entry) { return entry.version <= position; });
  batch.known_committed_version = std::max(known_committed_version_, batch.end_version);
  co_return batch;
}

Task<Result<StreamBatch>> StreamSpool::read_block() {
  Block next_block = std::move(blocks_.front());
  blocks_.pop_front();
  stored_bytes_ -= next_block.byte_count;
  const Future<Result<StreamBatch>> read = context_.runtime.get_disk().run(
      DiskLane::storage_read, [block = std::move(next_block)]() -> Result<StreamBatch> {
        const Result<Bytes> bytes = (*block.file)->read(block.offset, block.byte_count);
        CIRRUS_RETURN_IF_ERROR(bytes);
        if (compute_checksum(*bytes) == block.checksum) return deserialize<StreamBatch>(*bytes);
        return make_error(ErrorCode::data_corrupt,
                          "the block at offset {} does not match its checksum", block.offset);
      });
  co_return std::move(co_await read);
}

void StreamSpool::discard_entries(std::string_view reason) {
  context_.runtime.log(Severity::warning, "storage_spool_discarded",
                       "{}; the rebuild of team {} now depends on the logs", reason, team_);
  has_ended_ = true;
  end_version_ = *begin_version_;
  tail_ = {};
  close_files();
}

}  // namespace cirrus::storage
