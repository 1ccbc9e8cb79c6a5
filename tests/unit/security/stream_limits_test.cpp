#include <gtest/gtest.h>

#include "rpc/memory_reservation.h"
#include "unit/security/transport_fixture.h"

namespace cirrus::rpc {
namespace {

using StreamLimits = TransportFixture;

TEST_F(StreamLimits, StreamsOfOneTypeDoNotExcludeAnotherType) {
  start_server({.max_stream_bytes = kRequestOverheadBytes});
  Transport& client = add_client();
  const Stream<Empty> stream = client.open_stream(endpoint_, OpenStreamRequest{});
  ASSERT_TRUE(read_new_stream(client).has_error(ErrorCode::too_many_watches));
  Stream<Empty> reservation = client.open_stream({endpoint_.address, kReservationService},
                                                 ReserveMemoryRequest{.byte_count = kMebibyte});
  EXPECT_TRUE(world_.run(client_process_, read_item(std::move(reservation))).is_ok());
}

TEST_F(StreamLimits, TinyReservationsCountWithTheirHandlers) {
  start_server({.max_tenant_reserved_bytes = 64 * kKibibyte});
  Transport& client = add_client();
  std::deque<Stream<Empty>> reservations;
  for (int index = 0; index < 100; ++index) {
    reservations.push_back(client.open_stream({endpoint_.address, kReservationService},
                                              ReserveMemoryRequest{.byte_count = 1}));
  }
  run_for_a_second();
  EXPECT_EQ(std::ranges::count_if(reservations, &Stream<Empty>::is_ready), 32);
}

TEST_F(StreamLimits, LongPollsAreRefusedBeforeTheMemoryLimitClosesConnections) {
  start_server({.max_memory_bytes = 4 * kMebibyte});
  Transport& client = add_client();
  const Call<Empty> call = send_held_request(client);
  std::deque<Stream<Empty>> streams;
  for (int index = 0; index < 3000; ++index) {
    streams.push_back(client.open_stream(endpoint_, OpenStreamRequest{}));
  }
  EXPECT_TRUE(read_new_stream(client).has_error(ErrorCode::too_many_watches));
  EXPECT_FALSE(call.is_ready());
  EXPECT_FALSE(streams.front().is_ready());
  EXPECT_TRUE(read_new_stream(add_client()).has_error(ErrorCode::timed_out));

  streams.erase(streams.begin() + 1000, streams.end());
  run_for_a_second();
  EXPECT_TRUE(read_new_stream(client).has_error(ErrorCode::timed_out));
}

TEST_F(StreamLimits, LongPollsOfOneTenantLeaveCapacityForAnother) {
  start_server({.max_memory_bytes = 4 * kMebibyte}, Principal{Access::node});
  std::deque<Stream<Empty>> streams;
  const auto open_streams = [&](const Principal& tenant, int count) {
    Transport& client = add_client(tenant);
    while (count-- > 0) streams.push_back(client.open_stream(endpoint_, OpenStreamRequest{}));
    return read_new_stream(client);
  };
  EXPECT_TRUE(open_streams(kFirstTenant, 3000).has_error(ErrorCode::too_many_watches));
  EXPECT_TRUE(open_streams(kSecondTenant, 140).has_error(ErrorCode::timed_out));
  EXPECT_FALSE(streams.front().is_ready());
}

TEST_F(StreamLimits, IdleClientsDoNotReduceTheShareOfLongPolls) {
  start_server({.max_memory_bytes = 4 * kMebibyte}, Principal{Access::node});
  std::deque<Stream<Empty>> streams;
  const auto open_streams = [&](Transport& client, int count) {
    while (count-- > 0) streams.push_back(client.open_stream(endpoint_, OpenStreamRequest{}));
  };
  for (uint64_t tenant = 100; tenant < 130; ++tenant) {
    open_streams(add_client(Principal{Access::tenant, tenant}), 1);
    open_streams(add_client(kSecondTenant), 1);
  }
  run_for_a_second();
  Transport& large_client = add_client(kFirstTenant);
  open_streams(large_client, 3000);
  ASSERT_TRUE(read_new_stream(large_client).has_error(ErrorCode::too_many_watches));
  Transport& small_client = add_client(kSecondTenant);
  open_streams(small_client, 120);
  EXPECT_TRUE(read_new_stream(small_client).has_error(ErrorCode::timed_out));
  EXPECT_TRUE(read_new_stream(large_client).has_error(ErrorCode::too_many_watches));
}

}  // namespace
}  // namespace cirrus::rpc
