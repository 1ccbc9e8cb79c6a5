#include "roles/storage/native/layout.h"

#include <algorithm>

namespace cirrus::native_engine {
namespace {

constexpr uint64_t kMinBatchBytes = 32 * kKibibyte;

// Tables grow beyond a quarter of a batch to stay near this count.
constexpr uint64_t kTableCount = 4096;
constexpr uint64_t kSectionsPerTable = 16;
constexpr uint64_t kMinSectionBytes = 2 * kKibibyte;
constexpr uint64_t kMaxSectionBytes = 1 * kMebibyte;

// Blocks grow from the first size to the second, so that their index entries fit a third of the
// memory for indexes, and a get needs one device read.
constexpr uint64_t kMinBlockBytes = 4 * kKibibyte;
constexpr uint64_t kMaxBlockBytes = 32 * kKibibyte;
constexpr uint64_t kIndexBytesPerBlock = 12;

// A smaller database probably stays in the page cache, where decompression would dominate a read.
constexpr uint64_t kMinCompressedBatchCount = 40;
// A database is also compressed above this fraction of the free disk space. Rows that were
// compressed on another node or in another engine therefore cannot inflate until they fill a disk.
constexpr uint64_t kFreeSpaceDivisor = 8;

}  // namespace

Layout::Layout(const EngineOptions& options, uint64_t total_weight, uint64_t free_bytes)
    : batch_bytes(std::max<uint64_t>(options.write_buffer_bytes, kMinBatchBytes)),
      index_memory_bytes(kMaxIndexCacheFactor * options.block_cache_bytes),
      table_bytes(std::clamp(total_weight / kTableCount, batch_bytes / 4, batch_bytes)),
      section_bytes(
          std::clamp(table_bytes / kSectionsPerTable, kMinSectionBytes, kMaxSectionBytes)),
      upper_block_bytes(std::min(kMinBlockBytes, section_bytes / 4)),
      lower_block_bytes(
          std::clamp(3 * kIndexBytesPerBlock * total_weight / (index_memory_bytes + 1),
                     upper_block_bytes, std::min(kMaxBlockBytes, section_bytes / 2))),
      should_compress_base(
          total_weight + options.pending_load_bytes >
          std::min(kMinCompressedBatchCount * batch_bytes, free_bytes / kFreeSpaceDivisor)) {}

}  // namespace cirrus::native_engine
