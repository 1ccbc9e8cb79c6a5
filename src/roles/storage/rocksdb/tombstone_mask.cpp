#include "roles/storage/rocksdb/tombstone_mask.h"

#include <rocksdb/file_system.h>

#include <algorithm>
#include <cstring>

#include "base/checksum.h"
#include "roles/storage/rocksdb/conversions.h"
#include "roles/storage/rocksdb/reader/table.h"

namespace cirrus::rocksdb_engine {
namespace {

std::string_view get_table_name(std::string_view path) { return path.substr(path.rfind('/')); }

// Reads `patch` in place of the file's bytes from `patch_offset`.
class PatchedInput final : public rocksdb::FSRandomAccessFileOwnerWrapper {
 public:
  PatchedInput(std::unique_ptr<rocksdb::FSRandomAccessFile> file, uint64_t patch_offset,
               Bytes patch)
      : FSRandomAccessFileOwnerWrapper(std::move(file)),
        patch_offset_(patch_offset),
        patch_(std::move(patch)) {}

  rocksdb::IOStatus Read(uint64_t offset, size_t size, const rocksdb::IOOptions& options,
                         rocksdb::Slice* result, char* buffer,
                         rocksdb::IODebugContext* context) const override {
    rocksdb::IOStatus status = target()->Read(offset, size, options, result, buffer, context);
    const uint64_t begin = std::max(offset, patch_offset_);
    const uint64_t end = std::min(offset + result->size(), patch_offset_ + patch_.size());
    if (!status.ok() || begin >= end) return status;
    std::memmove(buffer, result->data(), result->size());
    patch_.copy(buffer + (begin - offset), end - begin, begin - patch_offset_);
    *result = {buffer, result->size()};
    return status;
  }

 private:
  uint64_t patch_offset_;
  Bytes patch_;
};

}  // namespace

class TombstoneMask::MaskingFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  explicit MaskingFileSystem(TombstoneMask& mask)
      : FileSystemWrapper(mask.base_environment_->GetFileSystem()), mask_(mask) {}

  const char* Name() const override { return "MaskingFileSystem"; }

  rocksdb::IOStatus NewRandomAccessFile(const std::string& path,
                                        const rocksdb::FileOptions& options,
                                        std::unique_ptr<rocksdb::FSRandomAccessFile>* result,
                                        rocksdb::IODebugContext* context) override {
    rocksdb::IOStatus status = target()->NewRandomAccessFile(path, options, result, context);
    if (!status.ok() || !path.ends_with(kTableFileExtension)) return status;
    if (const std::shared_ptr<const MaskedTable> table = mask_.select_table(path)) {
      *result = std::make_unique<PatchedInput>(std::move(*result), table->metaindex_offset,
                                               table->metaindex);
    }
    return status;
  }

 private:
  TombstoneMask& mask_;
};

TombstoneMask::TombstoneMask(std::shared_ptr<rocksdb::Env> base_environment,
                             uint64_t max_memory_bytes)
    : EnvWrapper(base_environment.get()),
      base_environment_(std::move(base_environment)),
      remaining_memory_bytes_(max_memory_bytes) {
  file_system_ = std::make_shared<MaskingFileSystem>(*this);
  system_clock_ = base_environment_->GetSystemClock();
}

void TombstoneMask::freeze_selection() {
  const std::scoped_lock lock(mutex_);
  is_frozen_ = true;
  std::erase_if(tables_by_name_, [](const auto& entry) { return entry.second == nullptr; });
}

std::optional<BlockHandle> TombstoneMask::find_masked_block(std::string_view path) const {
  const std::scoped_lock lock(mutex_);
  const auto position = tables_by_name_.find(get_table_name(path));
  if (position == tables_by_name_.end() || position->second == nullptr) return std::nullopt;
  return position->second->tombstones;
}

bool TombstoneMask::has_masked_tables() const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(tables_by_name_,
                             [](const auto& entry) { return entry.second != nullptr; });
}

// The first decision about a table is final, so that all its readers see the same content.
std::shared_ptr<const TombstoneMask::MaskedTable> TombstoneMask::select_table(
    const std::string& path) {
  const std::string_view name = get_table_name(path);
  std::unique_lock lock(mutex_);
  const auto known = tables_by_name_.find(name);
  if (known != tables_by_name_.end()) return known->second;
  if (is_frozen_) return nullptr;
  lock.unlock();
  std::shared_ptr<const MaskedTable> table = inspect_table(path);
  lock.lock();
  if (table != nullptr && table->memory_bytes <= remaining_memory_bytes_) {
    remaining_memory_bytes_ -= table->memory_bytes;
    table = nullptr;
  }
  return tables_by_name_.emplace(name, std::move(table)).first->second;
}

// After an error the table stays unmasked, and its reader reports any damage.
std::shared_ptr<const TombstoneMask::MaskedTable> TombstoneMask::inspect_table(
    const std::string& path) const {
  uint64_t file_bytes = 0;
  if (!base_environment_->GetFileSize(path, &file_bytes).ok()) return nullptr;
  const BlockFile::Context context{*base_environment_->GetFileSystem(), rocksdb::NewLRUCache(0, 0)};
  BlockFile file(context, path, file_bytes);
  const Result<BlockFile::Footer> footer = file.open();
  if (!footer.is_ok()) return nullptr;
  Result<Bytes> metaindex = file.read_block(footer->metaindex, ReadMode::blocking);
  if (!metaindex.is_ok()) return nullptr;

  // The metaindex block is uncompressed, and stores each key whole and its handle right after it.
  const size_t key_offset = metaindex->find(kRangeTombstoneBlockName);
  if (key_offset == Bytes::npos) return nullptr;
  const size_t handle_offset = key_offset + kRangeTombstoneBlockName.size();
  Reader reader(BytesView(*metaindex).substr(handle_offset));
  const BlockHandle tombstones = BlockHandle::decode(reader);
  // Each entry is a restart point, and a block ends with the count of those.
  const Result<Bytes> tail = file.read_bytes(tombstones.offset + tombstones.size - sizeof(uint32_t),
                                             kBlockTrailerBytes, ReadMode::blocking);
  if (!tail.is_ok()) return nullptr;

  // The key is the last one, so the block stays sorted. RocksDB ignores unknown keys.
  ++(*metaindex)[handle_offset - 1];
  *metaindex += make_block_trailer(compute_checksum(*metaindex));
  return std::make_shared<MaskedTable>(
      tombstones, footer->metaindex.offset, *std::move(metaindex),
      get_tombstone_memory_bytes(Reader(*tail).read_fixed<uint32_t>(), tombstones.size));
}

}  // namespace cirrus::rocksdb_engine
