#include <gtest/gtest.h>

#include "rpc/socket_writes.h"
#include "rpc/wire_compatibility.h"
#include "runtime/real/real_runtime.h"
#include "unit/rpc/echo_server.h"

namespace cirrus::rpc {
namespace {

// The same message type with an encoding that the handler cannot decode.
struct MalformedEchoRequest {
  static constexpr MessageSpec kSpec{"test.echo"};
  using Reply = Bytes;

  uint32_t missing_byte_count = 100;
  CIRRUS_FIELDS((1, missing_byte_count));
};

class TransportTest : public testing::Test {
 protected:
  TransportTest() {
    do {
      endpoint.address.port =
          static_cast<uint16_t>(runtime.get_random().draw_between(20000, 30000));
    } while (!server_transport.listen(endpoint.address).is_ok());
  }

  template <typename Request>
  Result<typename Request::Reply> call(Transport& transport, const Request& request) {
    using Outcome = Result<typename Request::Reply>;
    return runtime.run(make_task<Outcome>(transport.call(endpoint, request)));
  }

  // Points `endpoint` at the new listener.
  std::unique_ptr<Listener> listen_on_another_port() {
    while (true) {
      ++endpoint.address.port;
      auto listener = runtime.get_network().listen(endpoint.address);
      if (listener.is_ok()) return *std::move(listener);
    }
  }

