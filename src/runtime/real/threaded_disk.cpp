#include "runtime/real/threaded_disk.h"

#include <mimalloc.h>
#include <pthread.h>

#include <algorithm>
#include <condition_variable>
#include <deque>
#include <thread>

#include "runtime/io_call_timer.h"
#include "runtime/real/thread_priority.h"

// Null in a program without mimalloc.
#pragma weak mi_collect

namespace cirrus {
namespace {

constexpr Duration kHeapCollectionInterval = 100ms;

// A block that another thread frees stays resident until its own thread collects it. The engine's
// indexes and filters are such blocks, and a disk thread allocates too rarely to collect them.
void collect_heap_if_due(Instant& due_time) {
  const Instant now = std::chrono::steady_clock::now();
  if (&mi_collect == nullptr || now < due_time) return;
  due_time = now + kHeapCollectionInterval;
  mi_collect(false);
}

struct LaneLayout {
  const char* thread_name;
  size_t thread_count;
  // Also applies to RocksDB's compaction threads, which start from such a lane.
  bool is_background = false;
  bool collects_heap = false;
};

constexpr std::array<LaneLayout, kDiskLaneCount> kLaneLayouts{{{"control", 1},
                                                               {"log_write", 1},
                                                               {"log_background", 1},
                                                               {"storage_write", 1, true, true},
                                                               {"storage_read", 8, false, true},
                                                               {"storage_backgr", 1, true, true},
                                                               {"storage_compact", 1, true, true},
                                                               {"storage_delete", 1, true, true},
                                                               {"storage_verify", 1, true, true}}};

}  // namespace

class ThreadedDisk::Lane {
 public:
  Lane(const LaneLayout& layout, Mailbox& mailbox)
      : mailbox_(mailbox),
        collects_heap_(layout.collects_heap),
        job_start_times_(layout.thread_count, Instant::max()) {
    for (Instant& job_start_time : job_start_times_) {
      threads_.emplace_back([this, &job_start_time, is_background = layout.is_background] {
        if (is_background) request_background_priority();
        run_jobs(job_start_time);
      });
      pthread_setname_np(threads_.back().native_handle(), layout.thread_name);
    }
  }
  Lane(const Lane&) = delete;
  Lane& operator=(const Lane&) = delete;

  ~Lane() {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
    has_work_.notify_all();
  }

  void submit(std::unique_ptr<DiskJob> job) {
    {
      const std::lock_guard lock(mutex_);
      jobs_.push_back(std::move(job));
    }
    has_work_.notify_one();
  }

  Duration get_stall_duration() const {
    const std::lock_guard lock(mutex_);
    const Instant now = std::chrono::steady_clock::now();
    return now - std::min(now, std::ranges::min(job_start_times_));
  }

 private:
  void run_jobs(Instant& job_start_time) {
    Instant collection_time;
    std::unique_lock lock(mutex_);
    while (true) {
      job_start_time = Instant::max();
      has_work_.wait(lock, [this] { return is_stopping_ || !jobs_.empty(); });
      if (jobs_.empty()) return;
      std::shared_ptr<DiskJob> job = std::move(jobs_.front());
      jobs_.pop_front();
      job_start_time = std::chrono::steady_clock::now();
      lock.unlock();
      job->execute();
      mailbox_.post([job = std::move(job)] { job->complete(); });
      if (collects_heap_) collect_heap_if_due(collection_time);
      lock.lock();
    }
  }

  Mailbox& mailbox_;
  bool collects_heap_;
  mutable std::mutex mutex_;
  std::condition_variable has_work_;
  std::deque<std::unique_ptr<DiskJob>> jobs_;
  std::vector<Instant> job_start_times_;  // For each thread; the maximum while it is idle.
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

ThreadedDisk::ThreadedDisk(std::unique_ptr<FileSystem> file_system, Scheduler& scheduler,
                           EventPoller& poller)
    : file_system_(std::move(file_system)), scheduler_(scheduler), poller_(poller) {}

ThreadedDisk::~ThreadedDisk() = default;

void ThreadedDisk::submit(DiskLane lane, std::unique_ptr<DiskJob> job) {
  const auto index = static_cast<size_t>(lane);
  if (lanes_[index] == nullptr)
    lanes_[index] = std::make_unique<Lane>(kLaneLayouts[index], *poller_.get_mailbox());
  lanes_[index]->submit(std::move(job));
}

Future<std::vector<DirectRead>> ThreadedDisk::read_directly(std::vector<DirectRead> reads) {
  if (direct_reader_ == nullptr)
    direct_reader_ = std::make_unique<DirectReader>(scheduler_, poller_);
  return direct_reader_->start_reads(std::move(reads));
}

Duration ThreadedDisk::get_stall_duration(DiskLane lane) const {
  const std::unique_ptr<Lane>& threads = lanes_[static_cast<size_t>(lane)];
  return threads == nullptr ? Duration::zero() : threads->get_stall_duration();
}

Duration ThreadedDisk::get_engine_call_stall() const {
  return std::max(file_system_->get_library_call_timer()->get_stall_duration(),
                  direct_reader_ == nullptr ? Duration() : direct_reader_->measure_stall());
}

}  // namespace cirrus
