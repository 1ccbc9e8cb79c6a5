#include "object_stores/threaded_object_store.h"

#include <pthread.h>

#include <condition_variable>
#include <deque>
#include <mutex>

#include "base/random.h"
#include "object_stores/object_directory.h"
#include "object_stores/s3_bucket.h"
#include "runtime/future.h"
#include "runtime/real/event_poller.h"
#include "runtime/real/thread_start.h"

namespace cirrus {
namespace {

constexpr size_t kMaxUrlBytes = 2048;

// Jobs for detached threads, which share the ownership of the queue. A job whose owner has released
// it does not start, so the memory is bounded while all threads hang.
class JobQueue : public std::enable_shared_from_this<JobQueue> {
 public:
  using Job = std::function<void()>;

  explicit JobQueue(size_t max_thread_count) : max_thread_count_(max_thread_count) {}

  Status submit_job(const std::shared_ptr<Job>& job) {
    const std::lock_guard lock(mutex_);
    std::erase_if(jobs_, [](const std::weak_ptr<Job>& queued) { return queued.expired(); });
    jobs_.emplace_back(job);
    has_work_.notify_one();
    if (thread_count_ >= std::min(running_job_count_ + jobs_.size(), max_thread_count_)) return {};
    CIRRUS_RETURN_IF_ERROR(
        start_detached_thread([queue = shared_from_this()] { queue->run_jobs(); }));
    ++thread_count_;
    return {};
  }

  void stop_threads() {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
    has_work_.notify_all();
  }

 private:
  void run_jobs() {
    pthread_setname_np(pthread_self(), "object_store");
    std::unique_lock lock(mutex_);
    while (true) {
      has_work_.wait(lock, [this] { return is_stopping_ || !jobs_.empty(); });
      if (is_stopping_) return;
      std::shared_ptr<Job> job = jobs_.front().lock();
      jobs_.pop_front();
      ++running_job_count_;
      lock.unlock();
      if (job != nullptr) (*job)();
      job = nullptr;
      lock.lock();
      --running_job_count_;
    }
  }

  size_t max_thread_count_;
  std::mutex mutex_;
  std::condition_variable has_work_;
  std::deque<std::weak_ptr<Job>> jobs_;
  size_t thread_count_ = 0;
  size_t running_job_count_ = 0;
  bool is_stopping_ = false;
};

class ThreadedObjectStore final : public ObjectStore {
 public:
  ThreadedObjectStore(std::shared_ptr<BlockingObjectStore> store, std::shared_ptr<Mailbox> mailbox,
                      uint64_t seed)
      : url_(store->get_url()),
        store_(std::move(store)),
        mailbox_(std::move(mailbox)),
        random_(seed) {}
  ~ThreadedObjectStore() override { queue_->stop_threads(); }

  Task<Status> create_object(std::string name, Bytes content) override {
    return run_operation<Status>(
        [name = std::move(name), content = std::move(content),
         writer_id = random_.draw_bits()](const BlockingObjectStore& store) {
          return store.create_object(name, content, writer_id);
        });
  }

  Task<Result<Bytes>> read_object(std::string name, uint64_t offset, size_t size) override {
    return run_operation<Result<Bytes>>([name, offset, size](const BlockingObjectStore& store) {
      return store.read_object(name, offset, size);
    });
  }

  Task<Result<std::vector<std::string>>> list_objects(std::string prefix,
                                                      size_t max_count) override {
    return run_operation<Result<std::vector<std::string>>>(
        [prefix, max_count](const BlockingObjectStore& store) {
          return store.list_objects(prefix, max_count);
        });
  }

  Task<Status> delete_object(std::string name) override {
    return run_operation<Status>(
        [name](const BlockingObjectStore& store) { return store.delete_object(name); });
  }

  const std::string& get_url() const override { return url_; }

 private:
  template <typename Value>
  Task<Value> run_operation(std::function<Value(const BlockingObjectStore&)> operation) {
    const Future<Value> result;
    const auto job = std::make_shared<JobQueue::Job>(
        [operation = std::move(operation), store = store_, mailbox = mailbox_, result] {
          mailbox->post([result, value = operation(*store)]() mutable {
            result.set_value(std::move(value));
          });
        });
    CIRRUS_CO_RETURN_IF_ERROR(queue_->submit_job(job));
    const bool is_complete = co_await result.wait(kObjectOperationTimeout);
    if (is_complete) co_return std::move(result.get_value());
    co_return make_error(ErrorCode::timed_out, "{} has not answered within {} s", url_,
                         to_seconds(kObjectOperationTimeout));
  }

  std::string url_;
  std::shared_ptr<BlockingObjectStore> store_;
  std::shared_ptr<Mailbox> mailbox_;
  Random random_;
  std::shared_ptr<JobQueue> queue_ = std::make_shared<JobQueue>(store_->get_max_thread_count());
};

Result<std::shared_ptr<BlockingObjectStore>> open_blocking_store(
    const ObjectStoreLocation& location) {
  const std::string& url = location.url;
  if (url.size() <= kMaxUrlBytes && url.find('\0') == std::string::npos) {
    if (url.starts_with(ObjectDirectory::kScheme)) return ObjectDirectory::open_url(url);
    if (url.starts_with(S3Bucket::kScheme)) return S3Bucket::open_location(location);
  }
  return make_error(
      ErrorCode::invalid_argument,
      "URL '{}' must have the form file:///DIRECTORY or s3://BUCKET/PREFIX, and at most {} bytes",
      escape_bytes(url), kMaxUrlBytes);
}

}  // namespace

Result<std::shared_ptr<ObjectStore>> open_threaded_object_store(const ObjectStoreLocation& location,
                                                                std::shared_ptr<Mailbox> mailbox,
                                                                uint64_t seed) {
  const Result<std::shared_ptr<BlockingObjectStore>> store = open_blocking_store(location);
  CIRRUS_RETURN_IF_ERROR(store);
  return std::make_shared<ThreadedObjectStore>(*store, std::move(mailbox), seed);
}

}  // namespace cirrus
