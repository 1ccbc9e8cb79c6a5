#include "workloads/random_operations/random_operations.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <array>

#include "workloads/full_disk.h"
#include "workloads/random_operations/attempt_runner.h"
#include "workloads/random_operations/final_reads.h"
#include "workloads/random_operations/history_checker.h"
#include "workloads/random_operations/operation_generator.h"

namespace cirrus::random_operations {
namespace {

// No simulated cluster retains commit outcomes for less than this.
constexpr Duration kMinOutcomeRetention = 5s;

struct TenantState {
  Bytes name;
  bool is_transient = false;
  // Held by the one task that creates and deletes the tenant.
  std::weak_ptr<bool> lifecycle_lock;
  // From an acknowledged deletion until the next creation begins.
  bool is_deleted = false;
  uint64_t creation_count = 0;
  // The next writing transaction clears these, which keeps the tenant small.
  std::vector<Bytes> acknowledged_markers;
};

struct TransactionPlan {
  Attempt attempt;
  TransactionOptions options;
  bool is_writing = false;
};

bool has_stored_read(const Attempt& attempt) {
  const Operation& first = attempt.operations.front();
  return first.kind == OperationKind::get && first.result && !attempt.is_read_version_set;
}

class RandomOperations final : public Workload {
 public:
  explicit RandomOperations(uint64_t seed)
      : random_(seed),
        generator_(random_.draw_bits()),
        loop_count_(random_.draw_between(1, 6)),
        max_think_time_(loop_count_ * random_.draw_duration(20ms, 100ms)),
        permanent_tenant_count_(random_.draw_between(1, 6)),
        tenants_(permanent_tenant_count_ + random_.draw_below(3)) {
    for (size_t index = 0; index < tenants_.size(); ++index) {
      tenants_[index].name = fmt::format("random-operations/{}", index);
      tenants_[index].is_transient = index >= permanent_tenant_count_;
    }
  }

  Task<> set_up(Runtime&, Database& database) override {
    TenantChanges changes;
    for (const TenantState& tenant : tenants_) changes.created_names.push_back(tenant.name);
    get_violations().add_if_error("creating the tenants",
                                  co_await apply_tenant_changes(database, changes));
    for (TenantState& tenant : tenants_) {
      const TransactionPlan plan = make_plan(tenant, generator_.draw_initial_data());
      get_violations().add_if_error("loading a tenant", co_await run_plan(database, tenant, plan));
    }
  }

  Task<> run_client(Runtime& runtime, Database& database) override {
    TaskGroup loops(runtime.get_scheduler());
    for (int64_t index = 0; index < loop_count_; ++index) loops.spawn(run_transactions(database));
    for (TenantState& tenant : tenants_) {
      if (tenant.is_transient) loops.spawn(run_tenant_lifecycle(database, tenant));
    }
    co_await loops.join();
  }

  Task<> check(Runtime&, Database& database) override {
    for (TenantState& tenant : tenants_) {
      TransactionPlan plan = make_plan(tenant, make_final_reads(history_, tenant.name));
      const Status status = co_await run_final_read(database, tenant, plan);
      if (!tenant.is_transient || !status.has_error(ErrorCode::tenant_not_found)) {
        get_violations().add_if_error("the final read", status);
        continue;
      }
      // Only an empty tenant can be deleted.
      for (Operation& read : plan.attempt.operations) read.result.emplace();
      plan.attempt.read_version = history_.known_version;
      history_.add_attempt(plan.attempt);
    }
    check_history(history_, get_violations());
  }

  uint64_t get_commit_count() const override { return commit_count_; }

 private:
  // The first split of `plan` ignores versionstamped keys, such as the markers that a failed
  // transaction was to clear, so one of its reads may outlast the read window in every attempt.
  Task<Status> run_final_read(Database& database, TenantState& tenant, TransactionPlan& plan) {
    constexpr uint32_t kRetryCountBeforeSplit = 3;
    plan.options.retry_limit = kRetryCountBeforeSplit;
    const Status status = co_await run_plan(database, tenant, plan);
    if (status.is_ok() || status.get_error().get_class() != ErrorClass::retryable) co_return status;
    Result<std::vector<Operation>> reads = co_await split_reads_by_row_count(
        database, database.open_tenant(tenant.name), plan.attempt.operations);
    CIRRUS_CO_RETURN_IF_ERROR(reads);
    plan = make_plan(tenant, *std::move(reads));
    co_return co_await run_plan(database, tenant, plan);
  }

