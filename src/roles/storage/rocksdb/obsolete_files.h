#pragma once

#include <absl/functional/function_ref.h>
#include <rocksdb/env.h>

#include <memory>
#include <mutex>
#include <set>
#include <string>

#include "base/error.h"

namespace cirrus::rocksdb_engine {

// The tables that RocksDB has asked to delete. Thread-safe.
//
// RocksDB deletes every table that its MANIFEST in memory does not name, which is wrong in two
// states. After opening, the MANIFEST may have lost synced records to damage. After a failed write,
// the MANIFEST on disk may name more tables. So files are deleted only between these states.
class ObsoleteFiles {
 public:
  ObsoleteFiles(std::shared_ptr<rocksdb::Env> environment, std::string database_path);

  // The environment for the database, in which deleting a table calls add_file() instead.
  rocksdb::Env& get_environment() { return *deferring_environment_; }

  void add_file(std::string path);

  // Call it once the state that the database was opened with is known to lack nothing.
  void allow_deletion();
  // Call it when a write fails. It overrides allow_deletion() until the database is reopened.
  void forbid_deletion();

  // Blocking. Returns false if no file may be deleted now. `is_in_use` takes a slash and a name.
  Result<bool> delete_next_file(absl::FunctionRef<bool(const std::string&)> is_in_use);

 private:
  std::shared_ptr<rocksdb::Env> environment_;
  std::unique_ptr<rocksdb::Env> deferring_environment_;

  std::mutex mutex_;
  std::set<std::string> paths_;
  bool is_allowed_ = false;
  bool is_forbidden_ = false;
};

}  // namespace cirrus::rocksdb_engine
