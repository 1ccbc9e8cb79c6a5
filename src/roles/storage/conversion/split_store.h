#pragma once

#include <atomic>

#include "roles/storage/conversion/engine_conversion.h"
#include "roles/storage/conversion/engine_files.h"
#include "roles/storage/conversion/engine_pair.h"
#include "roles/storage/conversion/growth_limit.h"
#include "roles/storage/conversion/pending_batch.h"

namespace cirrus::conversion {

// Owns the engines of a copy that is being converted, and makes all changes to them. All members
// are thread-safe, and those that do I/O block.
//
// Invariants:
// - Until the conversion is complete, one write of the source commits each batch and each move of
//   the boundary. The target lacks at most the last batch, which the batch file then holds.
// - The source loses rows only once their copy is durable and verified, and no read uses them.
// - The boundary does not move during a batch, a load or a checkpoint.
class SplitStore final : public EngineConversion {
 public:
  // `state` is that of the source, if `engines` has both.
  SplitStore(FileSystem& file_system, EngineOptions options, EngineOpener open_target,
             EnginePair engines, ConversionState state);

  // The source keeps the rows of the result for as long as the caller holds it. That delays the
  // conversion, so work that may take long should keep only the engines.
  std::shared_ptr<const EnginePair> get_engines() const;

  // See PendingBatch. Requires: `range` is below the boundary of `engines`.
  Result<KeyRange> find_readable_part(const EnginePair& engines, KeyRange range, bool is_reverse,
                                      ReadMode mode);

  // These two have the contracts of Engine.
  Status write_batch(MutationSpan batch);
  Status create_checkpoint(const std::string& directory);

  // Whether the caller has confirmed the opened state; see Engine::write().
  bool is_confirmed() const { return is_confirmed_; }

  // Between these two, the boundary and the engines stay as they are.
  void begin_load();
  void end_load();
  // Commits the parts of one load in order. An error after the first one stops the engine.
  Status commit_load(std::span<RangeLoader* const> loaders);

  // Returns whether it has made progress. Only one thread may call it.
  Result<bool> remove_source_file();

  std::optional<uint64_t> get_unconverted_bytes() const override;
  Result<uint64_t> run_conversion_step(uint64_t max_bytes) override;

 private:
  // These require `write_mutex_`.
  Status write_both_engines(const EnginePair& engines, EnginePair::SplitBatch batch);
  Status check_batch_space(const EnginePair::SplitBatch& batch) const;
  Status check_conversion_space() const;
  Status start_conversion();
  Result<uint64_t> convert_next_rows(uint64_t max_bytes);
  Status move_boundary(Bytes boundary);
  Status complete_conversion();
  void publish_engines(EnginePair engines);
  Status finish_change(Status status);

  void estimate_unconverted_bytes();

  FileSystem& file_system_;
  const EngineOptions options_;
  const EngineOpener open_target_;

  mutable std::mutex engines_mutex_;
  std::shared_ptr<const EnginePair> engines_;
  std::shared_ptr<Engine> retired_source_;

  // A step of the conversion takes both, in this order.
  std::mutex load_mutex_;
  size_t load_count_ = 0;
  std::mutex write_mutex_;
  ConversionState state_;
  bool may_have_uncommitted_rows_ = true;  // In the target, at or above the boundary.
  Status failure_;

  PendingBatch pending_batch_;
  // Level 0 of the source keeps up to three batches of converted rows.
  GrowthLimit growth_limit_{3 * options_.write_buffer_bytes};
  SourceFileRemover remover_{file_system_, options_.directory};
  std::atomic<bool> is_confirmed_ = false;
  std::atomic<uint64_t> unconverted_bytes_ = 0;
};

}  // namespace cirrus::conversion