  Task<> run_transactions(Database& database) {
    while (!is_stopping()) {
      // Transient tenants get little traffic, so that deletions both succeed and race with writes.
      const size_t tenant_count =
          random_.draw_boolean(0.3) ? tenants_.size() : permanent_tenant_count_;
      TenantState& tenant = tenants_[random_.draw_below(tenant_count)];
      const TransactionPlan plan = draw_plan(tenant);
      const Status status = co_await run_plan(database, tenant, plan);
      if (!is_expected_result(status, tenant, plan))
        get_violations().add_if_error("a transaction", status);
      // Transactions without think time share batches.
      if (random_.draw_boolean(0.3)) continue;
      co_await sleep_for(random_.draw_duration(0ms, max_think_time_));
    }
  }

  Task<> run_tenant_lifecycle(Database& database, TenantState& tenant) {
    while (!is_stopping()) {
      co_await sleep_for(random_.draw_duration(100ms, 2s));
      if (!tenant.lifecycle_lock.expired()) continue;
      const auto lock = std::make_shared<bool>();
      tenant.lifecycle_lock = lock;
      tenant.is_deleted = false;
      ++tenant.creation_count;
      const TenantChanges creation{.created_names = {tenant.name}, .is_strict = false};
      get_violations().add_if_error("creating a tenant",
                                    co_await apply_tenant_changes(database, creation));
      co_await sleep_for(random_.draw_duration(0ms, 3s));
      co_await try_delete_tenant(database, tenant);
      co_await sleep_for(random_.draw_duration(0ms, 1s));
    }
  }

  Task<> try_delete_tenant(Database& database, TenantState& tenant) {
    if (random_.draw_boolean(0.9)) {
      // The read records the markers that the clear removes.
      const TransactionPlan plan{.attempt = {.tenant = tenant.name,
                                             .operations = {make_range_read("", kUserKeyEnd),
                                                            make_clear_range("", kUserKeyEnd)}},
                                 .options = {.retry_limit = 5},
                                 .is_writing = true};
      const Status status = co_await run_plan(database, tenant, plan);
      if (!is_expected_result(status, tenant, plan))
        get_violations().add_if_error("emptying a tenant", status);
    }
    const TenantChanges deletion{.deleted_names = {tenant.name}, .is_strict = false};
    const Status status = co_await apply_tenant_changes(database, deletion);
    tenant.is_deleted = status.is_ok();
    if (!status.has_error(ErrorCode::tenant_not_empty))
      get_violations().add_if_error("deleting a tenant", status);
  }

  TransactionPlan make_plan(TenantState& tenant, std::vector<Operation> operations) {
    const bool is_writing = !std::ranges::all_of(operations, &Operation::is_read);
    if (is_writing) {
      for (const Bytes& key : std::exchange(tenant.acknowledged_markers, {})) {
        operations.push_back(make_mutation(MutationType::clear, key));
      }
      operations.push_back(make_mutation(MutationType::add, kSumKey, random_.draw_bytes(8)));
    }
    return {.attempt = {.tenant = tenant.name,
                        .operations = std::move(operations),
                        .has_marker = is_writing},
            .is_writing = is_writing};
  }

  TransactionPlan draw_plan(TenantState& tenant) {
    TransactionPlan plan = make_plan(tenant, generator_.draw_transaction());
    plan.attempt.is_read_your_writes = random_.draw_boolean(0.95);
    plan.attempt.is_snapshot_read_your_writes = random_.draw_boolean(0.9);
    plan.options.retry_limit = random_.draw_below(20);
    plan.options.is_first_in_batch = random_.draw_boolean(0.1);
    if (random_.draw_boolean(0.05)) plan.options.timeout = random_.draw_duration(1ms, 100ms);
    if (!tenant.is_transient && random_.draw_boolean(0.08)) {
      plan.attempt.is_read_version_set = true;
      plan.attempt.read_version = draw_read_version();
      plan.options.retry_limit = 1;
    }
    return plan;
  }

  // Mostly recent, sometimes too old, and sometimes not committed yet.
  Version draw_read_version() {
    constexpr std::array<Version, 5> kMaxAges = {0, 1'000, 100'000, 1'000'000, 8'000'000};
    const Version max_age = random_.draw_element(kMaxAges);
    const Version age = random_.draw_between(-max_age / 8, max_age);
    return std::max<Version>(1, history_.known_version - age);
  }

