#include "roles/storage/conversion/converting_engine.h"

#include <deque>

#include "roles/storage/conversion/split_loader.h"

namespace cirrus::conversion {
namespace {

// A pass of verify_file() covers the source, and then the target with this bit in its positions.
constexpr uint64_t kTargetPositionBit = uint64_t{1} << 63;

// Routes reads and maintenance to the two engines, and leaves all changes to a SplitStore.
class ConvertingEngine final : public Engine {
 public:
  ConvertingEngine(std::unique_ptr<SplitStore> store, bool should_convert)
      : store_(std::move(store)), should_convert_(should_convert) {
    while (loaders_.size() < kRangeLoaderCount) loaders_.emplace_back(*store_, loaders_.size());
  }

  Result<std::optional<Bytes>> get(BytesView key, ReadMode mode) override {
    const std::shared_ptr<const EnginePair> engines = store_->get_engines();
    if (engines->source == nullptr) return engines->target->get(key, mode);
    if (key >= kStateKey) return std::optional<Bytes>();
    if (key >= engines->boundary) return engines->source->get(key, mode);
    CIRRUS_RETURN_IF_ERROR(
        store_->find_readable_part(*engines, make_single_key_range(key), false, mode));
    return engines->target->get(key, mode);
  }

  // A scan ends early at the boundary, because the two engines have no common snapshot.
  Result<KeyRange> scan_part(KeyRangeView range, bool is_reverse, ReadMode mode,
                             RowVisitor visit) override {
    const std::shared_ptr<const EnginePair> engines = store_->get_engines();
    if (engines->source == nullptr)
      return engines->target->scan_part(range, is_reverse, mode, visit);
    std::vector<EnginePair::Part> parts = engines->split_range(range);
    if (parts.empty()) return KeyRange();
    auto& [engine, held_range] = is_reverse ? parts.back() : parts.front();
    const Result<KeyRange> part =
        engine == engines->target
            ? store_->find_readable_part(*engines, std::move(held_range), is_reverse, mode)
            : std::move(held_range);
    CIRRUS_RETURN_IF_ERROR(part);
    bool should_continue = true;
    const Result<KeyRange> unread = engine->scan_part(
        {part->begin, part->end}, is_reverse, mode,
        [&](BytesView key, BytesView value) { return should_continue = visit(key, value); });
    CIRRUS_RETURN_IF_ERROR(unread);
    KeyRange remainder =
        is_reverse ? KeyRange{Bytes(range.begin), unread->is_empty() ? part->begin : unread->end}
                   : KeyRange{unread->is_empty() ? part->end : unread->begin, Bytes(range.end)};
    const bool has_ended = !should_continue || remainder.is_empty() || remainder.begin >= kStateKey;
    return has_ended ? KeyRange() : std::move(remainder);
  }

  std::optional<KeyRange> scan_to_unreadable_range(KeyRangeView range, RowVisitor visit) override {
    const std::shared_ptr<const EnginePair> engines = store_->get_engines();
    bool should_continue = true;
    for (const auto& [engine, part] : engines->split_range(range)) {
      std::optional<KeyRange> unreadable_range = engine->scan_to_unreadable_range(
          {part.begin, part.end},
          [&](BytesView key, BytesView value) { return should_continue = visit(key, value); });
      if (unreadable_range.has_value() || !should_continue) return unreadable_range;
    }
    return std::nullopt;
  }

  Status write(MutationSpan batch) override { return store_->write_batch(batch); }
  RangeLoader& get_range_loader(size_t index) override { return loaders_.at(index); }

  Result<bool> run_compaction_step() override {
    return run_maintenance(&Engine::run_compaction_step);
  }

  Result<bool> delete_obsolete_file() override {
    Result<bool> has_progress = run_maintenance(&Engine::delete_obsolete_file);
    if (!has_progress.is_ok() || *has_progress || !store_->is_confirmed()) return has_progress;
    return store_->remove_source_file();
  }

  void stop_compaction() override {
    for (const std::shared_ptr<Engine>& engine : list_engines()) engine->stop_compaction();
  }

  size_t get_index_cache_bytes() const override {
    size_t byte_count = 0;
    for (const auto& engine : list_engines()) byte_count += engine->get_index_cache_bytes();
    return byte_count;
  }

  // Reads may wait for the target's part of a batch, so it is paced only without a source.
  void set_write_rate(uint64_t bytes_per_second) override {
    list_engines().front()->set_write_rate(bytes_per_second);
  }

  Status create_checkpoint(const std::string& directory) override {
    return store_->create_checkpoint(directory);
  }

  bool remove_checkpoint_file(const std::string& directory) override {
    return std::ranges::any_of(list_engines(), [&](const std::shared_ptr<Engine>& engine) {
      return engine->remove_checkpoint_file(directory);
    });
  }

