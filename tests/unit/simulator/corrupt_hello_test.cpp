#include <gtest/gtest.h>

#include "rpc/socket_writes.h"
#include "simulator/world.h"
#include "unit/rpc/echo_server.h"

namespace cirrus::rpc {
namespace {

// Returns all bytes that the client sends until it closes the connection.
Task<Bytes> answer_with_corrupt_hello(std::unique_ptr<Listener> listener) {
  Bytes frame;
  const size_t frame_offset = begin_frame(frame);
  Writer(frame).write(Hello{.cluster_id = "test"});
  end_frame(frame, frame_offset, FrameKind::hello, 0);
  frame.back() ^= 1;
  const std::unique_ptr<Connection> connection = co_await listener->accept();
  static_cast<void>(co_await write_all(*connection, frame));
  Bytes input;
  for (std::array<char, kKibibyte> buffer{};;) {
    const Result<size_t> size = connection->read_some(buffer);
    if (!size.is_ok()) co_return input;
    input.append(buffer.data(), *size);
    if (*size == 0) co_await connection->readable.wait();
  }
}

TEST(CorruptHello, RequestThatIsReportedAsNotSentIsNotSent) {
  simulator::World world(1);
  simulator::Process& server = world.add_process("server");
  simulator::Process& client = world.add_process("client");
  auto listener = server.get_runtime().get_network().listen(server.get_address());
  const Future<Bytes> input = world.start(server, answer_with_corrupt_hello(*std::move(listener)));
  auto& transport =
      client.emplace<Transport>(client.get_runtime(), TransportOptions{.cluster_id = "test"});

  auto call = transport.call({server.get_address(), kEchoService}, EchoRequest{"queued request"});
  const Result<Bytes> reply = world.run(client, make_task<Result<Bytes>>(std::move(call)));
  EXPECT_TRUE(reply.has_error(ErrorCode::request_not_sent));
  ASSERT_TRUE(world.run_until([&] { return input.is_ready(); }));
  EXPECT_NE(input.get_value().find("test"), Bytes::npos);
  EXPECT_EQ(input.get_value().find("queued request"), Bytes::npos);
}

}  // namespace
}  // namespace cirrus::rpc
