#include "roles/coordinator/coordinator.h"

#include <algorithm>
#include <ranges>

#include "base/probe.h"
#include "cluster/audit/cluster_changes.h"
#include "cluster/disaster_recovery/lost_coordinators.h"
#include "cluster/register/register_client.h"
#include "cluster/register/register_quorum.h"
#include "protocol/revocation_messages.h"
#include "roles/coordinator/election_server.h"
#include "roles/coordinator/register_server.h"
#include "runtime/disk_space.h"

namespace cirrus {
namespace coordinator {
namespace {

// Joins the register and the election: it derives the membership that the election publishes, and
// adopts the coordinators' state as soon as it knows them, while they are still there.
class CoordinatorRole final : public Coordinator {
 public:
  CoordinatorRole(RoleContext context, const CoordinatorOptions& options, RegisterReplica replica,
                  History published_history)
      : context_(context),
        options_(options),
        register_(context, options, std::move(replica), std::move(published_history)),
        election_(context.runtime),
        service_(context.transport, kCoordinatorService),
        tasks_(context.runtime.get_scheduler()) {
    register_.add_handlers(service_);
    election_.add_handlers(service_);
    audited_handlers_.add_handler(service_, this, &CoordinatorRole::handle_create_cluster,
                                  describe_creation);
    service_.add_handler(this, &CoordinatorRole::handle_force_coordinators);
    service_.add_handler(this, &CoordinatorRole::handle_find_lost_coordinators);
    update_membership();
    tasks_.spawn(follow_register());
    tasks_.spawn(catch_up());
    tasks_.spawn(learn_published_values());
  }

  uint64_t get_membership_number() const override {
    const RegisterValue* value = find_publishable_value();
    return value != nullptr ? value->membership.number : 0;
  }

  bool is_member() const override {
    return !voter_sets_.empty() && contains_node(voter_sets_.back(), context_.node.id);
  }

  WriteStamp get_durable_stamp() const override {
    return register_.get_replica().can_vote_on_value() ? register_.get_durable_stamp()
                                                       : WriteStamp{};
  }

  const History& get_published_history() const override {
    return register_.get_published_history();
  }

  void observe_membership(const Membership& membership) override {
    if (observed_membership_ == membership) return;
    observed_membership_ = membership;
    update_membership();
  }

  RoleHealth get_health() const override {
    return {.kind = RoleKind::coordinator, .service = kCoordinatorService};
  }

  std::vector<Metric> get_metrics() const override {
    const RegisterReplica& replica = register_.get_replica();
    const bool can_vote = is_member() && replica.can_vote_in(voter_sets_.back());
    return {{"promised_ballot", static_cast<double>(replica.get_state().promise.number)},
            {"can_vote", can_vote ? 1.0 : 0.0}};
  }

 private:
  Task<Result<rpc::Empty>> handle_create_cluster(CreateClusterRequest request) {
    if (request.configuration.replica_count == 0) {
      co_return make_error(ErrorCode::invalid_argument, "replica_count must be at least 1");
    }
    const Status status = co_await create_cluster(context_.transport, request.coordinators,
                                                  request.configuration, {});
    CIRRUS_CO_RETURN_IF_ERROR(status);
    co_return rpc::Empty{};
  }

  Task<Result<FindLostCoordinatorsReply>> handle_find_lost_coordinators(
      FindLostCoordinatorsRequest request) {
    FindLostCoordinatorsReply reply;
    reply.replacement = co_await find_lost_coordinators(context_.transport, request.coordinators);
    co_return reply;
  }

  Task<> handle_force_coordinators(ForceCoordinatorsRequest request,
                                   rpc::Responder<ClusterIncarnation> responder) {
    // The node acts with its own credential, so no peer that it changes may refuse the caller's.
    // The exchange closes the connection of a revoked caller. A node without TLS has no such
    // service.
    ExchangeRevocationsRequest exchange{request.old_coordinators, responder.get_credential_id()};
    std::ranges::copy(request.new_coordinators, std::back_inserter(exchange.peers));
    const Result<rpc::Empty> exchange_reply =
        co_await context_.transport.call({context_.node.address, kRevocationService}, exchange);
    if (responder.is_disconnected()) co_return;
    if (exchange.operator_credential_id.has_value() && !exchange_reply.is_ok()) {
      co_return responder.fail(exchange_reply.get_error());
    }

    context_.runtime.log(Severity::warning, "coordinators_forced", "an operator names {} nodes",
                         request.new_coordinators.size());
    const AuditedRequest audit(context_.runtime, responder, describe_forced_coordinators(request));
    co_await audit.log_urgent_request();
    const Status status = co_await force_coordinators(context_.transport, request.old_coordinators,
                                                      request.new_coordinators);
    co_await audit.log_outcome(status);
    if (!status.is_ok()) co_return responder.fail(status.get_error());
    const RegisterInventory inventory = co_await collect_register_inventory(
        context_.transport, request.new_coordinators, InventoryExtent::all);
    const ClusterState state = inventory.newest_state.value.value_or(RegisterValue{}).state;
    responder.reply({state.instance_id, state.history.lineage.get_id(), /*is_pending=*/true});
  }

