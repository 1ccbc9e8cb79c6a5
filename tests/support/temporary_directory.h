#pragma once

#include <cstdlib>
#include <filesystem>
#include <string>

#include "base/assert.h"

namespace cirrus {

// A directory on the real file system that is removed with this object.
class TemporaryDirectory {
 public:
  TemporaryDirectory() : path_(std::filesystem::temp_directory_path() / "cirruskv-test-XXXXXX") {
    const char* created = mkdtemp(path_.data());
    CIRRUS_ASSERT(created != nullptr);
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  const std::string& get_path() const { return path_; }

 private:
  std::string path_;
};

}  // namespace cirrus
