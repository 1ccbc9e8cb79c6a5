#include "object_stores/threaded_object_store.h"

#include "base/random.h"
#include "object_stores/job_queue.h"
#include "object_stores/object_directory.h"
#include "object_stores/s3_bucket.h"
#include "runtime/future.h"
#include "runtime/real/event_poller.h"

namespace cirrus {
namespace {

constexpr size_t kMaxUrlBytes = 2048;

class ThreadedObjectStore final : public ObjectStore {
 public:
  ThreadedObjectStore(std::shared_ptr<BlockingObjectStore> store, std::shared_ptr<Mailbox> mailbox,
                      uint64_t seed)
      : url_(store->get_url()),
        store_(std::move(store)),
        mailbox_(std::move(mailbox)),
        random_(seed) {}

  Task<Status> create_object(std::string name, Bytes content) override {
    return run_operation<Status>(
        [name = std::move(name), content = std::move(content), writer_id = random_.draw_bits()](
            const BlockingObjectStore& store, ProgressCounter& progress) {
          return store.create_object(name, content, writer_id, progress);
        });
  }

  Task<Result<Bytes>> read_object(std::string name, uint64_t offset, size_t size) override {
    return run_operation<Result<Bytes>>(
        [name, offset, size](const BlockingObjectStore& store, ProgressCounter& progress) {
          return store.read_object(name, offset, size, progress);
        });
  }

  Task<Result<std::vector<ListedObject>>> list_objects(std::string prefix, std::string start_after,
                                                       size_t max_count) override {
    return run_operation<Result<std::vector<ListedObject>>>(
        [prefix, start_after, max_count](const BlockingObjectStore& store,
                                         ProgressCounter& /*progress*/) {
          return store.list_objects(prefix, start_after, max_count);
        });
  }

  Task<Status> delete_object(std::string name) override {
    return run_operation<Status>(
        [name](const BlockingObjectStore& store, ProgressCounter& /*progress*/) {
          return store.delete_object(name);
        });
  }

  const std::string& get_url() const override { return url_; }

 private:
  template <typename Value>
  Task<Value> run_operation(
      std::function<Value(const BlockingObjectStore&, ProgressCounter&)> operation) {
    const Future<Value> result;
    const auto progress = std::make_shared<ProgressCounter>();
    const auto job = std::make_shared<JobQueue::Job>(
        [operation = std::move(operation), store = store_, mailbox = mailbox_, result, progress] {
          mailbox->post([result, value = operation(*store, *progress)]() mutable {
            result.set_value(std::move(value));
          });
        });
    CIRRUS_CO_RETURN_IF_ERROR(queue_->submit_job(job));
    uint64_t previous_progress = 0;
    while (true) {
      const bool is_complete = co_await result.wait(kObjectOperationTimeout);
      if (is_complete) co_return std::move(result.get_value());
      if (*progress == previous_progress) break;
      previous_progress = *progress;
    }
    co_return make_error(ErrorCode::timed_out, "{} has not answered within {} s", url_,
                         to_seconds(kObjectOperationTimeout));
  }

  std::string url_;
  std::shared_ptr<BlockingObjectStore> store_;
  std::shared_ptr<Mailbox> mailbox_;
  Random random_;
  std::shared_ptr<JobQueue> queue_ = JobQueue::open_queue(url_, store_->get_max_thread_count());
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
