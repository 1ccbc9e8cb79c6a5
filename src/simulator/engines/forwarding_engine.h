#pragma once

#include "roles/storage/persistence/engine.h"

namespace cirrus::simulator {

// Passes each call to another engine. A subclass overrides the calls that it changes.
class ForwardingEngine : public Engine {
 public:
  explicit ForwardingEngine(std::shared_ptr<Engine> engine) : engine_(std::move(engine)) {}

  Result<std::optional<Bytes>> get(BytesView key, ReadMode mode) override {
    return engine_->get(key, mode);
  }
  Result<KeyRange> scan_part(KeyRangeView range, bool is_reverse, ReadMode mode,
                             RowVisitor visit) override {
    return engine_->scan_part(range, is_reverse, mode, visit);
  }
  std::optional<KeyRange> scan_to_unreadable_range(KeyRangeView range, RowVisitor visit) override {
    return engine_->scan_to_unreadable_range(range, visit);
  }
  Status write(MutationSpan batch) override { return engine_->write(batch); }
  RangeLoader& get_range_loader(size_t index) override { return engine_->get_range_loader(index); }
  Status create_checkpoint(const std::string& directory) override {
    return engine_->create_checkpoint(directory);
  }
  Result<bool> run_compaction_step() override { return engine_->run_compaction_step(); }
  Result<bool> delete_obsolete_file() override { return engine_->delete_obsolete_file(); }
  void stop_compaction() override { engine_->stop_compaction(); }
  Result<VerifiedFile> verify_file(uint64_t position) override {
    return engine_->verify_file(position);
  }
  uint64_t estimate_bytes(const KeyRange& range) override { return engine_->estimate_bytes(range); }
  uint64_t estimate_live_bytes(const KeyRange& range, size_t block_count) override {
    return engine_->estimate_live_bytes(range, block_count);
  }
  uint64_t count_file_bytes() override { return engine_->count_file_bytes(); }
  double estimate_file_ratio(const KeyRange& range) override {
    return engine_->estimate_file_ratio(range);
  }
  std::vector<Bytes> find_split_keys(const KeyRange& range, size_t part_count) override {
    return engine_->find_split_keys(range, part_count);
  }
  Status drop_files_below(BytesView end_key) override { return engine_->drop_files_below(end_key); }
  EngineConversion* get_conversion() override { return engine_->get_conversion(); }

 private:
  std::shared_ptr<Engine> engine_;
};

}  // namespace cirrus::simulator
