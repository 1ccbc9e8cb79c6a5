#include "roles/log/frame.h"

#include <algorithm>

#include "base/checksum.h"
#include "protocol/disk_format_1.h"

template <>
inline constexpr uint32_t cirrus::kFormat1FieldCount<cirrus::log_role::ChunkInfo> = 3;
template <>
inline constexpr uint32_t cirrus::kFormat1FieldCount<cirrus::log_role::FrameDirectory> = 4;

namespace cirrus::log_role {
namespace {

constexpr uint32_t kMaxDirectoryBytes = 16 * kMebibyte;

struct FrameHeader {
  uint64_t tag = 0;       // Identifies the log, the segment and the offset.
  uint64_t checksum = 0;  // Of the directory and the other fields.
  uint32_t directory_bytes = 0;
  uint32_t frame_bytes = 0;
};

uint64_t make_frame_tag(uint64_t segment_key, uint64_t offset) {
  return Random(segment_key ^ offset).draw_bits() | 1;
}

// The checksum's seed tells the two disk formats apart, provided that frame_bytes is aligned.
uint64_t compute_header_checksum(const FrameHeader& header, BytesView directory,
                                 bool is_format_1 = false) {
  return compute_checksum(directory, header.tag + header.frame_bytes + (is_format_1 ? 0 : 1));
}

}  // namespace

uint64_t make_segment_key(rpc::ServiceId log, uint64_t segment_number) {
  return compute_checksum(encode_big_endian(segment_number), log);
}

void FrameBuilder::add_record(const LogRecord& record) {
  if (byte_count_ == 0) {
    directory_.previous_version = record.previous_version;
    byte_count_ = sizeof(FrameHeader) + sizeof(FrameDirectory);
  }
  directory_.last_version = record.version;
  directory_.known_committed_version = record.known_committed_version;
  for (const StreamPayload& part : record.payloads) {
    Bytes& chunk = chunks_[part.stream];
    const size_t old_size = chunk.size();
    Writer writer(chunk);
    writer.write_fixed(record.version);
    writer.write_bytes(part.payload);
    byte_count_ += chunk.size() - old_size + (old_size == 0 ? sizeof(ChunkInfo) : 0);
  }
}

EncodedFrame FrameBuilder::encode(uint64_t segment_key, uint64_t offset, size_t block_bytes) const {
  EncodedFrame frame{.info = {.directory = directory_, .offset = offset}};
  size_t chunk_bytes = 0;
  frame.info.directory.chunks.reserve(chunks_.size());
  for (const auto& [stream, chunk] : chunks_) {
    frame.info.directory.chunks.push_back(
        {stream, static_cast<uint32_t>(chunk.size()), compute_checksum(chunk)});
    chunk_bytes += chunk.size();
  }
  const Bytes directory = serialize(frame.info.directory);
  const size_t content_bytes = sizeof(FrameHeader) + directory.size() + chunk_bytes;
  const size_t frame_bytes = (content_bytes + block_bytes - 1) / block_bytes * block_bytes;

  FrameHeader header{.tag = make_frame_tag(segment_key, offset),
                     .directory_bytes = static_cast<uint32_t>(directory.size()),
                     .frame_bytes = static_cast<uint32_t>(frame_bytes)};
  header.checksum = compute_header_checksum(header, directory);
  frame.bytes.reserve(frame_bytes);
  Writer(frame.bytes).write_fixed(header);
  frame.bytes += directory;
  frame.info.chunks_offset = offset + frame.bytes.size();
  for (const auto& [stream, chunk] : chunks_) frame.bytes += chunk;
  frame.bytes.resize(frame_bytes);
  frame.info.end_offset = offset + frame_bytes;
  return frame;
}

Result<std::optional<FrameInfo>> FrameReader::read_frame_info(uint64_t offset) {
  const Result<BytesView> header_bytes = read_bytes(offset, sizeof(FrameHeader));
  CIRRUS_RETURN_IF_ERROR(header_bytes);
  const auto header = Reader(*header_bytes).read_fixed<FrameHeader>();
  if (header.tag != make_frame_tag(segment_key_, offset) ||
      header.directory_bytes > kMaxDirectoryBytes || header.frame_bytes % kFrameAlignment != 0) {
    return std::nullopt;
  }
  const uint64_t directory_offset = offset + sizeof(FrameHeader);
  const Result<BytesView> encoded = read_bytes(directory_offset, header.directory_bytes);
  CIRRUS_RETURN_IF_ERROR(encoded);
  const bool is_format_1 = header.checksum != compute_header_checksum(header, *encoded);
  if (is_format_1 && header.checksum != compute_header_checksum(header, *encoded, is_format_1)) {
    return std::nullopt;
  }
  Result<FrameDirectory> directory = is_format_1 ? deserialize_format_1<FrameDirectory>(*encoded)
                                                 : deserialize<FrameDirectory>(*encoded);
  CIRRUS_RETURN_IF_ERROR(directory);
  return FrameInfo{*std::move(directory), offset, directory_offset + header.directory_bytes,
                   offset + header.frame_bytes, is_format_1};
}

Result<bool> FrameReader::may_have_frame(uint64_t offset) {
  const Result<BytesView> tag = read_bytes(offset, sizeof(FrameHeader::tag));
  CIRRUS_RETURN_IF_ERROR(tag);
  return tag->size() < sizeof(FrameHeader::tag) ||
         Reader(*tag).read_fixed<uint64_t>() == make_frame_tag(segment_key_, offset);
}

Status FrameReader::verify_chunks(const FrameInfo& frame) {
  uint64_t offset = frame.chunks_offset;
  for (const ChunkInfo& chunk : frame.directory.chunks) {
    CIRRUS_RETURN_IF_ERROR(read_chunk(offset, chunk));
    offset += chunk.byte_count;
  }
  return {};
}

Status FrameReader::read_entries(const FrameInfo& frame, const EntryQuery& query,
                                 std::vector<LogEntry>& entries) {
  uint64_t next_offset = frame.chunks_offset;
  for (const ChunkInfo& chunk : frame.directory.chunks) {
    const uint64_t offset = std::exchange(next_offset, next_offset + chunk.byte_count);
    if (!query.streams.matches(chunk.stream)) continue;
    const Result<BytesView> content = read_chunk(offset, chunk);
    CIRRUS_RETURN_IF_ERROR(content);
    for (Reader reader(*content); !reader.is_at_end();) {
      const auto version = reader.read_fixed<Version>();
      const BytesView payload = reader.read_bytes();
      if (version <= query.position || version > query.end_version) continue;
      Result<Bytes> converted =
          frame.is_format_1 ? convert_format_1_payload(chunk.stream, payload) : Bytes(payload);
      CIRRUS_RETURN_IF_ERROR(converted);
      entries.push_back({chunk.stream, version, *std::move(converted)});
    }
  }
  return {};
}

void FrameReader::discard_cached_bytes() {
  file_.evict_cached_pages();
  buffer_.clear();
}

Result<BytesView> FrameReader::read_chunk(uint64_t offset, const ChunkInfo& chunk) {
  Result<BytesView> content = read_bytes(offset, chunk.byte_count);
  CIRRUS_RETURN_IF_ERROR(content);
  if (compute_checksum(*content) != chunk.checksum) {
    return make_error(ErrorCode::data_corrupt,
                      "the chunk of stream {} at offset {} does not match its checksum",
                      chunk.stream, offset);
  }
  return content;
}

Result<BytesView> FrameReader::read_bytes(uint64_t offset, size_t size) {
  if (offset < buffer_offset_ || offset + size > buffer_offset_ + buffer_.size()) {
    Result<Bytes> content = file_.read(offset, std::max(size, readahead_bytes_));
    CIRRUS_RETURN_IF_ERROR(content);
    buffer_ = *std::move(content);
    buffer_offset_ = offset;
  }
  return BytesView(buffer_).substr(offset - buffer_offset_, size);
}

}  // namespace cirrus::log_role
