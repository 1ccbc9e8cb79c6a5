#include "roles/storage/engine_selection.h"

#include <algorithm>

#include "base/probe.h"
#include "roles/storage/conversion/converting_engine.h"
#include "roles/storage/conversion/engine_files.h"
#include "roles/storage/native/native_engine.h"
#include "roles/storage/rocksdb/conversions.h"
#include "roles/storage/rocksdb/rocksdb_engine.h"

namespace cirrus {
namespace {

using conversion::ConversionState;
using conversion::EnginePair;

// Decides by the manifests in a directory, and by the ConversionState of each engine:
//
// | RocksDB       | Native engine | The copy is                                    |
// |---------------|---------------|------------------------------------------------|
// | absent        | absent        | New, or corrupt                                |
// | absent        | without state | Native                                         |
// | absent        | with state    | Corrupt                                        |
// | without state | absent        | RocksDB                                        |
// | without state | being started | RocksDB; it has the start marker, and no rows  |
// | without state | otherwise     | Corrupt                                        |
// | with state    | absent        | Corrupt                                        |
// | with state    | with state    | Half-converted                                 |
// | with state    | without state | Native; the files of RocksDB are to be removed |
//
// A scan for readable rows also accepts states that damage has made unreadable or outdated.
class DirectoryOpener {
 public:
  DirectoryOpener(const EngineOpeners& openers, bool should_convert, FileSystem& file_system,
                  EngineOptions options)
      : openers_(openers),
        should_convert_(should_convert),
        file_system_(file_system),
        options_(std::move(options)) {}

  Result<std::shared_ptr<Engine>> open_directory(EngineFormat new_format) {
    Result<std::vector<std::string>> names = file_system_.list_directory(options_.directory);
    if (names.has_error(ErrorCode::file_not_found)) names = std::vector<std::string>();
    CIRRUS_RETURN_IF_ERROR(names);
    const Result<bool> is_native = native_engine::has_manifest(file_system_, options_.directory);
    CIRRUS_RETURN_IF_ERROR(is_native);
    if (std::ranges::binary_search(*names, conversion::kSourceManifestName))
      return open_rocksdb(*is_native,
                          std::ranges::binary_search(*names, conversion::kStartMarkerName));
    if (*is_native) return open_native(std::ranges::any_of(*names, conversion::is_source_file));
    if (!options_.create_if_missing) return make_damage_error("holds no storage engine");
    return new_format == EngineFormat::native ? openers_.native(file_system_, options_)
                                              : open_rocksdb(false, false);
  }

 private:
  Result<std::shared_ptr<Engine>> open_native(bool has_source_files) {
    const Result<std::shared_ptr<Engine>> engine = openers_.native(file_system_, options_);
    CIRRUS_RETURN_IF_ERROR(engine);
    const Result<std::optional<ConversionState>> state = conversion::read_state(**engine);
    // A scan for readable rows needs no private key.
    if (is_scan() && !has_source_files && !state.is_ok()) return *engine;
    CIRRUS_RETURN_IF_ERROR(state);
    if (state->has_value()) return make_damage_error("lacks the RocksDB part of its rows");
    return has_source_files ? wrap_converted_engine(*engine) : *engine;
  }

  Result<std::shared_ptr<Engine>> open_rocksdb(bool has_target, bool has_start_marker) {
    const Result<std::shared_ptr<Engine>> source = openers_.rocksdb(file_system_, options_);
    CIRRUS_RETURN_IF_ERROR(source);
    const Result<std::optional<ConversionState>> state = conversion::read_state(**source);
    if (is_scan() && (!state.is_ok() || may_have_omitted_state())) {
      const Result<std::shared_ptr<Engine>> target =
          has_target ? openers_.native(file_system_, options_) : std::shared_ptr<Engine>();
      return combine_without_states(*source, target.is_ok() ? *target : nullptr,
                                    state.is_ok() ? *state : std::nullopt);
    }
    CIRRUS_RETURN_IF_ERROR(state);
    if (state->has_value()) return open_both_engines(*source, **state);
    if (has_target && (!has_start_marker || has_native_rows()))
      return make_damage_error("holds the rows of two different copies");
    return should_convert_ ? wrap_engines({*source}, {}) : *source;
  }

  // The interrupted start of a conversion may leave a target that is unreadable, but has no rows.
  bool has_native_rows() const {
    EngineOptions options = options_;
    options.create_if_missing = false;
    const Result<std::shared_ptr<Engine>> target = openers_.native(file_system_, options);
    if (!target.is_ok()) return false;
    bool has_rows = false;
    static_cast<void>((*target)->scan({}, conversion::kStateKey, false, ReadMode::blocking,
                                      [&has_rows](BytesView /*key*/, BytesView /*value*/) {
                                        has_rows = true;
                                        return false;
                                      }));
    return has_rows;
  }

