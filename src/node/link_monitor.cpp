#include "node/link_monitor.h"

#include <algorithm>

#include "base/probe.h"
#include "cluster/call_set.h"
#include "protocol/zone_label.h"
#include "runtime/ticks.h"

namespace cirrus::node {
namespace {

constexpr Duration kControllerProbeInterval = 400ms;
constexpr Duration kControllerProbeTimeout = 300ms;
constexpr Duration kControllerMemoryDuration = 10s;
constexpr Duration kCoordinatorProbeInterval = 200ms;
constexpr Duration kRoundTripResolution = 10ms;

constexpr Duration kBandwidthProbeInterval = 1s;
constexpr size_t kPaddingBytes = 64 * kKibibyte;
// Limits the padding that a coordinator receives to 512 KiB/s.
constexpr Duration kPaddingGrantInterval = 125ms;
constexpr Duration kMaxPaddingDelay = 60s;
// TCP's slow start needs three round trips for kPaddingBytes, at any bandwidth.
constexpr int kMaxPaddedRoundTripCount = 4;
constexpr Duration kMaxFastTransferTime = 10ms;
constexpr Duration kMinSlowTransferTime = 60ms;

constexpr Duration kPortProbeInterval = 1s;
constexpr Duration kMinPortProbeTimeout = 500ms;
// For TCP, TLS, the hello and the ping.
constexpr int kPortProbeRoundTripCount = 4;

}  // namespace

LinkMonitor::LinkMonitor(RoleContext context, const Elector& elector, NodeCapabilities capabilities,
                         std::function<bool()> is_awaiting_view)
    : context_(context),
      elector_(elector),
      service_(context.transport, kLinkMonitorService),
      tasks_(context.runtime.get_scheduler()) {
  service_.add_handler(this, &LinkMonitor::handle_probe);
  tasks_.spawn(probe_controller());
  tasks_.spawn(probe_coordinators());
  if (capabilities.log || capabilities.stateless) tasks_.spawn(probe_bandwidth());
  if (capabilities.stateless) tasks_.spawn(probe_own_port(std::move(is_awaiting_view)));
}

Result<LinkProbeReply> LinkMonitor::handle_probe(const LinkProbeRequest& request) {
  Duration padding_delay{};
  if (!request.padding.empty()) {
    const Instant now = context_.runtime.get_time();
    last_granted_padding_time_ =
        std::clamp(last_granted_padding_time_ + kPaddingGrantInterval, now, now + kMaxPaddingDelay);
    padding_delay = last_granted_padding_time_ - now;
  }
  return LinkProbeReply{context_.node.zone, elector_.get_campaign().is_elected(),
                        round_trip_,        has_high_bandwidth_,
                        padding_delay,      context_.node.availability_zone};
}

Task<> LinkMonitor::probe_controller() {
  while (true) {
    co_await sleep_until_tick(context_.runtime, kControllerProbeInterval);
    std::vector<Address> peers;
    if (const auto& elected = elector_.get_campaign().get_controller()) peers = {elected->address};
    const auto answer = co_await measure_round_trip(peers, kControllerProbeTimeout);
    reachable_controller_.reset();
    if (answer.has_value() && answer->reply.is_controller) {
      reachable_controller_ = peers.front();
      const std::string& name = context_.node.availability_zone;
      is_beside_controller_ =
          !name.empty() && is_same_zone_label(answer->reply.availability_zone, name);
    }
    if (is_beside_controller_) {
      controller_memory_expiry_ = context_.runtime.get_time() + kControllerMemoryDuration;
    }
    should_probe_coordinators_ = !answer.has_value() ||
                                 is_same_zone_label(answer->reply.zone, context_.node.zone) ||
                                 answer->round_trip >= LinkSpeed::kMinSlowRoundTrip;
    if (!should_probe_coordinators_) record_measurement(*answer);
  }
}

Task<> LinkMonitor::probe_coordinators() {
  while (true) {
    co_await sleep_until_tick(context_.runtime, kCoordinatorProbeInterval);
    if (!should_probe_coordinators_) continue;
    std::vector<Address> peers = list_remote_coordinators();
    // The round trip to a single peer does not show which end is slow.
    if (peers.size() < 2) continue;
    const auto answer = co_await measure_round_trip(std::move(peers), kNoTimeout);
    if (answer.has_value()) record_measurement(*answer);
  }
}

Task<> LinkMonitor::probe_bandwidth() {
  for (int64_t probe_count = 0;;) {
    co_await sleep_until_tick(context_.runtime, kBandwidthProbeInterval);
    std::vector<Address> peers = list_remote_coordinators();
    if (peers.size() < 2) continue;
    // Other nodes compare themselves with the coordinators, whose results must therefore be recent.
    const bool is_coordinator = std::ranges::count(context_.views.get()->state.coordinators,
                                                   context_.node.id, &NodeInfo::id) > 0;
    if (!is_coordinator && context_.runtime.get_time() < next_bandwidth_probe_time_) continue;
    std::ranges::rotate(peers, peers.begin() + probe_count++ % std::ssize(peers));
    const bool is_bandwidth_low = co_await check_bandwidth(std::move(peers));
    const bool was_slow = is_link_slow();
    speed_.record_bandwidth_probe(context_.runtime.get_time(), is_bandwidth_low);
    if (was_slow || !is_link_slow()) continue;
    context_.runtime.log(Severity::warning, "link_slow",
                         "sending {} bytes to other zones takes {:.2f} s or more from here",
                         kPaddingBytes, to_seconds(kMinSlowTransferTime));
    context_.health_changed.notify_all();
  }
}

// A candidate needs only its own connections, but a controller needs those of other nodes. Most
// elections lead to a view before the first check, and so cost the coordinators no connections.
Task<> LinkMonitor::probe_own_port(std::function<bool()> is_awaiting_view) {
  for (bool was_awaiting_view = false;;) {
    co_await sleep_until_tick(context_.runtime, kCoordinatorProbeInterval);
    const bool is_view_late = was_awaiting_view && is_awaiting_view();
    was_awaiting_view = is_awaiting_view();
    if (!is_view_late && !is_port_blocked_) continue;
    is_port_blocked_ = co_await detect_blocked_port();
    co_await sleep_for(kPortProbeInterval - kCoordinatorProbeInterval);
  }
}

// A machine's firewall need not apply within the machine, so only other zones count. That of a
// subnet or an availability zone admits some of those, so their majority decides.
Task<bool> LinkMonitor::detect_blocked_port() {
  std::vector<Address> peers;
  if (const std::optional<Membership>& membership = elector_.get_counter().get_membership()) {
    for (const NodeInfo& coordinator : membership->coordinators) {
      if (!is_same_zone_label(coordinator.zone, context_.node.zone))
        peers.push_back(coordinator.address);
    }
  }
  const auto nearest = co_await measure_round_trip(peers, kNoTimeout);
  if (!nearest.has_value()) co_return false;
  const PingPeersRequest request{
      {context_.node}, kMinPortProbeTimeout + kPortProbeRoundTripCount * nearest->round_trip};
  CallSet<Address, PingPeersReply> calls(context_.runtime, request.timeout * 5 / 4);
  for (const Address& peer : peers) {
    calls.add(peer, context_.transport.call({peer, kLinkService}, request));
  }
  size_t success_count = 0;
  size_t failure_count = 0;
  while (const auto completion = co_await calls.read_next()) {
    if (!completion->result.is_ok()) continue;
    if (!completion->result->unreachable_peers.empty()) {
      failure_count += completion->result->is_link_busy ? 0 : 1;
    } else if (2 * ++success_count >= peers.size()) {
      co_return false;
    }
  }
  if (failure_count <= success_count) co_return false;
  CIRRUS_PROBE("a node detects that its port is blocked");
  co_return true;
}

// Requires slow transfers to two peers, one of which has measured a fast transfer itself.
Task<bool> LinkMonitor::check_bandwidth(std::vector<Address> peers) {
  int slow_transfer_count = 0;
  bool has_fast_peer = false;
  for (const Address& peer : peers) {
    const Duration round_trip = co_await measure_min_round_trip(peer);
    // Padding would lengthen the queue of a congested link, which probe_coordinators() detects.
    if (round_trip >= LinkSpeed::kMinSlowRoundTrip) continue;
    const std::vector<Address> target{peer};
    const auto padded = co_await measure_round_trip(target, kNoTimeout, kPaddingBytes);
    if (!padded.has_value()) continue;
    const Duration transfer_time = padded->round_trip - kMaxPaddedRoundTripCount * round_trip;
    if (transfer_time < kMinSlowTransferTime) {
      has_high_bandwidth_ = transfer_time <= kMaxFastTransferTime;
      next_bandwidth_probe_time_ = context_.runtime.get_time() + padded->reply.padding_delay;
      co_return false;
    }
    has_fast_peer |= padded->reply.has_high_bandwidth;
    if (++slow_transfer_count == 2) break;
  }
  has_high_bandwidth_ = false;
  co_return slow_transfer_count == 2 && has_fast_peer;
}

std::vector<Address> LinkMonitor::list_remote_coordinators() const {
  std::vector<Address> peers;
  if (context_.views.get() == nullptr) return peers;
  for (const NodeInfo& coordinator : context_.views.get()->state.coordinators) {
    if (!is_same_zone_label(coordinator.zone, context_.node.zone))
      peers.push_back(coordinator.address);
  }
  return peers;
}

// A single reply may be queued behind the padding that another node sends to this one.
Task<Duration> LinkMonitor::measure_min_round_trip(Address peer) {
  constexpr int kMaxProbeCount = 3;
  const std::vector<Address> target{std::move(peer)};
  Duration round_trip = kControllerProbeTimeout;
  for (int index = 0; index < kMaxProbeCount && round_trip > 0s; ++index) {
    const auto answer = co_await measure_round_trip(target, kControllerProbeTimeout);
    if (answer.has_value()) round_trip = std::min(round_trip, answer->round_trip);
  }
  co_return round_trip;
}

// Counts timeouts rather than elapsed time, so that a pause or a long turn of this process does not
// look like a slow link.
Task<std::optional<LinkMonitor::Measurement>> LinkMonitor::measure_round_trip(
    std::vector<Address> peers, Duration timeout, size_t padding_bytes) {
  Condition completed;
  std::vector<rpc::Call<LinkProbeReply>> calls;
  for (const Address& peer : peers) {
    calls.push_back(context_.transport.call({peer, kLinkMonitorService},
                                            LinkProbeRequest{Bytes(padding_bytes, '\0')}));
    calls.back().set_listener(completed);
  }
  for (Duration round_trip{}; !calls.empty() && round_trip < timeout;) {
    const auto call = std::ranges::find_if(calls, &rpc::Call<LinkProbeReply>::is_ready);
    if (call == calls.end()) {
      if (!co_await completed.wait(kRoundTripResolution)) round_trip += kRoundTripResolution;
      continue;
    }
    Result<LinkProbeReply> reply = call->take_result();
    if (reply.is_ok()) co_return Measurement{*std::move(reply), round_trip};
    calls.erase(call);
  }
  co_return std::nullopt;
}

void LinkMonitor::record_measurement(const Measurement& measurement) {
  const bool was_slow = is_link_slow();
  round_trip_ = measurement.round_trip;
  speed_.record_sample({context_.runtime.get_time(), round_trip_, measurement.reply.round_trip,
                        context_.runtime.get_network().transferred_byte_count});
  if (was_slow || !is_link_slow()) return;
  CIRRUS_PROBE("a node detects that its link is slow");
  context_.runtime.log(
      Severity::warning, "link_slow",
      "the round trip to other zones is {:.2f} s from here, and {:.2f} s from zone {}",
      to_seconds(round_trip_), to_seconds(measurement.reply.round_trip), measurement.reply.zone);
  context_.health_changed.notify_all();
}

}  // namespace cirrus::node
