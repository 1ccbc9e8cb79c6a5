#include "object_stores/threaded_object_store.h"

#include <absl/cleanup/cleanup.h>

#include <list>

#include "base/random.h"
#include "object_stores/job_queue.h"
#include "object_stores/object_directory.h"
#include "object_stores/s3_bucket.h"
#include "runtime/future.h"
#include "runtime/real/event_poller.h"

namespace cirrus {
namespace {

constexpr size_t kMaxUrlBytes = 2048;

// Shared with the thread that runs the operation.
struct OperationState {
  std::atomic<bool> has_started = false;
  ProgressCounter progress = 0;
};

struct StoreOperations {
  uint64_t compute_progress() const {
    uint64_t progress = finished_progress;
    for (const std::shared_ptr<OperationState>& state : pending) progress += state->progress;
    return progress;
  }

  std::list<std::shared_ptr<OperationState>> pending;
  uint64_t finished_progress = 0;
};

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
    const auto state = std::make_shared<OperationState>();
    const auto job = std::make_shared<JobQueue::Job>(
        [operation = std::move(operation), store = store_, mailbox = mailbox_, result, state] {
          state->has_started = true;
          mailbox->post([result, value = operation(*store, state->progress)]() mutable {
            result.set_value(std::move(value));
          });
        });
    CIRRUS_CO_RETURN_IF_ERROR(queue_->submit_job(job));
    const bool may_queue = operations_->pending.size() >= store_->get_max_thread_count();
    const auto position = operations_->pending.insert(operations_->pending.end(), state);
    const absl::Cleanup remove_operation = [operations = operations_, position] {
      operations->finished_progress += (*position)->progress;
      operations->pending.erase(position);
    };
    // The wait for a thread is no timeout while the transfers that occupy the threads advance.
    for (bool has_advanced = true; has_advanced;) {
      const uint64_t own_progress = state->progress;
      const uint64_t total_progress = operations_->compute_progress();
      const bool was_queued = may_queue && !state->has_started;
      const bool is_complete = co_await result.wait(kObjectOperationTimeout);
      if (is_complete) co_return std::move(result.get_value());
      has_advanced = state->progress != own_progress ||
                     (was_queued && operations_->compute_progress() != total_progress);
    }
    co_return make_error(ErrorCode::timed_out, "{} has not answered within {} s", url_,
                         to_seconds(kObjectOperationTimeout));
  }

  std::string url_;
  std::shared_ptr<BlockingObjectStore> store_;
  std::shared_ptr<Mailbox> mailbox_;
  Random random_;
  // A cancelled operation may end after the store.
  std::shared_ptr<StoreOperations> operations_ = std::make_shared<StoreOperations>();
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
