#include "simulator/checks/loss_oracle.h"

#include "base/probe.h"
#include "protocol/log_messages.h"

namespace cirrus::simulator {
namespace {

bool is_tenant_listed(const RowLedger& ledger, const LostRows& rows, TenantId tenant) {
  return std::ranges::any_of(
      rows.tenants, [&](const Bytes& name) { return ledger.is_name_of_tenant(name, tenant); });
}

}  // namespace

LossOracle::LossOracle(MessageTap& tap, const ClusterOptions& options, Violations& violations)
    : options_(options), violations_(violations) {
  tap.subscribe<RecruitLogRequest>(TapPoint::request_received, [this](const auto& call) {
    const RecruitLogRequest request = call.decode_request();
    log_streams_[request.instance.service] = {
        static_cast<uint32_t>(request.generation.log_groups.size()), request.group_index};
  });
}

void LossOracle::inspect_disks(const ProcessList& nodes, const RowLedger& ledger) {
  const PresentDisks disks(nodes, options_, log_streams_);
  for (size_t index = 0; index < ledger.get_rows().size(); ++index) {
    if (row_holders_.contains(index)) continue;
    const RowLedger::Row& row = ledger.get_rows()[index];
    const Process* holder =
        disks.find_row_holder(make_absolute_key(row.tenant, row.key), row.version);
    if (holder != nullptr) row_holders_.emplace(index, holder);
  }
  current_holders_.clear();
  if (!are_logs_intact_) return;
  for (const auto& [tenant, name] : ledger.get_tenant_names()) {
    if (const Process* holder = disks.find_current_holder(get_tenant_range(tenant)))
      current_holders_.emplace(name, holder);
  }
}

void LossOracle::record_listing(const std::vector<LossReport>& losses, const RowLedger& ledger) {
  for (const LossReport& loss : losses) {
    // One transaction of the ledger may be running.
    listed_row_counts_.emplace(loss.id, ledger.get_rows().size() + 1);
  }
}

void LossOracle::check_listing(const std::vector<LossReport>& losses) {
  for (const LossReport& loss : losses) {
    // Such a loss says that it ignores a copy, and no id accepts it.
    if (!loss.is_accepted_by({loss.id})) continue;
    for (const LostRows& rows : loss.parts) {
      for (const Bytes& name : rows.tenants) {
        const auto holder = current_holders_.find(name);
        if (holder == current_holders_.end()) continue;
        violations_.add("recover: loss {:08x} lists {}, although {} and the logs hold all of it",
                        loss.id, name, holder->second->get_name());
      }
    }
  }
}

void LossOracle::record_acceptance(const std::vector<LossReport>& losses, const RowLedger& ledger) {
  record_listing(losses, ledger);
  for (const LossReport& loss : losses)
    accepted_losses_.push_back({loss, listed_row_counts_.at(loss.id)});
}

void LossOracle::record_undetectable_rollback(Version version, const RowLedger& ledger) {
  record_acceptance({{.last_kept_version = version}}, ledger);
}

bool LossOracle::is_row_listed(const RowLedger& ledger, size_t row_index) const {
  const RowLedger::Row& row = ledger.get_rows()[row_index];
  const auto lists_tenant = [&](const LostRows& rows) {
    return is_tenant_listed(ledger, rows, row.tenant);
  };
  const bool is_tenant_removed = std::ranges::all_of(
      ledger.get_rows(),
      [&](const RowLedger::Row& other) { return other.tenant != row.tenant || other.is_missing; });
  return std::ranges::any_of(accepted_losses_, [&](const AcceptedLoss& loss) {
    const LossReport& report = loss.report;
    if (row_index >= loss.row_count) return false;
    if (report.last_kept_version.has_value()) return row.version > *report.last_kept_version;
    // Without the tenant map, a loss lists "each tenant that no running storage copy knows".
    return std::ranges::any_of(report.parts, lists_tenant) ||
           (report.team == kNoTeam && is_tenant_removed);
  });
}

// The listed counts omit the versions that recoveries skip, and so does the count of lost versions.
void LossOracle::check_listed_duration(const RowLedger& ledger, TenantId tenant) {
  const std::vector<RowLedger::Row>& rows = ledger.get_rows();
  Version listed_count = 0;
  size_t row_count = 0;
  Version last_kept_version = std::numeric_limits<Version>::max();
  for (const AcceptedLoss& loss : accepted_losses_) {
    last_kept_version =
        std::min(last_kept_version, loss.report.last_kept_version.value_or(last_kept_version));
    for (const LostRows& part : loss.report.parts) {
      if (!is_tenant_listed(ledger, part, tenant)) continue;
      if (!part.missing_version_count.has_value()) return;
      listed_count += *part.missing_version_count;
      // Without the transaction that may have been running at the listing.
      row_count = std::max(row_count, loss.row_count - 1);
    }
  }
  Version lost_count = 0;
  std::optional<Version> count_since_missing_row;
  for (size_t index = 0; index < row_count && rows[index].version <= last_kept_version; ++index) {
    const RowLedger::Row& row = rows[index];
    if (count_since_missing_row.has_value()) {
      const Version step = row.version - rows[index - 1].version;
      if (step <= options_.limits.max_commit_expiry) *count_since_missing_row += step;
    }
    if (row.tenant != tenant) continue;
    if (row.is_missing) lost_count += count_since_missing_row.value_or(0);
    count_since_missing_row = row.is_missing ? std::optional<Version>(0) : std::nullopt;
  }
  if (lost_count > 0) CIRRUS_PROBE("the loss oracle checks a listed duration");
  if (lost_count <= listed_count) return;
  violations_.add("recover: the lost rows of {} span {} versions, but the accepted losses list {}",
                  ledger.get_tenant_names().at(tenant), lost_count, listed_count);
}

void LossOracle::check_missing_rows(const RowLedger& ledger) {
  for (const auto& [tenant, name] : ledger.get_tenant_names())
    check_listed_duration(ledger, tenant);
  for (size_t index = 0; index < ledger.get_rows().size(); ++index) {
    const RowLedger::Row& row = ledger.get_rows()[index];
    if (!row.is_missing) continue;
    CIRRUS_PROBE("the loss oracle checks a missing row");
    const Bytes& name = ledger.get_tenant_names().at(row.tenant);
    if (const auto holder = row_holders_.find(index); holder != row_holders_.end()) {
      violations_.add("recover: {} of {} at version {} is lost, although {} and the logs held it",
                      row.key, name, row.version, holder->second->get_name());
    } else if (!is_row_listed(ledger, index)) {
      violations_.add("recover: {} of {} at version {} is lost, but no accepted loss lists it",
                      row.key, name, row.version);
    }
  }
}

}  // namespace cirrus::simulator
