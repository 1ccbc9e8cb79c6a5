#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <memory>
#include <optional>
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

// Thread-safe reads. Damaged data yields data_corrupt, never a wrong row.
class EngineReader {
 public:
  virtual ~EngineReader() = default;

  virtual Result<std::optional<Bytes>> get(BytesView key, ReadMode mode) = 0;

  // Visits the rows of [begin, end) of one consistent state. It may fail after some rows.
  virtual Status scan(BytesView begin, BytesView end, bool is_reverse, ReadMode mode,
                      RowVisitor visit) = 0;
};

// A single-version, ordered store without a write-ahead log. After a crash it holds a prefix of
// the written batches that includes all those written before the last flush(). All members except
// the memory_only reads may block, so they belong in Disk jobs, and so does destruction.
class Engine : public EngineReader {
 public:
  // Applies `set`, `clear` and `clear_range` mutations in order, atomically.
  virtual Status write(const MutationList& batch) = 0;

  virtual Status flush() = 0;

  // Pins the current state without blocking. The engine must outlive the snapshot.
  virtual std::unique_ptr<EngineReader> create_snapshot() = 0;

  // Flushes, and creates the flat `directory`: its files, copied anywhere, open as an engine.
  virtual Status create_checkpoint(const std::string& directory) = 0;

  // Approximates the bytes of the keys and values in `range`.
  virtual uint64_t estimate_bytes(const KeyRange& range) = 0;

  // Returns existing or interpolated keys, strictly inside `range` and in order, that divide it
  // into about `part_count` parts of equal bytes.
  virtual std::vector<Bytes> find_split_keys(const KeyRange& range, size_t part_count) = 0;

  // Reclaims the space and the tombstones of `range`.
  virtual Status compact(const KeyRange& range) = 0;
};

struct EngineOptions {
  std::string directory;  // Relative to the data directory.
  // If false, a directory without a complete engine is data_corrupt.
  bool create_if_missing = false;
  size_t block_cache_bytes = 0;
  size_t write_buffer_bytes = 0;
};

// Blocking. The server passes RocksDB; the simulator also has a model.
using EngineOpener =
    std::function<Result<std::shared_ptr<Engine>>(FileSystem&, const EngineOptions&)>;

}  // namespace cirrus