  Result<VerifiedFile> verify_file(uint64_t position) override {
    const EnginePair engines = *store_->get_engines();
    if (engines.target == nullptr) return engines.source->verify_file(position);
    const bool is_in_target = (position & kTargetPositionBit) != 0;
    if (engines.source != nullptr && !is_in_target) {
      Result<VerifiedFile> file = engines.source->verify_file(position);
      CIRRUS_RETURN_IF_ERROR(file);
      if (file->next_position == kFirstFilePosition) file->next_position = kTargetPositionBit;
      source_file_bytes_ = file->total_byte_count;
      file->total_byte_count += target_file_bytes_;
      return file;
    }
    Result<VerifiedFile> file = engines.target->verify_file(
        is_in_target ? position ^ kTargetPositionBit : kFirstFilePosition);
    CIRRUS_RETURN_IF_ERROR(file);
    if (file->next_position != kFirstFilePosition) file->next_position |= kTargetPositionBit;
    target_file_bytes_ = file->total_byte_count;
    if (engines.source != nullptr) file->total_byte_count += source_file_bytes_;
    return file;
  }

  uint64_t estimate_bytes(const KeyRange& range) override {
    uint64_t byte_count = 0;
    for (const auto& [engine, part] : split_range(range))
      byte_count += engine->estimate_bytes(part);
    return byte_count;
  }

  uint64_t estimate_live_bytes(const KeyRange& range, size_t block_count) override {
    uint64_t byte_count = 0;
    for (const auto& [engine, part] : split_range(range))
      byte_count += engine->estimate_live_bytes(part, block_count);
    return byte_count;
  }

  uint64_t count_file_bytes() override {
    uint64_t byte_count = 0;
    for (const auto& engine : list_engines()) byte_count += engine->count_file_bytes();
    return byte_count;
  }

  double estimate_file_ratio(const KeyRange& range) override {
    double ratio = 0;
    for (const auto& [engine, part] : split_range(range))
      ratio = std::max(ratio, engine->estimate_file_ratio(part));
    return ratio == 0 ? 1 : ratio;
  }

  // Each engine divides its part of the range in proportion to its bytes.
  std::vector<Bytes> find_split_keys(const KeyRange& range, size_t part_count) override {
    const std::vector<EnginePair::Part> parts = split_range(range);
    if (parts.empty()) return {};
    const auto& [first_engine, first_range] = parts.front();
    if (parts.size() == 1) return first_engine->find_split_keys(first_range, part_count);
    const auto& [second_engine, second_range] = parts.back();
    const auto first_bytes = static_cast<double>(first_engine->estimate_bytes(first_range));
    const auto second_bytes = static_cast<double>(second_engine->estimate_bytes(second_range));
    const auto first_count = static_cast<size_t>(std::lround(
        static_cast<double>(part_count) * first_bytes / std::max(first_bytes + second_bytes, 1.0)));
    std::vector<Bytes> keys;
    if (first_count > 1) keys = first_engine->find_split_keys(first_range, first_count);
    if (first_count > 0 && first_count < part_count) keys.push_back(second_range.begin);
    if (first_count + 1 < part_count) {
      std::ranges::move(second_engine->find_split_keys(second_range, part_count - first_count),
                        std::back_inserter(keys));
    }
    return keys;
  }

  EngineConversion* get_conversion() override { return should_convert_ ? store_.get() : nullptr; }

 private:
  std::vector<std::shared_ptr<Engine>> list_engines() const {
    return store_->get_engines()->list_engines();
  }

  std::vector<EnginePair::Part> split_range(const KeyRange& range) const {
    return store_->get_engines()->split_range({range.begin, range.end});
  }

  // The replay of a batch at the opening lets the target delete files before the caller does.
  Result<bool> run_maintenance(Result<bool> (Engine::*run_step)()) {
    if (!store_->is_confirmed()) return false;
    bool has_progress = false;
    for (const std::shared_ptr<Engine>& engine : list_engines()) {
      const Result<bool> has_run = std::invoke(run_step, *engine);
      CIRRUS_RETURN_IF_ERROR(has_run);
      has_progress |= *has_run;
    }
    return has_progress;
  }

  std::unique_ptr<SplitStore> store_;
  bool should_convert_;
  std::deque<SplitLoader> loaders_;
  // From the last verification of each engine.
  std::atomic<uint64_t> source_file_bytes_ = 0;
  std::atomic<uint64_t> target_file_bytes_ = 0;
};

}  // namespace

std::shared_ptr<Engine> make_converting_engine(FileSystem& file_system, EngineOptions options,
                                               EngineOpener open_target, EnginePair engines,
                                               ConversionState state, bool should_convert) {
  return std::make_shared<ConvertingEngine>(
      std::make_unique<SplitStore>(file_system, std::move(options), std::move(open_target),
                                   std::move(engines), std::move(state)),
      should_convert);
}

}  // namespace cirrus::conversion