  // The standard retry loop. Requires: `plan` outlives the task.
  Task<Status> run_plan(Database& database, TenantState& tenant, const TransactionPlan& plan) {
    Transaction transaction(database, database.open_tenant(tenant.name));
    transaction.get_options() = plan.options;
    while (true) {
      Status status = co_await run_attempt(database.get_runtime(), transaction, tenant, plan);
      if (status.is_ok() || status.has_error(ErrorCode::commit_unknown_result_fatal))
        co_return status;
      status = co_await prepare_retry(transaction, status.get_error());
      CIRRUS_CO_RETURN_IF_ERROR(status);
    }
  }

  Task<Status> run_attempt(Runtime& runtime, Transaction& transaction, TenantState& tenant,
                           const TransactionPlan& plan) {
    Attempt& attempt = history_.add_attempt(plan.attempt);
    if (attempt.has_marker) attempt.operations.push_back(make_marker(attempt.id));
    if (attempt.operations.empty()) co_return Status();
    const bool was_deleted = tenant.is_deleted;
    const uint64_t creation_count = tenant.creation_count;
    AttemptRunner runner(runtime.get_scheduler(), transaction, history_, attempt);
    Status status;
    {
      // A tenant that is created meanwhile is empty at the read version, whatever its
      // predecessor held then, so the model cannot predict those reads.
      const absl::Cleanup discard_ambiguous_reads = [&] {
        if (tenant.creation_count != creation_count) attempt.read_version.reset();
      };
      status = co_await runner.run_operations(random_.draw_boolean(0.15));
    }
    if (tenant.creation_count != creation_count) co_return Error{ErrorCode::not_committed};
    if (status.is_ok() && plan.is_writing) {
      // Occasionally the read version ages, so that commits cross recoveries and windows.
      if (random_.draw_boolean(0.01)) co_await sleep_for(random_.draw_duration(0ms, 1s));
      status = co_await commit_attempt(runtime, runner, attempt, tenant);
    }
    if (was_deleted && tenant.creation_count == creation_count &&
        (has_stored_read(attempt) || attempt.outcome == Outcome::committed)) {
      get_violations().add("deleted tenant served: {}", attempt.to_string());
    }
    co_return status;
  }

  Task<Status> commit_attempt(Runtime& runtime, AttemptRunner& runner, const Attempt& attempt,
                              TenantState& tenant) {
    const Instant start_time = runtime.get_time();
    const Status status = co_await runner.commit();
    const Duration elapsed = runtime.get_time() - start_time;
    if (status.has_error(ErrorCode::commit_unknown_result_fatal) &&
        elapsed < kMinOutcomeRetention) {
      get_violations().add("exactly once: {} got commit_unknown_result_fatal after only {:.3f} s",
                           attempt.to_string(), to_seconds(elapsed));
    }
    runtime.log(Severity::debug, "workload_commit", "attempt {}, version {}, {}", attempt.id,
                attempt.get_commit_version(),
                status.is_ok() ? "ok" : status.get_error().to_string());
    CIRRUS_CO_RETURN_IF_ERROR(status);
    ++commit_count_;
    if (attempt.has_marker) {
      tenant.acknowledged_markers.push_back(concatenate(kMarkerPrefix, attempt.versionstamp));
    }
    co_return status;
  }

  static bool is_expected_result(const Status& status, const TenantState& tenant,
                                 const TransactionPlan& plan) {
    if (status.is_ok()) return true;
    switch (status.get_error().code) {
      case ErrorCode::commit_unknown_result_fatal:
        return true;
      case ErrorCode::transaction_timed_out:
        return plan.options.timeout != kNoTimeout;
      case ErrorCode::version_invalid:
        return plan.attempt.is_read_version_set;
      case ErrorCode::tenant_not_found:
        return tenant.is_transient || plan.attempt.is_read_version_set;
      default:
        return status.get_error().get_class() == ErrorClass::retryable;
    }
  }

  Random random_;
  OperationGenerator generator_;
  int64_t loop_count_;
  Duration max_think_time_;
  size_t permanent_tenant_count_;
  std::vector<TenantState> tenants_;
  History history_;
  uint64_t commit_count_ = 0;
};

}  // namespace
}  // namespace cirrus::random_operations

namespace cirrus {

std::unique_ptr<Workload> make_random_operations_workload(uint64_t seed) {
  return std::make_unique<random_operations::RandomOperations>(seed);
}

}  // namespace cirrus
