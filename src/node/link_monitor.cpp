#include "node/link_monitor.h"

#include "base/probe.h"
#include "runtime/ticks.h"

namespace cirrus::node {
namespace {

constexpr Duration kControllerProbeInterval = 400ms;
constexpr Duration kControllerProbeTimeout = 300ms;
constexpr Duration kCoordinatorProbeInterval = 200ms;
constexpr Duration kRoundTripResolution = 10ms;

}  // namespace

LinkMonitor::LinkMonitor(RoleContext context, const Elector& elector)
    : context_(context),
      elector_(elector),
      service_(context.transport, kLinkMonitorService),
      tasks_(context.runtime.get_scheduler()) {
  service_.add_handler(this, &LinkMonitor::handle_probe);
  tasks_.spawn(probe_controller());
  tasks_.spawn(probe_coordinators());
}

Result<LinkProbeReply> LinkMonitor::handle_probe(const LinkProbeRequest& /*request*/) {
  return LinkProbeReply{context_.node.zone, elector_.get_campaign().is_elected(), round_trip_};
}

Task<> LinkMonitor::probe_controller() {
  while (true) {
    co_await sleep_until_tick(context_.runtime, kControllerProbeInterval);
    std::vector<Address> peers;
    if (const auto& elected = elector_.get_campaign().get_controller()) peers = {elected->address};
    const auto answer = co_await measure_round_trip(peers, kControllerProbeTimeout);
    reachable_controller_.reset();
    if (answer.has_value() && answer->reply.is_controller) reachable_controller_ = peers.front();
    should_probe_coordinators_ = !answer.has_value() || answer->reply.zone == context_.node.zone ||
                                 answer->round_trip >= LinkSpeed::kMinSlowRoundTrip;
    if (!should_probe_coordinators_) record_measurement(*answer);
  }
}

Task<> LinkMonitor::probe_coordinators() {
  while (true) {
    co_await sleep_until_tick(context_.runtime, kCoordinatorProbeInterval);
    if (!should_probe_coordinators_ || context_.views.get() == nullptr) continue;
    std::vector<Address> peers;
    for (const NodeInfo& coordinator : context_.views.get()->state.coordinators) {
      if (coordinator.zone != context_.node.zone) peers.push_back(coordinator.address);
    }
    // The round trip to a single peer does not show which end is slow.
    if (peers.size() < 2) continue;
    const auto answer = co_await measure_round_trip(std::move(peers), kNoTimeout);
    if (answer.has_value()) record_measurement(*answer);
  }
}

// Counts timeouts rather than elapsed time, so that a pause or a long turn of this process does not
// look like a slow link.
Task<std::optional<LinkMonitor::Measurement>> LinkMonitor::measure_round_trip(
    std::vector<Address> peers, Duration timeout) {
  Condition completed;
  std::vector<rpc::Call<LinkProbeReply>> calls;
  for (const Address& peer : peers) {
    calls.push_back(context_.transport.call({peer, kLinkMonitorService}, LinkProbeRequest{}));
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
