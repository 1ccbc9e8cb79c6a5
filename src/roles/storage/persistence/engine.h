#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/key_range.h"
#include "protocol/mutation.h"
#include "roles/storage/persistence/range_loader.h"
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

// The position at which a pass of Engine::verify_file() begins, and to which it finally returns.
inline constexpr uint64_t kFirstFilePosition = 0;

inline constexpr size_t kRangeLoaderCount = 4;

struct VerifiedFile {
  uint64_t next_position = kFirstFilePosition;
  uint64_t byte_count = 0;
  uint64_t total_byte_count = 0;  // Of all files; positive.
};

class EngineConversion;

// A thread-safe, single-version, ordered store for large, sorted batches. Damaged data yields
// data_corrupt, never a wrong row. All members except the memory_only reads may block, so they
// belong in Disk jobs, and so does destruction.
class Engine {
 public:
  virtual ~Engine() = default;

  virtual Result<std::optional<Bytes>> get(BytesView key, ReadMode mode) = 0;

  // Visits the rows of `range` of one consistent state. It may fail after some rows. To bound its
  // work among deleted rows, it may also end early, and then returns the part that it has not
  // read. Otherwise the result is empty.
  virtual Result<KeyRange> scan_part(KeyRangeView range, bool is_reverse, ReadMode mode,
                                     RowVisitor visit) = 0;

  // Repeats scan_part() until nothing remains, so a concurrent write may show in the later rows.
  Status scan(BytesView begin, BytesView end, bool is_reverse, ReadMode mode, RowVisitor visit);

  // A blocking forward scan of a damaged engine. If a read fails, it returns the keys that are
  // unknown as a result: a part of `range` that is not empty, and that only visited rows precede.
  // The default searches for the end of that part with further scans, and may pass readable rows.
  // Requires: no concurrent write.
  virtual std::optional<KeyRange> scan_to_unreadable_range(KeyRangeView range, RowVisitor visit);

  // Applies `batch` atomically; it is durable on return. It waits for compaction, or runs it, only
  // if the disk cannot keep up with the batches.
  // Requires: `clear_range` mutations come first, sorted and disjoint; `set`, `clear` and `merge`
  // follow, with strictly increasing keys, and take precedence. Else fails with invalid_argument.
  // No `merge` may lie in a range that the same batch clears.
  // After disk_full, and no other error, nothing is applied and the call may repeat. A concurrent
  // read may see the batch's cleared ranges before its rows, so the caller serves those keys.
  //
  // Damage can make an engine open with an earlier state. So it changes and deletes no file with
  // rows until the first call, by which the caller confirms that it has everything after that
  // state.
  virtual Status write(MutationSpan batch) = 0;

  // The loaders are independent of each other. It never blocks.
  // Requires: index < kRangeLoaderCount.
  virtual RangeLoader& get_range_loader(size_t index) = 0;

  // The background work, which may take minutes. The caller repeats each of the two on a thread of
  // its own. They return whether they have done something, so that more may remain. After disk_full
  // the work stays pending: a copy-on-write file system needs space even for a removal.
  virtual Result<bool> run_compaction_step() = 0;
  virtual Result<bool> delete_obsolete_file() { return false; }

  // Cancels compactions for good, so that the engine can be closed soon. It does not wait for them.
  virtual void stop_compaction() {}

  // The memory of indexes and filters, beyond EngineOptions::block_cache_bytes. It never blocks.
  virtual size_t get_index_cache_bytes() const { return 0; }

  // Paces write(), so that it leaves the disk to the logs. It never blocks, and
  // an engine may ignore it. Until the first call there is no limit.
  virtual void set_write_rate(uint64_t /*bytes_per_second*/) {}

  // Creates the flat `directory`, whose parent exists. Its files, copied anywhere, open as an
  // engine.
  virtual Status create_checkpoint(const std::string& directory) = 0;

  // Removes one file of a checkpoint at a pace that leaves the disk to the logs. Returns false if
  // the caller should remove the rest itself.
  virtual bool remove_checkpoint_file(const std::string& /*directory*/) { return false; }

