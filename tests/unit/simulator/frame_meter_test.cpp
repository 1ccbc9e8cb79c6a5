#include "simulator/world/frame_meter.h"

#include <gtest/gtest.h>

#include "rpc/frame.h"

namespace cirrus::simulator {
namespace {

void append_frame(Bytes& stream, rpc::FrameKind kind, size_t message_size) {
  const size_t offset = rpc::begin_frame(stream);
  if (kind == rpc::FrameKind::request) Writer(stream).write_fixed(rpc::RequestHeader{1, 7});
  stream.append(message_size, 'x');
  rpc::end_frame(stream, offset, kind, 1);
}

TEST(FrameMeter, CostDoesNotDependOnHowTheStreamIsDivided) {
  const CpuModel model{.frame_cost = 1us, .request_costs = {{7, 100us}}};
  Bytes stream;
  for (const size_t message_size : {0, 3, 500}) {
    append_frame(stream, rpc::FrameKind::request, message_size);
    append_frame(stream, rpc::FrameKind::reply, message_size);
  }
  for (size_t piece_size = 1; piece_size <= stream.size(); ++piece_size) {
    FrameMeter meter;
    Duration cost{};
    for (size_t offset = 0; offset < stream.size(); offset += piece_size) {
      cost += meter.compute_cost(BytesView(stream).substr(offset, piece_size), model);
    }
    ASSERT_EQ(cost, 306us) << "piece_size " << piece_size;
  }
}

}  // namespace
}  // namespace cirrus::simulator
