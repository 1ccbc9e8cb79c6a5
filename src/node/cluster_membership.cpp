#include "node/cluster_membership.h"

#include <algorithm>

#include "cluster/call_set.h"
#include "runtime/disk_space.h"
#include "runtime/ticks.h"

namespace cirrus::node {
namespace {

constexpr Duration kReportInterval = 5s;
constexpr Duration kEpochSearchInterval = 2s;
constexpr Duration kSearchInterval = 1s;

// Whether a recovery has completed that has what `evidence` proves, or that an operator has forced.
bool is_evidence_resolved(const HistoryEvidence& evidence, const ClusterView& view) {
  const History& history = view.state.history;
  const std::optional<LaterHistory>& later = evidence.later_history;
  return view.get_generation().start_version > evidence.witnessed_point.timeline &&
         (!later.has_value() || may_follow_history(later->position, history) ||
          history.lineage.find_child(later->register_incarnation) != nullptr);
}

}  // namespace

ClusterMembership::ClusterMembership(RoleContext context, const NodeOptions& options,
                                     NodeIdentity identity, Elector& elector,
                                     Coordinator& coordinator, RevocationList& revocations,
                                     std::function<bool()> is_view_current)
    : context_(context),
      options_(options),
      identity_(std::move(identity)),
      elector_(elector),
      coordinator_(coordinator),
      revocations_(revocations),
      is_view_current_(std::move(is_view_current)),
      cluster_file_(options.cluster_file),
      last_report_time_(context.runtime.get_time()),
      tasks_(context.runtime.get_scheduler()) {
  tasks_.spawn(watch_views());
  tasks_.spawn(watch_revocations());
  tasks_.spawn(record_views());
  tasks_.spawn(search_later_epochs());
  tasks_.spawn(search_for_coordinators());
}

Task<> ClusterMembership::wait_until_joined() {
  while (identity_.instance_id == 0) co_await joined_.wait();
}

Task<Error> ClusterMembership::follow_coordinators() {
  uint64_t own_membership_number = coordinator_.get_membership_number();
  while (true) {
    CIRRUS_CO_RETURN_IF_ERROR(check_cluster());
    // After a forced change, no previous coordinator may be left to name the new ones.
    // Superseded ones that return would confirm their membership, which drops this contact again.
    const std::optional<Membership>& followed = elector_.get_counter().get_membership();
    const bool is_superseded =
        followed.has_value() &&
        coordinator_.get_membership_number() / kMembershipsPerEpoch > followed->get_epoch();
    if (own_membership_number != coordinator_.get_membership_number() ||
        (is_superseded && !elector_.get_counter().get_contacts().contains(context_.node.address))) {
      own_membership_number = coordinator_.get_membership_number();
      elector_.add_contact(context_.node.address);
    }
    report_missing_controller();
    const VoteCounter& counter = elector_.get_counter();
    const uint64_t instance_id = counter.get_confirmed_instance_id();
    const std::optional<Membership>& membership = counter.get_confirmed_membership();
    if (membership.has_value() && membership->instance_id == instance_id) {
      adopt_restore_id(*membership);
      coordinator_.observe_membership(*membership);
      update_cluster_file(*membership);
    }
    if (identity_.instance_id == 0 && instance_id != 0) {
      co_await join_instance(instance_id);
      continue;
    }
    co_await elector_.wait_for_change(kReportInterval);
  }
}

void ClusterMembership::add_coordinator_contacts(const ClusterState& state) {
  if (elector_.get_counter().find_majority_nominee().has_value()) return;
  for (const NodeInfo& node : state.coordinators) elector_.add_contact(node.address);
}

// A node without a view has no mark, and must not connect marked nodes with unmarked ones.
void ClusterMembership::adopt_restore_id(const Membership& membership) {
  if (identity_.published_value.has_value()) return;
  for (const NodeInfo& node : membership.coordinators) {
    const std::optional<uint64_t> restore_id =
        context_.transport.find_peer_restore_id(node.address);
    if (restore_id.has_value() && elector_.get_counter().has_announced(node.address, membership)) {
      return context_.transport.bind_to_restore(*restore_id);
    }
  }
}

Task<> ClusterMembership::join_instance(uint64_t instance_id) {
  NodeIdentity joined = identity_;
  joined.instance_id = instance_id;
  co_await store(joined);
  identity_ = joined;
  context_.transport.bind_to_instance(instance_id);
  joined_.notify_all();
  context_.runtime.log(Severity::info, "cluster_joined", "instance {:x}", instance_id);
}

Status ClusterMembership::check_cluster() const {
  const VoteCounter& counter = elector_.get_counter();
  if (identity_.instance_id == 0) {
    // A node with data keeps trying: the fault may be on the other side.
    const std::optional<Error> refusal = counter.find_refusal_of_majority();
    return refusal.has_value() ? Status(*refusal) : Status();
  }
  const uint64_t instance_id = counter.get_confirmed_instance_id();
  if (instance_id == 0 || instance_id == identity_.instance_id) return {};
  return make_error(ErrorCode::wrong_cluster,
                    "data directory {} belongs to instance {:x} of cluster '{}', but the "
                    "coordinators run instance {:x}; use an empty data directory",
                    context_.runtime.get_disk().get_file_system().get_root_path(),
                    identity_.instance_id, identity_.cluster_id, instance_id);
}

void ClusterMembership::update_cluster_file(const Membership& membership) {
  std::vector<Address> coordinators = get_addresses(membership.coordinators);
  if (std::ranges::is_permutation(coordinators, cluster_file_.coordinators)) return;
  cluster_file_.coordinators = std::move(coordinators);
  context_.runtime.log(Severity::info, "cluster_file_changed", "{}", cluster_file_.to_string());
  if (options_.on_cluster_file_change) options_.on_cluster_file_change(cluster_file_);
}

// Clients may share the file. After a restore without marks it names an incarnation that the
// cluster lacks, and only an operator's command after that restore may replace it.
void ClusterMembership::record_incarnation(const Lineage& lineage, bool is_command_new) {
  const ClusterIncarnation incarnation{identity_.instance_id, lineage.get_id()};
  ClusterIncarnation& recorded = cluster_file_.incarnation;
  if (lineage.is_pending() || recorded == incarnation) return;
  const bool is_recorded_later = recorded.instance_id == incarnation.instance_id &&
                                 recorded.incarnation_id != 0 && !recorded.is_pending &&
                                 !lineage.contains(recorded.incarnation_id);
  if (is_recorded_later && !is_command_new) return;
  recorded = incarnation;
  if (options_.on_cluster_file_change) options_.on_cluster_file_change(cluster_file_);
}

void ClusterMembership::report_missing_controller() {
  const Instant now = context_.runtime.get_time();
  const VoteCounter& counter = elector_.get_counter();
  if (counter.find_majority_nominee().has_value()) last_report_time_ = now;
  if (now - last_report_time_ < 2 * kReportInterval) return;
  last_report_time_ = now;
  context_.runtime.log(Severity::warning, "controller_missing", "{}",
                       counter.describe_missing_controller().message);
}

// Every coordinator that the node knows may have been replaced during a pause or a partition. The
// new ones are then named only by a view that a peer has relayed, or by the cluster file.
// After a restore, that file may instead be newer than the disks.
Task<> ClusterMembership::search_for_coordinators() {
  TaskGroup reader(context_.runtime.get_scheduler());
  while (true) {
    co_await sleep_until_tick(context_.runtime, kSearchInterval);
    if (elector_.get_counter().find_majority_nominee().has_value()) continue;
    if (const std::shared_ptr<const ClusterView>& view = context_.views.get()) {
      add_coordinator_contacts(view->state);
    } else if (identity_.published_value.has_value()) {
      add_coordinator_contacts(identity_.published_value->state);
    }
    if (!options_.reload_cluster_file) continue;
    if (reader.size() == 0) reader.spawn(add_stored_contacts());
  }
}

// The file's volume may stall, so neither a lane of the disk nor the search waits for it.
Task<> ClusterMembership::add_stored_contacts() {
  const Result<ClusterFile> stored =
      co_await context_.runtime.compute_blocking_result(options_.reload_cluster_file);
  if (!stored.is_ok() || stored->cluster_id != cluster_file_.cluster_id) co_return;
  for (const Address& address : stored->coordinators) elector_.add_contact(address);
}

// After a forced change, none of this node's contacts may be left to name the new coordinators.
// The same holds after an ordinary change, if the node restarts while all its contacts are down.
Task<> ClusterMembership::search_later_epochs() {
  while (true) {
    co_await sleep_for(kEpochSearchInterval);
    // Superseded coordinators may elect a controller, but it publishes no view. Its address
    // may be that of the earlier term that published `view`.
    const std::optional<Candidacy> nominee = elector_.get_counter().find_majority_nominee();
    const ClusterView* view = context_.views.get().get();
    const bool has_current_view =
        nominee && view != nullptr && view->controller == nominee->address && is_view_current_();
    if (has_current_view || !identity_.published_value.has_value()) continue;
    const Membership membership = identity_.published_value->membership;
    const std::vector<Address> nodes = list_coordinators_and_logs(identity_.published_value->state);
    CallSet<Address, ElectionState> calls(context_.runtime, kEpochSearchInterval);
    for (const Address& node : std::set<Address>(nodes.begin(), nodes.end())) {
      calls.add(node, context_.transport.call({node, kCoordinatorService}, GetElectionRequest{}));
    }
    while (const auto completion = co_await calls.read_next()) {
      const auto& [node, state] = *completion;
      if (!state.is_ok() || !state->membership) continue;
      const bool is_first_membership = !elector_.get_counter().get_membership().has_value() &&
                                       state->membership->instance_id == membership.instance_id;
      if (is_first_membership || state->membership->has_later_epoch(membership)) {
        elector_.add_contact(node);
      }
    }
  }
}

Task<> ClusterMembership::watch_views() {
  while (true) {
    co_await context_.views.wait_for_change();
    records_outdated_.notify_all();
  }
}

Task<> ClusterMembership::watch_revocations() {
  while (true) {
    co_await revocations_.wait_for_change();
    records_outdated_.notify_all();
  }
}

Task<> ClusterMembership::record_views() {
  co_await wait_until_joined();
  for (NodeIdentity stored = identity_;;) {
    if (context_.views.get() != nullptr) apply_view(*context_.views.get());
    identity_.revoked_credentials = revocations_.get_ids();
    if (identity_ == stored) {
      co_await records_outdated_.wait();
      co_await wait_for_phase(TurnPhase::end_of_turn);
    } else {
      stored = identity_;
      co_await store(stored);
      stored_evidence_ = stored.history_evidence;
      records_stored_.notify_all();
    }
  }
}

Task<Result<rpc::Empty>> ClusterMembership::handle_store_evidence(
    StoreHistoryEvidenceRequest request) {
  co_await wait_until_joined();
  identity_.history_evidence = std::move(request.evidence);
  records_outdated_.notify_all();
  while (stored_evidence_ != identity_.history_evidence) co_await records_stored_.wait();
  co_return rpc::Empty{};
}

void ClusterMembership::apply_view(const ClusterView& view) {
  CIRRUS_ASSERT(view.state.instance_id == identity_.instance_id,
                "a node of instance {:x} has a view of instance {:x}", identity_.instance_id,
                view.state.instance_id);
  identity_.newest_generation = std::max(identity_.newest_generation, view.get_generation().id);
  if (identity_.history_evidence && is_evidence_resolved(*identity_.history_evidence, view))
    identity_.history_evidence.reset();
  std::optional<Lineage> previous_lineage;
  if (identity_.published_value)
    previous_lineage = identity_.published_value->state.history.lineage;
  if (!identity_.published_value || identity_.published_value->stamp < view.register_stamp ||
      have_histories_forked(identity_.published_value->state.history, view.state.history)) {
    identity_.published_value = get_published_value(view);
  }
  const Lineage& lineage = identity_.published_value->state.history.lineage;
  context_.transport.bind_to_restore(lineage.get_restore_id());
  // The first view may instead follow a command that only the snapshots of other nodes include.
  // A pending lineage on this disk is the mark of a restore.
  const bool had_view = std::exchange(has_applied_view_, true);
  record_incarnation(lineage, previous_lineage.has_value() && *previous_lineage != lineage &&
                                  (had_view || previous_lineage->is_pending()));
  const ClusterConfiguration& configuration = view.state.configuration;
  identity_.is_retired = configuration.is_retired(identity_.node_id) ||
                         (identity_.is_retired && configuration.is_drained(identity_.node_id));
  const auto move = std::ranges::find(view.state.node_moves, identity_.node_id, &NodeMove::node);
  if (move != view.state.node_moves.end() && move->address == identity_.address) {
    identity_.move_count = std::max(identity_.move_count, move->count);
    identity_.previous_address.reset();
  }
}

Task<> ClusterMembership::store(NodeIdentity identity) {
  Disk& disk = context_.runtime.get_disk();
  Task<Status> write = run_when_space_permits(context_.runtime, DiskLane::control,
                                              [&file_system = disk.get_file_system(), identity] {
                                                return store_identity(file_system, identity);
                                              });
  const Status status = co_await std::move(write);
  if (!status.is_ok()) co_await context_.runtime.terminate_process(status.get_error());
}

}  // namespace cirrus::node
