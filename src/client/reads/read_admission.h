#pragma once

#include <limits>
#include <set>
#include <tuple>

#include "base/hash_map.h"
#include "protocol/identifiers.h"
#include "runtime/wait.h"

namespace cirrus::client {

// Limits the attempts of one client that read from one team at a time. The others wait before they
// request a read version, so a backlog neither ages nor fills the queues of the storage nodes.
// The limit follows the latency of the team's replies. A tenant whose reads are refused also has a
// limit of its own, down to 1, because thousands of clients may share the team.
class ReadAdmission {
 public:
  static constexpr uint32_t kMinLimit = 32;
  // Only an overload takes the limit below kMinLimit. One tenant cannot fill this one.
  static constexpr uint32_t kMinOverloadLimit = 2;
  static constexpr uint32_t kInitialLimit = 256;
  static constexpr uint32_t kMaxLimit = 8192;

  // Destroying it releases the permit, or withdraws the request for it.
  class Permit : public boost::intrusive::list_base_hook<Waiter::AutoUnlink> {
   public:
    Permit(ReadAdmission& admission, TenantId tenant, bool ignores_limit);
    Permit(const Permit&) = delete;
    Permit& operator=(const Permit&) = delete;
    ~Permit();

    bool is_granted() const { return !is_linked(); }
    // Also ends with the destruction of the permit.
    Suspension wait_for_grant(Duration timeout = kNoTimeout) { return changed_.wait(timeout); }
    void force_grant();

   private:
    ReadAdmission& admission_;
    TenantId tenant_;
    Condition changed_;
  };

  uint32_t get_granted_count() const { return granted_count_; }
  uint32_t get_limit() const { return limit_; }
  bool has_backlog() const { return !waiting_tenants_.empty(); }

  // `granted_count` is the value of get_granted_count() when the read was sent.
  void record_latency(uint32_t granted_count, Duration latency, Instant now);
  void record_refusal(uint32_t granted_count, uint32_t min_limit = kMinLimit);

  uint32_t get_granted_count(TenantId tenant) const;
  // The first halves the tenant's limit, and the second raises it by 1. The limit ends with the
  // tenant's last permit. `granted_count` is the tenant's when the read was sent.
  void record_tenant_refusal(TenantId tenant, uint32_t granted_count);
  void record_tenant_reply(TenantId tenant);

  void grant_all_permits();

 private:
  static constexpr uint32_t kNoLimit = std::numeric_limits<uint32_t>::max();

  struct TenantState {
    // A tenant at its own limit comes last, and can_grant() is false for it.
    uint32_t get_rank() const { return granted_count < limit ? granted_count : kNoLimit; }

    uint32_t granted_count = 0;
    uint32_t limit = kNoLimit;
    uint64_t sequence_number = 0;  // Of its entry in waiting_tenants_, or 0 without one.
    boost::intrusive::list<Permit, boost::intrusive::constant_time_size<false>> waiters;
  };

  // Calls `update` with the state of `tenant`, and keeps the counts and waiting_tenants_ in step.
  void update_tenant(TenantId tenant, auto update);
  void reduce_limit(uint32_t limit, uint32_t min_limit);
  bool can_grant(uint32_t tenant_rank) const;
  void grant_next_permit();
  void grant_available_permits();

  uint32_t limit_ = kInitialLimit;
  // The released permits that have not yet raised the limit. In an outage, first reads are fast but
  // no attempt ends, and a growing limit would admit the whole backlog.
  uint32_t growth_credit_ = kMinLimit;
  uint32_t slow_reply_count_ = 0;  // Since the limit last changed below kMinLimit.
  uint32_t granted_count_ = 0;
  uint32_t granted_tenant_count_ = 0;
  uint64_t last_sequence_number_ = 0;
  HashMap<TenantId, TenantState> tenants_;
  // By get_rank() and sequence_number, so the tenant with the fewest permits is next.
  std::set<std::tuple<uint32_t, uint64_t, TenantId>> waiting_tenants_;
  Duration min_latency_ = Duration::max();
  Instant min_latency_time_;
};

}  // namespace cirrus::client
