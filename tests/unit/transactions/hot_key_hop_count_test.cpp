#include "unit/transactions/hop_count_fixture.h"

namespace cirrus::simulator {
namespace {

Task<Status> increment_counter(Transaction& transaction) {
  const Result<std::optional<Bytes>> value = co_await transaction.get("counter");
  CIRRUS_CO_RETURN_IF_ERROR(value);
  transaction.set("counter", encode_big_endian(decode_big_endian(value->value_or("")) + 1));
  co_return Status();
}

Task<> increment_repeatedly(Database& database, uint64_t& commit_count) {
  while (true) {
    const Status status =
        co_await run_transaction(database, database.get_default_tenant(), increment_counter);
    EXPECT_EQ(get_outcome_name(status), "ok");
    ++commit_count;
  }
}

class HotKeyHopCount : public HopCountFixture {
 protected:
  HotKeyHopCount() : HopCountFixture({.configuration = {.commit_proxy_count = 2}}) {}

  uint64_t commit_count = 0;
};

// From the resolver: two hops for the conflict, four for the read version, and two for the commit.
TEST_F(HotKeyHopCount, OfAHandOverExcludesTheRead) {
  constexpr int kClientCount = 14;
  constexpr Duration kMeasuredDuration = 20s;
  for (int index = 0; index < kClientCount; ++index) {
    cluster_.get_client().spawn(increment_repeatedly(database_, commit_count));
  }
  world_.run_for(10s);
  const uint64_t initial_count = commit_count;
  world_.run_for(kMeasuredDuration);
  const double hop_count = static_cast<double>(kMeasuredDuration / kHopDuration) /
                           static_cast<double>(commit_count - initial_count);
  fmt::print("{:.2f} hops\n", hop_count);
  EXPECT_LE(hop_count, 9);

  const uint64_t acknowledged_count = commit_count;
  const uint64_t counter = decode_big_endian(**cluster_.get_value("counter"));
  EXPECT_GE(counter, acknowledged_count);
  EXPECT_LE(counter, commit_count + 1);
}

}  // namespace
}  // namespace cirrus::simulator
