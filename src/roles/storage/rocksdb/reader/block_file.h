#pragma once

#include <rocksdb/cache.h>
#include <rocksdb/file_system.h>

#include <memory>
#include <string>

#include "roles/storage/persistence/engine.h"
#include "roles/storage/rocksdb/reader/block_cursor.h"

namespace cirrus::rocksdb_engine {

// The end of a table: the checksum type, the handles of the metaindex and the index, padding, the
// format version and a magic number.
inline constexpr uint64_t kFooterBytes = 53;

// Takes a block with its trailer.
bool has_valid_checksum(BytesView block);
// Takes the XXH3 hash of an uncompressed block.
Bytes make_block_trailer(uint64_t hash);

// Keeps a block in the cache.
class CachedBlock {
 public:
  CachedBlock() = default;
  CachedBlock(rocksdb::Cache& cache, rocksdb::Cache::Handle* handle)
      : handle_(handle, Releaser{&cache, false}),
        bytes_(*static_cast<Bytes*>(cache.Value(handle))) {}

  BytesView get_bytes() const { return bytes_; }

  // The block then leaves the cache with its last user, so a long scan displaces no other block.
  void discard_after_use() { handle_.get_deleter().should_discard = true; }

 private:
  struct Releaser {
    rocksdb::Cache* cache;
    bool should_discard;
    void operator()(rocksdb::Cache::Handle* handle) const {
      cache->Release(handle, should_discard);
    }
  };

  std::unique_ptr<rocksdb::Cache::Handle, Releaser> handle_;
  BytesView bytes_;
};

// Reads, verifies and decompresses the blocks of one table file. Thread-safe.
class BlockFile {
 public:
  // What all tables of a database share. It must outlive them.
  struct Context {
    rocksdb::FileSystem& file_system;
    std::shared_ptr<rocksdb::Cache> cache;
    // Whether a file read with an I/O timeout never waits, so that memory_only reads may use it.
    bool has_nonblocking_reads = false;
  };

  struct Footer {
    BlockHandle metaindex;
    BlockHandle index;
  };

  BlockFile(const Context& context, std::string path, uint64_t byte_count)
      : context_(context), path_(std::move(path)), byte_count_(byte_count) {}

  // It must succeed before any other call.
  Result<Footer> open();

  // Verifies nothing. Requires: size >= kBlockTrailerBytes.
  Result<Bytes> read_bytes(uint64_t offset, uint64_t size, ReadMode mode) const;
  Result<Bytes> read_block(BlockHandle handle, ReadMode mode) const;
  Result<CachedBlock> read_cached_block(BlockHandle handle, ReadMode mode,
                                        rocksdb::Cache::Priority priority) const;

  uint64_t get_byte_count() const { return byte_count_; }

  // Announces reads of `handle` and of `byte_count` more bytes in the direction of a scan.
  void read_ahead(BlockHandle handle, uint64_t byte_count, bool is_reverse, ReadMode mode) const;

  Error make_damage_error(std::string_view defect) const;

 private:
  Result<Bytes> decompress_block(BytesView block) const;

  const Context& context_;
  std::string path_;
  uint64_t byte_count_;
  uint64_t cache_id_ = context_.cache->NewId();
  std::unique_ptr<rocksdb::FSRandomAccessFile> file_;
};

}  // namespace cirrus::rocksdb_engine
