#include "roles/backup/mutation_copy.h"

#include "backup/history_check.h"
#include "base/probe.h"
#include "cluster/streams/stream_span_reader.h"
#include "roles/backup/mutation_collector.h"

namespace cirrus::backup {
namespace {

class MutationCopy {
 public:
  MutationCopy(RoleContext context, const BackupOptions& options, const Repository& repository,
               MutationUploads& uploads, const CopyMutationsRequest& request)
      : context_(context),
        repository_(repository),
        uploads_(uploads),
        request_(request),
        position_(request.begin_version),
        tasks_(context.runtime.get_scheduler()) {
    for (const StreamAssignment& stream : request.streams) {
      collectors_.try_emplace(stream.team, stream.changes, options.page_bytes, builder_);
    }
  }

  Task<Result<CopyMutationsReply>> copy_streams() {
    Status status;
    if (!collectors_.empty()) status = co_await read_group();
    CIRRUS_CO_RETURN_IF_ERROR(status);
    if (!reply_.reached_version.has_value() && position_ < request_.end_version) {
      CIRRUS_PROBE("a backup reads the streams of a task separately");
      for (const StreamAssignment& stream : request_.streams) {
        status = co_await read_stream(stream.team);
        CIRRUS_CO_RETURN_IF_ERROR(status);
      }
    }
    // A cursor skips the versions that a lossy recovery has lost.
    CIRRUS_CO_RETURN_IF_ERROR(
        check_history(context_.views.get()->state, request_.history, request_.end_version));
    status = co_await start_upload();
    CIRRUS_CO_RETURN_IF_ERROR(status);
    co_await tasks_.join();
    CIRRUS_CO_RETURN_IF_ERROR(upload_status_);
    co_return std::move(reply_);
  }

 private:
  // Advances `position_` for as long as one log sends all the streams.
  Task<Status> read_group() {
    const Instant start_time = context_.runtime.get_time();
    GroupSpan group{.end_version = request_.end_version};
    for (const StreamAssignment& stream : request_.streams) group.streams.push_back(stream.team);
    StreamSpanReader reader(context_, request_.streams.front().team, position_, std::move(group));
    while (position_ < request_.end_version) {
      if (request_.max_read_duration.has_value() && position_ > request_.begin_version &&
          context_.runtime.get_time() - start_time > *request_.max_read_duration) {
        CIRRUS_PROBE("a backup's task ends before its span");
        reply_.reached_version = position_;
        break;
      }
      const Result<StreamBatch> batch = co_await reader.read_batch();
      CIRRUS_CO_RETURN_IF_ERROR(batch);
      if (!batch->has_all_streams) break;
      CIRRUS_ASSERT(batch->entry_streams.size() == batch->entries.size() &&
                    batch->end_version <= request_.end_version);
      for (size_t index = 0; index < batch->entries.size(); ++index) {
        CIRRUS_CO_RETURN_IF_ERROR(add_entry(batch->entry_streams[index], batch->entries[index]));
      }
      position_ = batch->end_version;
      const Status status = co_await upload_full_object();
      CIRRUS_CO_RETURN_IF_ERROR(status);
    }
    co_return Status();
  }

  Task<Status> read_stream(StreamId stream) {
    for (StreamSpanReader reader(context_, stream, position_);
         reader.get_position() < request_.end_version;) {
      const auto entries = co_await reader.read_entries(request_.end_version);
      CIRRUS_CO_RETURN_IF_ERROR(entries);
      for (const StreamEntry& entry : *entries) CIRRUS_CO_RETURN_IF_ERROR(add_entry(stream, entry));
      const Status status = co_await upload_full_object();
      CIRRUS_CO_RETURN_IF_ERROR(status);
    }
    co_return Status();
  }

  // A log also has the streams of the metadata, and of teams that have been removed.
  Status add_entry(StreamId stream, const StreamEntry& entry) {
    const auto collector = collectors_.find(stream);
    if (collector == collectors_.end()) return {};
    return collector->second.add_entry(entry.version, entry.payload);
  }

  Task<Status> upload_full_object() {
    size_t byte_count = builder_.get_byte_size();
    for (const auto& [stream, collector] : collectors_)
      byte_count += collector.get_buffered_bytes();
    if (byte_count < uploads_.size_limit.get_bytes()) co_return upload_status_;
    co_return co_await start_upload();
  }

  size_t compute_upload_weight() const {
    return std::max<size_t>(builder_.get_byte_size() / uploads_.size_limit.get_bytes(), 1);
  }

  // Waits until the worker may run one more upload. Fails if an earlier one has.
  Task<Status> start_upload() {
    for (auto& [stream, collector] : collectors_) collector.flush_blocks();
    if (builder_.is_empty()) co_return upload_status_;
    std::unique_ptr<Semaphore::Permit> permit;
    // The uploads that end during the wait may raise the size limit.
    for (size_t weight = SIZE_MAX; compute_upload_weight() < weight;) {
      weight = compute_upload_weight();
      permit.reset();
      permit = std::make_unique<Semaphore::Permit>(uploads_.permits, weight);
      co_await permit->wait_until_granted();
    }
    CIRRUS_CO_RETURN_IF_ERROR(upload_status_);
    // The order of the objects decides that of the blocks with one first version.
    reply_.objects.emplace_back();
    tasks_.spawn(
        upload_object(std::exchange(builder_, {}), reply_.objects.size() - 1, std::move(permit)));
    co_return Status();
  }

  Task<> upload_object(DataObjectBuilder builder, size_t index,
                       std::unique_ptr<Semaphore::Permit> permit) {
    const UploadTimer timer{context_.runtime, uploads_.size_limit, builder.get_byte_size()};
    Result<DataObject> object =
        co_await builder.write_object(repository_, request_.context.sequence, "mutations");
    permit.reset();
    if (object.is_ok()) {
      reply_.objects[index] = *std::move(object);
    } else {
      upload_status_ = object.get_error();
    }
  }

  RoleContext context_;
  const Repository& repository_;
  MutationUploads& uploads_;
  const CopyMutationsRequest& request_;
  Version position_;  // Every stream has been read through this version.
  DataObjectBuilder builder_;
  std::map<StreamId, MutationCollector> collectors_;
  CopyMutationsReply reply_;
  Status upload_status_;
  TaskGroup tasks_;
};

}  // namespace

Task<Result<CopyMutationsReply>> copy_mutations(RoleContext context, const BackupOptions& options,
                                                const Repository& repository,
                                                MutationUploads& uploads,
                                                CopyMutationsRequest request) {
  MutationCopy copy(context, options, repository, uploads, request);
  co_return co_await copy.copy_streams();
}

}  // namespace cirrus::backup
