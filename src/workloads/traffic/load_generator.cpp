#include "workloads/traffic/load_generator.h"

#include <cmath>

#include "runtime/task_group.h"

namespace cirrus::traffic {
namespace {

// Bounds the time until an open loop with a low rate notices the stop.
constexpr Duration kMaxArrivalWait = 100ms;

}  // namespace

LoadGenerator::LoadGenerator(LoadContext context, const LoadOptions& options)
    : context_(std::move(context)), options_(options), random_(options.seed) {}

Task<> LoadGenerator::run() {
  next_arrival_ = context_.read_clock();
  TaskGroup clients(co_await GetScheduler{});
  for (uint32_t index = 0; index < options_.client_count; ++index) clients.spawn(run_client(index));
  if (options_.rate_per_second > 0) co_await wake_clients_for_arrivals();
  co_await clients.join();
}

Task<> LoadGenerator::run_client(uint32_t index) {
  const std::unique_ptr<Session> session = context_.store.open_session();
  const std::unique_ptr<TrafficClient> client = context_.traffic.make_client(
      {*session, context_.violations, Random(random_.draw_bits()), options_.tenant_slice,
       &context_.statistics, context_.read_clock});
  LoadStatistics& statistics = context_.statistics;
  IdleClient state;
  for (Instant now = context_.read_clock(); !context_.is_stopping();) {
    if (std::optional<Task<>> wait = client->make_wait()) {
      co_await *std::move(wait);
      now = context_.read_clock();
      continue;
    }
    if (options_.rate_per_second == 0) {
      state.start_time = now;
    } else if (next_arrival_ <= now) {
      state.start_time = take_arrival();
    } else {
      idle_clients_.push_back(&state);
      has_idle_client_.notify_all();
      co_await state.is_assigned.wait();
      if (context_.is_stopping()) break;
    }
    const TransactionPlan plan = client->draw_transaction();
    session->begin(plan.tenant);
    while (true) {
      statistics.attempt_count.add(1);
      Status status = co_await client->run_attempt();
      if (status.is_ok()) break;
      if (is_outcome_unknown(status)) statistics.unknown_outcome_count.add(1);
      if (options_.is_retry_immediate && status.has_error(ErrorCode::not_committed)) {
        session->begin(plan.tenant);
        continue;
      }
      status = co_await prepare_retry(*session, status.get_error());
      if (status.is_ok()) continue;
      co_return context_.violations.add("a transaction of tenant {} failed: {}", plan.tenant,
                                        status.get_error().to_string());
    }
    now = context_.read_clock();
    (plan.is_writing ? statistics.writing_latency : statistics.read_only_latency)
        .record(now - state.start_time);
    (plan.is_writing ? statistics.write_commit_count : statistics.read_only_commit_count).add(1);
    if (!context_.client_commit_counts.empty()) context_.client_commit_counts[index].add(1);
  }
}

Task<> LoadGenerator::wake_clients_for_arrivals() {
  while (!context_.is_stopping()) {
    const Instant now = context_.read_clock();
    for (; !idle_clients_.empty() && next_arrival_ <= now; idle_clients_.pop_back()) {
      idle_clients_.back()->start_time = take_arrival();
      idle_clients_.back()->is_assigned.notify_all();
    }
    if (idle_clients_.empty()) {
      co_await has_idle_client_.wait(kMaxArrivalWait);
    } else {
      co_await sleep_for(std::min(next_arrival_ - now, kMaxArrivalWait));
    }
  }
  for (IdleClient* client : idle_clients_) client->is_assigned.notify_all();
}

Instant LoadGenerator::take_arrival() {
  const double interval_seconds = -std::log(1 - random_.draw_fraction()) / options_.rate_per_second;
  return std::exchange(next_arrival_, next_arrival_ + from_seconds(interval_seconds));
}

Task<Status> process_chunks(Traffic& traffic, Store& store, ChunkAction action,
                            std::function<size_t()> take_chunk, Violations& violations,
                            uint64_t seed) {
  const std::unique_ptr<Session> session = store.open_session();
  const std::unique_ptr<TrafficClient> client =
      traffic.make_client({*session, violations, Random(seed)});
  for (size_t chunk = take_chunk(); chunk < traffic.get_chunk_count(); chunk = take_chunk()) {
    session->begin(traffic.get_chunk_tenant(chunk));
    while (true) {
      Task<Status> attempt = action == ChunkAction::prepare ? client->prepare_chunk(chunk)
                                                            : client->audit_chunk(chunk);
      Status status = co_await attempt;
      if (status.is_ok()) break;
      status = co_await prepare_retry(*session, status.get_error());
      CIRRUS_CO_RETURN_IF_ERROR(status);
    }
  }
  co_return Status();
}

}  // namespace cirrus::traffic
