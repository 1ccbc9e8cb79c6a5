#include "simulator/checks/loss_oracle.h"

#include "base/probe.h"
#include "protocol/log_messages.h"

namespace cirrus::simulator {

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
    return std::ranges::any_of(rows.tenants, [&](const Bytes& name) {
      return ledger.is_name_of_tenant(name, row.tenant);
    });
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

void LossOracle::check_missing_rows(const RowLedger& ledger) {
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
