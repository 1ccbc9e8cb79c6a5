#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "roles/log/log_directory.h"
#include "roles/log/log_options.h"
#include "runtime/runtime.h"
#include "runtime/task_group.h"
#include "runtime/wait.h"

namespace cirrus::log_role {

// The entries of a few streams whose readers are absent, copied from segments that the log has then
// trimmed. Each spill file has all entries of a fixed set of streams in one range of versions.
//
// A frame counts only below the log's trim point and the start of every later file. The log trims
// after the sync, and begins a file no later than its first unsynced frame, so no read reaches one.
//
// At most one call of append() or trim() may run at a time.
class StreamSpill {
 public:
  // `file_numbers` are those that a restart has found. It indexes them in the background.
  StreamSpill(Runtime& runtime, const LogOptions& options, const LogDirectory& directory,
              std::vector<uint64_t> file_numbers = {});

  bool is_empty() const { return files_.empty() && !is_loading_; }
  uint64_t get_byte_count() const;

  // Returns the streams of all files, unsorted and with repetitions.
  Task<std::vector<StreamId>> list_streams();

  // Returns the version after which append() would continue the last file, or 0.
  Version get_append_version(const std::vector<StreamId>& streams) const;

  // Makes `page` durable. It has all entries of the sorted `streams` after `previous_version`.
  Task<Status> append(std::vector<StreamId> streams, Version previous_version, EntryPage page);

  // Deletes the files that have no version above `version`.
  Task<Status> trim(Version version);

  // Returns nothing unless a file has the version after query.position for the query's one stream.
  // Requires: query.end_version is at most the log's trim point.
  Task<std::optional<Result<EntryPage>>> read(EntryQuery query);

 private:
  struct SpillFile {
    uint64_t number = 0;
    std::vector<StreamId> streams;  // Sorted.
    SegmentIndex index;
    // A file that a restart has found may end with a torn frame, so it takes no further one.
    bool is_appendable = false;
    // A restart has found no valid frame at the end of `index`, although the file continues.
    bool has_invalid_suffix = false;
  };

  static Result<SpillFile> index_file(const LogDirectory& directory, uint64_t number,
                                      size_t extent_bytes);
  Task<> load_files(std::vector<uint64_t> numbers);
  Task<> wait_until_loaded();

  Runtime& runtime_;
  const LogOptions& options_;
  LogDirectory directory_;
  std::deque<SpillFile> files_;  // By number.
  uint64_t next_number_;
  bool is_loading_;
  Condition loaded_;
  TaskGroup tasks_;
};

}  // namespace cirrus::log_role
