#include "cluster/quotas/rate_quota.h"

#include <algorithm>
#include <utility>

namespace cirrus {
namespace {

constexpr Duration kBurstDuration = 200ms;
constexpr double kOverdraftFraction = 0.1;

void set_rate(std::optional<TokenBucket>& bucket, double rate, Instant now) {
  if (rate == 0) {
    bucket.reset();
  } else if (bucket.has_value()) {
    bucket->set_rate(rate, now);
  } else {
    bucket.emplace(rate, kBurstDuration);
  }
}

Duration get_delay(const std::optional<TokenBucket>& bucket, Instant now) {
  return bucket.has_value() ? bucket->get_delay(now) : Duration();
}

double get_debt(const std::optional<TokenBucket>& bucket, Instant now) {
  return bucket.has_value() ? std::max(-bucket->get_balance(now), 0.0) : 0;
}

// Leaves at most `debt` in `token_count`.
double take_quota_seconds(double& token_count, double debt, double quota) {
  const double granted_count = std::max(token_count - debt, 0.0);
  token_count -= granted_count;
  return quota == 0 ? 0 : granted_count / quota;
}

}  // namespace

TenantAllowance find_rate_quota(const Metadata& metadata, TenantId tenant, OperationKind kind) {
  const TenantInfo* info = metadata.find_tenant(tenant);
  if (info == nullptr) return {tenant};
  const TenantQuota& quota = info->quota;
  const bool is_read = kind == OperationKind::read;
  return {
      tenant, static_cast<double>(is_read ? quota.reads_per_second : quota.commits_per_second),
      static_cast<double>(is_read ? quota.read_bytes_per_second : quota.write_bytes_per_second)};
}

std::string describe_rate_quota(const TenantAllowance& quota, OperationKind kind) {
  const bool is_read = kind == OperationKind::read;
  std::vector<std::string> limits;
  if (quota.operations_per_second != 0) {
    limits.push_back(
        fmt::format("{:.0f} {}/s", quota.operations_per_second, is_read ? "reads" : "commits"));
  }
  if (quota.bytes_per_second != 0) {
    limits.push_back(
        fmt::format("{:.0f} {} bytes/s", quota.bytes_per_second, is_read ? "read" : "written"));
  }
  return fmt::to_string(fmt::join(limits, " or "));
}

void RateQuotaShare::set_allowance(const TenantAllowance& quota, const TenantAllowance& share,
                                   Instant now) {
  // Usage that an earlier quota has permitted could take minutes to repay under a lower one.
  if (quota.operations_per_second != quota_.operations_per_second) {
    operations_.reset();
    unreported_operation_count_ = 0;
  }
  if (quota.bytes_per_second != quota_.bytes_per_second) {
    bytes_.reset();
    overdraft_bytes_.reset();
    unreported_bytes_ = 0;
  }
  // The rate limiter's metadata may have another quota, or none.
  const auto choose_rate = [](double quota_rate, double share_rate) {
    return share_rate == 0 ? quota_rate : std::min(quota_rate, share_rate);
  };
  set_rate(operations_, choose_rate(quota.operations_per_second, share.operations_per_second), now);
  const double byte_rate = choose_rate(quota.bytes_per_second, share.bytes_per_second);
  set_rate(bytes_, byte_rate, now);
  set_rate(overdraft_bytes_, byte_rate * kOverdraftFraction, now);
  quota_ = quota;
  is_repaying_excess_ = share.is_repaying_excess;
}

// With equal parts of the quota, the attempts of many clients would all expire, so the one that is
// furthest finishes first. A client resends a refused read within kBurstDuration, and the buckets
// lose no tokens in that time.
bool RateQuotaShare::must_yield(uint32_t rank, Instant now) const {
  return rank != 0 && rank < waiting_rank_ && now < waiting_end_time_;
}

bool RateQuotaShare::try_admit(Instant now, ReadPriority priority) {
  if (must_yield(priority.rank, now)) return false;
  const bool has_byte_debt = get_delay(bytes_, now) > 0s;
  const bool can_overdraw =
      priority.is_point_read && is_repaying_scan_ && get_delay(overdraft_bytes_, now) == 0s;
  if (get_delay(operations_, now) > 0s || (has_byte_debt && !can_overdraw)) {
    if (priority.rank != 0) {
      waiting_rank_ = priority.rank;
      waiting_end_time_ = now + kBurstDuration;
    }
    requested_bytes_ += last_operation_bytes_;
    return false;
  }
  is_overdrawing_ = has_byte_debt;
  if (!has_byte_debt) is_repaying_scan_ = !priority.is_point_read;
  if (operations_.has_value()) operations_->take_tokens(1, now);
  ++unreported_operation_count_;
  return true;
}

void RateQuotaShare::charge_bytes(size_t byte_count, Instant now) {
  last_operation_bytes_ = byte_count;
  requested_bytes_ += byte_count;
  unreported_bytes_ += static_cast<double>(byte_count);
  if (bytes_.has_value()) bytes_->take_tokens(static_cast<double>(byte_count), now);
  if (is_overdrawing_ && overdraft_bytes_.has_value()) {
    overdraft_bytes_->take_tokens(static_cast<double>(byte_count), now);
  }
}

double RateQuotaShare::take_requested_bytes(Instant now) {
  return static_cast<double>(std::exchange(requested_bytes_, 0)) + get_debt(bytes_, now);
}

void RateQuotaShare::take_granted_tokens(Instant now, TenantUsage& usage) {
  usage.operation_quota_seconds = take_quota_seconds(
      unreported_operation_count_, get_debt(operations_, now), quota_.operations_per_second);
  usage.byte_quota_seconds =
      take_quota_seconds(unreported_bytes_, get_debt(bytes_, now), quota_.bytes_per_second);
}

bool RateQuotaShare::is_unused(Instant now) const {
  return !is_repaying_excess_ && (!operations_.has_value() || operations_->is_full(now)) &&
         (!bytes_.has_value() || bytes_->is_full(now));
}

}  // namespace cirrus
