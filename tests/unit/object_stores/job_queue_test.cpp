#include "object_stores/job_queue.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <future>
#include <set>

namespace cirrus {
namespace {

TEST(JobQueue, AllUsersOfAUrlShareItsThreadLimit) {
  std::promise<void> release;
  const std::shared_future<void> is_released = release.get_future();
  std::vector<std::shared_ptr<JobQueue::Job>> jobs;
  std::vector<std::future<pid_t>> results;
  for (int count = 0; count < 10; ++count) {
    const auto result = std::make_shared<std::promise<pid_t>>();
    results.push_back(result->get_future());
    jobs.push_back(std::make_shared<JobQueue::Job>([is_released, result] {
      is_released.wait();
      result->set_value(gettid());
    }));
    EXPECT_TRUE(JobQueue::open_queue("file:///hung", 2)->submit_job(jobs.back()).is_ok());
  }
  release.set_value();
  std::set<pid_t> threads;
  for (std::future<pid_t>& result : results) threads.insert(result.get());
  EXPECT_LE(threads.size(), 2);
}

}  // namespace
}  // namespace cirrus
