#include "node/node.h"

#include "base/probe.h"
#include "base/software_version.h"
#include "cluster/disaster_recovery/orphaned_data.h"
#include "cluster/link_service.h"
#include "cluster/status/cluster_health.h"
#include "node/address_check.h"
#include "node/client_view_service.h"
#include "node/cluster_membership.h"
#include "node/controller_host.h"
#include "node/controller_session.h"
#include "node/fenced_node.h"
#include "node/incarnation_exchange.h"
#include "node/lease_enforcer.h"
#include "node/monitoring.h"
#include "node/peer_relay.h"
#include "node/resource_monitor.h"
#include "node/role_host.h"
#include "node/session_options.h"
#include "node/speed_monitor.h"
#include "node/tenant_store.h"
#include "protocol/backup_protection.h"
#include "protocol/salvage_messages.h"
#include "roles/backup/backup.h"
#include "roles/coordinator/coordinator.h"
#include "roles/log/log.h"
#include "roles/storage/storage.h"
#include "rpc/service.h"
#include "runtime/combinators.h"
#include "runtime/disk_space.h"

namespace cirrus {
namespace node {
namespace {

// Coordinators and the logs of earlier generations are replicas that the cluster can do without.
bool has_transaction_role(const ClusterView& view, NodeId node) {
  return std::ranges::any_of(list_role_assignments(view), [node](const RoleAssignment& assignment) {
    return assignment.node.id == node && assignment.is_current &&
           assignment.kind != RoleKind::coordinator;
  });
}

// Assembles the parts of a node. Members are in the order of their dependencies.
class Node {
 public:
  Node(rpc::Transport& transport, const NodeOptions& options, const NodeIdentity& identity,
       DiskSpace space, HistoryPoint commit_mark)
      : options_(options),
        info_{identity.node_id, options.public_address, options.zone, options.availability_zone},
        boot_generation_(identity.newest_generation),
        commit_mark_(commit_mark),
        metadata_(transport, views_),
        context_{transport.get_runtime(),
                 transport,
                 info_,
                 draw_identifier(transport.get_runtime().get_random()),
                 views_,
                 metadata_,
                 health_changed_,
                 witness_},
        resources_(context_, options.capabilities, space),
        elector_(transport, info_.address,
                 options.transport.tls == nullptr ? options.cluster_file.coordinators
                                                  : std::vector<Address>(),
                 options.roles.coordinator->election_lease),
        revocations_(context_, elector_, options.transport.tls != nullptr, identity),
        links_(context_, elector_, options.capabilities,
               [this] { return session_.has_value() && !is_view_current(); }),
        address_check_(context_, elector_),
        role_host_(context_, options.roles, identity.newest_generation),
        client_views_(context_, [this] { return is_view_current(); }),
        link_service_(transport, [this] { return get_batch_wait(); }),
        service_(transport, kNodeService),
        tasks_(transport.get_runtime().get_scheduler()) {}

  // Returns a fence, or the error for which the node cannot run.
  Task<Result<NodeFence>> run(NodeIdentity identity, bool is_new_node) {
    if (options_.transport.tls != nullptr) {
      lease_.emplace(
          context_, revocations_, [this] { return is_view_current(); },
          [this] { return storage_ == nullptr ? 0 : storage_->get_progress().committed_version; });
    }
    address_check_.add_handlers(service_);
    if (identity.previous_address.has_value()) {
      const Status status =
          co_await address_check_.check_original_is_absent(*identity.previous_address);
      CIRRUS_CO_RETURN_IF_ERROR(status);
    }
    // No service that executes commands opens before the node has asked for the revocations.
    // The elector waits too, because a revoked server could name itself as the only coordinator.
    if (options_.transport.tls != nullptr) {
      const std::vector<Address>& coordinators = options_.cluster_file.coordinators;
      co_await revocations_.start_exchanges(coordinators);
      for (const Address& address : coordinators) elector_.add_contact(address);
    }
    History published_history;
    if (identity.published_value) published_history = identity.published_value->state.history;
    auto coordinator = co_await open_coordinator(context_, *options_.roles.coordinator, is_new_node,
                                                 std::move(published_history));
    CIRRUS_CO_RETURN_IF_ERROR(coordinator);
    coordinator_ = *std::move(coordinator);
    membership_.emplace(context_, options_, std::move(identity), elector_, *coordinator_,
                        revocations_, [this] { return is_view_current(); });
    service_.add_handler(&*membership_, &ClusterMembership::handle_store_evidence);
    service_.add_handler(this, &Node::handle_describe);
    service_.add_handler(this, &Node::handle_read_report);
    service_.add_handler(this, &Node::handle_read_published_value);
    service_.add_handler(this, &Node::handle_list_known_tenants);
    service_.add_handler(this, &Node::handle_list_known_generations);
    CIRRUS_CO_RETURN_IF_ERROR(start_monitoring());

    const IncarnationExchange exchange(context_.transport, info_, membership_->get_identity());
    std::optional<Error> error;
    std::optional<NodeFence> fence;
    co_await race(store_result(membership_->follow_coordinators(), error),
                  store_result(serve_roles(), error), serve_shutdown(),
                  store_result(make_task<NodeFence>(exchange.wait_for_fence()), fence));
    if (fence.has_value()) co_return *fence;
    if (error->code != ErrorCode::history_diverged) co_return *error;
    const std::set<Address>& coordinators = elector_.get_counter().get_contacts();
    co_return NodeFence{error->message, {coordinators.begin(), coordinators.end()}};
  }

