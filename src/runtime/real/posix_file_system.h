#pragma once

#include <string>

#include "runtime/file_system.h"
#include "runtime/io_call_timer.h"
#include "runtime/real/file_descriptor.h"

namespace cirrus {

class PosixFileSystem final : public FileSystem {
 public:
  explicit PosixFileSystem(std::string root_path)
      : root_path_(std::move(root_path)), access_path_(root_path_) {}

  // Creates the root directory if needed, and holds an exclusive lock on it until destruction.
  // All later calls use the locked directory, whatever its path comes to name. It is a data
  // directory, which holds secrets, so new files get mode 0600 instead of 0644.
  Status create_and_lock_root();

  Result<std::unique_ptr<File>> open_file(const std::string& path, OpenMode mode) override;
  Status create_directory(const std::string& path) override;
  Status sync_directory(const std::string& path) override;
  Result<std::vector<std::string>> list_directory(const std::string& path) override;
  Status rename(const std::string& old_path, const std::string& new_path) override;
  Status remove_recursively(const std::string& path) override;
  Result<DiskSpace> get_space() override;
  const std::string& get_root_path() const override { return root_path_; }
  Status check_root_path() override;
  const std::string& get_access_path() const override { return access_path_; }
  IoCallTimer* get_library_call_timer() override { return &library_call_timer_; }

 private:
  std::string get_full_path(const std::string& path) const { return access_path_ + "/" + path; }
  std::string get_display_path(const std::string& path) const { return root_path_ + "/" + path; }

  std::string root_path_;
  std::string access_path_;
  IoCallTimer library_call_timer_;
  FileDescriptor root_lock_;
};

Result<std::unique_ptr<File>> open_posix_file_for_reading(const std::string& path);

}  // namespace cirrus
