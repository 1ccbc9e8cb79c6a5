#include "simulator/checks/durable_copies.h"

#include "protocol/salvage_messages.h"
#include "roles/storage/storage_options.h"
#include "runtime/record_file.h"
#include "simulator/engines/engine_openers.h"
#include "simulator/world.h"
#include "simulator/world/work_counter.h"

namespace cirrus::simulator {
namespace {

// One batch completes many moves, and opening an engine is slow.
constexpr Duration kCacheDuration = 1s;

Result<storage::StoredReplica> open_copy(FileSystem& file_system, const ClusterOptions& options,
                                         const EngineOptions& engine_options, TeamId team) {
  const EngineOpener open_engine = options.engine == EngineKind::model
                                       ? make_model_engine_opener(0)
                                       : make_simulated_opener(EngineFormat::rocksdb, 0);
  const Result<std::shared_ptr<Engine>> engine = open_engine(file_system, engine_options);
  CIRRUS_RETURN_IF_ERROR(engine);
  return storage::load_replica(*engine, team);
}

Result<storage::StoredReplica> open_current_copy(FileSystem& file_system,
                                                 const ClusterOptions& options) {
  const Result<storage::Manifest> manifest = storage::read_manifest(file_system);
  CIRRUS_RETURN_IF_ERROR(manifest);
  return open_copy(file_system, options,
                   storage::make_engine_options(*options.roles.storage, manifest->engine_id),
                   manifest->membership.team);
}

Result<storage::StoredReplica> open_quarantined_copy(FileSystem& file_system,
                                                     const ClusterOptions& options,
                                                     const std::string& directory) {
  const Result<FormerCopy> copy =
      read_record_file<FormerCopy>(file_system, directory + "/former-copy");
  CIRRUS_RETURN_IF_ERROR(copy);
  EngineOptions engine_options = storage::make_engine_options(*options.roles.storage, copy->id);
  engine_options.directory = directory;
  return open_copy(file_system, options, engine_options, copy->description.team);
}

}  // namespace

ClonedCopy::ClonedCopy(Process& process, const ClusterOptions& options)
    : device{.image = process.get_device().image.clone_durable(storage::kStorageDirectory)},
      replica(open_current_copy(file_system, options)) {}

ClonedCopy::ClonedCopy(Process& process, const ClusterOptions& options,
                       const std::string& directory)
    : device{.image = process.get_device().image.clone_durable(directory)},
      replica(open_quarantined_copy(file_system, options, directory)) {}

bool DurableCopies::DiskContent::has_copy(const RangeCopy& copy) const {
  // Like a clear that is not yet durable, one that was applied early leaves the copy recoverable,
  // unless the copy has passed the version of that clear without finding it.
  storage::ShardMap recoverable_shards = shards;
  for (const storage::ShardRecord& part : shards.list_awaiting_clear()) {
    if (part.state.clear_version > marker.version)
      recoverable_shards.set_copy_state(part.range, storage::CopyState::complete);
  }
  return (copy.team == kNoTeam || copy.team == marker.team) && marker.version >= copy.min_version &&
         recoverable_shards.has_copy_state(copy.range.begin, copy.range.end,
                                           storage::CopyState::complete);
}

CopyPresence DurableCopies::find_copy(Process& process, const RangeCopy& copy) {
  DiskContent& content = cached_contents_.get_state(process);
  if (!content.has_copy(copy) || !process.is_running() ||
      process.get_world().get_time() > content.read_time + kCacheDuration) {
    // A check runs within the turn of a node, whose work is limited.
    const uint64_t step_count = WorkCounter::get_step_count();
    Result<DiskContent> current_content = read_disk(process);
    WorkCounter::set_step_count(step_count);
    if (!current_content.is_ok()) return CopyPresence::unreadable;
    content = *std::move(current_content);
  }
  return content.has_copy(copy) ? CopyPresence::present : CopyPresence::absent;
}

Result<DurableCopies::DiskContent> DurableCopies::read_disk(Process& process) const {
  const ClonedCopy copy(process, options_);
  if (copy.replica.has_error(ErrorCode::file_not_found)) return DiskContent();
  CIRRUS_RETURN_IF_ERROR(copy.replica);
  return DiskContent{process.get_world().get_time(), copy.replica->marker,
                     storage::ShardMap(copy.replica->shards)};
}

}  // namespace cirrus::simulator
