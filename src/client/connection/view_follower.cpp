#include "client/connection/view_follower.h"

#include "base/backoff.h"
#include "base/probe.h"
#include "client/connection/history_check.h"
#include "client/connection/revocation_follower.h"
#include "runtime/combinators.h"

namespace cirrus::client {
namespace {

constexpr size_t kMaxConnectedNodesPerCheck = 3;
constexpr size_t kMaxConnectingStreamCount = 2;
// How long the open streams may stay silent before the follower opens another connection.
constexpr Duration kConnectDelay = 600ms;
// How long a view waits for the write of the cluster file that it has changed.
constexpr Duration kFileWriteTimeout = 1s;

Error make_no_view_error() {
  return {ErrorCode::unavailable, "no node has sent a current view; see `cirruskv status`"};
}

// Requires: the incarnation of `view` is that of `current`, or descends from it.
bool is_newer_view(const ClientView& view, const std::optional<ClientView>& current) {
  return !current.has_value() || view.id > current->id ||
         view.lineage.get_id() != current->lineage.get_id();
}

// Nodes that have seen the same content first in different views give it different ids.
bool is_older_view(ClientView view, const std::optional<ClientView>& current) {
  if (is_newer_view(view, current) || view.id == current->id) return false;
  view.id = current->id;
  return serialize(view) != serialize(*current);
}

}  // namespace

ViewFollower::ViewFollower(rpc::Transport& transport, ClusterFile cluster_file,
                           const DatabaseOptions& options)
    : transport_(transport),
      runtime_(transport.get_runtime()),
      options_(options),
      discovery_(transport, std::move(cluster_file),
                 [this](const ClusterFile&) { request_file_write(); }),
      connection_error_(make_no_view_error()),
      tasks_(runtime_.get_scheduler()) {
  tasks_.spawn(run_checks());
}

Task<Status> ViewFollower::wait_for_view(Duration timeout) {
  const Instant start_time = runtime_.get_time();
  while (!view_.has_value()) {
    const Duration elapsed = runtime_.get_time() - start_time;
    if (elapsed >= timeout || history_status_.has_error(ErrorCode::history_diverged)) {
      CIRRUS_CO_RETURN_IF_ERROR(history_status_);
    }
    const bool is_refused = connection_error_.get_class() == ErrorClass::permanent;
    if (is_refused || elapsed >= timeout) co_return connection_error_;
    co_await view_changed_.wait(timeout == kNoTimeout ? timeout : timeout - elapsed);
  }
  co_return Status();
}

Status ViewFollower::check_cluster() const {
  // A node that sends the view proves that the cluster exists, but not that the credential is
  // valid.
  if (connection_error_.code == ErrorCode::wrong_cluster && is_confirmed_) return {};
  if (rpc::is_refusal(connection_error_)) return connection_error_;
  return history_status_.has_error(ErrorCode::history_diverged) ? history_status_ : Status();
}

Status ViewFollower::check_health() const {
  CIRRUS_RETURN_IF_ERROR(check_cluster());
  return view_.has_value() && !has_check_failed_ ? Status() : connection_error_;
}

void ViewFollower::suspect_view() {
  is_view_suspected_ = true;
  view_suspected_.notify_all();
}

Suspension ViewFollower::back_off(uint32_t failure_count) {
  suspect_view();
  return view_changed_.wait(draw_backoff(runtime_.get_random(), failure_count, options_.min_backoff,
                                         options_.max_backoff));
}

Task<> ViewFollower::run_checks() {
  if (options_.transport.tls != nullptr) {
    RevocationCounter revocations =
        co_await fetch_initial_revocations(transport_, discovery_.get_cluster_file().coordinators);
    tasks_.spawn(follow_revocations(transport_, *this, discovery_.get_cluster_file(),
                                    std::move(revocations)));
  }
  // Checks slow down while they fail, to spare the coordinators in a long outage.
  constexpr uint32_t kFailuresPerDoubling = 16;
  constexpr int kMaxSlowdown = 4;
  Random& random = runtime_.get_random();
  const Duration max_delay = kMaxSlowdown * options_.stall_timeout;
  for (uint32_t failure_count = 0;;) {
    if (!co_await check_view(std::exchange(is_view_suspected_, false))) {
      has_check_failed_ = !is_confirmed_;
      co_await sleep_for(draw_backoff(random, failure_count++ / kFailuresPerDoubling,
                                      options_.stall_timeout, max_delay));
      if (!is_confirmed_) continue;
    }
    failure_count = 0;
    // The source of the view may be the only node that accepts the credential.
    if (transport_.get_refusal_count() != queried_refusal_count_ ||
        rpc::is_refusal(connection_error_)) {
      static_cast<void>(co_await query_coordinators());
      if (!check_cluster().is_ok()) {
        co_await sleep_for(random.draw_duration(max_delay / 2, max_delay));
        continue;
      }
    }
    // Such a check prefers a source other than a proxy, so slow proxies are no reason to repeat it.
    if (is_checking_suspicion_) {
      co_await sleep_for(random.draw_duration(options_.stall_timeout / 2, options_.stall_timeout));
      if (is_confirmed_) co_await stream_changed_.wait(max_delay);
    }
    if (!is_view_suspected_) {
      const Duration interval = options_.idle_view_check_interval;
      co_await view_suspected_.wait(random.draw_duration(interval / 2, interval));
    }
  }
}

Task<bool> ViewFollower::check_view(bool is_suspected) {
  is_checking_suspicion_ = is_suspected;
  is_confirmed_ = false;
  controller_.reset();
  pending_nodes_.clear();
  std::erase_if(streams_, [this](const auto& entry) { return entry.first != source_; });
  for (const Address& node : choose_connected_nodes(is_suspected)) {
    open_stream(node);
    if (co_await wait_for_confirmation(options_.stall_timeout)) co_return true;
  }

  std::vector<Address> coordinators = discovery_.get_cluster_file().coordinators;
  runtime_.get_random().shuffle(coordinators);
  // A slow TLS handshake is usually a queued one, and a second would double a connection storm.
  const size_t max_connecting_count =
      options_.transport.tls != nullptr ? 1 : kMaxConnectingStreamCount;
  for (const Address& coordinator : coordinators) {
    if (pending_nodes_.contains(coordinator)) continue;
    // The last wait begins after the connection is established, so that its view has time to
    // arrive.
    for (bool is_connecting = true; is_connecting;) {
      is_connecting = count_connecting_streams() >= max_connecting_count;
      if (co_await wait_for_confirmation(kConnectDelay)) co_return true;
    }
    open_stream(coordinator);
  }
  if (co_await wait_for_confirmation(kConnectDelay)) co_return true;

  const Result<Address> controller = co_await query_coordinators();
  if (!view_.has_value()) view_changed_.notify_all();
  if (controller.is_ok() && !is_confirmed_) open_stream(*controller);
  if (!controller.is_ok() && !is_confirmed_) open_stream_to_former_proxy();
  if (!is_confirmed_) open_stream_to_stored_coordinator();
  if (file_reader_.size() > 0)
    co_await race(file_reader_.join(), run_timer(options_.stall_timeout));
  co_return co_await wait_for_confirmation(kConnectDelay);
}

Task<Result<Address>> ViewFollower::query_coordinators() {
  ClusterFile contacts = discovery_.get_cluster_file();
  std::ranges::copy(forwarded_coordinators_, std::back_inserter(contacts.coordinators));
  ControllerDiscovery query(transport_, std::move(contacts), [this](const ClusterFile& forwarded) {
    forwarded_coordinators_ = forwarded.coordinators;
  });
  const Result<Address> controller = co_await query.find_controller();
  connection_error_ = controller.is_ok() ? make_no_view_error() : controller.get_error();
  queried_refusal_count_ = transport_.get_refusal_count();
  controller_ = controller.is_ok() ? std::optional(*controller) : std::nullopt;
  co_return controller;
}

// All coordinators may have been replaced while the view's source was silent.
void ViewFollower::open_stream_to_former_proxy() {
  if (!view_.has_value()) return;
  std::vector<rpc::Endpoint> proxies = view_->read_version_proxies;
  proxies.insert(proxies.end(), view_->commit_proxies.begin(), view_->commit_proxies.end());
  if (proxies.empty()) return;
  const Address& node = proxies[runtime_.get_random().draw_below(proxies.size())].address;
  if (!pending_nodes_.contains(node)) open_stream(node);
}

// After all known nodes were replaced, only the cluster file names the new ones. The file may also
// be outdated, so its addresses are only contacts: read_views() checks their view like any other.
void ViewFollower::open_stream_to_stored_coordinator() {
  if (options_.reload_cluster_file && file_reader_.size() == 0) {
    file_reader_.spawn(read_stored_coordinators());
  }
}

Task<> ViewFollower::read_stored_coordinators() {
  Result<ClusterFile> stored =
      co_await runtime_.compute_blocking_result(options_.reload_cluster_file);
  if (is_confirmed_) co_return;
  const ClusterFile& current = discovery_.get_cluster_file();
  if (!stored.is_ok() || stored->cluster_id != current.cluster_id) co_return;
  std::vector<Address>& nodes = stored->coordinators;
  std::erase_if(nodes, [&](const Address& node) {
    return pending_nodes_.contains(node) || std::ranges::count(current.coordinators, node) > 0;
  });
  if (nodes.empty()) co_return;
  CIRRUS_PROBE("client contacts a coordinator of its reloaded cluster file");
  open_stream(nodes[runtime_.get_random().draw_below(nodes.size())]);
}

// An idle check moves the stream to a read version proxy, whose connection is needed anyway. After
// a stall, those and the previous source are the likeliest to have failed.
std::vector<Address> ViewFollower::choose_connected_nodes(bool is_suspected) const {
  std::vector<Address> nodes = transport_.list_connected_peers();
  runtime_.get_random().shuffle(nodes);
  std::ranges::stable_sort(nodes, {}, [&](const Address& node) {
    const auto has_proxy = [&](std::vector<rpc::Endpoint> ClientView::* proxies) {
      return view_.has_value() &&
             std::ranges::count((*view_).*proxies, node, &rpc::Endpoint::address) > 0;
    };
    const bool is_proxy = has_proxy(&ClientView::read_version_proxies) ||
                          (is_suspected && has_proxy(&ClientView::commit_proxies));
    const bool is_source = node == source_;
    return is_suspected ? std::pair(is_proxy, is_source) : std::pair(!is_proxy, !is_source);
  });
  nodes.resize(std::min(nodes.size(), kMaxConnectedNodesPerCheck));
  return nodes;
}

Task<bool> ViewFollower::wait_for_confirmation(Duration timeout) {
  const Instant deadline = runtime_.get_time() + timeout;
  while (!is_confirmed_ && !pending_nodes_.empty() && runtime_.get_time() < deadline) {
    co_await stream_changed_.wait(deadline - runtime_.get_time());
  }
  co_return is_confirmed_;
}

size_t ViewFollower::count_connecting_streams() const {
  const std::vector<Address> connected_nodes = transport_.list_connected_peers();
  return std::ranges::count_if(pending_nodes_, [&](const Address& node) {
    return !std::ranges::binary_search(connected_nodes, node);
  });
}

void ViewFollower::open_stream(const Address& node) {
  pending_nodes_.insert(node);
  TaskGroup& stream = streams_.try_emplace(node, runtime_.get_scheduler()).first->second;
  stream.cancel_all();
  stream.spawn(read_views(node));
}

Task<> ViewFollower::read_views(Address node) {
  rpc::Stream<ClientView> stream =
      transport_.open_stream({node, kClientViewService}, WatchClientViewRequest{});
  for (bool is_first_view = true;; is_first_view = false) {
    Result<ClientView> view = co_await stream.read_next();
    Status history_status;
    if (view.is_ok()) history_status = co_await check_history(*view, is_first_view);
    if (view.is_ok() && history_status.is_ok()) co_await store_cluster_file(*view);
    pending_nodes_.erase(node);
    // A stream from before the first view may lead to another instance.
    if (!view.is_ok() || (view_.has_value() && view->instance_id != view_->instance_id)) break;
    // Another stream may have moved the client to a later incarnation during the check.
    if (history_status.is_ok())
      history_status = check_lineage(*view, discovery_.get_cluster_file());
    if (history_status.is_ok() || (node == controller_ && !is_confirmed_)) {
      if (history_status_.is_ok() && !history_status.is_ok()) {
        runtime_.log(Severity::warning, "client_view_refused", "{}",
                     history_status.get_error().message);
      }
      history_status_ = history_status;
    }
    if (!history_status.is_ok()) {
      CIRRUS_PROBE("client refuses the view of another history");
      view_changed_.notify_all();
      break;
    }
    // A node in a minority confirms its view until it has noticed the partition.
    if (!has_check_failed_ && is_older_view(*view, view_)) {
      CIRRUS_PROBE("client ignores an older view");
      if (!is_confirmed_) stream_changed_.notify_all();
      continue;
    }
    if (should_adopt(*view)) adopt_view(*std::move(view));
    if (is_confirmed_) continue;
    is_confirmed_ = true;
    has_check_failed_ = false;
    source_ = node;
    stream_changed_.notify_all();
  }
  if (node == source_) {
    CIRRUS_PROBE("client loses the view stream");
    is_confirmed_ = false;
    suspect_view();
  }
  if (!is_confirmed_) stream_changed_.notify_all();
}

Task<Status> ViewFollower::check_history(ClientView view, bool is_first_view) {
  const ClusterFile cluster_file = discovery_.get_cluster_file();
  const bool is_accounted = co_await is_cluster_file_accounted(transport_, view, cluster_file);
  // A restore ends the node's streams, so later views continue the history of the first.
  ViewConflict conflict = ViewConflict::none;
  if (is_accounted && is_first_view) {
    conflict = co_await find_view_conflict(transport_, view, cluster_file);
  }
  const bool is_contradicted = conflict != ViewConflict::none;
  const Status lineage_status = check_lineage(view, cluster_file);
  if (is_accounted && !is_contradicted) co_return lineage_status;
  if (!view_.has_value() && !lineage_status.is_ok()) co_return lineage_status;
  // The file's majority may yet answer, unless an operator has begun the history of `view`.
  const bool is_superseded = conflict != ViewConflict::unconfirmed && view_.has_value() &&
                             !view_->lineage.contains(view.lineage.get_id());
  co_return make_error(
      is_superseded ? ErrorCode::history_diverged : ErrorCode::unavailable,
      "the coordinators {} run a history that {} most addresses of the cluster file {}, as after a "
      "restore from snapshots; start the nodes at those addresses, or to use that history, open "
      "the database with the cluster file of one of its nodes",
      ClusterFile{cluster_file.cluster_id, view.coordinators}.to_string(),
      is_contradicted ? "differs from that of" : "never had", cluster_file.to_string());
}

// View ids repeat after an unannounced restore from snapshots, so a view that no node has confirmed
// yields to the next one found. An outdated view is safe: its roles refuse every request.
bool ViewFollower::should_adopt(const ClientView& view) const {
  if (is_newer_view(view, view_)) return true;
  return (is_checking_suspicion_ || has_check_failed_) && !is_confirmed_ &&
         serialize(view) != serialize(*view_);
}

void ViewFollower::update_cluster_file(const ClientView& view) {
  const std::vector<Incarnation>& incarnations = view.lineage.incarnations;
  discovery_.update_incarnation(
      {view.instance_id, view.lineage.get_id()},
      !incarnations.empty() && incarnations.back().cause != IncarnationCause::creation);
  if (is_newer_view(view, view_)) discovery_.update_coordinators(view.coordinators);
}

// A process that ends after its first commit must have recorded the incarnation of that commit.
Task<> ViewFollower::store_cluster_file(const ClientView& view) {
  if ((view_.has_value() && view.instance_id != view_->instance_id) || !should_adopt(view) ||
      !check_lineage(view, discovery_.get_cluster_file()).is_ok()) {
    co_return;
  }
  update_cluster_file(view);
  const Duration timeout = file_write_deadline_ - runtime_.get_time();
  if (file_writer_.size() > 0 && timeout > 0s)
    co_await race(file_writer_.join(), run_timer(timeout));
}

void ViewFollower::request_file_write() {
  is_file_outdated_ = options_.on_cluster_file_change != nullptr;
  if (!is_file_outdated_ || file_writer_.size() > 0) return;
  file_write_deadline_ = runtime_.get_time() + kFileWriteTimeout;
  file_writer_.spawn(write_cluster_file());
}

Task<> ViewFollower::write_cluster_file() {
  while (std::exchange(is_file_outdated_, false)) {
    std::function<void()> write =
        std::bind_front(options_.on_cluster_file_change, discovery_.get_cluster_file());
    co_await runtime_.run_blocking_job(std::move(write));
  }
}

void ViewFollower::adopt_view(ClientView view) {
  runtime_.log(Severity::debug, "client_view_changed", "generation {}, view {}.{}", view.generation,
               view.id.ballot, view.id.sequence);
  transport_.bind_to_instance(view.instance_id);
  transport_.mask_refusals();
  update_cluster_file(view);
  forwarded_coordinators_.clear();
  view_ = std::move(view);
  view_changed_.notify_all();
}

}  // namespace cirrus::client