  RealRuntime runtime;
  const TransportOptions options{
      .cluster_id = "test", .silence_timeout = 60s, .max_frame_bytes = 8 * kMebibyte};
  Endpoint endpoint{{"127.0.0.1", 0}, kEchoService};
  Transport server_transport{runtime, options};
  Transport client{runtime, options};
  EchoServer server{server_transport};
};

TEST_F(TransportTest, EchoesSmallAndLargeMessagesRemotelyAndLocally) {
  for (const size_t size : {0UL, 10UL, 5000UL, 7 * kMebibyte, 10UL}) {
    const Bytes text = runtime.get_random().draw_bytes(size);
    EXPECT_TRUE(*call(client, EchoRequest{text}) == text);
    EXPECT_TRUE(*call(server_transport, EchoRequest{text}) == text);
  }
}

TEST_F(TransportTest, ResolvesHostNames) {
  endpoint.address.host = "localhost";
  EXPECT_EQ(*call(client, EchoRequest{"text"}), "text");
}

TEST_F(TransportTest, ReportsRequestsThatNoHandlerAnswers) {
  EXPECT_TRUE(call(client, DropRequest{}).has_error(ErrorCode::request_dropped));
  EXPECT_TRUE(call(client, MalformedEchoRequest{}).has_error(ErrorCode::malformed_message));
  endpoint.service = kEchoService + 1;
  EXPECT_TRUE(call(client, EchoRequest{}).has_error(ErrorCode::unknown_service));
}

TEST_F(TransportTest, RefusesAnotherCluster) {
  Transport foreign_client(runtime, {.cluster_id = "other", .silence_timeout = 60s});
  EXPECT_TRUE(call(foreign_client, EchoRequest{}).has_error(ErrorCode::wrong_cluster));
}

// Sends `hello_payload` and a ping, and returns the kind of the frame after the server's hello.
Task<Result<FrameKind>> ping_after_hello(Runtime& runtime, Address address, Bytes hello_payload) {
  Bytes output;
  for (const auto& [kind, payload] :
       {std::pair{FrameKind::hello, hello_payload}, {FrameKind::ping, Bytes()}}) {
    const size_t frame_offset = begin_frame(output);
    output += payload;
    end_frame(output, frame_offset, kind, 0);
  }
  const auto socket = co_await runtime.get_network().connect(address);
  CIRRUS_CO_RETURN_IF_ERROR(socket);
  const Status sent = co_await write_all(**socket, output);
  CIRRUS_CO_RETURN_IF_ERROR(sent);
  std::array<char, kKibibyte> input{};
  for (size_t input_size = 0;;) {
    const Result<size_t> size = (*socket)->read_some(std::span(input).subspan(input_size));
    CIRRUS_CO_RETURN_IF_ERROR(size);
    input_size += *size;
    BytesView unread(input.data(), input_size);
    while (const std::optional<Frame> frame = *parse_frame(unread, input.size())) {
      if (frame->kind != FrameKind::hello) co_return frame->kind;
      unread.remove_prefix(frame->get_encoded_size());
    }
    if (*size == 0) co_await (*socket)->readable.wait();
  }
}

TEST_F(TransportTest, AcceptsALaterHelloWithMoreFields) {
  const Hello hello{.newest_wire_version = kNewestWireVersion + 1, .cluster_id = "test"};
  const Result<FrameKind> kind =
      runtime.run(ping_after_hello(runtime, endpoint.address, serialize(hello) + "later field"));
  ASSERT_TRUE(kind.is_ok()) << kind.get_error().to_string();
  EXPECT_EQ(*kind, FrameKind::pong);
}

Task<> answer_with_hello(std::unique_ptr<Listener> listener, Hello hello) {
  Bytes frame;
  const size_t frame_offset = begin_frame(frame);
  Writer(frame).write(hello);
  end_frame(frame, frame_offset, FrameKind::hello, 0);
  const std::unique_ptr<Connection> connection = co_await listener->accept();
  static_cast<void>(co_await write_all(*connection, frame));
  co_await sleep_forever();
}

TEST_F(TransportTest, RefusesAPeerWithoutACommonWireVersion) {
  TaskGroup tasks(runtime.get_scheduler());
  tasks.spawn(answer_with_hello(listen_on_another_port(), {98, 99, "test"}));
  const Result<Bytes> reply = call(client, EchoRequest{});
  ASSERT_TRUE(reply.has_error(ErrorCode::incompatible_protocol));
  EXPECT_PRED_FORMAT2(
      testing::IsSubstring,
      fmt::format("98 to 99, and this process {} to {}", kOldestWireVersion, kNewestWireVersion),
      reply.get_error().message);
}

TEST_F(TransportTest, AdmitsAClientOfWireVersion2ButNoNode) {
  for (const bool is_node : {false, true}) {
    const Result<FrameKind> kind = runtime.run(
        ping_after_hello(runtime, endpoint.address, serialize(Hello{2, 2, "test", is_node})));
    ASSERT_TRUE(kind.is_ok()) << kind.get_error().to_string();
    EXPECT_EQ(*kind, is_node ? FrameKind::refusal : FrameKind::pong);
  }
}

TEST_F(TransportTest, NodeRefusesAServerOfWireVersion2) {
  TaskGroup tasks(runtime.get_scheduler());
  tasks.spawn(answer_with_hello(listen_on_another_port(), {2, 2, "test"}));
  const Result<Bytes> reply = call(server_transport, EchoRequest{});
  ASSERT_TRUE(reply.has_error(ErrorCode::incompatible_protocol));
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "0.3.0 or older", reply.get_error().message);
}

TEST(WireCompatibility, OnlyWireVersion3MayForceTheCoordinators) {
  const uint32_t forced_type = MessageSpec{"coordinator.force_coordinators"}.get_type();
  EXPECT_TRUE(
      check_message_wire_version(forced_type, 2).has_error(ErrorCode::incompatible_protocol));
  EXPECT_TRUE(check_message_wire_version(forced_type, 3).is_ok());
  EXPECT_TRUE(check_message_wire_version(kMessageType<EchoRequest>, 2).is_ok());
}

TEST_F(TransportTest, SurvivesAnOversizedFrame) {
  EXPECT_FALSE(call(client, EchoRequest{Bytes(9 * kMebibyte, 'x')}).is_ok());
  EXPECT_EQ(*call(client, EchoRequest{"text"}), "text");
}

TEST_F(TransportTest, TimesOutOnASilentPeer) {
  const std::unique_ptr<Listener> silent_listener = listen_on_another_port();
  Transport short_timeout_client(runtime, {.cluster_id = "test", .silence_timeout = 20ms});
  EXPECT_TRUE(call(short_timeout_client, EchoRequest{}).has_error(ErrorCode::request_not_sent));
}

Task<size_t> read_items(Stream<Bytes>& stream, int item_count) {
  size_t byte_count = 0;
  for (int index = 0; index < item_count; ++index)
    byte_count += (co_await stream.read_next())->size();
  co_return byte_count;
}

TEST_F(TransportTest, BoundsAStreamByItsWindowAndCancelsIt) {
  {
    Stream<Bytes> stream = client.open_stream(endpoint, FloodRequest{});
    const size_t consumed_byte_count = runtime.run(read_items(stream, 100));
    ASSERT_TRUE(call(client, EchoRequest{}).is_ok());
    EXPECT_LE(server.flooded_byte_count,
              consumed_byte_count + options.stream_window_bytes + 100 * kKibibyte);
  }
  EXPECT_TRUE(runtime.run(make_task<bool>(server.flood_ended)));
}

TEST(Frame, DetectsEveryFlippedByte) {
  Bytes frame;
  const size_t frame_offset = begin_frame(frame);
  frame += "payload";
  end_frame(frame, frame_offset, FrameKind::reply, 5);
  EXPECT_EQ((*parse_frame(frame, 100))->payload, "payload");
  EXPECT_TRUE(parse_frame(frame, 6).has_error(ErrorCode::message_too_large));
  for (size_t index = 0; index < frame.size(); ++index) {
    Bytes damaged = frame;
    damaged[index] ^= 1;
    EXPECT_FALSE(parse_frame(damaged, 100).is_ok()) << index;
  }
}

}  // namespace
}  // namespace cirrus::rpc
