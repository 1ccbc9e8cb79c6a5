#pragma once

#include <map>
#include <memory>

#include "node/campaign.h"
#include "rpc/transport.h"

namespace cirrus::node {

inline constexpr int kRenewalsPerLease = 5;

// Watches the election at every coordinator, follows changes of the coordinators, and sends the
// node's candidacy.
class Elector {
 public:
  Elector(rpc::Transport& transport, const Address& address, std::vector<Address> coordinators,
          Duration lease);

  const Campaign& get_campaign() const { return campaign_; }
  const VoteCounter& get_counter() const { return counter_; }

  // Resumes after each answer of a coordinator, and when the controller changes.
  Suspension wait_for_change(Duration timeout = kNoTimeout) { return changed_.wait(timeout); }

  // Also asks `address` for the coordinators, until a membership is confirmed.
  void add_contact(const Address& address);

  // Shortens the lease of the node's terms to `lease`, or restores it if that is longer.
  void limit_term_lease(Duration lease);

  // See Campaign.
  void set_zone(std::string zone) { campaign_.set_zone(std::move(zone)); }
  void set_penalty(std::optional<uint32_t> penalty);
  void resign();

 private:
  struct Watch {
    explicit Watch(Scheduler& scheduler) : task(scheduler) {}

    uint64_t id = 0;  // 0 while no stream is open.
    TaskGroup task;
  };

  Task<> watch_coordinator(Address address, Watch& watch);
  Task<> run_campaign();
  Duration get_lease() const { return campaign_.is_elected() ? term_lease_ : lease_; }
  void request_update();
  void update_watches();
  void send_candidacy(const Address& address, const Watch& watch, bool is_renewal);

  rpc::Transport& transport_;
  Runtime& runtime_;
  Address address_;
  Duration lease_;
  Duration term_lease_ = lease_;
  VoteCounter counter_;
  Campaign campaign_;
  bool is_update_needed_ = false;
  Condition update_needed_;
  Condition changed_;
  std::map<Address, Watch> watches_;
  TaskGroup tasks_;
};

}  // namespace cirrus::node
