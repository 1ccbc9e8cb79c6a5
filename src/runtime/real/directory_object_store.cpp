#include "runtime/real/directory_object_store.h"

#include <pthread.h>

#include <condition_variable>
#include <deque>
#include <mutex>

#include "base/random.h"
#include "runtime/future.h"
#include "runtime/real/event_poller.h"
#include "runtime/real/object_directory.h"
#include "runtime/real/thread_start.h"

namespace cirrus {
namespace {

constexpr std::string_view kScheme = "file://";
constexpr size_t kMaxUrlBytes = 2048;
constexpr size_t kMaxThreadCount = 8;
constexpr Duration kOperationTimeout = 30s;

// Jobs for detached threads, which share the ownership of the queue. A job whose owner has released
// it does not start, so the memory is bounded while all threads hang.
class JobQueue : public std::enable_shared_from_this<JobQueue> {
 public:
  using Job = std::function<void()>;

  Status submit_job(const std::shared_ptr<Job>& job) {
    const std::lock_guard lock(mutex_);
    std::erase_if(jobs_, [](const std::weak_ptr<Job>& queued) { return queued.expired(); });
    jobs_.emplace_back(job);
    has_work_.notify_one();
    if (thread_count_ >= std::min(running_job_count_ + jobs_.size(), kMaxThreadCount)) return {};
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

  std::mutex mutex_;
  std::condition_variable has_work_;
  std::deque<std::weak_ptr<Job>> jobs_;
  size_t thread_count_ = 0;
  size_t running_job_count_ = 0;
  bool is_stopping_ = false;
};

class DirectoryObjectStore final : public ObjectStore {
 public:
  DirectoryObjectStore(const std::filesystem::path& root, std::shared_ptr<Mailbox> mailbox,
                       uint64_t seed)
      : url_(concatenate(kScheme, root.string())),
        directory_(root),
        mailbox_(std::move(mailbox)),
        random_(seed) {}
  ~DirectoryObjectStore() override { queue_->stop_threads(); }

  Task<Status> create_object(std::string name, Bytes content) override {
    return run_operation<Status>(
        [name = std::move(name), content = std::move(content),
         writer_id = random_.draw_bits()](const ObjectDirectory& directory) {
          return directory.create_object(name, content, writer_id);
        });
  }

  Task<Result<Bytes>> read_object(std::string name, uint64_t offset, size_t size) override {
    return run_operation<Result<Bytes>>([name, offset, size](const ObjectDirectory& directory) {
      return directory.read_object(name, offset, size);
    });
  }

  Task<Result<std::vector<std::string>>> list_objects(std::string prefix,
                                                      size_t max_count) override {
    return run_operation<Result<std::vector<std::string>>>(
        [prefix, max_count](const ObjectDirectory& directory) {
          return directory.list_objects(prefix, max_count);
        });
  }

  Task<Status> delete_object(std::string name) override {
    return run_operation<Status>(
        [name](const ObjectDirectory& directory) { return directory.delete_object(name); });
  }

  const std::string& get_url() const override { return url_; }

 private:
  template <typename Value>
  Task<Value> run_operation(std::function<Value(const ObjectDirectory&)> operation) {
    const Future<Value> result;
    const auto job = std::make_shared<JobQueue::Job>(
        [operation = std::move(operation), directory = directory_, mailbox = mailbox_, result] {
          mailbox->post([result, value = operation(directory)]() mutable {
            result.set_value(std::move(value));
          });
        });
    CIRRUS_CO_RETURN_IF_ERROR(queue_->submit_job(job));
    const bool is_complete = co_await result.wait(kOperationTimeout);
    if (is_complete) co_return std::move(result.get_value());
    co_return make_error(ErrorCode::timed_out, "{} has not answered within {} s", url_,
                         to_seconds(kOperationTimeout));
  }

  std::string url_;
  ObjectDirectory directory_;
  std::shared_ptr<Mailbox> mailbox_;
  Random random_;
  std::shared_ptr<JobQueue> queue_ = std::make_shared<JobQueue>();
};

}  // namespace

Result<std::shared_ptr<ObjectStore>> open_directory_object_store(std::string_view url,
                                                                 std::shared_ptr<Mailbox> mailbox,
                                                                 uint64_t seed) {
  std::filesystem::path root;
  if (url.starts_with(kScheme)) root = url.substr(kScheme.size());
  root = root.lexically_normal();
  if (!root.has_filename()) root = root.parent_path();
  if (!root.is_absolute() || !root.has_filename() || url.size() > kMaxUrlBytes ||
      url.find('\0') != std::string_view::npos) {
    return make_error(ErrorCode::invalid_argument,
                      "URL '{}' must have the form file:///DIRECTORY, with an absolute path and at "
                      "most {} bytes",
                      escape_bytes(url), kMaxUrlBytes);
  }
  return std::make_shared<DirectoryObjectStore>(root, std::move(mailbox), seed);
}

}  // namespace cirrus
