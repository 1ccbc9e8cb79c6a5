#include "roles/backup/worker.h"

#include "backup/history_check.h"
#include "cluster/streams/stream_span_reader.h"
#include "roles/backup/mutation_collector.h"
#include "roles/backup/page_copy.h"

namespace cirrus::backup {
namespace {

constexpr Duration kQueueTimeout = 20s;

}  // namespace

struct Worker::MutationTask {
  const CopyMutationsRequest& request;
  Repository repository;
  DataObjectBuilder builder;
  CopyMutationsReply reply;
};

void Worker::add_handlers(rpc::Service& service) {
  service.add_handler(this, &Worker::handle_copy_mutations);
  service.add_handler(this, &Worker::handle_copy_pages);
  service.add_handler(this, &Worker::handle_read_wall_clock);
  service.add_handler(this, &Worker::handle_measure_clocks);
}

Task<Result<MeasureClocksReply>> Worker::handle_measure_clocks(MeasureClocksRequest /*request*/) {
  if (context_.views.get() == nullptr) co_return Error{ErrorCode::unavailable, "no view is known"};
  const Instant start_time = context_.runtime.get_current_time();
  const std::optional<ClockMeasurement> measurement =
      co_await measure_clocks(context_.transport, context_.views.get());
  if (!measurement.has_value()) {
    co_return Error{ErrorCode::unavailable, "no majority of the coordinators answers"};
  }
  co_return MeasureClocksReply{*measurement, context_.runtime.get_current_time() - start_time};
}

Result<WallClockReply> Worker::handle_read_wall_clock(const WallClockRequest& /*request*/) {
  const auto [machine_boot_id, time_since_boot] = context_.runtime.read_boot_clock();
  return WallClockReply{context_.runtime.read_wall_clock(), machine_boot_id, time_since_boot};
}

Task<Result<Repository>> Worker::begin_task(Semaphore::Permit& permit,
                                            BackupDestination destination) {
  co_await race(permit.wait_until_granted(), run_timer(kQueueTimeout));
  if (!permit.is_granted()) {
    co_return make_error(ErrorCode::server_overloaded, "the task has been queued for {} s",
                         to_seconds(kQueueTimeout));
  }
  if (repository_.has_value() && repository_->get_destination() == destination) {
    co_return *repository_;
  }
  Result<Repository> repository =
      co_await Repository::open_destination(context_.runtime, std::move(destination));
  if (repository.is_ok()) repository_ = *repository;
  co_return repository;
}

Task<Result<PageObject>> Worker::handle_copy_pages(CopyPagesRequest request) {
  Semaphore::Permit permit(page_permits_, 1);
  const Result<Repository> repository = co_await begin_task(permit, request.context.destination);
  CIRRUS_CO_RETURN_IF_ERROR(repository);
  co_return co_await copy_pages(context_, options_, *repository, page_object_limit_,
                                std::move(request));
}

Task<Result<CopyMutationsReply>> Worker::handle_copy_mutations(CopyMutationsRequest request) {
  Semaphore::Permit permit(mutation_permits_, 1);
  const Result<Repository> repository = co_await begin_task(permit, request.context.destination);
  CIRRUS_CO_RETURN_IF_ERROR(repository);
  co_await race(context_.views.wait_for_generation(request.generation), run_timer(kStreamTimeout));
  if (context_.views.get() == nullptr ||
      context_.views.get()->get_generation().id < request.generation) {
    co_return make_error(ErrorCode::unavailable, "the node has no view of generation {}",
                         request.generation);
  }

  MutationTask task{request, *repository};
  for (const StreamAssignment& stream : request.streams) {
    const Status status = co_await copy_stream(task, stream);
    CIRRUS_CO_RETURN_IF_ERROR(status);
  }
  // A cursor skips the versions that a lossy recovery has lost.
  CIRRUS_CO_RETURN_IF_ERROR(
      check_history(context_.views.get()->state, request.history, request.end_version));
  const Status status = co_await write_mutation_object(task);
  CIRRUS_CO_RETURN_IF_ERROR(status);
  co_return std::move(task.reply);
}

Task<Status> Worker::copy_stream(MutationTask& task, const StreamAssignment& stream) {
  const Version end_version = task.request.end_version;
  StreamSpanReader reader(context_, stream.team, task.request.begin_version);
  MutationCollector collector(stream.changes, options_.page_bytes, task.builder);
  while (reader.get_position() < end_version) {
    const Result<std::vector<StreamEntry>> entries = co_await reader.read_entries(end_version);
    CIRRUS_CO_RETURN_IF_ERROR(entries);
    for (const StreamEntry& entry : *entries) {
      CIRRUS_CO_RETURN_IF_ERROR(collector.add_entry(entry.version, entry.payload));
    }
    if (task.builder.get_byte_size() + collector.get_buffered_bytes() >= options_.object_bytes) {
      collector.flush_blocks();
      const Status status = co_await write_mutation_object(task);
      CIRRUS_CO_RETURN_IF_ERROR(status);
    }
  }
  collector.flush_blocks();
  co_return Status();
}

Task<Status> Worker::write_mutation_object(MutationTask& task) {
  if (task.builder.is_empty()) co_return Status();
  Result<DataObject> object = co_await task.builder.write_object(
      task.repository, task.request.context.sequence, "mutations");
  CIRRUS_CO_RETURN_IF_ERROR(object);
  task.reply.objects.push_back(*std::move(object));
  co_return Status();
}

}  // namespace cirrus::backup
