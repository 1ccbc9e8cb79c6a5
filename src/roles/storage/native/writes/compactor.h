#pragma once

#include "roles/storage/native/table_store.h"
#include "roles/storage/native/writes/compaction_planner.h"

namespace cirrus::native_engine {

// Runs one compaction at a time. Thread-safe.
class Compactor {
 public:
  explicit Compactor(TableStore& store) : store_(store) {}

  // See Engine::run_compaction_step().
  Result<bool> run_step();

  // Compacts at full speed on the caller's thread while CompactionPlanner::is_overloaded().
  Status relieve_overload();

  void stop() { is_stopped_ = true; }

 private:
  Result<bool> run_next_job();
  Status run_job(const RunSet& runs, const Layout& layout, CompactionJob job);
  void install_output(RunSet& runs, const CompactionJob& job, uint32_t tier,
                      const std::vector<Slice>& output) const;

  TableStore& store_;
  std::atomic<bool> is_stopped_ = false;
  std::atomic<bool> is_batch_waiting_ = false;

  std::mutex mutex_;  // Guards the rest.
  CompactionPlanner planner_;
  std::weak_ptr<const RunSet> compacted_runs_;  // The last state that needed no job.
  size_t skipped_step_count_ = 0;
};

}  // namespace cirrus::native_engine
