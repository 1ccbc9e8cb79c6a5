#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "runtime/direct_read.h"

namespace cirrus {

namespace native_engine {
class Table;
}

// What an attempt has learned without the missed blocks, so that the next one need not search
// again. The native engine defines the meaning of the members.
struct SearchProgress {
  // Where one run has the entries of a key.
  struct KeyLocation {
    const native_engine::Table* table = nullptr;  // Null if the run has no row with the key.
    uint64_t block_begin = 0;
    uint64_t block_end = 0;
    bool is_cleared = false;
  };

  uint64_t state_id = 0;
  uint64_t read_hash = 0;
  bool has_filtered_runs = false;
  uint64_t skipped_run_mask = 0;  // The runs that have nothing for the read.

  // Of a get: the run whose block it has missed.
  std::optional<size_t> missed_run_index;
  KeyLocation missed_location;

  // Of a scan: the cursors that have no visible entry before `key`.
  uint64_t skipped_cursor_mask = 0;
  Bytes key;
};

// The file blocks for whose lack the memory_only attempts at one engine read have failed. The
// caller reads them asynchronously, and the next attempt finds them here. RocksDB's file
// interface carries no context, so the files reach this object through get_current().
class MissedBlocks {
 public:
  // For the caller of the engine.

  auto run_attempt(auto attempt) {
    current_ = this;
    auto result = attempt();
    current_ = nullptr;
    return result;
  }

  // False if the engine read has succeeded, or needs a disk thread.
  bool has_requests() const { return !requests_.empty() && requested_bytes_ <= kMaxRequestedBytes; }
  std::vector<DirectRead> take_requests() { return std::exchange(requests_, {}); }

  // Returns false if one of `reads` has failed.
  bool add_results(std::vector<DirectRead> reads);

  // For the engine's files.

  // Null outside run_attempt().
  static MissedBlocks* get_current() { return current_; }

  std::optional<BytesView> find_bytes(const std::shared_ptr<const FileDescriptor>& file,
                                      uint64_t offset, size_t size) const;

  // Replaces the previous request if it includes that one.
  void add_request(DirectRead request);

  SearchProgress& get_search_progress() { return search_progress_; }

 private:
  // Bounds the memory of an engine read, and its count of attempts.
  static constexpr size_t kMaxRequestedBytes = 160 * kKibibyte;

  static constinit inline thread_local MissedBlocks* current_ = nullptr;

  std::vector<DirectRead> requests_;
  std::vector<DirectRead> results_;
  size_t requested_bytes_ = 0;
  SearchProgress search_progress_;
};

}  // namespace cirrus
