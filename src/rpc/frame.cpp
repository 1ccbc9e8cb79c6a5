#include "rpc/frame.h"

#include <cstring>
#include <limits>

#include "base/checksum.h"

namespace cirrus::rpc {
namespace {

uint32_t compute_frame_checksum(BytesView frame) {
  return static_cast<uint32_t>(compute_checksum(frame.substr(sizeof(FrameHeader::checksum))));
}

}  // namespace

size_t begin_frame(Bytes& output) {
  const size_t frame_offset = output.size();
  Writer(output).write_fixed(FrameHeader{});
  return frame_offset;
}

void end_frame(Bytes& output, size_t frame_offset, FrameKind kind, uint32_t call_id) {
  const size_t payload_size = output.size() - frame_offset - sizeof(FrameHeader);
  CIRRUS_ASSERT(payload_size <= std::numeric_limits<uint32_t>::max());
  const FrameHeader header{0, static_cast<uint32_t>(payload_size), call_id, kind};
  std::memcpy(&output[frame_offset], &header, sizeof(header));
  const uint32_t checksum = compute_frame_checksum(BytesView(output).substr(frame_offset));
  std::memcpy(&output[frame_offset], &checksum, sizeof(checksum));
}

Result<std::optional<Frame>> parse_frame(BytesView input, size_t max_payload_size) {
  if (input.size() < sizeof(FrameHeader)) return std::nullopt;
  const auto header = Reader(input).read_fixed<FrameHeader>();
  const size_t payload_size = header.payload_size;
  if (payload_size > max_payload_size) {
    return make_error(ErrorCode::message_too_large,
                      "frame payload of {} bytes exceeds the limit of {} bytes", payload_size,
                      max_payload_size);
  }
  const size_t frame_size = sizeof(FrameHeader) + payload_size;
  if (input.size() < frame_size) return std::nullopt;
  if (header.checksum != compute_frame_checksum(input.substr(0, frame_size))) {
    return make_error(ErrorCode::malformed_message, "frame of {} bytes does not match its checksum",
                      frame_size);
  }
  return Frame{header.kind, header.call_id, input.substr(sizeof(FrameHeader), payload_size)};
}

Error decode_error(BytesView payload) {
  Reader reader(payload);
  Error error = reader.read<Error>();
  if (reader.has_failed()) return make_error(ErrorCode::connection_failed, "undecodable error");
  return error;
}

}  // namespace cirrus::rpc
