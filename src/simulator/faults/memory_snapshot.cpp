#include "simulator/faults/memory_snapshot.h"

#include "base/probe.h"
#include "protocol/log_messages.h"
#include "simulator/world.h"

namespace cirrus::simulator {
namespace {

// Changes the reply in the receiver's input buffer, whose checksum has been verified.
void clear_restart_flag(const TappedCall<FenceRequest>& call) {
  const Result<FenceReply> reply = call.decode_reply();
  if (!reply.is_ok() || !reply->has_restarted || reply->is_damaged) return;
  FenceReply expected = *reply;
  expected.has_restarted = false;
  const Bytes encoded = serialize(*reply);
  const Bytes expected_encoded = serialize(expected);
  const size_t flag_offset = std::ranges::mismatch(encoded, expected_encoded).in1 - encoded.begin();
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast)
  const_cast<char&>(call.reply.payload[flag_offset]) = 0;
  CIRRUS_ASSERT(!call.decode_reply()->has_restarted);
  CIRRUS_PROBE("a resumed log answers a fence");
}

}  // namespace

void MemorySnapshot::resume_log(MessageTap& tap, rpc::ServiceId log) const {
  node_.crash();
  node_.restore_disk(disk_);
  node_.restart();
  node_.get_world().log("memory_snapshot_resumed", node_.get_name());
  tap.subscribe_first<FenceRequest>(
      TapPoint::reply_received, [&node = node_, start_count = node_.get_start_count(),
                                 log](const TappedCall<FenceRequest>& call) {
        if (call.service == log && node.get_start_count() == start_count) clear_restart_flag(call);
      });
}

}  // namespace cirrus::simulator
