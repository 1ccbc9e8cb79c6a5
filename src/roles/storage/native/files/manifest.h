#pragma once

#include "roles/storage/native/files/environment.h"
#include "roles/storage/native/format/records.h"

namespace cirrus::native_engine {

// Whether `directory` has a manifest file of this engine, intact or not. It blocks.
Result<bool> has_manifest(FileSystem& file_system, const std::string& directory);

// The two files that each hold the whole manifest. They are overwritten in place, one after the
// other, so a crash leaves one intact, and damage to one of them after a write loses nothing.
// Invariant: while one copy is being written, the other is durable and has the latest completed
// state or a later one. All members block, and calls must not overlap.
class ManifestFiles {
 public:
  ManifestFiles(Environment& environment, std::string directory)
      : environment_(environment), directory_(std::move(directory)) {}

  // Returns the newest intact copy, which is durable. Fails with data_corrupt if there is none.
  Result<ManifestRecord> load_manifest();

  // After disk_full, and no other error, the files still have the previous manifest.
  Status store_manifest(const ManifestRecord& manifest);

  // Reads the copies from the device. Fails with data_corrupt if neither has the current manifest.
  Status verify_copies();

  // Rewrites the copy that load_manifest() or verify_copies() has found stale or damaged, if any.
  Status repair_copy();

  uint64_t get_byte_count() const { return encoded_.size(); }

 private:
  std::string get_path(size_t copy) const;
  Result<Bytes> read_copy(size_t copy);
  Result<std::unique_ptr<File>> allocate_copy(size_t copy, size_t byte_count);
  Status write_copy(File& file, BytesView encoded);

  Environment& environment_;
  std::string directory_;
  Bytes encoded_;
  size_t first_written_copy_ = 0;  // The other copy has `encoded_`.
  bool needs_repair_ = false;
  bool needs_directory_sync_ = true;
};

}  // namespace cirrus::native_engine
