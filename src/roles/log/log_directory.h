#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "protocol/cluster_state.h"
#include "roles/log/segment_index.h"

namespace cirrus::log_role {

struct LogId {
  GenerationId generation = 0;
  rpc::ServiceId service = 0;
  CIRRUS_FIELDS((1, generation), (2, service));

  friend auto operator<=>(const LogId&, const LogId&) = default;
};

// Written last at recruitment.
struct LogManifest {
  LogId id;
  Version begin_version = 0;
  Version start_version = 0;
  // False if the log's creator freed segments without a trim marker, as releases up to 0.2.0 do.
  bool has_trim_marker = false;
  bool has_end_marker = false;  // Releases up to 0.2.0 write none.
  // A recovery needs it after the register has retired the generation. Since disk format 3.
  std::optional<Generation> generation;
  CIRRUS_FIELDS((1, id), (2, begin_version), (3, start_version), (4, has_trim_marker),
                (5, has_end_marker), (6, generation));
};

// Written once a later generation is published. A restart then scans no segment of the log.
struct LogSeal {
  uint64_t last_segment_number = 0;
  Version last_version = 0;
  Version known_committed_version = 0;
  // See ScannedLog.
  Version last_seen_version = 0;
  Version seen_committed_version = 0;
  uint64_t end_offset = 0;  // Of the last frame.
  CIRRUS_FIELDS((1, last_segment_number), (2, last_version), (3, known_committed_version),
                (4, last_seen_version), (5, seen_committed_version), (6, end_offset));
};

// The intact frames at the beginning of an extent, and the error that has ended them, if any.
struct FrameSequence {
  std::vector<FrameInfo> frames;
  Status status;
};

// The files of one log. Every operation blocks; Disk jobs hold copies of this handle.
class LogDirectory {
 public:
  LogDirectory(FileSystem& file_system, LogId id);

  // Creates the parent directory of all logs if it is absent, finishes interrupted removals, and
  // lists the logs.
  static Result<std::vector<LogId>> list_logs(FileSystem& file_system);

  const LogId& get_id() const { return id_; }
  const std::string& get_path() const { return path_; }
  uint64_t get_segment_key(uint64_t number) const {
    return make_segment_key(id_.service, is_spill_ ? ~number : number);
  }
  // Returns a handle whose segments are the log's spill files.
  LogDirectory select_spill_files() const;
  bool has_free_space(uint64_t byte_count) const;

  // Marks the new directory as unfinished until write_manifest(). That and both markers, which
  // start at `trim_point`, are durable once the first segment is.
  Status create(Version trim_point = 0) const;

  // The following changes are durable on return.
  Status remove() const;
  // Permits the removal of versions up to `version`. It is the name of an empty file, the trim
  // marker, so that a full disk does not prevent the trim that frees space.
  Status write_trim_point(Version version) const;
  // Records in the name of another empty file, the end marker, that the frames through `version`
  // are durable. No other file would show the loss of the last segment.
  Status write_reached_version(Version version) const;
  Status write_manifest(const LogManifest& manifest) const;
  Status write_seal(const LogSeal& seal) const;
  Result<std::shared_ptr<File>> create_segment(uint64_t number) const;
  Status remove_segment(uint64_t number) const;
  Status rename_segment(uint64_t old_number, uint64_t new_number) const;

  Result<LogManifest> read_manifest() const;
  Result<LogSeal> read_seal() const;
  // Whether the log has kPlainValuesFileName.
  Result<bool> has_plain_values() const;
  // Requires: the manifest is absent. Returns false if it has been lost.
  Result<bool> is_recruitment_unfinished() const;
  // Both return nothing if the log lacks the marker.
  Result<std::optional<Version>> read_trim_point() const;
  Result<std::optional<Version>> read_reached_version() const;
  Result<std::vector<uint64_t>> list_segments() const;
  Result<std::unique_ptr<File>> open_segment(uint64_t number) const;

  // Executes `plan`, stopping after the extent at which the entries reach `max_bytes`.
  Result<EntryPage> read_entries(const ReadPlan& plan, const EntryQuery& query,
                                 size_t max_bytes) const;

  // Reads the frames of `extent` until they span `max_bytes`. A frame counts as invalid only if a
  // second read from the device agrees.
  FrameSequence read_frames(const Extent& extent, size_t max_bytes,
                            bool should_verify_chunks) const;

 private:
  // Returns the numbers that follow `prefix` in file names, in ascending order.
  Result<std::vector<uint64_t>> list_numbers(std::string_view prefix) const;
  std::string_view get_segment_prefix() const;
  std::string get_segment_path(uint64_t number) const;
  std::string get_marker_path(std::string_view prefix, Version version) const;
  Status advance_marker(std::string_view prefix, Version version) const;
  Result<std::optional<Version>> read_marker(std::string_view prefix) const;
  // write_manifest() renames this file, which ends the recruitment atomically.
  std::string get_temporary_manifest_path() const { return get_manifest_path() + ".tmp"; }
  std::string get_manifest_path() const { return path_ + "/manifest"; }
  std::string get_seal_path() const { return path_ + "/seal"; }
  Error make_segment_error(uint64_t number, const Error& error) const;

  FileSystem* file_system_;
  LogId id_;
  std::string path_;
  bool is_spill_ = false;
};

}  // namespace cirrus::log_role
