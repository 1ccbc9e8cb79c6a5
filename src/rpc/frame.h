#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/serialization.h"
#include "rpc/message.h"

namespace cirrus::rpc {

inline constexpr uint32_t kOldestWireVersion = 2;
inline constexpr uint32_t kNewestWireVersion = 3;
// A peer with an older wire version can only be a client.
inline constexpr uint32_t kOldestNodeWireVersion = 3;

// A stream's reader returns credit in steps of at least this size, so a window must exceed it.
inline constexpr uint32_t kCreditBytes = 32 * kKibibyte;

enum class FrameKind : uint8_t {
  hello,    // Payload: Hello. The first frame in each direction.
  refusal,  // Payload: Error. The sender closes the connection.
  ping,
  pong,      // Has the call id of its ping. With a payload, it requests a ping with that id.
  request,   // Payload: RequestHeader, then the message. Call id 0 expects no reply.
  reply,     // Payload: the Reply, or one Item of a stream.
  failure,   // Payload: Error. Ends the call or stream.
  credit,    // Payload: the count of item bytes that the stream's reader has consumed.
  cancel,    // The reader has closed the stream.
  instance,  // Payload: the cluster instance for which all later requests are meant.
};

struct [[gnu::packed]] FrameHeader {
  uint32_t checksum = 0;  // Of the rest of the header and the payload.
  uint32_t payload_size = 0;
  uint32_t call_id = 0;
  FrameKind kind = FrameKind::hello;
};

struct [[gnu::packed]] RequestHeader {
  ServiceId service = 0;
  uint32_t message_type = 0;
};

// Every wire version must be able to read it, so its fields have no numbers and a fixed order.
struct Hello {
  uint32_t oldest_wire_version = kOldestWireVersion;
  uint32_t newest_wire_version = kNewestWireVersion;
  std::string cluster_id;
  // Set by a node that opens the connection. It counts only together with node access.
  bool is_node = false;
  // Address::compute_hash() of a server's public address. Clients omit it.
  std::optional<uint64_t> public_address_hash;
  std::optional<uint64_t> restore_id;  // See Transport::bind_to_restore().

  void serialize(Writer& writer) const {
    writer.write(oldest_wire_version);
    writer.write(newest_wire_version);
    writer.write(cluster_id);
    writer.write(is_node);
    if (public_address_hash.has_value() || restore_id.has_value()) {
      writer.write_fixed(public_address_hash.value_or(0));
    }
    if (restore_id.has_value()) writer.write_fixed(*restore_id);
  }
  void deserialize(Reader& reader) {
    reader.read(oldest_wire_version);
    reader.read(newest_wire_version);
    reader.read(cluster_id);
    reader.read(is_node);
    for (std::optional<uint64_t>* field : {&public_address_hash, &restore_id}) {
      if (reader.get_remaining().size() >= sizeof(uint64_t)) *field = reader.read_fixed<uint64_t>();
    }
  }
};

struct Frame {
  FrameKind kind = FrameKind::hello;
  uint32_t call_id = 0;
  BytesView payload;

  size_t get_encoded_size() const { return sizeof(FrameHeader) + payload.size(); }
};

// Appends space for a header and returns its offset. Append the payload, then call end_frame().
size_t begin_frame(Bytes& output);
void end_frame(Bytes& output, size_t frame_offset, FrameKind kind, uint32_t call_id);

// Returns the frame at the start of `input`, or nothing if it is incomplete. Fails with
// message_too_large as soon as the header is present, or with malformed_message.
Result<std::optional<Frame>> parse_frame(BytesView input, size_t max_payload_size);

// Decodes the payload of a refusal or failure frame.
Error decode_error(BytesView payload);

}  // namespace cirrus::rpc