  // Nodes bind themselves to the instance that a majority publishes, so no crash may undo it.
  const RegisterValue* find_publishable_value() const {
    const std::optional<RegisterValue>& value = register_.get_replica().get_state().value;
    return value.has_value() && register_.get_durable_stamp() != WriteStamp{} ? &*value : nullptr;
  }

  void update_membership() {
    const RegisterValue* value = find_publishable_value();
    std::vector<VoterSet> voter_sets;
    if (register_.get_descendant_membership().has_value()) {
      election_.set_membership(register_.get_descendant_membership(), {});
    } else if (value != nullptr && (!observed_membership_.has_value() ||
                                    value->membership.number >= observed_membership_->number)) {
      voter_sets = value->get_voter_sets();
      election_.set_membership(value->membership, value->is_joint()
                                                      ? get_addresses(value->state.coordinators)
                                                      : std::vector<Address>());
    } else if (observed_membership_.has_value()) {
      voter_sets = {observed_membership_->coordinators};
      election_.set_membership(observed_membership_, {});
    }
    if (voter_sets == voter_sets_) return;
    voter_sets_ = std::move(voter_sets);
    voter_sets_changed_.notify_all();
    context_.health_changed.notify_all();
  }

  Task<> follow_register() {
    while (true) {
      update_membership();
      co_await register_.wait_for_change();
    }
  }

  // A node that is no member catches up too. It may join a set in which it could no longer adopt,
  // because two of its peers fail before it hears of that set.
  Task<> catch_up() {
    while (!register_.get_replica().is_caught_up()) {
      const std::vector<VoterSet> voter_sets = voter_sets_;
      for (const VoterSet& voters : voter_sets | std::views::reverse) {
        static_cast<void>(co_await register_.adopt_from_peers(voters));
      }
      if (voter_sets != voter_sets_) continue;
      const bool has_peers = std::ranges::any_of(voter_sets, [this](const VoterSet& voters) {
        return register_.get_replica().get_required_peer_count(voters) > 0;
      });
      co_await voter_sets_changed_.wait(has_peers ? options_.adoption_retry_delay : kNoTimeout);
    }
  }

  // A write needs only a majority, so the other members get its value from the view.
  Task<> learn_published_values() {
    while (!register_.get_replica().is_caught_up()) co_await register_.wait_for_change();
    while (true) {
      const ClusterView* view = context_.views.get().get();
      if (view != nullptr) learn_published_value(get_published_value(*view));
      co_await context_.views.wait_for_change();
    }
  }

  // Other nodes store only a new epoch, which hides their logs from superseded controllers.
  void learn_published_value(const RegisterValue& published) {
    const std::optional<RegisterValue>& own = register_.get_replica().get_state().value;
    if (contains_node(published.state.coordinators, context_.node.id) ||
        published.membership.get_epoch() > (own ? own->membership.get_epoch() : 0)) {
      register_.learn_value(published);
    }
  }

  RoleContext context_;
  CoordinatorOptions options_;
  RegisterServer register_;
  ElectionServer election_;
  std::optional<Membership> observed_membership_;
  // Those of the newest known membership; the last one is the committed set.
  std::vector<VoterSet> voter_sets_;
  Condition voter_sets_changed_;
  AuditedHandlers audited_handlers_{context_.runtime};
  rpc::Service service_;
  TaskGroup tasks_;
};

}  // namespace
}  // namespace coordinator

Status format_coordinator_file(FileSystem& file_system) {
  return coordinator::write_register_state(file_system, {});
}

Task<Result<std::unique_ptr<Coordinator>>> open_coordinator(RoleContext context,
                                                            CoordinatorOptions options,
                                                            bool is_new_node,
                                                            History published_history) {
  Disk& disk = context.runtime.get_disk();
  auto read = run_when_space_permits(context.runtime, DiskLane::control,
                                     [&file_system = disk.get_file_system()] {
                                       return coordinator::read_register_state(file_system);
                                     });
  Result<std::optional<RegisterState>> stored_state = co_await std::move(read);
  CIRRUS_CO_RETURN_IF_ERROR(stored_state);
  if (!stored_state->has_value()) {
    CIRRUS_PROBE("a coordinator starts with a damaged state file");
    context.runtime.log(Severity::warning, "coordinator_file_damaged",
                        "this node votes only after it has copied the state of its peers");
  }
  co_return std::make_unique<coordinator::CoordinatorRole>(
      context, options,
      coordinator::RegisterReplica(context.node.id, *std::move(stored_state), is_new_node),
      std::move(published_history));
}

}  // namespace cirrus
