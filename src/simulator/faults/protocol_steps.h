#pragma once

#include "simulator/cluster/message_tap.h"

namespace cirrus::simulator {

// The moments within protocols at which a fault is most likely to expose a bug.
enum class ProtocolStep : uint8_t {
  claim_answered,
  write_sent,
  preparation_sent,  // Of the new set, in a change of the coordinators.
  joint_write_sent,
  fence_answered,
  append_received,
  delta_proposed,
  page_requested,
  range_confirmed,
  checkpoint_requested,
};

std::string_view get_step_name(ProtocolStep step);

// `handler` runs inside the node's turn, before the step's messages leave.
void subscribe_to_steps(MessageTap& tap,
                        const std::function<void(Process&, ProtocolStep)>& handler);

}  // namespace cirrus::simulator
