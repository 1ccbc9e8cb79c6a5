#pragma once

// A frame is the group of records that one write and one sync make durable. docs/design/log.md
// describes the layout.

#include <absl/container/btree_map.h>

#include <optional>
#include <vector>

#include "protocol/log_messages.h"
#include "roles/log/log_entries.h"
#include "runtime/file_system.h"

namespace cirrus::log_role {

// Every frame starts at a multiple of this offset.
inline constexpr uint64_t kFrameAlignment = 512;

// The entries of one stream within a frame.
struct ChunkInfo {
  StreamId stream = 0;
  uint32_t byte_count = 0;
  uint64_t checksum = 0;
  CIRRUS_FIELDS((1, stream), (2, byte_count), (3, checksum));
};

// A frame holds the versions in (previous_version, last_version].
struct FrameDirectory {
  Version previous_version = 0;
  Version last_version = 0;
  Version known_committed_version = 0;
  std::vector<ChunkInfo> chunks;
  // In the first frame of a segment: the durable size of its file before that frame, if any.
  uint64_t allocated_bytes = 0;
  CIRRUS_FIELDS((1, previous_version), (2, last_version), (3, known_committed_version), (4, chunks),
                (5, allocated_bytes));
};

struct FrameInfo {
  FrameDirectory directory;
  uint64_t offset = 0;
  uint64_t chunks_offset = 0;
  uint64_t end_offset = 0;  // After the padding.
  bool is_format_1 = false;
};

struct EncodedFrame {
  FrameInfo info;
  Bytes bytes;
};

// Returns the value that binds frames to one segment of one log. A frame left in a reused file,
// or imitated by a client's value, does not match it.
uint64_t make_segment_key(rpc::ServiceId log, uint64_t segment_number);

class FrameBuilder {
 public:
  // Requires: `record` follows the previously added one.
  void add_record(const LogRecord& record);

  void set_allocated_bytes(uint64_t byte_count) { directory_.allocated_bytes = byte_count; }

  size_t get_byte_count() const { return byte_count_; }

  EncodedFrame encode(uint64_t segment_key, uint64_t offset, size_t block_bytes) const;

 private:
  FrameDirectory directory_;  // Without chunks.
  absl::btree_map<StreamId, Bytes> chunks_;
  size_t byte_count_ = 0;
};

// Reads the frames of one segment file through a bounded buffer. It blocks.
class FrameReader {
 public:
  FrameReader(File& file, uint64_t segment_key, size_t readahead_bytes)
      : file_(file), segment_key_(segment_key), readahead_bytes_(readahead_bytes) {}

  // Returns nothing unless an intact header and directory are at `offset`.
  Result<std::optional<FrameInfo>> read_frame_info(uint64_t offset);

  // Returns false only if the bytes at `offset` show that no frame was written there.
  Result<bool> may_have_frame(uint64_t offset);

  // Both fail with data_corrupt for a damaged chunk. read_entries() reads selected chunks only,
  // and converts the entries of disk format 1.
  Status verify_chunks(const FrameInfo& frame);
  Status read_entries(const FrameInfo& frame, const EntryQuery& query,
                      std::vector<LogEntry>& entries);

  // The next read comes from the device.
  void discard_cached_bytes();

 private:
  // The view lasts until the next read, and is short at the end of the file.
  Result<BytesView> read_bytes(uint64_t offset, size_t size);
  Result<BytesView> read_chunk(uint64_t offset, const ChunkInfo& chunk);

  File& file_;
  uint64_t segment_key_;
  size_t readahead_bytes_;
  Bytes buffer_;
  uint64_t buffer_offset_ = 0;
};

}  // namespace cirrus::log_role
