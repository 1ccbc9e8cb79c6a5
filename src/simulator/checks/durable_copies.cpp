#include "simulator/checks/durable_copies.h"

#include "roles/storage/storage_options.h"
#include "simulator/engines/engine_openers.h"
#include "simulator/world.h"
#include "simulator/world/work_counter.h"

namespace cirrus::simulator {
namespace {

// One batch completes many moves, and opening an engine is slow.
constexpr Duration kCacheDuration = 1s;

}  // namespace

bool DurableCopies::DiskContent::has_copy(const RangeCopy& copy) const {
  return (copy.team == kNoTeam || copy.team == marker.team) && marker.version >= copy.min_version &&
         shards.has_copy_state(copy.range.begin, copy.range.end, storage::CopyState::complete);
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
  DiskDevice device{.image = process.get_device().image.clone_durable(storage::kStorageDirectory)};
  SimulatedFileSystem file_system(device);
  const Result<storage::Manifest> manifest = storage::read_manifest(file_system);
  if (manifest.has_error(ErrorCode::file_not_found)) return DiskContent();
  CIRRUS_RETURN_IF_ERROR(manifest);
  const EngineOpener open_engine = options_.engine == EngineKind::model
                                       ? make_model_engine_opener(0)
                                       : make_simulated_rocksdb_opener(0);
  const Result<std::shared_ptr<Engine>> engine = open_engine(
      file_system, storage::make_engine_options(*options_.roles.storage, manifest->engine_id));
  CIRRUS_RETURN_IF_ERROR(engine);
  const Result<storage::StoredReplica> replica =
      storage::load_replica(*engine, manifest->membership.team);
  CIRRUS_RETURN_IF_ERROR(replica);
  return DiskContent{process.get_world().get_time(), replica->marker,
                     storage::ShardMap(replica->shards)};
}

}  // namespace cirrus::simulator
