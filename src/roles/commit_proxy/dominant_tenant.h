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
  // At a low rate any tenant has a majority by chance, so it must also exceed `min_period_bytes`.
  explicit DominantTenant(size_t min_period_bytes) : min_period_bytes_(min_period_bytes) {}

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

  // A clear lead ends a period early, which bounds the bytes that a new flood commits unnoticed.
  bool is_period_over(Instant now) const {
    return now - period_start_ >= kPeriod || (!is_dominant_ && lead_bytes_ > min_period_bytes_);
  }

  // A dominant tenant with a backlog stays dominant, because throttling has lowered its rate. So it
  // does through quiet periods, because its clients may visit this proxy in bursts.
  void end_period(Instant now, bool has_backlog) {
    other_bytes_per_second_ =
        static_cast<double>(other_bytes_) / to_seconds(std::max(now - period_start_, kPeriod));
    if (nominee_bytes_ > std::max(other_bytes_, min_period_bytes_) ||
        (is_dominant_ && has_backlog)) {
      dominance_end_ = now + kHoldDuration;
    } else if (other_bytes_ > min_period_bytes_) {
      dominance_end_ = now;
    }
    is_dominant_ = now < dominance_end_;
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
  static constexpr Duration kHoldDuration = 1s;

  size_t min_period_bytes_;
  TenantId leader_ = 0;
  size_t lead_bytes_ = 0;
  TenantId nominee_ = 0;
  size_t nominee_bytes_ = 0;
  size_t other_bytes_ = 0;
  bool is_dominant_ = false;
  double other_bytes_per_second_ = 0;
  Instant dominance_end_;
  Instant period_start_;
};

}  // namespace cirrus::commit_proxy
