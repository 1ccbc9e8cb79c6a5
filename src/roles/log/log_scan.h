#pragma once

#include <optional>
#include <vector>

#include "roles/log/log_directory.h"

namespace cirrus::log_role {

// What a restart finds in a log's directory.
struct ScannedLog {
  // The first sequence of consecutive intact frames.
  SegmentIndex index;
  std::vector<uint64_t> unused_segments;
  std::optional<Error> damage;
  // Trims account for the missing versions up to this one. Only a damaged index begins later.
  Version trim_point = 0;
  // The highest last and known committed version in any valid frame directory. They include a torn
  // frame, and the frames after damage. An unreadable segment, or a lost or truncated last one, may
  // hold any version, so it sets last_seen_version to the maximum.
  Version last_seen_version = 0;
  Version seen_committed_version = 0;
  Version start_version = 0;             // 0 without a valid manifest.
  std::optional<Generation> generation;  // Of the manifest.
  bool has_plain_values = false;  // Whether a release before disk format 3 has written the log.
  // The frames up to this version are in unindexed extents, and have not been verified.
  Version unverified_version = 0;
  bool is_sealed = false;
  std::vector<uint64_t> spill_numbers;
};

// Syncs and verifies the log's files. It blocks. A write starts only after the previous one is
// synced, which tells a torn write from damage:
//
//   Finding                                            Conclusion
//   no manifest, and a temporary one or no frame       unfinished recruitment: file_not_found
//   invalid frame, and no frame header after it        torn write: the log ends before it
//   invalid frame, and a frame header after it         damage
//   a frame that does not follow its predecessor       damage
//   no start record, or a missing uncommitted tail     damage
//   a missing version after the recorded trim point    damage
//   an end before the end marker, or a lost marker     damage
//   a last segment that is truncated within its frames damage
//   a read error, or an invalid or lost manifest       damage
//
// Also fails with unsupported_format, or with the error of a sync.
Result<ScannedLog> scan_log(const LogDirectory& directory, size_t extent_bytes);

// Like scan_log(), but it verifies only the segments with the versions that a recovery may have to
// copy, or none if the log has a seal. Of the others it reads the first frame's directory. If any
// of that shows damage, it returns the result of scan_log().
Result<ScannedLog> scan_log_tail(const LogDirectory& directory, size_t extent_bytes);

}  // namespace cirrus::log_role
