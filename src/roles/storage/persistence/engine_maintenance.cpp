#include "roles/storage/persistence/engine_maintenance.h"

#include "runtime/disk_space.h"
#include "runtime/ticks.h"

namespace cirrus::storage {
namespace {

// Work arises with each batch, and when a compaction on the engine's own threads ends.
constexpr Duration kPollInterval = 1s;

}  // namespace

EngineMaintenance::EngineMaintenance(ReplicaState& state)
    : state_(state), tasks_(state.get_runtime().get_scheduler()) {
  tasks_.spawn(repeat_step(DiskLane::storage_compaction, &Engine::run_compaction_step));
  tasks_.spawn(repeat_step(DiskLane::storage_deletion, &Engine::delete_obsolete_file));
}

Task<> EngineMaintenance::repeat_step(DiskLane lane, Result<bool> (Engine::*run_step)()) {
  Runtime& runtime = state_.get_runtime();
  while (true) {
    state_.memory.set_index_cache_bytes(state_.engine->get_index_cache_bytes());
    const Version durable_version = state_.versions.get_durable();
    auto step = run_when_space_permits(runtime, lane, std::bind_front(run_step, state_.engine));
    const Result<bool> has_progress = co_await std::move(step);
    if (!has_progress.is_ok()) co_return state_.termination.fail(has_progress.get_error());
    if (*has_progress) continue;
    co_await state_.versions.wait_until_durable(durable_version + 1,
                                                get_time_until_tick(runtime, kPollInterval));
  }
}

}  // namespace cirrus::storage
