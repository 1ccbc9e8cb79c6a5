#include "workloads/watches.h"

#include "base/probe.h"
#include "client/transaction.h"
#include "runtime/combinators.h"
#include "workloads/full_disk.h"

namespace cirrus {
namespace {

constexpr BytesView kTenantName = "watches";

// Sets `key` and watches it. With `is_read`, the watch takes its value from a read instead.
Task<Status> start_watch(Transaction& transaction, const Bytes& key, bool is_read,
                         std::optional<Watch>& watch) {
  if (is_read) {
    const Result<std::optional<Bytes>> value = co_await transaction.get(key);
    CIRRUS_CO_RETURN_IF_ERROR(value);
  } else {
    transaction.set(key, "watched");
  }
  watch.emplace(transaction.watch(key));
  co_return Status();
}

Task<Status> apply_mutation(Transaction& transaction, const Bytes& key, MutationType type) {
  if (type == MutationType::set) {
    transaction.set(key, "watched");
  } else if (type == MutationType::clear_range) {
    transaction.clear_range(key, key + "~");
  } else {
    transaction.apply_atomic(type, key, "changed");
  }
  co_return Status();
}

template <typename Body>
Task<Status> run_in_tenant(Database& database, Body body) {
  return retry_while_disk_full([&database, body] {
    return run_transaction(database, database.open_tenant(kTenantName), body);
  });
}

class Watches final : public Workload {
 public:
  explicit Watches(uint64_t seed) : random_(seed) {}

  Task<> set_up(Runtime&, Database& database) override {
    get_violations().add_if_error(
        "creating the tenant",
        co_await apply_tenant_changes(database, {.created_names = {Bytes(kTenantName)}}));
  }

  Task<> run_client(Runtime& runtime, Database& database) override {
    TaskGroup loops(runtime.get_scheduler());
    for (int64_t count = random_.draw_between(1, 4); count > 0; --count) {
      loops.spawn(run_loop(database));
    }
    co_await loops.join();
  }

  Task<> check(Runtime&, Database&) override { co_return; }

  uint64_t get_commit_count() const override { return commit_count_; }

 private:
  Task<> run_loop(Database& database) {
    while (!is_stopping()) {
      if (random_.draw_boolean(0.3)) co_await cancel_commit(database, make_key());
      const Status status = co_await watch_and_change(database, make_key());
      if (status.has_error(ErrorCode::commit_unknown_result_fatal)) continue;
      get_violations().add_if_error("changing a watched key", status);
    }
  }

  Bytes make_key() { return fmt::format("{}/", ++key_count_); }

  Task<> cancel_commit(Database& database, Bytes key) {
    Transaction transaction(database, database.open_tenant(kTenantName));
    transaction.set(key, "cancelled");
    const Watch watch = transaction.watch(key);
    const Duration delay = random_.draw_duration(1us, 10ms);
    if ((co_await run_with_timeout(transaction.commit(), delay)).has_value()) co_return;
    CIRRUS_PROBE("workload cancels a commit");
    const auto watch_status = co_await run_with_timeout(watch.wait_for_change(), 1s);
    const auto versionstamp = co_await run_with_timeout(transaction.get_versionstamp(), 1s);
    if (!watch_status || !watch_status->has_error(ErrorCode::transaction_cancelled) ||
        !versionstamp || !versionstamp->has_error(ErrorCode::transaction_cancelled)) {
      get_violations().add("a cancelled commit did not cancel the watch or versionstamp of key {}",
                           key);
    }
  }

  Task<Status> watch_and_change(Database& database, Bytes key) {
    const bool is_read = random_.draw_boolean();
    std::optional<Watch> watch;
    Status status = co_await run_in_tenant(database, [&](Transaction& transaction) {
      return start_watch(transaction, key, is_read, watch);
    });
    CIRRUS_CO_RETURN_IF_ERROR(status);
    bool is_change_submitted = false;
    TaskGroup waiter(database.get_runtime().get_scheduler());
    waiter.spawn(wait_for_watch(*watch, key, is_change_submitted));
    // A write that leaves the value as it is must not fire the watch.
    status =
        co_await mutate_key(database, key, is_read ? MutationType::clear_range : MutationType::set);
    CIRRUS_CO_RETURN_IF_ERROR(status);
    co_await sleep_for(random_.draw_duration(0ms, 500ms));
    is_change_submitted = true;
    const bool is_cleared = !is_read && random_.draw_boolean();
    status = co_await mutate_key(
        database, key, is_cleared ? MutationType::clear_range : MutationType::append_if_fits);
    CIRRUS_CO_RETURN_IF_ERROR(status);
    co_await waiter.join();
    co_return Status();
  }

  Task<Status> mutate_key(Database& database, const Bytes& key, MutationType type) {
    const Status status = co_await run_in_tenant(
        database, [&](Transaction& transaction) { return apply_mutation(transaction, key, type); });
    if (status.is_ok()) ++commit_count_;
    co_return status;
  }

  Task<> wait_for_watch(const Watch& watch, const Bytes& key, const bool& is_change_submitted) {
    const Status status = co_await watch.wait_for_change();
    get_violations().add_if_error("a watch", status);
    if (status.is_ok() && !is_change_submitted) {
      get_violations().add("the watch of key {} fired before its value changed", key);
    }
  }

  Random random_;
  uint64_t key_count_ = 0;
  uint64_t commit_count_ = 0;
};

}  // namespace

std::unique_ptr<Workload> make_watches_workload(uint64_t seed) {
  return std::make_unique<Watches>(seed);
}

}  // namespace cirrus