 private:
  Status start_monitoring() {
    if (!options_.metrics_address.has_value()) return {};
    auto listener = context_.runtime.get_network().listen(*options_.metrics_address);
    CIRRUS_RETURN_IF_ERROR(listener);
    monitoring_.emplace(context_.transport, options_, *std::move(listener), [this] {
      return NodeObservation{describe(), session_.has_value() && session_->is_registered()};
    });
    return {};
  }

  Task<> serve_shutdown() {
    co_await options_.shutdown.is_requested;
    is_stopping_ = true;
    if (controller_host_.has_value()) controller_host_->withdraw();
    health_changed_.notify_all();
    co_await race(wait_for_hand_over(), run_timer(options_.roles.session->hand_over_timeout));
    // The logs may lose their disks before this node returns.
    if (storage_ != nullptr) {
      co_await race(storage_->persist_before_exit(),
                    run_timer(options_.roles.session->hand_over_timeout));
    }
    options_.shutdown.is_complete.set_value(true);
    co_await sleep_forever();
  }

  Task<> wait_for_hand_over() {
    while (views_.get() != nullptr && has_transaction_role(*views_.get(), info_.id)) {
      co_await views_.wait_for_change();
    }
    context_.runtime.log(Severity::info, "roles_handed_over", "the view gives this node no role");
  }

  // The node registers only when its logs are open, so that no report lacks one of them. The
  // opening of a copy may take minutes, and the cluster may need the other roles meanwhile.
  Task<Error> serve_roles() {
    if (options_.capabilities.log) {
      auto log_host = co_await open_log_host(context_, *options_.roles.log);
      CIRRUS_CO_RETURN_IF_ERROR(log_host);
      log_host_ = *std::move(log_host);
    }
    std::optional<Error> error;
    co_await race(store_result(serve_storage(), error), store_result(serve_controllers(), error));
    co_return *error;
  }

  // Returns only if the storage role cannot open.
  Task<Error> serve_storage() {
    if (options_.capabilities.storage) {
      tenant_store_.emplace(context_);
      StorageOptions storage_options = *options_.roles.storage;
      // Other roles would share the event loop, and every commit waits for them.
      if (options_.capabilities.log || options_.capabilities.stateless) {
        storage_options.max_input_delay = 0s;
      }
      auto storage = co_await open_storage(context_, storage_options, options_.open_engine);
      CIRRUS_CO_RETURN_IF_ERROR(storage);
      storage_ = *std::move(storage);
      health_changed_.notify_all();
    }
    co_await sleep_forever();
    fail_assertion(__FILE__, __LINE__, "sleep_forever() does not return");
  }

  Task<> wait_for_storage() {
    while (options_.capabilities.storage && storage_ == nullptr) co_await health_changed_.wait();
  }

