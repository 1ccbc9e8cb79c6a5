#pragma once

#include "cluster/role.h"
#include "runtime/file_system.h"

namespace cirrus::node {

// The file that SpeedMonitor rewrites to test the disk. Its block holds the commit mark.
inline constexpr const char* kProbeFileName = "speed-probe";

// The highest committed version that a node has seen, kept across restarts. It lets a node without
// a log or a copy prove that restarted logs have old disks. A lost or torn mark only proves less.
class CommitMark {
 public:
  // Returns a zero point unless the probe file has an intact mark of `node`.
  static HistoryPoint read_point(FileSystem& file_system, NodeId node);

  // `stored_point` is the result of read_point() at the start of the process.
  CommitMark(RoleContext context, HistoryPoint stored_point)
      : context_(context), point_(stored_point) {}

  // Advances the mark to the position of the node's metadata follower, and returns the content of
  // a probe file of `byte_count` bytes.
  Bytes encode_block(size_t byte_count);

 private:
  RoleContext context_;
  HistoryPoint point_;
};

}  // namespace cirrus::node
