#include "simulator/engines/engine_openers.h"

#include <array>

#include "base/random.h"
#include "roles/storage/conversion/engine_conversion.h"
#include "roles/storage/native/native_engine.h"
#include "roles/storage/persistence/missed_blocks.h"
#include "roles/storage/rocksdb/rocksdb_engine.h"
#include "simulator/engines/forwarding_engine.h"
#include "simulator/engines/model_engine.h"
#include "simulator/engines/rocksdb_environment.h"
#include "simulator/world/simulated_file_system.h"

namespace cirrus::simulator {
namespace {

// The simulated disk's rate of paced compactions stands for the engine's lowest rate, so a higher
// rate shortens the pause in proportion. The writes themselves take their usual time.
class NativeEnvironment final : public native_engine::Environment {
 public:
  using Environment::Environment;

  void pace_compaction(uint64_t byte_count, uint64_t bytes_per_second) override {
    constexpr uint64_t kLowestBytesPerSecond = 64 * kMebibyte;
    SimulatedFileSystem::charge_compaction(get_file_system(),
                                           byte_count * kLowestBytesPerSecond / bytes_per_second);
  }
};

// Makes the seeded choices that a real engine leaves to its cache and its threads.
class SeededEngine final : public ForwardingEngine {
 public:
  // `environment` is null except for RocksDB.
  SeededEngine(std::shared_ptr<Engine> engine, std::shared_ptr<RocksDbEnvironment> environment,
               uint64_t seed)
      : ForwardingEngine(std::move(engine)), environment_(std::move(environment)), random_(seed) {
    static constexpr std::array kMissProbabilities = {0.0, 0.05, 0.05, 0.3, 1.0};
    static constexpr std::array kCompactionProbabilities = {0.03, 0.5, 1.0};
    miss_probability_ = random_.draw_element(kMissProbabilities);
    compaction_probability_ = random_.draw_element(kCompactionProbabilities);
  }

  // RocksDB waits for its queued jobs when it closes.
  ~SeededEngine() override {
    if (environment_ != nullptr) environment_->run_background_jobs();
  }

  Result<std::optional<Bytes>> get(BytesView key, ReadMode mode) override {
    if (draw_miss(mode)) return Error{ErrorCode::would_block, {}};
    return ForwardingEngine::get(key, mode);
  }

  Result<KeyRange> scan_part(KeyRangeView range, bool is_reverse, ReadMode mode,
                             RowVisitor visit) override {
    const bool is_miss = draw_miss(mode);
    if (!is_miss && !random_.draw_boolean(kEarlyEndProbability)) {
      return ForwardingEngine::scan_part(range, is_reverse, mode, visit);
    }
    uint64_t remaining_row_count = random_.draw_below(4) + (is_miss ? 0 : 1);
    bool is_stopped_by_visitor = false;
    KeyRange unread;
    const Result<KeyRange> result =
        ForwardingEngine::scan_part(range, is_reverse, mode, [&](BytesView key, BytesView value) {
          if (remaining_row_count-- == 0) {
            unread = get_unread_range(range, is_reverse, key);
            return false;
          }
          is_stopped_by_visitor = !visit(key, value);
          return !is_stopped_by_visitor;
        });
    CIRRUS_RETURN_IF_ERROR(result);
    if (is_miss && !is_stopped_by_visitor) return Error{ErrorCode::would_block, {}};
    return unread.is_empty() ? *result : unread;
  }

  Status write(MutationSpan batch) override {
    Status status = ForwardingEngine::write(batch);
    draw_background_jobs();
    return status;
  }

  // RocksDB sleeps for a second before it repeats a failed compaction. The caller's pause after the
  // last deletion stands for that; the deletion of the failed output must not start the next try.
  Result<bool> delete_obsolete_file() override {
    if (!is_deleting_ || environment_ == nullptr || !environment_->has_job_failed())
      draw_background_jobs();
    Result<bool> has_deleted = ForwardingEngine::delete_obsolete_file();
    is_deleting_ = has_deleted.is_ok() && *has_deleted;
    return has_deleted;
  }

  // RocksDB waits for its queued file deletions before it lists the files of a checkpoint.
  Status create_checkpoint(const std::string& directory) override {
    if (environment_ != nullptr) environment_->run_background_jobs();
    return ForwardingEngine::create_checkpoint(directory);
  }

 private:
  static constexpr double kEarlyEndProbability = 0.05;

  void draw_background_jobs() {
    if (environment_ != nullptr && random_.draw_boolean(compaction_probability_)) {
      environment_->run_background_jobs();
    }
  }

