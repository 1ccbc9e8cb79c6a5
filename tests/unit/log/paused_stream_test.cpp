#include "roles/log/batch_window.h"
#include "unit/log/log_fixture.h"

namespace cirrus::simulator {
namespace {

using log_role::BatchWindow;

// A log that gets a record each millisecond, and one subscriber of kStream that it has paused.
class PausedStream : public LogFixture {
 protected:
  PausedStream() {
    options_.max_unrequested_batches_per_second = 100;
    start_first_generation();
    reader_ = &start_reader(kStream, 0, {.reports_demand = true, .local_node = nodes_[0].info.id});
    run_load(1s);
  }

  void run_load(Duration duration, StreamId stream = kOtherStream) {
    for (const Duration end_time = world_.get_time() + duration; world_.get_time() < end_time;) {
      commit_record({{stream, "value"}});
      world_.run_for(1ms);
    }
  }

  // Returns the duration of the load that `is_met` needs.
  Duration measure_load_until(const std::function<bool()>& is_met) {
    const Duration start_time = world_.get_time();
    while (!is_met() && world_.get_time() < start_time + 1s) run_load(1ms);
    return world_.get_time() - start_time;
  }

  void wait_for_batch() {
    const size_t batch_count = reader_->batch_count;
    measure_load_until([&] { return reader_->batch_count > batch_count; });
  }

  Duration measure_commit_notice(Bytes payload) {
    commit_record({{kStream, std::move(payload)}});
    const Version version = last_version_;
    return measure_load_until(
        [&] { return std::min(reader_->position, reader_->known_committed_version) >= version; });
  }

  size_t count_batches(Duration duration, StreamId stream) {
    const size_t batch_count = reader_->batch_count;
    run_load(duration, stream);
    return reader_->batch_count - batch_count;
  }

  Task<> set_demand(StreamDemand demand) const {
    reader_->cursor->set_demand(demand);
    co_return;
  }

  const StreamReader* reader_ = nullptr;
};

TEST_F(PausedStream, WithoutEntriesGetsOnlyHeartbeats) {
  EXPECT_NEAR(count_batches(2s, kOtherStream), 20, 1);
}

TEST_F(PausedStream, GathersEntriesForOneInterval) {
  EXPECT_NEAR(count_batches(2s, kStream), 2s / options_.paused_batch_interval, 1);
  expect_complete_stream(*reader_, kStream);
}

TEST_F(PausedStream, DeliversACommittedEntryWithinOneInterval) {
  wait_for_batch();
  EXPECT_LE(measure_commit_notice("value"), options_.paused_batch_interval + 5ms);
}

TEST_F(PausedStream, AnnouncesTheCommitOfADeliveredEntryWithinOneInterval) {
  const Bytes full_batch(options_.paused_batch_bytes, 'x');
  wait_for_batch();
  send_record(make_record({{kStream, full_batch}}));
  const Version version = last_version_;
  world_.run_for(5ms);
  ASSERT_EQ(reader_->position, version);
  ASSERT_LT(reader_->known_committed_version, version);
  EXPECT_LE(measure_load_until([&] { return reader_->known_committed_version >= version; }),
            options_.paused_batch_interval + 5ms);
}

TEST_F(PausedStream, DeliversEachCommittedEntryAtOnceWhileTheSubscriberHasWatches) {
  driver_.spawn(set_demand({.has_watches = true}));
  wait_for_batch();
  for (int count = 0; count < 10; ++count) EXPECT_LE(measure_commit_notice("value"), 10ms);
  EXPECT_NEAR(count_batches(1s, kOtherStream), 10, 1);

  driver_.spawn(set_demand({}));
  EXPECT_NEAR(count_batches(1s, kStream), 1s / options_.paused_batch_interval, 2);
}

TEST_F(PausedStream, AnswersARequestWithoutAFurtherRecord) {
  wait_for_batch();
  run_load(20ms);
  ASSERT_LT(reader_->position, last_version_);
  driver_.spawn(set_demand({.has_waiter = true}));
  world_.run_for(2ms);
  EXPECT_EQ(reader_->position, last_version_);
}

TEST_F(PausedStream, ResumesOnceTheLogIsIdle) {
  world_.run_for(1s);
  commit_record({{kOtherStream, "value"}});
  world_.run_for(2ms);
  EXPECT_EQ(reader_->position, last_version_);
}

TEST_F(PausedStream, IsCompleteAfterARecovery) {
  wait_for_batch();
  run_load(10ms, kStream);
  ASSERT_LT(reader_->entries.size(), sent_entries_[kStream].size());
  publish_generation(recruit_generation({{3, 4, 5}}, last_version_ - 1, last_version_));
  expect_complete_stream(*reader_, kStream);
}

// Returns how many batches a busy log sends before it pauses the stream.
size_t count_batches_until_pause(BatchWindow& window, BatchWindow::Moment now) {
  size_t batch_count = 0;
  for (; !window.is_paused(); ++batch_count) window.record_batch(true, now);
  return batch_count;
}

TEST(BatchWindow, DoublesAfterShortPausesAndHalvesAfterLongOnes) {
  BatchWindow window;
  BatchWindow::Moment now;
  for (size_t expected_count = 1; expected_count <= BatchWindow::kMaxBatchCount;
       expected_count *= 2) {
    EXPECT_EQ(count_batches_until_pause(window, now), expected_count);
    now.time += 1s;
    ++now.record_count;
    window.record_request(now);
  }
  for (size_t expected_count = BatchWindow::kMaxBatchCount + 1; expected_count > 0;
       expected_count /= 2) {
    EXPECT_EQ(count_batches_until_pause(window, now), expected_count);
    now.time += 1s;
    now.record_count += 1000;
    window.record_request(now);
  }
}

}  // namespace
}  // namespace cirrus::simulator
