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
// The files have no names, so they end with the process. The spool therefore never counts as a
// copy: the member asks the logs for the same versions as without it.
//
// It takes at most half of the space beyond the disk's reserve and the copy's working space, and
// then ends. It is discarded if other files use up the remainder.
class StreamSpool {
 public:
  StreamSpool(const RoleContext& context, TeamId team, size_t block_bytes);
  ~StreamSpool();

  // Begins to store the versions after the committed `version`. Only the first call has an effect.
  void start(Version version);

  void set_working_bytes(uint64_t byte_count) { working_bytes_ = byte_count; }
  uint64_t get_stored_bytes() const { return stored_bytes_; }

  // Whether the logs have trimmed versions that the spool lacks.
  Task<bool> check_trimmed() const;

  // Whether the next batches continue a copy that is at `point`, under the node's current view.
  bool can_continue(const HistoryPoint& point) const;

  // Returns the next stored entries after `position`. Returns nothing once it has returned all, or
  // if a file is unreadable. The reader must then continue from the logs.
  Task<std::optional<StreamBatch>> read_next(Version position);

 private:
  // Only disk jobs open it, and drop the last reference to it.
  using SharedFile = std::shared_ptr<std::unique_ptr<File>>;

  // An encoded StreamBatch.
  struct Block {
    SharedFile file;
    uint64_t offset = 0;
    size_t byte_count = 0;
    uint64_t checksum = 0;
  };

  Task<> store_stream();
  Task<> store_batches();
  Task<Status> write_block();
  Task<int64_t> measure_spare_bytes();
  Task<Result<StreamBatch>> read_block();
  void discard_entries(std::string_view reason);
  void close_files();

  RoleContext context_;
  TeamId team_;
  size_t block_bytes_;
  uint64_t working_bytes_ = 0;
  std::optional<Version> begin_version_;
  Version end_version_ = 0;
  Version branch_version_ = 0;  // Of the history at start().
  Version known_committed_version_ = 0;
  bool has_ended_ = false;

  SharedFile file_;  // Takes the next block.
  uint64_t file_bytes_ = 0;
  uint64_t stored_bytes_ = 0;  // Of `blocks_`.
  std::deque<Block> blocks_;
  StreamBatch tail_;  // Follows the blocks.
  TaskGroup tasks_;
};

}  // namespace cirrus::storage
