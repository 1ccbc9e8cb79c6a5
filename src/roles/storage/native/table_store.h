#pragma once

#include <deque>
#include <mutex>

#include "roles/storage/native/files/manifest.h"
#include "roles/storage/native/writes/run_writer.h"

namespace cirrus::native_engine {

// Owns the engine's directory: the current RunSet, the manifest that names it, and the files that
// it no longer needs. Thread-safe; all members but the getters block.
// Invariant: a table is removed or reused only if neither copy of the manifest names it and no read
// uses it.
class TableStore {
 public:
  TableStore(std::shared_ptr<Environment> environment, EngineOptions options);

  // It must succeed before any other call.
  Status open();

  TableContext& get_context() { return context_; }
  std::shared_ptr<const RunSet> get_current() const;
  size_t get_index_bytes() const;

  // It measures the free disk space.
  Layout get_layout(const RunSet& runs) const;

  // Permits changes and removals of files; see Engine::write().
  Status confirm_state();
  bool is_writable() const { return is_writable_; }

  // The caller's `make_change` edits a copy of the current runs, and may add the tables of
  // `writer`. Changes are serialized. After disk_full nothing has changed; after any other error
  // the store accepts no further change, and removes no file.
  Status commit_change(RunWriter& writer, absl::FunctionRef<void(RunSet&)> make_change);

  // A compaction must not bring back what is removed from all runs during it. Between the first two
  // calls, the store collects the ranges that the third receives. The other two belong in changes.
  std::shared_ptr<const RunSet> begin_compaction();
  void end_compaction();
  void record_removed_ranges(std::span<const KeyRangeView> ranges);
  const KeyRangeList& get_removed_ranges() const { return *removed_ranges_; }

  // Returns a gate that stops a writer short of the last 1/`reserve_divisor` of the disk's reserve,
  // and otherwise calls `pace`. The first MiB always passes.
  WriteGate make_write_gate(uint64_t reserve_divisor, std::function<void(uint64_t)> pace);

  // These four implement the members of Engine.
  Result<bool> delete_obsolete_file();
  Status create_checkpoint(const std::string& directory);
  bool remove_checkpoint_file(const std::string& directory);
  Result<VerifiedFile> verify_file(uint64_t position);

 private:
  struct ObsoleteTable {
    uint64_t number = 0;
    std::shared_ptr<const Table> table;  // Null for a file that no manifest named at the opening.
  };

  FileSystem& get_file_system() const { return context_.environment->get_file_system(); }
  Status create_empty_store();
  uint64_t compute_max_spare_weight() const;
  Result<bool> remove_obsolete_table(uint64_t number);
  void publish_runs(std::shared_ptr<RunSet> runs, const std::vector<Slice>& written_slices);

  const EngineOptions options_;
  TableContext context_;

  std::mutex change_mutex_;  // Guards the next five members.
  ManifestFiles manifest_;
  uint64_t sequence_number_ = 0;
  Status failure_;
  std::optional<KeyRangeList> removed_ranges_;
  std::vector<std::shared_ptr<const Table>> live_tables_;
  std::atomic<bool> is_writable_ = false;
  std::atomic<uint64_t> live_table_weight_ = 0;  // With the parts that no slice uses.

  mutable std::mutex current_mutex_;
  std::shared_ptr<RunSet> current_;  // It never changes once it is here.

  std::mutex obsolete_mutex_;
  std::deque<ObsoleteTable> obsolete_tables_;
};

}  // namespace cirrus::native_engine
