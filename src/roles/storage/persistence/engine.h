#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/key_range.h"
#include "protocol/mutation.h"
#include "runtime/file_system.h"

namespace cirrus {

enum class ReadMode : uint8_t {
  memory_only,  // Never waits for the disk, so the event loop may use it; fails with would_block.
  blocking,
};

// Receives one row, and returns whether the scan continues. The views last for the call only.
using RowVisitor = absl::FunctionRef<bool(BytesView key, BytesView value)>;

// The engine had no disk space for its own bookkeeping. Its files are intact, as after a crash, and
// it accepts no write until it is opened again.
inline constexpr ErrorCode kEngineStopped = ErrorCode::unavailable;

using MutationSpan = std::span<const MutationView>;

// Callers use only the keys below this one.
inline constexpr BytesView kEngineKeyEnd = "\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff";

// A thread-safe, single-version, ordered store for large, sorted batches. Damaged data yields
// data_corrupt, never a wrong row. All members except the memory_only reads may block, so they
// belong in Disk jobs, and so does destruction.
class Engine {
 public:
  virtual ~Engine() = default;

  virtual Result<std::optional<Bytes>> get(BytesView key, ReadMode mode) = 0;

  // Visits the rows of [begin, end) of one consistent state. It may fail after some rows.
  virtual Status scan(BytesView begin, BytesView end, bool is_reverse, ReadMode mode,
                      RowVisitor visit) = 0;

  // Applies `batch` atomically; it is durable on return. Waits while compaction is far behind.
  // Requires: `clear_range` mutations come first, sorted and disjoint; `set` and `clear` mutations
  // follow, with strictly increasing keys, and take precedence. Else fails with invalid_argument.
  // After disk_full, and no other error, the call may be repeated with the same batch. A concurrent
  // read may see the batch's cleared ranges before its rows, so the caller serves those keys.
  virtual Status write(MutationSpan batch) = 0;

  // Paces write(), so that it leaves the disk to the logs. It never blocks, and
  // an engine may ignore it. Until the first call there is no limit.
  virtual void set_write_rate(uint64_t /*bytes_per_second*/) {}

  // Creates the flat `directory`, whose parent exists. Its files, copied anywhere, open as an
  // engine.
  virtual Status create_checkpoint(const std::string& directory) = 0;

  // Removes one file of a checkpoint at a pace that leaves the disk to the logs. Returns false if
  // the caller should remove the rest itself.
  virtual bool remove_checkpoint_file(const std::string& /*directory*/) { return false; }

  // Checks the checksums of all files.
  virtual Status verify() = 0;

  // Approximates the bytes of the keys and values in `range`.
  virtual uint64_t estimate_bytes(const KeyRange& range) = 0;

  // Returns keys, strictly inside `range` and in order, that divide it into about `part_count`
  // parts of equal bytes.
  virtual std::vector<Bytes> find_split_keys(const KeyRange& range, size_t part_count) = 0;
};

// Checks the precondition of Engine::write(), one mutation at a time.
class BatchOrderChecker {
 public:
  Status check_next(const MutationView& mutation);

 private:
  BytesView cleared_end_;
  std::optional<BytesView> previous_key_;
};

// Exact forms of Engine's estimates, at the cost of reading `range`. A read error ends them early.
uint64_t count_bytes_by_scan(Engine& engine, const KeyRange& range);
std::vector<Bytes> find_split_keys_by_scan(Engine& engine, const KeyRange& range,
                                           size_t part_count);

// While compaction keeps up, one compaction writes at most this many times `write_buffer_bytes`
// before it frees its input.
inline constexpr uint64_t kCompactionBatchCount = 8;

struct EngineOptions {
  std::string directory;  // Relative to the data directory.
  // If false, a directory without a complete engine is data_corrupt.
  bool create_if_missing = false;
  size_t block_cache_bytes = 0;
  // The usual size of a large batch. File and level sizes derive from it.
  size_t write_buffer_bytes = 0;
};

// Blocking. The server passes RocksDB; the simulator also has a model. After disk_full the call
// may be repeated.
using EngineOpener =
    std::function<Result<std::shared_ptr<Engine>>(FileSystem&, const EngineOptions&)>;

}  // namespace cirrus
