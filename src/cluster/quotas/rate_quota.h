#pragma once

#include <optional>

#include "base/token_bucket.h"
#include "protocol/metadata.h"
#include "protocol/rate_limiter_messages.h"

namespace cirrus {

// The tenant's whole quota; unlimited if the tenant does not exist.
TenantAllowance find_rate_quota(const Metadata& metadata, TenantId tenant, OperationKind kind);

// Returns a phrase such as "100 reads/s or 5000 read bytes/s". Requires: quota.is_limited().
std::string describe_rate_quota(const TenantAllowance& quota, OperationKind kind);

// What a read gets beside the other reads of its tenant.
struct ReadPriority {
  uint32_t rank = 0;  // See ReadContext::quota_rank.
  bool is_point_read = false;
};

// Enforces one role's share of one tenant's rate quota. Bytes are charged after admission, so an
// operation of any size can pass, and the later ones repay its debt.
class RateQuotaShare {
 public:
  // A rate of 0 in `share` stands for the whole quota.
  void set_allowance(const TenantAllowance& quota, const TenantAllowance& share, Instant now);

  // Charges one operation, unless the tenant is in debt or the operation must yield to one with a
  // higher rank. Point reads may use a tenth of the byte rate while that repays a scan.
  bool try_admit(Instant now, ReadPriority priority = {});
  bool must_yield(uint32_t rank, Instant now) const;
  void charge_bytes(size_t byte_count, Instant now);

  // Estimates the bytes that the tenant has asked for since the previous call, and adds its debt.
  double take_requested_bytes(Instant now);

  // Sets the quota seconds of `usage` since the previous call. Tokens that the tenant still owes to
  // this share count only as it repays them, so that the rate limiter does not charge them again.
  void take_granted_tokens(Instant now, TenantUsage& usage);

  // Whether a new share would behave the same.
  bool is_unused(Instant now) const;

 private:
  TenantAllowance quota_;
  std::optional<TokenBucket> operations_;
  std::optional<TokenBucket> bytes_;
  std::optional<TokenBucket> overdraft_bytes_;  // Its tokens are also taken from bytes_.
  bool is_repaying_scan_ = false;
  // Whether the last admission was an overdraft. Reads from disk are charged late and in any order,
  // so every charge then counts against overdraft_bytes_.
  bool is_overdrawing_ = false;
  size_t last_operation_bytes_ = 0;
  uint64_t requested_bytes_ = 0;
  double unreported_operation_count_ = 0;
  double unreported_bytes_ = 0;
  bool is_repaying_excess_ = false;
  uint32_t waiting_rank_ = 0;  // The highest that the debt has refused, until waiting_end_time_.
  Instant waiting_end_time_ = Instant::min();
};

}  // namespace cirrus
