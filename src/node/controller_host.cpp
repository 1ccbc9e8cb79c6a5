#include "node/controller_host.h"

#include <algorithm>

#include "base/backoff.h"
#include "base/probe.h"
#include "protocol/zone_label.h"
#include "roles/coordinator/coordinator.h"
#include "runtime/combinators.h"
#include "runtime/ticks.h"

namespace cirrus::node {
namespace {

constexpr Duration kFitnessCheckInterval = 100ms;
constexpr Duration kViewTimeout = 1s;  // After a change of the coordinators.
constexpr Duration kMinHandOverInterval = 5s;
constexpr Duration kMaxHandOverInterval = 10min;
// The link of its availability zone may end a controller's term, so its successor should be in
// another one. It exceeds each result of get_penalty(), and applies twice during the term.
constexpr uint32_t kSharedAvailabilityZonePenalty = 8;
// About that of a resignation 30 s ago, so the node still gets a term if the others keep resigning.
constexpr uint32_t kBlockedPortPenalty = 500;
constexpr uint32_t kWrongClockPenalty = 500'000;
constexpr uint32_t kDrainedPenalty = 1'000'000;
constexpr uint32_t kSlowLinkPenalty = 2'000'000;

// The controller should not share an event loop with the disk roles if another node is free. A
// proxy would move away from it, and each of the proxy's clients would need a new connection.
uint32_t get_penalty(const NodeCapabilities& capabilities, bool has_proxy) {
  return (has_proxy ? 1 : 0) + (capabilities.log ? 2 : 0) + (capabilities.storage ? 4 : 0);
}

bool has_proxy(const ClusterView& view, NodeId node) {
  const auto is_local = [node](const RoleInstance& proxy) { return proxy.node.id == node; };
  return std::ranges::any_of(view.read_version_proxies, is_local) ||
         std::ranges::any_of(view.transaction_roles.commit_proxies, is_local);
}

// A failure comes up to one renewal interval after the last renewal.
Duration compute_short_lease(const ClusterView& view) {
  return view.failure_timeout * kRenewalsPerLease / (kRenewalsPerLease - 1);
}

// A large commit may delay the renewals.
Duration compute_lease_limit(const RoleContext& context) {
  const std::shared_ptr<const ClusterView>& view = context.views.get();
  const bool is_limited = view != nullptr && view->colocated_node.has_value() &&
                          is_same_zone_label(view->colocated_node->zone, context.node.zone) &&
                          context.transport.get_reserved_bytes() == 0;
  return is_limited ? compute_short_lease(*view) : kNoTimeout;
}

}  // namespace

ControllerHost::ControllerHost(RoleContext context, const NodeOptions& options, Elector& elector,
                               const LinkMonitor& links)
    : context_(context),
      options_(options),
      elector_(elector),
      links_(links),
      tasks_(context.runtime.get_scheduler()) {
  tasks_.spawn(extend_leases());
  if (!options.capabilities.stateless) return;
  elector_.set_zone(context.node.zone);
  elector_.set_penalty(get_penalty(options.capabilities, false));
  tasks_.spawn(serve_terms());
  tasks_.spawn(follow_fitness());
}

void ControllerHost::withdraw() {
  tasks_.cancel_all();
  if (controller_ != nullptr) stop_controller();
  elector_.set_penalty(std::nullopt);
}

std::optional<UnfinishedRecovery> ControllerHost::find_unfinished_recovery() const {
  if (!unfinished_recovery_.has_value()) return std::nullopt;
  UnfinishedRecovery recovery = *unfinished_recovery_;
  const ClusterView* view = context_.views.get().get();
  if (view != nullptr && view->get_generation().id > recovery.published_generation)
    return std::nullopt;
  recovery.duration += context_.runtime.get_time() - term_end_time_;
  return recovery;
}

void ControllerHost::stop_controller() {
  unfinished_recovery_ = controller_->find_unfinished_recovery();
  term_end_time_ = context_.runtime.get_time();
  controller_.reset();
}

Task<> ControllerHost::serve_terms() {
  const Campaign& campaign = elector_.get_campaign();
  while (true) {
    while (!campaign.is_elected()) co_await elector_.wait_for_change();
    const uint64_t term_id = campaign.get_controller()->id;
    const std::set<Address>& contacts = elector_.get_counter().get_contacts();
    context_.runtime.log(Severity::info, "controller_elected", "term {:x}", term_id);
    controller_ =
        start_controller(context_, *options_.roles.controller, {contacts.begin(), contacts.end()},
                         [this] { return links_.is_port_blocked(); });
    co_await race(wait_until_term_ends(term_id), resign_on_failure());
    stop_controller();
    context_.runtime.log(Severity::info, "controller_stopped", "term {:x}", term_id);
    context_.health_changed.notify_all();
  }
}

// A controller that has nothing to write would not notice an operator's change of the coordinators.
Task<> ControllerHost::wait_until_term_ends(uint64_t term_id) {
  const Campaign& campaign = elector_.get_campaign();
  const auto get_confirmed_number = [this] {
    const std::optional<Membership>& membership = elector_.get_counter().get_confirmed_membership();
    return membership.has_value() ? membership->number : 0;
  };
  const uint64_t first_number = get_confirmed_number();
  while (campaign.is_elected() && campaign.get_controller()->id == term_id) {
    if (co_await elector_.wait_for_change(kViewTimeout)) continue;
    const ClusterView* view = context_.views.get().get();
    if (view != nullptr &&
        get_confirmed_number() > std::max(first_number, view->membership_number)) {
      elector_.resign();
    }
  }
}

Task<> ControllerHost::resign_on_failure() {
  while (!controller_->get_health().failure.has_value()) co_await context_.health_changed.wait();
  context_.runtime.log(Severity::warning, "controller_resigned", "{}",
                       controller_->get_health().failure->to_string());
  elector_.resign();
}

Task<> ControllerHost::follow_fitness() {
  bool has_wrong_clock = false;
  for (uint32_t unfitness = 0, penalty = 0;;) {
    co_await context_.views.wait_for_change(
        get_time_until_tick(context_.runtime, kFitnessCheckInterval));
    const std::shared_ptr<const ClusterView>& view = context_.views.get();
    const bool is_drained =
        view != nullptr && view->state.configuration.is_drained(context_.node.id);
    // A new term starts with few reports. If it cleared its own node, each term could resign again.
    has_wrong_clock =
        view != nullptr && (std::ranges::count(view->wrong_clock_nodes, context_.node.id) > 0 ||
                            (has_wrong_clock && view->controller == context_.node.address));
    const uint32_t previous = std::exchange(
        unfitness, (is_drained ? kDrainedPenalty : 0) + (has_wrong_clock ? kWrongClockPenalty : 0) +
                       (links_.was_link_recently_slow() ? kSlowLinkPenalty : 0) +
                       (links_.is_link_slow() ? kSlowLinkPenalty : 0));
    const uint32_t new_penalty =
        unfitness + (links_.is_port_blocked() ? kBlockedPortPenalty : 0) +
        (links_.is_beside_controller() ? kSharedAvailabilityZonePenalty : 0) +
        (links_.was_recently_beside_controller() ? kSharedAvailabilityZonePenalty : 0) +
        get_penalty(options_.capabilities, view != nullptr && has_proxy(*view, context_.node.id));
    if (std::exchange(penalty, new_penalty) != new_penalty) elector_.set_penalty(penalty);
    if (unfitness > previous) elector_.resign();
    if (is_drained) resign_for_undrained_node(*view);
    elector_.limit_term_lease(compute_lease_limit(context_));
  }
}

// A drained node wins an election if the coordinators have yet to hear of its penalty, or of the
// other candidates. The sequencer's node is a candidate, but may be less fit, so the delay doubles.
void ControllerHost::resign_for_undrained_node(const ClusterView& view) {
  const Instant now = context_.runtime.get_time();
  if (!elector_.get_campaign().is_elected() || view.controller != context_.node.address ||
      view.state.configuration.is_drained(view.transaction_roles.sequencer.node.id) ||
      now < next_hand_over_time_) {
    return;
  }
  CIRRUS_PROBE("a controller that was elected while drained resigns");
  next_hand_over_time_ =
      now + apply_backoff(kMinHandOverInterval, hand_over_count_++, kMaxHandOverInterval);
  elector_.resign();
}

// A pause of the controller's process alone stops no transaction, and must not end the short lease.
Task<> ControllerHost::extend_leases() {
  for (Duration interval{};;) {
    co_await context_.views.wait_for_change(interval);
    interval = kNoTimeout;
    const std::shared_ptr<const ClusterView>& view = context_.views.get();
    if (view == nullptr || view->colocated_node != context_.node) continue;
    if (view->controller == context_.node.address) continue;
    const ExtendLeaseMessage message{view->controller, compute_short_lease(*view),
                                     options_.roles.coordinator->election_lease};
    for (const NodeInfo& coordinator : view->state.coordinators) {
      context_.transport.send({coordinator.address, kCoordinatorService}, message);
    }
    interval = message.lease / kRenewalsPerLease;
  }
}

}  // namespace cirrus::node