  Task<Error> serve_controllers() {
    co_await race(wait_for_storage(), run_timer(options_.roles.session->storage_opening_wait));
    if (options_.capabilities.storage && storage_ == nullptr) {
      CIRRUS_PROBE("a node registers before its storage has opened");
      context_.runtime.log(Severity::info, "storage_opening",
                           "the node serves its other roles until its copy has opened");
    }
    co_await membership_->wait_until_joined();
    const std::vector<Address> known_nodes = list_coordinators_and_logs(
        membership_->get_identity().published_value.value_or(RegisterValue{}).state);
    const Status confirmed = co_await address_check_.confirm_public_address(known_nodes);
    CIRRUS_CO_RETURN_IF_ERROR(confirmed);
    service_.add_handler(this, &Node::handle_recruit_role);
    service_.add_handler(this, &Node::handle_recruit_log);
    backup_host_ = start_backup_host(context_, *options_.roles.backup);
    speed_.emplace(context_, options_.capabilities, commit_mark_);
    controller_host_.emplace(context_, options_, elector_, links_);
    relay_.emplace(
        context_, *options_.roles.session, links_, [this] { return make_report(); },
        [this](const History& history) {
          return have_histories_forked(coordinator_->get_published_history(), history);
        },
        [this](const ClusterState& state) { membership_->add_coordinator_contacts(state); });
    session_.emplace(context_, *options_.roles.session, elector_, [this] { return make_report(); });
    Task<Error> address_loss =
        address_check_.wait_for_address_loss([this] { return session_->is_registered(); });
    std::optional<Error> error;
    co_await race(store_result(make_task<Error>(session_->wait_for_refusal()), error),
                  store_result(std::move(address_loss), error));
    co_return *error;
  }

  Result<rpc::Empty> handle_recruit_role(const RecruitRoleRequest& request) {
    CIRRUS_RETURN_IF_ERROR(role_host_.recruit_role(request));
    return rpc::Empty{};
  }

  Task<Result<rpc::Empty>> handle_recruit_log(RecruitLogRequest request) {
    if (log_host_ == nullptr || request.instance.node.id != info_.id) {
      co_return make_error(ErrorCode::unknown_service, "{} does not run the logs of node {:x}",
                           info_.address.to_string(), request.instance.node.id);
    }
    if (membership_->get_identity().is_retired && !request.is_node_undrained) {
      co_return make_error(ErrorCode::unavailable,
                           "{0} is retired and may be wiped; start other log nodes, or run "
                           "`cirruskv drain --undo {0}`",
                           info_.address.to_string());
    }
    const Status status = co_await log_host_->recruit_log(std::move(request));
    CIRRUS_CO_RETURN_IF_ERROR(status);
    health_changed_.notify_all();
    co_return rpc::Empty{};
  }

  Result<DescribeNodeReply> handle_describe(const DescribeNodeRequest& /*request*/) {
    return describe();
  }

  Result<NodeReport> handle_read_report(const ReadNodeReportRequest& /*request*/) {
    return make_report();
  }

  Result<ReadPublishedValueReply> handle_read_published_value(
      const ReadPublishedValueRequest& /*request*/) {
    ReadPublishedValueReply reply{membership_->get_identity().published_value,
                                  log_host_ != nullptr};
    if (!reply.has_opened_logs) return reply;
    for (const Role* log : log_host_->get_roles()) reply.logs.push_back(log->get_health().service);
    return reply;
  }

  Task<Result<KnownTenants>> handle_list_known_tenants(ListKnownTenantsRequest request) {
    if (!tenant_store_.has_value()) co_return metadata_.list_known_tenants(request);
    co_return co_await tenant_store_->list_known_tenants(request);
  }

  Result<KnownGenerations> handle_list_known_generations(
      const ListKnownGenerationsRequest& /*request*/) {
    KnownGenerations known;
    if (const auto& value = membership_->get_identity().published_value)
      known.viewed = value->state.generations;
    if (log_host_ != nullptr) known.logged = log_host_->list_generations();
    return known;
  }

  DescribeNodeReply describe() {
    resources_.sample_usage();
    DescribeNodeReply reply{.report = make_report()};
    for (const Role* role : get_roles()) {
      reply.metrics.push_back({role->get_health().kind, role->get_metrics()});
    }
    if (views_.get() != nullptr) {
      reply.view = *views_.get();
      redact_secrets(reply.view->state.configuration);
    }
    return reply;
  }

