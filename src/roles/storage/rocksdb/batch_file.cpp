#include "roles/storage/rocksdb/batch_file.h"

#include <rocksdb/sst_file_writer.h>

#include "roles/storage/rocksdb/conversions.h"

namespace cirrus::rocksdb_engine {

// All entries of an ingested file share one sequence number, and a range tombstone hides only
// lower ones. So the file's own rows take precedence over its range tombstones.
Result<bool> write_batch_file(const rocksdb::Options& options, const MutationList& batch,
                              const std::string& path) {
  // After a crash, `path` may be a second link to a live table, which opening it would truncate.
  if (options.env->FileExists(path).ok()) {
    CIRRUS_RETURN_IF_ERROR(to_status(options.env->DeleteFile(path)));
  }
  rocksdb::SstFileWriter writer(rocksdb::EnvOptions(options), options, nullptr, false);
  CIRRUS_RETURN_IF_ERROR(to_status(writer.Open(path)));
  bool has_entries = false;
  for (const MutationView& mutation : batch) {
    const rocksdb::Slice key = to_slice(mutation.key);
    rocksdb::Status status;
    if (mutation.type == MutationType::set) {
      status = writer.Put(key, to_slice(mutation.value));
    } else if (mutation.type == MutationType::clear) {
      status = writer.Delete(key);
    } else if (mutation.key < mutation.value) {
      status = writer.DeleteRange(key, to_slice(mutation.value));
    } else {
      continue;
    }
    if (!status.ok()) return to_status(status).get_error();
    has_entries = true;
  }
  if (has_entries) CIRRUS_RETURN_IF_ERROR(to_status(writer.Finish()));
  return has_entries;
}

}  // namespace cirrus::rocksdb_engine
