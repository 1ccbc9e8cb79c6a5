#include "roles/storage/rocksdb/file_verification.h"

#include <rocksdb/sst_file_reader.h>

#include <algorithm>

#include "roles/storage/rocksdb/conversions.h"
#include "roles/storage/rocksdb/database_options.h"
#include "roles/storage/rocksdb/manifest_repair.h"

namespace cirrus::rocksdb_engine {
namespace {

std::vector<rocksdb::LiveFileMetaData> list_tables(rocksdb::DB& database) {
  std::vector<rocksdb::LiveFileMetaData> tables;
  database.GetLiveFilesMetaData(&tables);
  return tables;
}

// A reader of its own has neither a block cache nor the index that the database loaded earlier.
Status verify_table(rocksdb::DB& database, const rocksdb::LiveFileMetaData& table) {
  rocksdb::Options options = make_batch_file_options(*database.GetEnv());
  options.use_direct_reads = true;
  rocksdb::ReadOptions read_options;
  read_options.readahead_size = 1 * kMebibyte;
  rocksdb::SstFileReader reader(options);
  rocksdb::Status status = reader.Open(database.GetName() + table.name);
  if (status.ok()) status = reader.VerifyChecksum(read_options);
  if (status.ok()) return {};
  // A compaction may have replaced the table during the read.
  const bool is_live = std::ranges::count(list_tables(database), table.file_number,
                                          &rocksdb::LiveFileMetaData::file_number) > 0;
  return is_live ? to_status(status) : Status();
}

struct ManifestFile {
  std::string name;
  uint64_t synced_bytes = 0;
};

Result<ManifestFile> find_manifest(rocksdb::DB& database) {
  ManifestFile manifest;
  std::vector<std::string> paths;  // Each is a slash and a name.
  CIRRUS_RETURN_IF_ERROR(to_status(database.GetLiveFiles(paths, &manifest.synced_bytes, false)));
  for (const std::string_view path : paths) {
    if (path.substr(1).starts_with(kManifestPrefix)) manifest.name = path.substr(1);
  }
  return manifest;
}

Result<Bytes> read_from_disk(rocksdb::DB& database, std::string_view name, size_t max_bytes) {
  rocksdb::EnvOptions options;
  options.use_direct_reads = true;
  std::unique_ptr<rocksdb::RandomAccessFile> file;
  CIRRUS_RETURN_IF_ERROR(to_status(database.GetEnv()->NewRandomAccessFile(
      fmt::format("{}/{}", database.GetName(), name), &file, options)));
  Bytes content(max_bytes, '\0');
  rocksdb::Slice filled;
  CIRRUS_RETURN_IF_ERROR(to_status(file->Read(0, max_bytes, &filled, content.data())));
  content.resize(filled.size());
  return content;
}

// While RocksDB switches to a new MANIFEST, CURRENT names it before find_manifest() does.
Status verify_current_file(rocksdb::DB& database) {
  const Result<Bytes> content = read_from_disk(database, "CURRENT", kKibibyte);
  CIRRUS_RETURN_IF_ERROR(content);
  if (!content->starts_with(kManifestPrefix) || !content->ends_with('\n')) {
    return make_error(ErrorCode::data_corrupt, "{}/CURRENT names no MANIFEST", database.GetName());
  }
  return read_from_disk(database, content->substr(0, content->size() - 1), 1).to_status();
}

Status verify_manifest(rocksdb::DB& database, const ManifestFile& manifest) {
  CIRRUS_RETURN_IF_ERROR(verify_current_file(database));
  const Result<Bytes> content = read_from_disk(database, manifest.name, manifest.synced_bytes);
  CIRRUS_RETURN_IF_ERROR(content);
  const size_t valid_bytes = measure_valid_records(*content);
  if (valid_bytes == manifest.synced_bytes) return {};
  return make_error(ErrorCode::data_corrupt, "only {} of the {} bytes of {}/{} are valid records",
                    valid_bytes, manifest.synced_bytes, database.GetName(), manifest.name);
}

}  // namespace

Result<VerifiedFile> verify_file_before(rocksdb::DB& database, uint64_t position) {
  const Result<ManifestFile> manifest = find_manifest(database);
  CIRRUS_RETURN_IF_ERROR(manifest);
  const std::vector<rocksdb::LiveFileMetaData> tables = list_tables(database);
  const rocksdb::LiveFileMetaData* next_table = nullptr;
  uint64_t total_bytes = manifest->synced_bytes;
  for (const rocksdb::LiveFileMetaData& table : tables) {
    total_bytes += table.size;
    if (position != kFirstFilePosition && table.file_number >= position) continue;
    if (next_table == nullptr || table.file_number > next_table->file_number) next_table = &table;
  }
  if (next_table != nullptr) {
    CIRRUS_RETURN_IF_ERROR(verify_table(database, *next_table));
    return VerifiedFile{next_table->file_number, next_table->size, total_bytes};
  }
  if (const Status status = verify_manifest(database, *manifest); !status.is_ok()) {
    const Result<ManifestFile> latest = find_manifest(database);
    if (!latest.is_ok() || latest->name == manifest->name) return status.get_error();
  }
  return VerifiedFile{kFirstFilePosition, manifest->synced_bytes, total_bytes};
}

}  // namespace cirrus::rocksdb_engine
