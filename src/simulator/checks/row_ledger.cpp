#include "simulator/checks/row_ledger.h"

namespace cirrus::simulator {
namespace {

constexpr uint64_t kRowsPerNewTenant = 8;
constexpr Duration kMaxInterval = 100ms;
constexpr Duration kTransactionTimeout = 3s;
constexpr Duration kCheckTimeout = 120s;

Bytes make_value(BytesView tenant_name) { return fmt::format("{:<300}", tenant_name); }

}  // namespace

RowLedger::RowLedger(SimulatedCluster& cluster, Violations& violations)
    : cluster_(cluster),
      world_(cluster.get_world()),
      violations_(violations),
      process_(world_.add_process("ledger")),
      database_(&cluster.open_database(process_)),
      writer_(world_.start(process_, write_rows())) {}

bool RowLedger::is_name_of_tenant(BytesView name, TenantId tenant) const {
  return name == tenant_names_.at(tenant) || name == fmt::format("recovered-{:016x}", tenant);
}

void RowLedger::wait_for_commits(uint64_t commit_count, Duration timeout) {
  const uint64_t expected_count = rows_.size() + commit_count;
  const Duration deadline = world_.get_time() + timeout;
  while (rows_.size() < expected_count) {
    if (world_.get_time() >= deadline) return violations_.add("liveness: commits do not resume");
    world_.run_for(100ms);
  }
}

Task<> RowLedger::reopen_diverged_database() {
  Transaction transaction(*database_, database_->get_default_tenant());
  const Result<Version> version = co_await transaction.get_read_version();
  if (!version.has_error(ErrorCode::history_diverged)) co_return;
  if (!std::exchange(may_database_diverge_, is_loss_in_progress_)) {
    violations_.add("ledger: without an injected loss, {}", version.get_error().to_string());
  }
  database_ = &cluster_.open_database(process_);
}

Task<Status> RowLedger::write_rows() {
  Random& random = world_.get_random();
  std::vector<Bytes> names;
  for (uint64_t index = 0; !should_stop_; ++index) {
    co_await reopen_diverged_database();
    const bool is_tenant_new = index % kRowsPerNewTenant == 0;
    if (is_tenant_new) {
      names.push_back(fmt::format("tenant{}", index));
      const Status status = co_await database_->create_tenant(names.back());
      const Database* const previous_database = database_;
      if (!status.is_ok()) co_await reopen_diverged_database();
      if (database_ == previous_database)
        violations_.add_if_error("the creation of a tenant", status);
    }
    co_await add_row(is_tenant_new ? names.back() : random.draw_element(names),
                     fmt::format("row{}", index));
    co_await sleep_for(random.draw_duration({}, kMaxInterval));
  }
  co_return Status();
}

// The tenant may have been lost, and the cluster may be down, so any error is allowed.
Task<> RowLedger::add_row(Bytes tenant_name, Bytes key) {
  Transaction transaction(*database_, database_->open_tenant(tenant_name));
  transaction.get_options().timeout = kTransactionTimeout;
  const Result<std::optional<Bytes>> previous_value = co_await transaction.get(key);
  if (!previous_value.is_ok()) co_return;
  transaction.set(key, make_value(tenant_name));
  const Status status = co_await transaction.commit();
  if (!status.is_ok()) co_return;

  const Row row{*transaction.find_tenant_id(), key, transaction.get_commit_position()->version};
  if (row.version <= get_last_version()) {
    violations_.add("ledger: version {} commits after version {}", row.version, get_last_version());
  }
  const Bytes& first_name = tenant_names_.emplace(row.tenant, tenant_name).first->second;
  if (first_name != tenant_name) {
    violations_.add("ledger: {} and {} both have id {:x}", first_name, tenant_name, row.tenant);
  }
  rows_.push_back(row);
}

Task<Result<RowLedger::RowSet>> RowLedger::read_rows() {
  static_cast<void>(co_await writer_);
  co_await reopen_diverged_database();
  const Result<std::vector<TenantInfo>> tenants = co_await database_->list_tenants();
  CIRRUS_CO_RETURN_IF_ERROR(tenants);
  const auto read_all = [](Transaction& current) { return current.get_range({"", "\xff"}); };
  RowSet found_rows;
  for (const TenantInfo& tenant : *tenants) {
    const Result<RangeResult> range =
        co_await run_transaction(*database_, database_->open_tenant(tenant.name), read_all);
    CIRRUS_CO_RETURN_IF_ERROR(range);
    // A salvage renames a tenant, which may have only rows whose commits were not acknowledged.
    if (tenant.name.starts_with("recovered-") && !tenant_names_.contains(tenant.id)) continue;
    const Bytes& name = tenant_names_.emplace(tenant.id, tenant.name).first->second;
    for (const auto& row : range->rows) {
      found_rows.emplace(tenant.id, row.key);
      if (row.value != make_value(name)) violations_.add("ledger: {} reads {}", name, row.value);
    }
  }
  co_return found_rows;
}

// A recovery that loses commits skips kUnprovenJump versions, after which a new prefix begins.
void RowLedger::check_surviving_prefix(const RowSet& found_rows) {
  const Row* lost_row = nullptr;
  for (const Row& row : rows_) {
    const auto names_tenant = [&](const Bytes& name) {
      return is_name_of_tenant(name, row.tenant);
    };
    if (std::ranges::any_of(accepted_names_, names_tenant)) continue;
    if (!found_rows.contains({row.tenant, row.key})) {
      lost_row = &row;
    } else if (lost_row != nullptr && row.version - lost_row->version < kUnprovenJump) {
      return violations_.add(
          "ledger: {} survives, but the earlier {} of {} is lost without a report", row.key,
          lost_row->key, tenant_names_.at(lost_row->tenant));
    }
  }
}

void RowLedger::check_rows(Version last_kept_version, Version first_new_version) {
  should_stop_ = true;
  const Result<RowSet> found_rows = world_.try_run(process_, read_rows(), kCheckTimeout)
                                        .value_or(Error{ErrorCode::timed_out, {}});
  if (!found_rows.is_ok()) return violations_.add_if_error("the last read", found_rows.to_status());
  check_surviving_prefix(*found_rows);
  for (Row& row : rows_) {
    row.is_missing = !found_rows->contains({row.tenant, row.key});
    const bool may_be_lost = last_kept_version < row.version && row.version < first_new_version;
    if (may_be_lost || !row.is_missing) continue;
    violations_.add("ledger: {} of {} is lost, although its version {} is outside ({}, {})",
                    row.key, tenant_names_.at(row.tenant), row.version, last_kept_version,
                    first_new_version);
  }
}

}  // namespace cirrus::simulator