  std::vector<const Role*> get_roles() const {
    std::vector<const Role*> roles = role_host_.get_roles();
    if (coordinator_->is_member()) roles.push_back(coordinator_.get());
    if (controller_host_.has_value() && controller_host_->get_controller() != nullptr) {
      roles.push_back(controller_host_->get_controller());
    }
    if (log_host_ != nullptr) std::ranges::copy(log_host_->get_roles(), std::back_inserter(roles));
    if (storage_ != nullptr) roles.push_back(storage_.get());
    if (backup_host_ != nullptr) {
      std::ranges::copy(backup_host_->get_roles(), std::back_inserter(roles));
    }
    return roles;
  }

  Duration get_batch_wait() const {
    Duration wait{};
    for (const Role* role : role_host_.get_roles()) wait = std::max(wait, role->get_batch_wait());
    return wait;
  }

  bool is_view_current() const {
    return session_.has_value() && (session_->is_registered() || relay_->is_view_current());
  }

  NodeReport make_report() const {
    NodeReport report{.node = info_,
                      .boot_id = context_.boot_id,
                      .capabilities = options_.capabilities,
                      .is_stopping = is_stopping_,
                      .is_link_slow = links_.is_link_slow(),
                      .instance_id = membership_->get_identity().instance_id,
                      .newest_generation = membership_->get_identity().newest_generation,
                      .register_stamp = coordinator_->get_durable_stamp(),
                      .move_count = membership_->get_identity().move_count};
    if (const std::shared_ptr<const ClusterView>& view = views_.get()) {
      // A peer's view may be outdated, so it is reported only once a controller has confirmed one.
      has_followed_controller_ = has_followed_controller_ || is_view_current();
      if (has_followed_controller_) report.view_id = view->id;
      report.newest_generation = std::max(report.newest_generation, view->get_generation().id);
      report.metadata_position =
          view->state.history.locate_version(metadata_.get_position(), kMetadataDeltaStream);
    }
    report.branch_version = coordinator_->get_published_history().branch_version;
    report.history_position = get_history_position();
    report.history_evidence = membership_->get_stored_evidence();
    report.epoch = coordinator_->get_membership_number() / kMembershipsPerEpoch;
    for (const Role* role : get_roles()) report.roles.push_back(role->get_health());
    for (RoleHealth& role : report.roles)
      role.packet_count += context_.transport.count_packets(role.service);
    if (const auto& tls = options_.transport.tls) {
      const rpc::Credential credential = tls->get_credential();
      report.credential_id = credential.serial_id;
      report.unique_credential_id = credential.id;
      report.wall_time_seconds = rpc::get_wall_time().time_since_epoch().count();
    }
    if (storage_ != nullptr) report.storage = storage_->get_progress();
    report.committed_point = witness_.get_committed_point();
    report.has_seen_running_generation = witness_.has_seen_running_generation();
    report.boot_generation = boot_generation_;
    if (commit_mark_.version > 0) report.commit_mark = commit_mark_;
    if (controller_host_.has_value()) {
      report.unfinished_recovery = controller_host_->find_unfinished_recovery();
    }
    report.software_version = get_software_version();
    report.lacks_metadata = metadata_.is_lagging();
    if (speed_.has_value()) report.probe_times = speed_->get_probe_times();
    report.may_hold_lost_commits = poll_lost_commits(report.storage);
    if (log_host_ != nullptr) {
      report.is_recruitment_awaiting_space = log_host_->is_recruitment_awaiting_space();
      report.unconfirmed_team = log_host_->get_unconfirmed_team();
    }
    resources_.fill_report(report);
    if (speed_.has_value() && speed_->is_creation_refused()) report.disk_space.available_bytes = 0;
    return report;
  }

  // The roles may follow a new timeline before the node has recorded its view.
  HistoryPosition get_history_position() const {
    HistoryPosition position = coordinator_->get_published_history().get_position();
    auto& [timeline, version] = position.point;
    if (log_host_ != nullptr)
      version = std::max(version, log_host_->get_committed_version(timeline));
    const StorageProgress copy = storage_ != nullptr ? storage_->get_progress() : StorageProgress();
    if (copy.timeline == timeline) version = std::max(version, copy.committed_version);
    return position;
  }

  // Only a view of the controller can rule out lost commits in a log or copy.
  bool poll_lost_commits(const std::optional<StorageProgress>& copy) const {
    if (log_host_ != nullptr && log_host_->poll_lost_commits()) return true;
    if (has_followed_controller_) return copy && is_unused_copy(*copy, views_.get()->state.history);
    return (log_host_ != nullptr && !log_host_->get_roles().empty()) ||
           (copy && (copy->team != kNoTeam || copy->is_damaged));
  }

