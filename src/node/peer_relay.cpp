#include "node/peer_relay.h"

#include "base/probe.h"
#include "cluster/call_set.h"
#include "protocol/proxy_messages.h"
#include "runtime/ticks.h"

namespace cirrus::node {
namespace {

constexpr size_t kCandidateCount = 3;

bool has_recoverable_view(const RelayReply& reply) {
  return reply.receipt.has_value() && reply.view.has_value() &&
         !reply.view->state.generations.empty() &&
         reply.view->get_generation().id == reply.receipt->recoverable_generation;
}

}  // namespace

PeerRelay::PeerRelay(RoleContext context, const SessionOptions& options, const LinkMonitor& links,
                     std::function<NodeReport()> make_report,
                     std::function<bool(const History&)> has_forked_from,
                     std::function<void(const ClusterState&)> add_coordinator_contacts)
    : context_(context),
      options_(options),
      links_(links),
      make_report_(std::move(make_report)),
      has_forked_from_(std::move(has_forked_from)),
      add_coordinator_contacts_(std::move(add_coordinator_contacts)),
      service_(context.transport, kRelayService),
      tasks_(context.runtime.get_scheduler()) {
  service_.add_handler(this, &PeerRelay::handle_relay);
  tasks_.spawn(send_heartbeats());
}

Task<> PeerRelay::send_heartbeats() {
  while (true) {
    co_await sleep_until_tick(context_.runtime, options_.heartbeat_interval);
    if (links_.get_reachable_controller().has_value()) {
      is_view_current_ = false;
      if (context_.views.get() == nullptr) co_await fetch_recoverable_view();
    } else {
      co_await send_heartbeat();
    }
  }
}

Task<> PeerRelay::send_heartbeat() {
  const RelayRequest request{{make_report_(), token_}};
  CallSet<Address, RelayReply> calls(context_.runtime, options_.relay_timeout * 5 / 4);
  call_peers(request, calls);
  std::optional<ClusterView> unconfirmed_view;
  while (auto completion = co_await calls.read_next()) {
    if (!completion->result.is_ok()) continue;
    std::optional<ClusterView> view = process_view(*completion->result, request.heartbeat.report);
    if (view.has_value() && (!unconfirmed_view.has_value() || view->id > unconfirmed_view->id)) {
      unconfirmed_view = std::move(view);
    }
    const std::optional<RelayReceipt>& receipt = completion->result->receipt;
    if (!receipt.has_value()) continue;
    relay_ = completion->key;
    token_ = receipt->next_token;
    is_view_current_ = receipt->published_view_id != ViewId{} && context_.views.get() != nullptr &&
                       context_.views.get()->id >= receipt->published_view_id;
    co_return;
  }
  relay_.reset();
  is_view_current_ = false;
  if (unconfirmed_view.has_value()) co_await take_view_if_serving(*std::move(unconfirmed_view));
}

// A generation can outlast its controller. It grants a read version only while all logs of a group
// are open, so no restore has ended it.
Task<> PeerRelay::take_view_if_serving(ClusterView view) {
  if (view.read_version_proxies.empty()) co_return;
  const RoleInstance& proxy = context_.runtime.get_random().draw_element(view.read_version_proxies);
  auto call =
      context_.transport.call(proxy.get_endpoint(), ReadVersionRequest{.transaction_count = 0});
  const Result<ReadVersionReply> reply = co_await call.get_result(options_.relay_timeout);
  // A controller may have sent another view during the call.
  if (!reply.is_ok() || has_forked_from_(view.state.history)) co_return;
  CIRRUS_PROBE("a read version confirms a view from a peer");
  context_.views.update(std::move(view));
}

// A new controller has no view to send during its first recovery. That recovery may need the space
// of this node's retired logs, which only a view identifies.
Task<> PeerRelay::fetch_recoverable_view() {
  // Without a token, the controller does not apply the report.
  const RelayRequest request{{make_report_(), 0}};
  const NodeReport& report = request.heartbeat.report;
  if (std::ranges::count(report.roles, RoleKind::log, &RoleHealth::kind) == 0) co_return;
  relay_.reset();
  CallSet<Address, RelayReply> calls(context_.runtime, options_.relay_timeout * 5 / 4);
  call_peers(request, calls);
  while (auto completion = co_await calls.read_next()) {
    Result<RelayReply>& reply = completion->result;
    if (!reply.is_ok() || !has_recoverable_view(*reply)) continue;
    // A controller that has published a view sends it directly.
    if (reply->receipt->published_view_id == ViewId{}) process_view(*reply, report);
    co_return;
  }
}

std::optional<ClusterView> PeerRelay::process_view(RelayReply& reply, const NodeReport& report) {
  auto& [receipt, view] = reply;
  if (!view.has_value() || view->state.generations.empty()) return std::nullopt;
  const GenerationId generation = view->get_generation().id;
  // After a restart, a peer that was cut off may offer a view that is older than the disk.
  if (generation < report.newest_generation) return std::nullopt;
  const bool is_later = generation > report.newest_generation;
  const bool is_confirmed = receipt.has_value() && receipt->published_view_id == view->id;
  if (has_forked_from_(view->state.history)) {
    // The peer may have missed a restore, so a running controller must have published `view`.
    if (!is_later || !is_confirmed) return std::nullopt;
  } else if (is_later && !is_confirmed && !has_recoverable_view(reply) &&
             report.view_id == ViewId{}) {
    // This process has followed no controller yet, so its disk may be a restored snapshot. `view`
    // would replace the stored state that names the snapshot's logs.
    add_coordinator_contacts_(view->state);
    return std::move(view);
  }
  CIRRUS_PROBE("a node receives a view from a peer");
  context_.views.update(*std::move(view));
  return std::nullopt;
}

// When the controller dies all nodes look for a relay, so they use existing connections only.
std::vector<Address> PeerRelay::choose_peers() const {
  if (relay_.has_value()) return {*relay_};
  std::vector<Address> peers = context_.transport.list_connected_peers();
  std::erase(peers, context_.node.address);
  context_.runtime.get_random().shuffle(peers);
  peers.resize(std::min(peers.size(), kCandidateCount));
  return peers;
}

void PeerRelay::call_peers(const RelayRequest& request, CallSet<Address, RelayReply>& calls) const {
  for (const Address& peer : choose_peers()) {
    calls.add(peer, context_.transport.call({peer, kRelayService}, request));
  }
}

Task<Result<RelayReply>> PeerRelay::handle_relay(RelayRequest request) {
  RelayReply reply;
  if (const std::optional<Address>& controller = links_.get_reachable_controller()) {
    auto call = context_.transport.call({*controller, kControllerService}, request.heartbeat);
    const Result<RelayReceipt> receipt = co_await call.get_result(options_.relay_timeout);
    if (receipt.is_ok()) reply.receipt = *receipt;
  }
  const std::shared_ptr<const ClusterView>& view = context_.views.get();
  if (view != nullptr && view->id > request.heartbeat.report.view_id &&
      view->get_generation().id >= request.heartbeat.report.newest_generation) {
    reply.view = *view;
  }
  co_return reply;
}

}  // namespace cirrus::node
