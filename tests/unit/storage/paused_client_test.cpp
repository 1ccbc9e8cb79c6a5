#include <gtest/gtest.h>

#include "rpc/socket_writes.h"
#include "unit/storage/storage_fixture.h"

namespace cirrus::storage {
namespace {

using PausedClient = StorageFixture;

template <typename Request>
void append_request(Bytes& frames, rpc::ServiceId service, uint32_t call_id,
                    const Request& request) {
  const size_t frame_offset = rpc::begin_frame(frames);
  Writer writer(frames);
  writer.write_fixed(
      rpc::RequestHeader{.service = service, .message_type = rpc::kMessageType<Request>});
  writer.write(request);
  rpc::end_frame(frames, frame_offset, rpc::FrameKind::request, call_id);
}

TEST_F(PausedClient, ReadsReleaseTheirSlotsWhileTheConnectionStaysFull) {
  start_cluster();
  const Version version = set("key", Bytes(100'000, 'x'));
  ASSERT_EQ(get(0, "key").size(), 100'000);

  const rpc::Endpoint endpoint = nodes_[0].info.get_storage_endpoint();
  Bytes frames;
  rpc::begin_frame(frames);
  Writer(frames).write(rpc::Hello{.cluster_id = "test"});
  rpc::end_frame(frames, 0, rpc::FrameKind::hello, 0);
  for (uint32_t call_id = 1; call_id < 1000; call_id += 2) {
    append_request(frames, endpoint.service, call_id, GetValueRequest{{tenant_, version}, "key"});
    append_request(frames, endpoint.service, call_id + 1, make_scan(version));
  }
  const std::unique_ptr<Connection> socket =
      *world_.run(client_, client_.get_runtime().get_network().connect(endpoint.address));
  ASSERT_TRUE(world_.run(client_, rpc::write_all(*socket, frames)).is_ok());

  world_.run_for(4s);
  EXPECT_GT(get_metric(0, "pending_reads"), 500);
  world_.run_for(2s);
  EXPECT_EQ(get_metric(0, "pending_reads"), 0);
}

}  // namespace
}  // namespace cirrus::storage
