#include "runtime/real/blocking_job_pool.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <future>
#include <latch>
#include <thread>

namespace cirrus {
namespace {

pid_t find_job_thread(BlockingJobPool& pool) {
  const auto thread_id = std::make_shared<std::promise<pid_t>>();
  EXPECT_TRUE(pool.submit_job([thread_id] { thread_id->set_value(gettid()); }).is_ok());
  return thread_id->get_future().get();
}

bool wait_until(const std::function<bool()>& is_satisfied) {
  for (int attempt = 0; attempt < 2000; ++attempt, std::this_thread::sleep_for(10ms)) {
    if (is_satisfied()) return true;
  }
  return false;
}

TEST(BlockingJobPool, ReusesAnIdleThread) {
  BlockingJobPool pool;
  std::set<pid_t> thread_ids;
  EXPECT_TRUE(wait_until([&] { return !thread_ids.insert(find_job_thread(pool)).second; }));
}

TEST(BlockingJobPool, BlockedJobsDelayNeitherOthersNorTheDestructor) {
  constexpr int kJobCount = 50;
  const auto running_jobs = std::make_shared<std::latch>(kJobCount + 1);
  {
    BlockingJobPool pool;
    for (int index = 0; index < kJobCount; ++index) {
      find_job_thread(pool);
      ASSERT_TRUE(pool.submit_job([running_jobs] { running_jobs->arrive_and_wait(); }).is_ok());
    }
  }
  running_jobs->count_down();
  EXPECT_TRUE(wait_until([&] { return running_jobs->try_wait(); }));
}

TEST(BlockingJobPool, IdleThreadEnds) {
  BlockingJobPool pool(1ms);
  const pid_t thread_id = find_job_thread(pool);
  const std::string path = fmt::format("/proc/self/task/{}", thread_id);
  EXPECT_TRUE(wait_until([&] { return !std::filesystem::exists(path); }));
  EXPECT_NE(find_job_thread(pool), thread_id);
}

}  // namespace
}  // namespace cirrus