  const NodeOptions& options_;
  NodeInfo info_;
  GenerationId boot_generation_;
  HistoryPoint commit_mark_;
  ViewHolder views_;
  MetadataFollower metadata_;
  Condition health_changed_;
  CommitWitness witness_;
  RoleContext context_;
  ResourceMonitor resources_;
  Elector elector_;
  RevocationList revocations_;
  LinkMonitor links_;
  std::optional<SpeedMonitor> speed_;
  AddressCheck address_check_;
  std::unique_ptr<Coordinator> coordinator_;
  std::optional<ClusterMembership> membership_;
  std::unique_ptr<LogHost> log_host_;
  std::optional<TenantStore> tenant_store_;
  std::unique_ptr<StorageRole> storage_;
  RoleHost role_host_;
  std::unique_ptr<BackupHost> backup_host_;
  std::optional<ControllerHost> controller_host_;
  std::optional<ControllerSession> session_;
  std::optional<PeerRelay> relay_;
  std::optional<LeaseEnforcer> lease_;
  bool is_stopping_ = false;
  mutable bool has_followed_controller_ = false;
  std::optional<Monitoring> monitoring_;
  ClientViewService client_views_;
  LinkService link_service_;
  rpc::Service service_;
  TaskGroup tasks_;
};

struct OpenedDisk {
  LoadedIdentity loaded;
  DiskSpace space;
  HistoryPoint commit_mark;
};

Task<Result<OpenedDisk>> open_disk(Runtime& runtime, const NodeOptions& options) {
  Disk& disk = runtime.get_disk();
  const NodeId unused_node_id = draw_identifier(runtime.get_random());
  return run_when_space_permits(
      runtime, DiskLane::control,
      [&file_system = disk.get_file_system(), cluster_id = options.cluster_file.cluster_id,
       address = options.public_address, unused_node_id,
       zone = options.is_zone_guessed ? std::nullopt
                                      : std::optional(options.zone)]() -> Result<OpenedDisk> {
        auto loaded = load_identity(file_system, cluster_id, address, unused_node_id, zone);
        CIRRUS_RETURN_IF_ERROR(loaded);
        const Result<DiskSpace> space = file_system.get_space();
        CIRRUS_RETURN_IF_ERROR(space);
        const HistoryPoint mark = CommitMark::read_point(file_system, loaded->identity.node_id);
        return OpenedDisk{*std::move(loaded), *space, mark};
      });
}

}  // namespace
}  // namespace node

Task<Error> run_node(Runtime& runtime, NodeOptions options) {
  if (options.public_address.port == 0) options.public_address = options.listen_address;
  options.transport.cluster_id = options.cluster_file.cluster_id;
  rpc::Transport transport(runtime, options.transport);
  CIRRUS_CO_RETURN_IF_ERROR(transport.listen(options.listen_address, options.public_address));

  const Result<node::OpenedDisk> disk = co_await node::open_disk(runtime, options);
  CIRRUS_CO_RETURN_IF_ERROR(disk);
  const auto& [identity, quarantine_directory, is_new] = disk->loaded;
  if (!quarantine_directory.empty()) {
    runtime.log(Severity::error, "identity_lost",
                "the identity files are damaged or missing; the old data is now in {}, and can be "
                "deleted once the cluster is fully replicated",
                quarantine_directory);
  }
  runtime.log(Severity::info, "node_started", "node {:x} at {} in zone {}{}{}", identity.node_id,
              options.public_address.to_string(), options.zone,
              options.availability_zone.empty() ? "" : " of availability zone ",
              options.availability_zone);
  transport.bind_to_instance(identity.instance_id);
  if (identity.published_value.has_value()) {
    transport.bind_to_restore(identity.published_value->state.history.lineage.get_restore_id());
  }
  std::optional<NodeFence> fence = identity.fence;
  if (!fence.has_value()) {
    node::Node node(transport, options, identity, disk->space, disk->commit_mark);
    Result<NodeFence> result = co_await node.run(identity, is_new);
    CIRRUS_CO_RETURN_IF_ERROR(result);
    fence = *std::move(result);
  }
  co_return co_await node::run_fenced_node(transport, options, *std::move(fence));
}

}  // namespace cirrus
