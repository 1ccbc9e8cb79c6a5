#pragma once

#include <algorithm>
#include <optional>

#include "base/bytes.h"
#include "base/time.h"
#include "protocol/identifiers.h"

namespace cirrus::commit_proxy {

// Finds the tenant that commits more bytes than all others together, at a constant cost for each
// transaction. A majority vote in one period nominates a tenant, and the next period counts it.
class DominantTenant {
 public:
  void record_arrival(TenantId tenant, size_t byte_count) {
    (tenant == nominee_ ? nominee_bytes_ : other_bytes_) += byte_count;
    if (tenant == leader_) {
      lead_bytes_ += byte_count;
    } else if (lead_bytes_ >= byte_count) {
      lead_bytes_ -= byte_count;
    } else {
      leader_ = tenant;
      lead_bytes_ = byte_count - lead_bytes_;
    }
  }

  bool is_period_over(Instant now) const { return now - period_start_ >= kPeriod; }

  // A dominant tenant with a backlog stays dominant, because throttling has lowered its rate.
  void end_period(Instant now, bool has_backlog) {
    other_bytes_per_second_ = static_cast<double>(other_bytes_) / to_seconds(now - period_start_);
    is_dominant_ =
        nominee_bytes_ > std::max(other_bytes_, kMinBytes) || (is_dominant_ && has_backlog);
    if (!is_dominant_) nominee_ = leader_;
    nominee_bytes_ = other_bytes_ = lead_bytes_ = 0;
    period_start_ = now;
  }

  std::optional<TenantId> get_tenant() const {
    return is_dominant_ ? std::optional(nominee_) : std::nullopt;
  }

  // The rate of all tenants except the dominant one.
  double get_other_bytes_per_second() const { return other_bytes_per_second_; }

 private:
  static constexpr Duration kPeriod = 20ms;
  // At a low rate any tenant has a majority by chance.
  static constexpr size_t kMinBytes = 64 * kKibibyte;

  TenantId leader_ = 0;
  size_t lead_bytes_ = 0;
  TenantId nominee_ = 0;
  size_t nominee_bytes_ = 0;
  size_t other_bytes_ = 0;
  bool is_dominant_ = false;
  double other_bytes_per_second_ = 0;
  Instant period_start_;
};

}  // namespace cirrus::commit_proxy
