#include "roles/storage/rocksdb/ingestion_environment.h"

#include <rocksdb/file_system.h>

#include <filesystem>
#include <map>
#include <utility>

#include "roles/storage/rocksdb/conversions.h"
#include "roles/storage/rocksdb/reader/table.h"

namespace cirrus::rocksdb_engine {
namespace {

// The results of successful reads, by offset and size.
using ReadCache = std::map<std::pair<uint64_t, size_t>, Bytes>;

class CachingInput final : public rocksdb::FSRandomAccessFileOwnerWrapper {
 public:
  CachingInput(std::unique_ptr<rocksdb::FSRandomAccessFile> file, ReadCache& cache)
      : FSRandomAccessFileOwnerWrapper(std::move(file)), cache_(cache) {}

  rocksdb::IOStatus Read(uint64_t offset, size_t size, const rocksdb::IOOptions& options,
                         rocksdb::Slice* result, char* buffer,
                         rocksdb::IODebugContext* context) const override {
    if (const auto cached = cache_.find({offset, size}); cached != cache_.end()) {
      *result = {buffer, cached->second.copy(buffer, size)};
      return {};
    }
    rocksdb::IOStatus status = target()->Read(offset, size, options, result, buffer, context);
    if (status.ok()) cache_[{offset, size}] = to_view(*result);
    return status;
  }

 private:
  ReadCache& cache_;
};

class MemoryInput final : public rocksdb::FSSequentialFile {
 public:
  explicit MemoryInput(Bytes content) : content_(std::move(content)) {}

  rocksdb::IOStatus Read(size_t size, const rocksdb::IOOptions& /*options*/, rocksdb::Slice* result,
                         char* buffer, rocksdb::IODebugContext* /*context*/) override {
    *result = {buffer, content_.copy(buffer, size, offset_)};
    return Skip(result->size());
  }

  rocksdb::IOStatus Skip(uint64_t size) override {
    offset_ += std::min<uint64_t>(size, content_.size() - offset_);
    return {};
  }

 private:
  Bytes content_;
  size_t offset_ = 0;
};

}  // namespace

// Only ingest_table() reads a staged table, so one cache suffices and needs no lock.
class IngestionEnvironment::CachingFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  CachingFileSystem(const std::shared_ptr<rocksdb::FileSystem>& target,
                    std::map<std::string, Bytes> manifests_by_name)
      : FileSystemWrapper(target), manifests_by_name_(std::move(manifests_by_name)) {}

  const char* Name() const override { return "CachingFileSystem"; }

  rocksdb::IOStatus NewRandomAccessFile(const std::string& path,
                                        const rocksdb::FileOptions& options,
                                        std::unique_ptr<rocksdb::FSRandomAccessFile>* result,
                                        rocksdb::IODebugContext* context) override {
    rocksdb::IOStatus status = target()->NewRandomAccessFile(path, options, result, context);
    if (status.ok() && path.ends_with(kBatchFileExtension)) {
      *result = std::make_unique<CachingInput>(std::move(*result), cache_);
    }
    return status;
  }

  // Only the opening reads a MANIFEST that existed before it, so only that changes the map.
  rocksdb::IOStatus NewSequentialFile(const std::string& path, const rocksdb::FileOptions& options,
                                      std::unique_ptr<rocksdb::FSSequentialFile>* result,
                                      rocksdb::IODebugContext* context) override {
    auto manifest = manifests_by_name_.extract(std::filesystem::path(path).filename());
    if (manifest.empty()) return target()->NewSequentialFile(path, options, result, context);
    *result = std::make_unique<MemoryInput>(std::move(manifest.mapped()));
    return {};
  }

  void clear_cache() { cache_.clear(); }

 private:
  ReadCache cache_;
  std::map<std::string, Bytes> manifests_by_name_;
};

IngestionEnvironment::IngestionEnvironment(std::shared_ptr<rocksdb::Env> base_environment,
                                           std::map<std::string, Bytes> manifests_by_name)
    : EnvWrapper(base_environment.get()),
      base_environment_(std::move(base_environment)),
      caching_file_system_(std::make_shared<CachingFileSystem>(base_environment_->GetFileSystem(),
                                                               std::move(manifests_by_name))) {
  file_system_ = caching_file_system_;
  system_clock_ = base_environment_->GetSystemClock();
}

Status IngestionEnvironment::ingest_table(rocksdb::DB& database, const std::string& path) {
  rocksdb::IngestExternalFileOptions options;
  options.move_files = true;
  options.write_global_seqno = false;
  Status status = load_boundary_blocks(path);
  if (status.is_ok()) status = to_status(database.IngestExternalFile({path}, options));
  caching_file_system_->clear_cache();
  return status;
}

Status IngestionEnvironment::load_boundary_blocks(const std::string& path) {
  rocksdb::SstFileMetaData metadata;
  metadata.name = path;
  metadata.largestkey = kEngineKeyEnd;
  CIRRUS_RETURN_IF_ERROR(to_status(GetFileSize(path, &metadata.size)));
  const BlockFile::Context context{*caching_file_system_, rocksdb::NewLRUCache(0, 0)};
  Table table(context, metadata);
  CIRRUS_RETURN_IF_ERROR(table.open());
  return table.verify_boundary_blocks();
}

}  // namespace cirrus::rocksdb_engine
