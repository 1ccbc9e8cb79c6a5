#pragma once

#include <vector>

#include "base/bytes.h"
#include "base/random.h"

namespace cirrus::simulator {

// A byte string whose runs of zeros take no memory, so that preallocated files are cheap.
class SparseBytes {
 public:
  uint64_t size() const { return size_; }
  Bytes read(uint64_t offset, size_t size) const;
  void write(uint64_t offset, BytesView bytes);
  void resize(uint64_t size);

  // Returns a random offset in a page that holds data, or in the file if there is none.
  // Requires: size() > 0.
  uint64_t draw_written_offset(Random& random) const;

 private:
  static constexpr size_t kPageSize = 4 * kKibibyte;

  std::vector<Bytes> pages_;  // The bytes past the end of each string are zeros.
  uint64_t size_ = 0;
};

// What a power loss does to each unsynced sector and directory change.
struct PowerLossModel {
  double survival_probability = 0;
  // The chance that the unsynced bytes of a surviving sector are random.
  double garbage_probability = 0;

  static PowerLossModel draw(Random& random);
};

// One file as the page cache holds it, and the changes that have not reached the medium.
class FileContent {
 public:
  const SparseBytes& get_bytes() const { return bytes_; }

  // Whether one of the writes that the next sync() makes durable contains `bytes`.
  bool has_unsynced(BytesView bytes) const;

  void write(uint64_t offset, BytesView bytes);
  void resize(uint64_t size);
  void sync() { unsynced_changes_.clear(); }
  void lose_power(const PowerLossModel& model, Random& random);

  // Inverts one bit. Requires: offset < get_bytes().size().
  void flip_bit(uint64_t offset, int bit_index);

 private:
  // A write, or a resize to `offset` if `bytes` is empty.
  struct Change {
    uint64_t offset = 0;
    Bytes bytes;

    // What undoes it.
    uint64_t old_size = 0;
    Bytes old_bytes;
  };

  void persist_sectors(const Change& change, const PowerLossModel& model, Random& random);

  SparseBytes bytes_;
  std::vector<Change> unsynced_changes_;
};

}  // namespace cirrus::simulator