  Result<std::shared_ptr<Engine>> open_both_engines(const std::shared_ptr<Engine>& source,
                                                    const ConversionState& state) {
    options_.create_if_missing = false;
    options_.pending_load_bytes = source->estimate_bytes({state.boundary, Bytes(kEngineKeyEnd)});
    const Result<std::shared_ptr<Engine>> target = openers_.native(file_system_, options_);
    CIRRUS_RETURN_IF_ERROR(target);
    const Result<std::optional<ConversionState>> target_state = conversion::read_state(**target);
    const bool do_states_match = target_state.is_ok() && target_state->has_value() &&
                                 (*target_state)->batch_number == state.batch_number;
    if (is_scan() && !do_states_match &&
        (!target_state.is_ok() || !options_.omitted_ranges->empty())) {
      return combine_without_states(source, *target, state);
    }
    CIRRUS_RETURN_IF_ERROR(target_state);
    if (!target_state->has_value()) return wrap_converted_engine(*target);
    CIRRUS_PROBE("storage opens a half-converted copy");
    const uint64_t target_number = (*target_state)->batch_number;
    if (target_number + 1 == state.batch_number) {
      CIRRUS_RETURN_IF_ERROR(
          conversion::replay_batch_file(file_system_, options_.directory, state, **target));
    } else if (target_number != state.batch_number) {
      return make_damage_error(fmt::format("has batch {} in RocksDB, but {} in the native engine",
                                           state.batch_number, target_number));
    }
    return wrap_engines({source, *target, state.boundary}, state);
  }

  bool is_scan() const { return options_.omitted_ranges != nullptr; }

  bool may_have_omitted_state() const {
    return std::ranges::any_of(*options_.omitted_ranges, [](const KeyRange& range) {
      return range.contains(conversion::kStateKey);
    });
  }

  // The boundary follows the last row of `target`, which may be null. That row may belong to an
  // uncommitted step, and either engine may lack a batch, so every key counts as omitted.
  std::shared_ptr<Engine> combine_without_states(
      std::shared_ptr<Engine> source, std::shared_ptr<Engine> target,
      const std::optional<ConversionState>& source_state) const {
    options_.omitted_ranges->push_back({{}, Bytes(kEngineKeyEnd)});
    if (target == nullptr) return source;
    ConversionState state = source_state.value_or(ConversionState());
    static_cast<void>(target->scan({}, conversion::kStateKey, true, ReadMode::blocking,
                                   [&state](BytesView key, BytesView /*value*/) {
                                     state.boundary = std::max(state.boundary, get_key_after(key));
                                     return false;
                                   }));
    return wrap_engines({std::move(source), std::move(target), state.boundary}, state);
  }

  std::shared_ptr<Engine> wrap_converted_engine(std::shared_ptr<Engine> engine) const {
    return wrap_engines({nullptr, std::move(engine), Bytes(conversion::kStateKey)}, {});
  }

  std::shared_ptr<Engine> wrap_engines(EnginePair engines, ConversionState state) const {
    return conversion::make_converting_engine(file_system_, options_, openers_.native,
                                              std::move(engines), std::move(state),
                                              should_convert_);
  }

  Error make_damage_error(std::string_view defect) const {
    return make_error(ErrorCode::data_corrupt, "directory {}/{} {}", file_system_.get_root_path(),
                      options_.directory, defect);
  }

  const EngineOpeners& openers_;
  bool should_convert_;
  FileSystem& file_system_;
  EngineOptions options_;
};

}  // namespace

EngineOpener make_selecting_opener(EngineOpeners openers, EngineFormat new_format,
                                   bool should_convert) {
  return [openers = std::move(openers), new_format, should_convert](FileSystem& file_system,
                                                                    const EngineOptions& options) {
    return DirectoryOpener(openers, should_convert, file_system, options)
        .open_directory(new_format);
  };
}

EngineOpener make_production_opener(EngineFormat format) {
  return make_selecting_opener({.rocksdb = open_rocksdb_engine, .native = open_native_engine},
                               format, /*should_convert=*/format == EngineFormat::native);
}

bool is_engine_table_path(std::string_view path) {
  return rocksdb_engine::is_table_path(path) || path.ends_with(".table");
}

}  // namespace cirrus
