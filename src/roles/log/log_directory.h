#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "roles/log/segment_index.h"

namespace cirrus::log_role {

struct LogId {
  GenerationId generation = 0;
  rpc::ServiceId service = 0;
  CIRRUS_FIELDS((1, generation), (2, service));

  friend auto operator<=>(const LogId&, const LogId&) = default;
};

// Written last at recruitment: a directory without it is not a log.
struct LogManifest {
  LogId id;
  Version begin_version = 0;
  Version start_version = 0;
  CIRRUS_FIELDS((1, id), (2, begin_version), (3, start_version));
};

// The files of one log. Every operation blocks; Disk jobs hold copies of this handle.
class LogDirectory {
 public:
  LogDirectory(FileSystem& file_system, LogId id);

  // Creates the parent directory of all logs if it is absent, and lists the logs in it.
  static Result<std::vector<LogId>> list_logs(FileSystem& file_system);

  const LogId& get_id() const { return id_; }
  const std::string& get_path() const { return path_; }
  uint64_t get_segment_key(uint64_t number) const { return make_segment_key(id_.service, number); }
  bool has_free_space(uint64_t byte_count) const;

  // The following changes are durable on return.
  Status create() const;
  Status remove() const;
  Status write_manifest(const LogManifest& manifest) const;
  Result<std::shared_ptr<File>> create_segment(uint64_t number) const;
  Status remove_segment(uint64_t number) const;
  Status rename_segment(uint64_t old_number, uint64_t new_number) const;

  Result<LogManifest> read_manifest() const;
  Result<std::vector<uint64_t>> list_segments() const;
  Result<std::unique_ptr<File>> open_segment(uint64_t number) const;

  // Executes `plan`, stopping after the extent at which the entries reach `max_bytes`.
  Result<EntryPage> read_entries(const ReadPlan& plan, const EntryQuery& query,
                                 size_t max_bytes) const;

 private:
  std::string get_segment_path(uint64_t number) const;
  std::string get_manifest_path() const { return path_ + "/manifest"; }

  FileSystem* file_system_;
  LogId id_;
  std::string path_;
};

}  // namespace cirrus::log_role
