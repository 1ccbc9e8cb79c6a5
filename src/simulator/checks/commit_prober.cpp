#include "simulator/checks/commit_prober.h"

namespace cirrus::simulator {
namespace {

constexpr BytesView kCounterKey = "prober/counter";
constexpr size_t kMarkerBytes = 12;
constexpr Duration kMaxInterval = 200ms;

}  // namespace

CommitProber::CommitProber(SimulatedCluster& cluster, Violations& violations)
    : cluster_(cluster), violations_(violations) {
  cluster.get_world().get_trace().sync_observer =
      [this](const Process& process, const FileContent& file) { observe_sync(process, file); };
  Process& process = cluster.get_world().add_process("prober");
  process.spawn(run(cluster.open_database(process)));
}

Duration CommitProber::get_max_latency() const {
  return std::max(max_latency_, cluster_.get_world().get_time() - start_time_);
}

void CommitProber::observe_sync(const Process& process, const FileContent& file) {
  if (!marker_.empty() && file.has_unsynced(marker_)) {
    synced_zones_.insert(cluster_.get_machine(process).zone);
  }
}

Task<> CommitProber::run(Database& database) {
  World& world = cluster_.get_world();
  const size_t replica_count = cluster_.get_options().configuration.replica_count;
  const auto body = [this](Transaction& transaction) { return increment_counter(transaction); };
  while (true) {
    start_time_ = world.get_time();
    const Status status = co_await run_transaction(database, database.get_default_tenant(), body);
    if (status.is_ok()) {
      ++commit_count_;
      if (synced_zones_.size() < replica_count) {
        violations_.add("prober: commit {} was acknowledged when {} of {} zones had synced it",
                        commit_count_, synced_zones_.size(), replica_count);
      }
    } else if (status.has_error(ErrorCode::commit_unknown_result_fatal)) {
      is_outcome_unknown_ = true;
    } else if (!status.has_error(ErrorCode::disk_full)) {
      violations_.add("prober: a transaction failed with {}", status.get_error().to_string());
    }
    marker_.clear();
    max_latency_ = get_max_latency();
    co_await sleep_for(world.get_random().draw_duration({}, kMaxInterval));
  }
}

Task<Status> CommitProber::increment_counter(Transaction& transaction) {
  const Result<std::optional<Bytes>> value = co_await transaction.get(Bytes(kCounterKey));
  CIRRUS_CO_RETURN_IF_ERROR(value);
  const uint64_t counter = decode_big_endian(value->value_or(""));
  if (std::exchange(is_outcome_unknown_, false) && counter == commit_count_ + 1) ++commit_count_;
  if (counter != commit_count_) {
    violations_.add("prober: the counter is {} at read version {} after {} acknowledged increments",
                    counter, *transaction.find_read_version(), commit_count_);
  }
  marker_ = cluster_.get_world().get_random().draw_bytes(kMarkerBytes);
  synced_zones_.clear();
  transaction.set(kCounterKey, encode_big_endian(counter + 1) + marker_);
  co_return Status();
}

}  // namespace cirrus::simulator
