#include "roles/controller/failure_detection/stall_monitor.h"

#include <algorithm>

#include "base/probe.h"
#include "runtime/ticks.h"

namespace cirrus::controller {
namespace {

// A stall of one part of the timeout starts a link check, whose pings get the other parts.
constexpr int kTimeoutPartCount = 4;
// Probes of all nodes share a wake-up while the timeout varies by less than this.
constexpr Duration kProbeIntervalStep = 5ms;
// The queue of a slow link grows gradually. If each late probe raised the timeout at once, the
// timeout would stay above the growing round trip and never expire. A timely probe of the same node
// ends the deferral, because the delay was then a pause, and other nodes will have such pauses too.
constexpr Duration kLateProbeDeferral = 2s;
// A link that is silent twice within this interval is faulty, even if it answers in between.
constexpr Duration kConfirmationInterval = 10s;
constexpr int kNoisyTimeoutFactor = 2;

template <typename Value>
Value find_maximum(const std::map<NodeId, ProgressReply>& progress, Value ProgressReply::* field) {
  Value maximum{};
  for (const auto& [node, reply] : progress) maximum = std::max(maximum, reply.*field);
  return maximum;
}

}  // namespace

StallMonitor::StallMonitor(const ControllerContext& context)
    : context_(context),
      timeout_(context.options),
      deferral_start_time_(context.runtime.get_time() + kLateProbeDeferral),
      tasks_(context.runtime.get_scheduler()) {
  const std::shared_ptr<const ClusterView>& view = context.views.get();
  if (view == nullptr) return;
  timeout_.adopt_timeout(view->failure_timeout, context.registry.get_clock());
  // The lease of such a controller follows the timeout, so its expiry was a verdict too.
  if (view->colocated_node.has_value()) {
    tasks_.spawn(verify_verdict({{NodeInfo{.address = view->controller}, {}}}));
  }
}

Task<LinkCheck> StallMonitor::wait_for_failure(
    NeededLinks links, std::function<bool(const BrokenLinks&)> needs_recovery) {
  ProgressByNode progress;
  const auto get_stall = [&] { return find_maximum(progress, &ProgressReply::batch_wait); };
  last_late_probes_.clear();
  TaskGroup probes(context_.runtime.get_scheduler());
  for (const auto& [node, peers] : links) probes.spawn(probe_node(node, progress[node.id]));

  bool has_check_passed = false;
  // The first check needs no stall. It opens the connections of new read version proxies.
  for (Duration min_timeout = context_.options.link_check_timeout;; min_timeout = {}) {
    const Duration ping_timeout = std::max(min_timeout, get_ping_timeout(progress));
    const Instant start_time = context_.runtime.get_time();
    LinkCheck check = co_await check_links(context_.transport, links, ping_timeout);
    const bool has_stall_lasted = get_stall() >= get_ping_timeout(progress);
    // If the whole network is slow, each controller would otherwise suspect itself in turn.
    has_check_passed |= check.blamed_nodes.empty();
    const bool is_outdated = get_ping_timeout(progress) > ping_timeout + ping_timeout / 8 ||
                             has_pause_ended(check, start_time, ping_timeout);
    const bool is_conclusive = !check.broken_links.empty() && !check.may_be_overloaded &&
                               !is_outdated && (has_check_passed || !check.is_caller_suspect);
    if (has_stall_lasted && is_conclusive) {
      if (needs_confirmation(check) && needs_recovery(check.broken_links)) {
        CIRRUS_PROBE("a broken link is checked a second time");
        const auto& [node, peer] = *check.broken_links.begin();
        context_.runtime.log(Severity::info, "link_silent",
                             "{} did not answer {} within {} ms; the check is repeated",
                             peer.address.to_string(), node.address.to_string(),
                             ping_timeout / 1ms);
        next_confirmation_time_ = context_.runtime.get_time() + kConfirmationInterval;
        continue;
      }
      CIRRUS_PROBE("a link check explains a stall");
      deferral_start_time_ = context_.runtime.get_time() + kLateProbeDeferral;
      count_late_probes([](const LateProbe& /*probe*/) { return true; });
      tasks_.spawn(verify_verdict(std::move(links)));
      co_return check;
    }
    do {
      co_await stall_seen_.wait();
    } while (get_stall() < get_probe_interval());
  }
}

// Counts timeouts rather than elapsed time, so that a pause of the controller is no stall.
Task<> StallMonitor::probe_node(NodeInfo node, ProgressReply& progress) {
  for (;;) {
    const Duration interval = get_probe_interval();
    co_await sleep_until_tick(context_.runtime, interval);
    const Instant send_time = context_.runtime.get_time();
    auto call = context_.transport.call({node.address, kLinkService}, ProgressRequest{});
    Duration silence{};
    while (!co_await call.wait(interval)) {
      silence += interval;
      progress.batch_wait = std::max(progress.batch_wait, silence);
      stall_seen_.notify_all();
    }
    const Result<ProgressReply> reply = call.take_result();
    if (!reply.is_ok()) continue;
    record_round_trip(node, std::min(context_.runtime.get_time() - send_time, silence + interval));
    progress = *reply;
    if (progress.batch_wait >= interval) stall_seen_.notify_all();
  }
}

void StallMonitor::record_round_trip(const NodeInfo& node, Duration round_trip) {
  const Instant now = context_.runtime.get_time();
  const bool is_late = round_trip >= get_probe_interval();
  if (is_late) {
    context_.runtime.log(Severity::info, "probe_delayed",
                         "{} answered after {} ms; the failure timeout is {} ms",
                         node.address.to_string(), round_trip / 1ms, get_timeout() / 1ms);
    deferred_probes_.push_back(last_late_probes_[node.id] = {node.id, round_trip, now});
  } else {
    timeout_.record_round_trip(round_trip, context_.registry.get_clock());
  }
  count_late_probes([&](const LateProbe& probe) {
    return now < deferral_start_time_ || now - probe.reply_time >= kLateProbeDeferral ||
           (!is_late && probe.node == node.id);
  });
}

void StallMonitor::count_late_probes(absl::FunctionRef<bool(const LateProbe&)> is_due) {
  for (const LateProbe& probe : deferred_probes_) {
    if (is_due(probe)) timeout_.record_round_trip(probe.round_trip, context_.registry.get_clock());
  }
  std::erase_if(deferred_probes_, is_due);
}

// A node that resumes just before the end of a check answers some pings in time and others not,
// which looks like a cut link. The next check tells the two apart.
bool StallMonitor::has_pause_ended(const LinkCheck& check, Instant start_time,
                                   Duration ping_timeout) const {
  const auto has_resumed = [&](const auto& link) {
    const auto probe = last_late_probes_.find(link.second.id);
    return probe != last_late_probes_.end() && probe->second.reply_time > start_time &&
           probe->second.round_trip >= ping_timeout / 2;
  };
  return check.silent_nodes.empty() && std::ranges::all_of(check.broken_links, has_resumed);
}

// The timeout follows the round trips of the controller's few links. If those are noisy, one of the
// many links between roles exceeds it now and then, and a recovery takes longer than a second
// check.
bool StallMonitor::needs_confirmation(const LinkCheck& check) const {
  return check.silent_nodes.empty() && context_.runtime.get_time() >= next_confirmation_time_ &&
         get_timeout() > kNoisyTimeoutFactor * context_.options.min_failure_timeout;
}

// Without this backoff, a stall that a request causes would end every generation that retries it.
Task<> StallMonitor::verify_verdict(NeededLinks links) {
  const Duration remaining_time = context_.options.max_failure_timeout - get_timeout();
  const LinkCheck check = co_await check_links(context_.transport, links, remaining_time);
  if (!check.blamed_nodes.empty()) co_return;
  CIRRUS_PROBE("a node answers soon after it was declared failed");
  ++false_alarm_count_;
  timeout_.record_false_alarm(context_.registry.get_clock());
  context_.runtime.log(Severity::warning, "failure_was_brief",
                       "every link works again; the failure timeout is now {} ms",
                       get_timeout() / 1ms);
}

Duration StallMonitor::get_probe_interval() const {
  const Duration interval = get_timeout() / kTimeoutPartCount;
  return std::max(kProbeIntervalStep, interval - interval % kProbeIntervalStep);
}

Duration StallMonitor::get_ping_timeout(const ProgressByNode& progress) const {
  const uint64_t outstanding_bytes = find_maximum(progress, &ProgressReply::reserved_bytes);
  return timeout_.get_timeout(context_.registry.get_clock(), outstanding_bytes) -
         get_probe_interval();
}

}  // namespace cirrus::controller
