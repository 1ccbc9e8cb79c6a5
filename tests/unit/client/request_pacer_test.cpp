#include "client/reads/request_pacer.h"

#include <gtest/gtest.h>

#include <list>

namespace cirrus::client {
namespace {

constexpr Duration kInterval = 4ms;

class RequestPacerTest : public testing::Test {
 protected:
  RequestPacerTest() { pacer_.set_interval(kInterval); }

  void begin_transactions(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      transactions_.emplace_back(pacer_, now_);
      pacer_.record_transaction(now_);
    }
  }

  // Returns the delay of the request.
  Duration send_request() {
    const Duration delay = pacer_.get_delay(now_);
    now_ += delay;
    pacer_.record_request(now_);
    transactions_.clear();
    return delay;
  }

  Duration run_transactions(size_t count) {
    begin_transactions(count);
    return send_request();
  }

  Condition is_expedited_;
  RequestPacer pacer_{is_expedited_};
  std::list<RequestPacer::ActiveTransaction> transactions_;
  Instant now_ = Instant() + 1h;
};

TEST_F(RequestPacerTest, NeverDelaysAnApplicationWithFourThreads) {
  for (const size_t count : {4, 1, 2, 3, 1}) EXPECT_EQ(run_transactions(count), 0ms);
  EXPECT_EQ(pacer_.get_tolerated_delay(now_), 0ms);
}

TEST_F(RequestPacerTest, DelaysOnlyWhileAThirdOfThePeakIsIdle) {
  run_transactions(15);
  EXPECT_EQ(run_transactions(10), kInterval);
  EXPECT_EQ(run_transactions(11), 0ms);
}

TEST_F(RequestPacerTest, CountsTheIntervalFromTheLastRequest) {
  run_transactions(15);
  now_ += 1ms;
  EXPECT_EQ(run_transactions(1), kInterval - 1ms);
  now_ += kInterval;
  EXPECT_EQ(run_transactions(1), 0ms);
}

TEST_F(RequestPacerTest, SendsAFullOrExpeditedRequestAtOnce) {
  run_transactions(100);
  EXPECT_EQ(run_transactions(16), 0ms);
  pacer_.expedite_request();
  EXPECT_EQ(run_transactions(1), 0ms);
  EXPECT_EQ(run_transactions(15), kInterval);
}

TEST_F(RequestPacerTest, LimitsTheIntervalOfTheProxy) {
  pacer_.set_interval(1h);
  run_transactions(15);
  EXPECT_EQ(run_transactions(1), RequestPacer::kMaxInterval);
}

TEST_F(RequestPacerTest, ForgetsAnOldPeak) {
  run_transactions(15);
  now_ += 2 * RequestPacer::kPeakPeriod;
  run_transactions(1);
  EXPECT_EQ(run_transactions(1), 0ms);
}

TEST_F(RequestPacerTest, ForgetsThePeakIfDelaysMergeNothing) {
  run_transactions(15);
  for (uint32_t index = 0; index < RequestPacer::kMaxUselessDelayCount; ++index) {
    EXPECT_EQ(run_transactions(2), kInterval);
  }
  EXPECT_EQ(run_transactions(2), 0ms);
  EXPECT_EQ(pacer_.get_tolerated_delay(now_), 0ms);
}

TEST_F(RequestPacerTest, ContinuesWhileDelaysMergeTransactions) {
  run_transactions(15);
  for (int index = 0; index < 100; ++index) {
    begin_transactions(1);
    now_ += kInterval - 1ms;
    EXPECT_EQ(run_transactions(1), 1ms);
  }
  EXPECT_EQ(pacer_.get_tolerated_delay(now_), kInterval / 4);
  EXPECT_EQ(pacer_.get_tolerated_delay(now_ + 1s), 0ms);
}

}  // namespace
}  // namespace cirrus::client
