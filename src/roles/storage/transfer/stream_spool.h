#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "cluster/role.h"
#include "cluster/streams/stream_cursor.h"

namespace cirrus::storage {

// Stores a team's committed stream on the local disk while the node copies and verifies a
// checkpoint, and then until the new replica has caught up. So the rebuild ends even if the logs
// are trimmed past the checkpoint.
//
// The file has no name, so it ends with the process. The spool therefore never counts as a copy:
// the member asks the logs for the same versions as without it.
class StreamSpool {
 public:
  StreamSpool(const RoleContext& context, TeamId team, size_t block_bytes);
  ~StreamSpool();

  // Begins to store the versions after the committed `version`. Only the first call has an effect.
  void start(Version version);

  // Whether the logs have trimmed versions that the spool lacks.
  bool is_trimmed() const { return is_trimmed_; }

  // Whether the next batches continue a copy that is at `point`, under the node's current view.
  bool can_continue(const HistoryPoint& point) const;

  // Returns the next stored entries after `position`. Returns nothing once it has returned all, or
  // if its file is unreadable. The reader must then continue from the logs.
  Task<std::optional<StreamBatch>> read_next(Version position);

 private:
  // An encoded StreamBatch in the file.
  struct Block {
    uint64_t offset = 0;
    size_t byte_count = 0;
    uint64_t checksum = 0;
  };

  Task<> store_stream();
  Task<Status> write_block();
  Task<Result<StreamBatch>> read_block(Block block);
  void discard_entries(const Error& reason);
  void close_file();

  RoleContext context_;
  TeamId team_;
  size_t block_bytes_;
  std::optional<Version> begin_version_;
  Version branch_version_ = 0;  // Of the history at start().
  Version known_committed_version_ = 0;
  bool is_trimmed_ = false;

  // Disk jobs open and close the file.
  std::shared_ptr<std::unique_ptr<File>> file_ = std::make_shared<std::unique_ptr<File>>();
  uint64_t file_bytes_ = 0;
  std::deque<Block> blocks_;
  StreamBatch tail_;  // Follows the blocks.
  TaskGroup tasks_;
};

}  // namespace cirrus::storage