  bool draw_miss(ReadMode mode) {
    if (mode != ReadMode::memory_only || !random_.draw_boolean(miss_probability_)) return false;
    // A direct read of no bytes fails.
    if (MissedBlocks* blocks = MissedBlocks::get_current())
      blocks->add_request({.size = random_.draw_below(3)});
    return true;
  }

  std::shared_ptr<RocksDbEnvironment> environment_;
  Random random_;
  double miss_probability_ = 0;
  double compaction_probability_ = 0;
  bool is_deleting_ = false;
};

class SlowlyConvertingEngine final : public ForwardingEngine, private EngineConversion {
 public:
  SlowlyConvertingEngine(const std::shared_ptr<Engine>& engine, uint64_t seed)
      : ForwardingEngine(engine), conversion_(*engine->get_conversion()), random_(seed) {}

  EngineConversion* get_conversion() override { return this; }

 private:
  std::optional<uint64_t> get_unconverted_bytes() const override {
    return conversion_.get_unconverted_bytes();
  }

  Result<uint64_t> run_conversion_step(uint64_t max_bytes) override {
    if (remaining_pause_count_ > 0) {
      --remaining_pause_count_;
      return make_error(kConversionDeferred, "the simulator pauses the conversion");
    }
    remaining_pause_count_ = random_.draw_below(4);
    const uint64_t step_bytes = get_unconverted_bytes().value_or(0) / (1 + random_.draw_below(4));
    return conversion_.run_conversion_step(
        random_.draw_boolean(0.15) ? max_bytes : std::min(max_bytes, step_bytes));
  }

  EngineConversion& conversion_;
  Random random_;
  uint64_t remaining_pause_count_ = random_.draw_below(6);
};

EngineOpeners make_simulated_openers(uint64_t seed) {
  return {.rocksdb = make_simulated_rocksdb_opener(seed),
          .native = make_simulated_native_opener(seed)};
}

}  // namespace

EngineOpener make_model_engine_opener(uint64_t seed) {
  return [seeds = std::make_shared<Random>(seed)](
             FileSystem& file_system,
             const EngineOptions& options) -> Result<std::shared_ptr<Engine>> {
    const Result<std::shared_ptr<Engine>> engine = open_model_engine(file_system, options);
    CIRRUS_RETURN_IF_ERROR(engine);
    return std::make_shared<SeededEngine>(*engine, nullptr, seeds->draw_bits());
  };
}

EngineOpener make_simulated_rocksdb_opener(uint64_t seed) {
  return [seeds = std::make_shared<Random>(seed)](
             FileSystem& file_system, EngineOptions options) -> Result<std::shared_ptr<Engine>> {
    // The cache holds everything or nothing. Eviction would depend on the allocator's block sizes
    // and on RocksDB's unseeded session ids.
    options.block_cache_bytes = seeds->draw_boolean(0.8) ? 1024 * kGibibyte : 0;
    auto environment = std::make_shared<RocksDbEnvironment>(file_system);
    Result<std::shared_ptr<Engine>> engine =
        open_rocksdb_engine_in(environment, file_system, options);
    CIRRUS_RETURN_IF_ERROR(engine);
    environment->finish_opening();
    return std::make_shared<SeededEngine>(*std::move(engine), std::move(environment),
                                          seeds->draw_bits());
  };
}

EngineOpener make_simulated_native_opener(uint64_t seed) {
  return [seeds = std::make_shared<Random>(seed)](
             FileSystem& file_system,
             const EngineOptions& options) -> Result<std::shared_ptr<Engine>> {
    const Result<std::shared_ptr<Engine>> engine =
        open_native_engine_in(std::make_shared<NativeEnvironment>(file_system), options);
    CIRRUS_RETURN_IF_ERROR(engine);
    return std::make_shared<SeededEngine>(*engine, nullptr, seeds->draw_bits());
  };
}

EngineOpener make_simulated_opener(EngineFormat new_format, uint64_t seed) {
  return make_selecting_opener(make_simulated_openers(seed), new_format, /*should_convert=*/false);
}

EngineOpener make_simulated_converting_opener(EngineFormat new_format, uint64_t seed) {
  return make_selecting_opener(make_simulated_openers(seed), new_format, /*should_convert=*/true);
}

EngineOpener slow_down_conversions(EngineOpener open_engine, uint64_t seed) {
  return [open_engine = std::move(open_engine), seeds = std::make_shared<Random>(~seed)](
             FileSystem& file_system,
             const EngineOptions& options) -> Result<std::shared_ptr<Engine>> {
    Result<std::shared_ptr<Engine>> engine = open_engine(file_system, options);
    if (!engine.is_ok() || (*engine)->get_conversion() == nullptr) return engine;
    return std::make_shared<SlowlyConvertingEngine>(*engine, seeds->draw_bits());
  };
}

}  // namespace cirrus::simulator
