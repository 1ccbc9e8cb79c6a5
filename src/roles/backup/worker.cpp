#include "roles/backup/worker.h"

#include "cluster/streams/stream_span_reader.h"
#include "roles/backup/page_copy.h"

namespace cirrus::backup {
namespace {

constexpr Duration kQueueTimeout = 20s;

}  // namespace

void Worker::add_handlers(rpc::Service& service) {
  service.add_handler(this, &Worker::handle_copy_mutations);
  service.add_handler(this, &Worker::handle_copy_pages);
  service.add_handler(this, &Worker::handle_check_store);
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
  return WallClockReply{context_.runtime.read_wall_clock(), machine_boot_id, time_since_boot,
                        initial_boot_time_};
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
  co_return co_await copy_mutations(context_, options_, *repository, mutation_uploads_,
                                    std::move(request));
}

Task<Result<rpc::Empty>> Worker::handle_check_store(CheckStoreRequest request) {
  const Result<Repository> repository =
      co_await Repository::open_destination(context_.runtime, std::move(request.destination));
  CIRRUS_CO_RETURN_IF_ERROR(repository);
  co_return rpc::Empty{};
}

}  // namespace cirrus::backup
