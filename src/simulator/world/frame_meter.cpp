#include "simulator/world/frame_meter.h"

#include "rpc/frame.h"

namespace cirrus::simulator {

Duration FrameMeter::compute_cost(BytesView bytes, const CpuModel& model) {
  Duration cost{};
  while (skipped_byte_count_ < bytes.size()) {
    bytes.remove_prefix(std::exchange(skipped_byte_count_, 0));
    const size_t earlier_size = headers_.size();
    headers_ += bytes.substr(0, sizeof(rpc::FrameHeader) + sizeof(rpc::RequestHeader));
    Reader reader(headers_);
    const auto header = reader.read_fixed<rpc::FrameHeader>();
    cost += model.frame_cost;
    if (header.kind == rpc::FrameKind::request) {
      const uint32_t message_type = reader.read_fixed<rpc::RequestHeader>().message_type;
      const auto request_cost = model.request_costs.find(message_type);
      if (request_cost != model.request_costs.end()) cost += request_cost->second;
    }
    if (reader.has_failed()) return cost - model.frame_cost;
    headers_.clear();
    skipped_byte_count_ = sizeof(header) + header.payload_size - earlier_size;
  }
  skipped_byte_count_ -= bytes.size();
  return cost;
}

}  // namespace cirrus::simulator
