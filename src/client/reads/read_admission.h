#pragma once

#include <set>
#include <tuple>

#include "base/hash_map.h"
#include "protocol/identifiers.h"
#include "runtime/wait.h"

namespace cirrus::client {

// Limits the attempts of one client that read from one team at a time. The others wait before they
// request a read version, so a backlog neither ages nor fills the queues of the storage nodes.
// The limit follows the latency of the team's replies.
class ReadAdmission {
 public:
  static constexpr uint32_t kMinLimit = 32;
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
    Suspension wait_for_grant() { return changed_.wait(); }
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
  void record_refusal(uint32_t granted_count);

  void grant_all_permits();

 private:
  struct TenantState {
    uint32_t granted_count = 0;
    uint64_t sequence_number = 0;  // Of its entry in waiting_tenants_, or 0 without one.
    boost::intrusive::list<Permit, boost::intrusive::constant_time_size<false>> waiters;
  };

  // Calls `update` with the state of `tenant`, and keeps the counts and waiting_tenants_ in step.
  void update_tenant(TenantId tenant, auto update);
  bool can_grant(uint32_t tenant_granted_count) const;
  void grant_next_permit();
  void grant_available_permits();

  uint32_t limit_ = kInitialLimit;
  // The released permits that have not yet raised the limit. In an outage, first reads are fast but
  // no attempt ends, and a growing limit would admit the whole backlog.
  uint32_t growth_credit_ = kMinLimit;
  uint32_t granted_count_ = 0;
  uint32_t granted_tenant_count_ = 0;
  uint64_t last_sequence_number_ = 0;
  HashMap<TenantId, TenantState> tenants_;
  // By granted_count and sequence_number, so the tenant with the fewest permits is next.
  std::set<std::tuple<uint32_t, uint64_t, TenantId>> waiting_tenants_;
  Duration min_latency_ = Duration::max();
  Instant min_latency_time_;
};

}  // namespace cirrus::client