  // Checks the checksums of the next file at `position`, which it reads from the disk and not from
  // any cache. A pass covers every file that exists throughout it. A position stays valid when the
  // engine is reopened.
  virtual Result<VerifiedFile> verify_file(uint64_t position) = 0;

  // One whole pass of verify_file().
  Status verify();

  // Approximates the bytes of the keys and values in `range`.
  virtual uint64_t estimate_bytes(const KeyRange& range) = 0;

  // Like estimate_bytes(), but without rows that await a compaction, and independent of how well
  // other ranges compress. It reads about `block_count` blocks.
  virtual uint64_t estimate_live_bytes(const KeyRange& range, size_t /*block_count*/) {
    return estimate_bytes(range);
  }

  // The bytes of the live tables, and so of a checkpoint.
  virtual uint64_t count_file_bytes() { return estimate_bytes({{}, Bytes(kEngineKeyEnd)}); }

  // Approximates the file bytes for each byte of the keys and values in `range`, after prefix
  // encoding and compression. It is 1 for a range without rows.
  virtual double estimate_file_ratio(const KeyRange& /*range*/) { return 1; }

  // Returns keys, strictly inside `range` and in order, that divide it into about `part_count`
  // parts of equal bytes.
  virtual std::vector<Bytes> find_split_keys(const KeyRange& range, size_t part_count) = 0;

  // Frees the files that have only keys below `end_key`, with no compaction. The rows below that
  // key are undefined afterwards. An engine may ignore it. Requires: a batch has been written.
  virtual Status drop_files_below(BytesView /*end_key*/) { return {}; }

  // Null unless the engine converts its rows to another format. It never blocks.
  virtual EngineConversion* get_conversion() { return nullptr; }
};

// The part of `range` that remains if a scan ends before it visits `next_key`.
KeyRange get_unread_range(KeyRangeView range, bool is_reverse, BytesView next_key);

// Checks the precondition of Engine::write(), one mutation at a time.
class BatchOrderChecker {
 public:
  Status check_next(const MutationView& mutation);

 private:
  BytesView cleared_end_;
  std::optional<BytesView> previous_key_;
};

// For Engine::estimate_file_ratio(). The fixed overhead of a tiny table says nothing about its
// rows.
inline double compute_file_ratio(uint64_t file_bytes, uint64_t row_bytes) {
  constexpr double kMaxFileRatio = 2;
  if (row_bytes == 0) return 1;
  return std::min(static_cast<double>(file_bytes) / static_cast<double>(row_bytes), kMaxFileRatio);
}

// Exact forms of Engine's estimates, at the cost of reading `range`. A read error ends them early.
uint64_t count_bytes_by_scan(Engine& engine, const KeyRange& range);
std::vector<Bytes> find_split_keys_by_scan(Engine& engine, const KeyRange& range,
                                           size_t part_count);

// While compaction keeps up, one compaction writes at most this many times `write_buffer_bytes`
// before it frees its input.
inline constexpr uint64_t kCompactionBatchCount = 8;

// Engine::get_index_cache_bytes() is at most this many times `block_cache_bytes`.
inline constexpr size_t kMaxIndexCacheFactor = 15;

struct EngineOptions {
  std::string directory;  // Relative to the data directory.
  // If false, a directory without a complete engine is data_corrupt.
  bool create_if_missing = false;
  size_t block_cache_bytes = 0;
  // The usual size of a large batch. File and level sizes derive from it.
  size_t write_buffer_bytes = 0;
  // If set, the engine opens without the tables that are missing or do not open, and appends ranges
  // that contain their keys. Reads there may return outdated or deleted rows. Such an engine
  // refuses writes. The pointer is used only during the opening.
  std::vector<KeyRange>* omitted_ranges = nullptr;
  // The bytes of the rows that the caller will load. They count toward the size from which the
  // engine compresses.
  uint64_t pending_load_bytes = 0;
};

// Blocking. The server passes RocksDB; the simulator also has a model. After disk_full the call
// may be repeated.
using EngineOpener =
    std::function<Result<std::shared_ptr<Engine>>(FileSystem&, const EngineOptions&)>;

}  // namespace cirrus
