#include "client/reads/read_admission.h"

#include <algorithm>
#include <utility>

namespace cirrus::client {
namespace {

// How far the latency may exceed its recent minimum, which is taken as the network's share.
constexpr Duration kMaxQueueDelay = 50ms;
// A further delay that noise does not explain.
constexpr Duration kOverloadQueueDelay = 500ms;
// Below kMinLimit, slow replies raise the limit by 1 in this many round trips.
constexpr uint32_t kSlowGrowthDivisor = 2;
constexpr Duration kMinLatencyLifetime = 30s;
// A lasting queue must not raise the minimum without bound.
constexpr Duration kMaxNetworkLatency = 500ms;

}  // namespace

void ReadAdmission::update_tenant(TenantId tenant, auto update) {
  const auto position = tenants_.try_emplace(tenant).first;
  TenantState& state = position->second;
  const uint32_t previous_count = state.granted_count;
  if (state.sequence_number != 0) {
    waiting_tenants_.erase({state.get_rank(), std::exchange(state.sequence_number, 0), tenant});
  }
  update(state);
  granted_count_ = granted_count_ - previous_count + state.granted_count;
  if (previous_count > 0) --granted_tenant_count_;
  if (state.granted_count > 0) ++granted_tenant_count_;
  if (!state.waiters.empty()) {
    state.sequence_number = ++last_sequence_number_;
    waiting_tenants_.emplace(state.get_rank(), state.sequence_number, tenant);
  } else if (state.granted_count == 0) {
    tenants_.erase(position);
  }
}

ReadAdmission::Permit::Permit(ReadAdmission& admission, TenantId tenant, bool ignores_limit)
    : admission_(admission), tenant_(tenant) {
  admission_.update_tenant(tenant_, [&](TenantState& state) {
    if (ignores_limit || admission_.can_grant(state.get_rank())) {
      ++state.granted_count;
    } else {
      state.waiters.push_back(*this);
    }
  });
}

ReadAdmission::Permit::~Permit() {
  if (is_granted() && admission_.growth_credit_ < kMinLimit) ++admission_.growth_credit_;
  admission_.update_tenant(tenant_, [this](TenantState& state) {
    if (is_granted()) --state.granted_count;
    unlink();
  });
  changed_.notify_all();
  admission_.grant_available_permits();
}

void ReadAdmission::Permit::force_grant() {
  if (is_granted()) return;
  admission_.update_tenant(tenant_, [this](TenantState& state) {
    ++state.granted_count;
    unlink();
  });
  changed_.notify_all();
}

// A tenant's first permit may exceed the limit, so that the slow reads of others do not delay it.
bool ReadAdmission::can_grant(uint32_t tenant_rank) const {
  return tenant_rank != kNoLimit &&
         (tenant_rank == 0 ? granted_tenant_count_ : granted_count_) < limit_;
}

void ReadAdmission::grant_next_permit() {
  tenants_.at(std::get<2>(*waiting_tenants_.begin())).waiters.front().force_grant();
}

void ReadAdmission::grant_available_permits() {
  while (!waiting_tenants_.empty() && can_grant(std::get<0>(*waiting_tenants_.begin()))) {
    grant_next_permit();
  }
}

void ReadAdmission::grant_all_permits() {
  while (!waiting_tenants_.empty()) grant_next_permit();
}

void ReadAdmission::record_latency(uint32_t granted_count, Duration latency, Instant now) {
  if (latency <= min_latency_ || now - min_latency_time_ > kMinLatencyLifetime) {
    min_latency_ = std::min(latency, kMaxNetworkLatency);
    min_latency_time_ = now;
  }
  const Duration max_latency = min_latency_ + kMaxQueueDelay;
  if (latency > max_latency) {
    const auto scaled_count = static_cast<uint32_t>(granted_count * max_latency / latency);
    if (latency > max_latency + kOverloadQueueDelay) {
      reduce_limit(scaled_count, kMinOverloadLimit);
    } else if (limit_ >= kMinLimit) {
      reduce_limit(scaled_count, kMinLimit);
    } else if (granted_count >= limit_ && ++slow_reply_count_ >= kSlowGrowthDivisor * limit_) {
      // Slow disks give such replies without any queue.
      slow_reply_count_ = 0;
      ++limit_;
      grant_available_permits();
    }
  } else if (2 * granted_count >= limit_ && limit_ < kMaxLimit && growth_credit_ > 0) {
    --growth_credit_;
    ++limit_;
    grant_available_permits();
  }
}

void ReadAdmission::record_refusal(uint32_t granted_count, uint32_t min_limit) {
  reduce_limit(granted_count / 2, min_limit);
}

void ReadAdmission::reduce_limit(uint32_t limit, uint32_t min_limit) {
  limit_ = std::min(limit_, std::max(limit, min_limit));
  slow_reply_count_ = 0;
}

uint32_t ReadAdmission::get_granted_count(TenantId tenant) const {
  const auto position = tenants_.find(tenant);
  return position == tenants_.end() ? 0 : position->second.granted_count;
}

void ReadAdmission::record_tenant_refusal(TenantId tenant, uint32_t granted_count) {
  update_tenant(tenant, [granted_count](TenantState& state) {
    state.limit = std::clamp(granted_count / 2, 1U, state.limit);
  });
}

void ReadAdmission::record_tenant_reply(TenantId tenant) {
  const auto position = tenants_.find(tenant);
  if (position == tenants_.end() || position->second.limit == kNoLimit) return;
  update_tenant(tenant, [](TenantState& state) {
    state.limit = state.limit < kMaxLimit ? state.limit + 1 : kNoLimit;
  });
  grant_available_permits();
}

}  // namespace cirrus::client
