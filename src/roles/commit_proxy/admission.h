#pragma once

#include "protocol/cluster_state.h"
#include "protocol/metadata.h"
#include "protocol/proxy_session_messages.h"
#include "roles/commit_proxy/full_team_budget.h"
#include "roles/commit_proxy/paused_growth_budget.h"
#include "roles/commit_proxy/quota_tolerance.h"
#include "roles/commit_proxy/transaction.h"

namespace cirrus::commit_proxy {

// The growth that one proxy admits where the cluster refuses most of it.
struct GrowthBudgets {
  explicit GrowthBudgets(size_t proxy_count)
      : paused_logs(proxy_count), moved_rows(proxy_count), feed_rows(proxy_count) {}

  PausedGrowthBudget paused_logs;
  FullTeamBudget moved_rows;
  FullTeamBudget feed_rows;
  QuotaTolerance quotas;
};

// Decides which valid transactions may join the batch of one version.
class Admission {
 public:
  Admission(const Metadata& metadata, const ClusterView& view, const VersionGrant& grant,
            GrowthBudgets& budgets);

  const Metadata& get_metadata() const { return metadata_; }
  const ClusterView& get_view() const { return view_; }

  // Checks the state of the tenant, the teams and the disks.
  Status check_permission(const CommitRequest& request, const RequestSummary& summary) const;

  // Whether a sweep could otherwise clear a key that the transaction has renewed.
  bool needs_sweep_conflicts(const CommitRequest& request, const RequestSummary& summary) const;

  // Also reserves the transaction's space in the batch's record.
  Status admit_transaction(const CommitRequest& request, const RequestSummary& summary);

  // Call it for each admitted transaction that the resolvers have accepted.
  void record_commit(const CommitRequest& request, const RequestSummary& summary);

  // Null if no team refuses growth.
  FullTeamBudget* find_feed_budget() { return has_full_team_ ? &budgets_.feed_rows : nullptr; }

 private:
  Status reserve_logged_bytes(const CommitRequest& request, const FeedGrowth& feed_growth);
  Status check_log_space(size_t byte_count) const;
  Status check_suspension(const CommitRequest& request) const;
  Status check_storage_quota(const TenantInfo& tenant, const RequestSummary& summary) const;
  Status check_growth(const CommitRequest& request, const RequestSummary& summary,
                      const TenantInfo& tenant) const;
  Status check_teams(const CommitRequest& request, const RequestSummary& summary,
                     const TenantInfo& tenant) const;
  Status check_team(const TenantInfo& tenant, BytesView key) const;
  // Returns the team that refuses growth and has all rows that the transaction moves, or kNoTeam.
  TeamId find_full_team_of_move(TenantId tenant, const RequestSummary& summary) const;

  const Metadata& metadata_;
  const ClusterView& view_;
  VersionGrant grant_;
  GrowthBudgets& budgets_;
  std::optional<uint64_t> max_commit_bytes_;
  size_t admitted_bytes_ = 0;
  bool has_full_team_ = false;
  size_t logged_bytes_ = 0;  // Of the transactions with range clears or changes of feeds.
};

}  // namespace cirrus::commit_proxy
