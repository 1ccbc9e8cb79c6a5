#include <gtest/gtest.h>

#include "rpc/service.h"
#include "runtime/real/real_runtime.h"

namespace cirrus::rpc {
namespace {

constexpr ServiceId kEchoService = 7;

struct EchoRequest {
  static constexpr MessageSpec kSpec{"test.echo"};
  using Reply = Bytes;

  Bytes text;
};

// The same message type with an encoding that the handler cannot decode.
struct MalformedEchoRequest {
  static constexpr MessageSpec kSpec{"test.echo"};
  using Reply = Bytes;

  uint32_t missing_byte_count = 100;
};

struct DropRequest {
  static constexpr MessageSpec kSpec{"test.drop"};
  using Reply = Empty;
};

struct FloodRequest {
  static constexpr MessageSpec kSpec{"test.flood"};
  using Item = Bytes;
};

class EchoServer {
 public:
  explicit EchoServer(Transport& transport) : service_(transport, kEchoService) {
    service_.add_handler(this, &EchoServer::handle_echo);
    service_.add_handler(this, &EchoServer::handle_drop);
    service_.add_handler(this, &EchoServer::handle_flood);
  }

  size_t flooded_byte_count = 0;
  Future<bool> flood_ended;

 private:
  Result<Bytes> handle_echo(const EchoRequest& request) { return request.text; }

  void handle_drop(DropRequest /*request*/, Responder<Empty> /*responder*/) {}

  Task<> handle_flood(FloodRequest /*request*/, StreamWriter<Bytes> writer) {
    const Bytes item(100 * kKibibyte, 'x');
    while (co_await writer.wait_until_writable()) {
      writer.write(item);
      flooded_byte_count += item.size();
    }
    flood_ended.set_value(true);
  }

  Service service_;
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
  Transport stranger(runtime, {.cluster_id = "other", .silence_timeout = 60s});
  EXPECT_TRUE(call(stranger, EchoRequest{}).has_error(ErrorCode::wrong_cluster));
}

TEST_F(TransportTest, SurvivesAnOversizedFrame) {
  EXPECT_FALSE(call(client, EchoRequest{Bytes(9 * kMebibyte, 'x')}).is_ok());
  EXPECT_EQ(*call(client, EchoRequest{"text"}), "text");
}

TEST_F(TransportTest, TimesOutOnASilentPeer) {
  Result<std::unique_ptr<Listener>> silent_listener = Error{};
  while (!silent_listener.is_ok()) {
    ++endpoint.address.port;
    silent_listener = runtime.get_network().listen(endpoint.address);
  }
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
