#include "roles/coordinator/register_server.h"

#include "base/probe.h"
#include "cluster/call_set.h"
#include "cluster/register/register_quorum.h"
#include "protocol/disk_format_1.h"
#include "protocol/node_messages.h"
#include "runtime/disk_space.h"
#include "runtime/record_file.h"

namespace cirrus::coordinator {
namespace {

constexpr Duration kAdoptionTimeout = 1500ms;
constexpr Duration kSyncTimeout = 5s;

// A node of 0.2.0 sets neither `is_caught_up` nor `instance_id`. Its report has a register stamp
// once it has adopted, and a later read covers that adoption.
Task<> complete_old_reply(rpc::Transport& transport, ReadRegisterReply& reply) {
  if (reply.is_caught_up || reply.instance_id != 0) co_return;
  auto describe = transport.call({reply.node.address, kNodeService}, DescribeNodeRequest{});
  const Result<DescribeNodeReply> description = co_await describe.get_result(kAdoptionTimeout);
  if (!description.is_ok() || description->report.register_stamp == WriteStamp{} ||
      description->report.instance_id == 0) {
    co_return;
  }
  auto read = transport.call({reply.node.address, kCoordinatorService}, ReadRegisterRequest{});
  Result<ReadRegisterReply> later = co_await read.get_result(kAdoptionTimeout);
  if (!later.is_ok() || later->node.id != reply.node.id || later->instance_id != 0 ||
      !later->state.value || later->state.value->stamp < description->report.register_stamp) {
    co_return;
  }
  reply = *std::move(later);
  reply.is_caught_up = true;
}

// Whether a merge of `value` would take `own_state` to another epoch or branch.
bool would_change_history(const RegisterValue& value, const RegisterState& own_state) {
  if (!own_state.value.has_value()) return true;
  const RegisterValue& own = *own_state.value;
  return value.membership.has_later_epoch(own.membership) ||
         (value.get_order() > own.get_order() &&
          value.state.history.branch_version != own.state.history.branch_version);
}

// Succeeds if a majority of each voter set of `value` holds its epoch or a later one, and does not
// contradict it. Otherwise `value` may be abandoned, and an adoption could give it back the
// majority that a restore removed.
Task<Status> check_history_majority(rpc::Transport& transport, RegisterValue value) {
  const uint64_t epoch = value.membership.get_epoch();
  QuorumCounter quorum(value.get_voter_sets());
  CallSet<NodeInfo, ReadRegisterReply> calls(transport.get_runtime(), kAdoptionTimeout);
  for (const NodeInfo& voter : quorum.get_voters()) {
    calls.add(voter, transport.call({voter.address, kCoordinatorService}, ReadRegisterRequest{}));
  }
  while (const auto completion = co_await calls.read_next()) {
    const auto& [voter, reply] = *completion;
    if (!reply.is_ok() || reply->node.id != voter.id || !reply->state.value) continue;
    if (contradicts_value(reply->state, reply->published_history, value)) continue;
    if (reply->state.value->membership.get_epoch() >= epoch) quorum.record_success(voter);
    if (quorum.is_reached()) co_return Status();
  }
  co_return make_error(
      ErrorCode::unavailable,
      "has restarted, and found epoch {} of a forked history at no majority of its "
      "coordinators; start them, or stop the nodes of the history to abandon",
      epoch);
}

}  // namespace

Result<std::optional<RegisterState>> read_register_state(FileSystem& file_system) {
  Result<RegisterState> state = read_record_file<RegisterState>(file_system, kCoordinatorFileName);
  if (state.has_error(ErrorCode::data_corrupt) || state.has_error(ErrorCode::file_not_found)) {
    return std::nullopt;
  }
  CIRRUS_RETURN_IF_ERROR(state);
  return *std::move(state);
}

Status write_register_state(FileSystem& file_system, const RegisterState& state) {
  return write_record_file(file_system, kCoordinatorFileName, state);
}

RegisterServer::RegisterServer(RoleContext context, const CoordinatorOptions& options,
                               RegisterReplica replica, History stored_history)
    : context_(context),
      options_(options),
      replica_(std::move(replica)),
      stored_history_(std::move(stored_history)),
      durable_stamp_(replica_.get_stamp()),
      tasks_(context.runtime.get_scheduler()) {
  tasks_.spawn(persist_changes());
}

void RegisterServer::add_handlers(rpc::Service& service) {
  service.add_handler(this, &RegisterServer::handle_read);
  service.add_handler(this, &RegisterServer::handle_vote);
  service.add_handler(this, &RegisterServer::handle_confirm_boot);
}

Result<ReadRegisterReply> RegisterServer::handle_read(const ReadRegisterRequest& /*request*/) {
  return ReadRegisterReply{context_.node,
                           replica_.is_damaged(),
                           replica_.get_state(),
                           replica_.is_caught_up(),
                           context_.transport.get_instance_id(),
                           get_published_history()};
}

const History& RegisterServer::get_published_history() const {
  const std::shared_ptr<const ClusterView>& view = context_.views.get();
  return view != nullptr ? view->state.history : stored_history_;
}

Task<Result<VoteReply>> RegisterServer::handle_vote(VoteRequest request) {
  if (request.voter != context_.node.id) {
    CIRRUS_PROBE("a vote request reaches a node with another id");
    co_return make_error(ErrorCode::unknown_service, "node {:x} has been replaced by node {:x}",
                         request.voter, context_.node.id);
  }
  if (request.value.has_value() && request.value->stamp.ballot > request.ballot.number) {
    co_return make_error(ErrorCode::invalid_argument,
                         "a value of ballot {} cannot be written under ballot {}",
                         request.value->stamp.ballot, request.ballot.number);
  }
  if (request.is_forced) {
    replica_.discard_damaged_state();
  } else if (const auto& view = context_.views.get();
             view != nullptr && request.value.has_value() &&
             request.value->is_abandoned_by(get_published_value(*view))) {
    co_return make_error(ErrorCode::history_diverged,
                         "the history of the value has forked from that of generation {}",
                         view->get_generation().id);
  }
  for (const VoterSet& voters : request.voter_sets) {
    if (!contains_node(voters, context_.node.id) || replica_.can_vote_in(voters)) continue;
    const Status adopted = co_await adopt_from_peers(voters);
    CIRRUS_CO_RETURN_IF_ERROR(adopted);
    CIRRUS_ASSERT(replica_.can_vote_in(voters));
  }

  const bool is_write = request.value.has_value();
  if (is_write && !request.is_forced &&
      holds_conflicting_branch(replica_.get_state(), get_published_history(),
                               request.value->state.history)) {
    co_return make_error(ErrorCode::history_diverged,
                         "the history of the value lacks the published branch_version {}",
                         get_published_history().branch_version);
  }
  VoteReply reply{.boot_id = context_.boot_id};
  reply.is_granted =
      is_write ? replica_.write(request.ballot, *request.value) : replica_.claim(request.ballot);
  reply.state.promise = replica_.get_state().promise;
  if (!is_write) {
    reply.state.value = replica_.get_state().value;
    reply.published_history = get_published_history();
  }
  state_changed_.notify_all();

  if (!co_await durable_change_count_.wait_until_at_least(replica_.get_change_count(),
                                                          kSyncTimeout)) {
    co_return make_error(ErrorCode::timed_out, "the disk has not synced the vote");
  }
  co_return reply;
}

Result<rpc::Empty> RegisterServer::handle_confirm_boot(const ConfirmBootRequest& request) {
  if (request.boot_id == context_.boot_id) return rpc::Empty{};
  return make_error(ErrorCode::unavailable, "the coordinator has restarted since its vote");
}

Task<Status> RegisterServer::adopt_from_peers(VoterSet voters) {
  const Result<RegisterState> peer_state = co_await read_peer_states(voters);
  CIRRUS_CO_RETURN_IF_ERROR(peer_state);
  replica_.adopt(voters, *peer_state);
  state_changed_.notify_all();
  context_.runtime.log(Severity::debug, "register_adopted",
                       "promise {}, {} coordinators, is_caught_up {}",
                       replica_.get_state().promise.number, voters.size(), replica_.is_caught_up());
  co_return Status();
}

void RegisterServer::learn_value(const RegisterValue& value) {
  if (!replica_.learn(value)) return;
  CIRRUS_PROBE("a coordinator learns a write that it has missed");
  state_changed_.notify_all();
}

// A peer that has not caught up may have an old disk too, so it counts only if no peer is absent.
Task<Result<RegisterState>> RegisterServer::read_peer_states(const VoterSet& voters) {
  CallSet<NodeInfo, ReadRegisterReply> calls(context_.runtime, kAdoptionTimeout);
  VoterSet absent_peers;
  for (const NodeInfo& peer : voters) {
    if (peer.id == context_.node.id) continue;
    absent_peers.push_back(peer);
    calls.add(peer,
              context_.transport.call({peer.address, kCoordinatorService}, ReadRegisterRequest{}));
  }
  const size_t required_count = replica_.get_required_peer_count(voters);
  size_t intact_count = 0;
  size_t caught_up_count = 0;
  std::vector<ReadRegisterReply> intact_replies;
  while (const auto completion = co_await calls.read_next()) {
    const auto& [peer, reply] = *completion;
    if (!reply.is_ok() || reply->node.id != peer.id) continue;
    std::erase(absent_peers, peer);
    if (reply->is_damaged) continue;
    intact_replies.push_back(*reply);
    ++intact_count;
    if (reply->is_caught_up && ++caught_up_count == required_count) {
      calls.shorten_timeout(options_.adoption_straggler_timeout);
    }
  }
  if (!absent_peers.empty() && caught_up_count < required_count && intact_count >= required_count) {
    for (ReadRegisterReply& reply : intact_replies) {
      co_await complete_old_reply(context_.transport, reply);
    }
    caught_up_count = std::ranges::count_if(intact_replies, &ReadRegisterReply::is_caught_up);
  }
  const RegisterState peer_state = merge_replies(intact_replies);
  if (peer_state.value.has_value() &&
      would_change_history(*peer_state.value, replica_.get_state()) &&
      (contradicts_value(replica_.get_state(), get_published_history(), *peer_state.value) ||
       is_value_contradicted(*peer_state.value, intact_replies))) {
    const Status status = co_await check_history_majority(context_.transport, *peer_state.value);
    CIRRUS_CO_RETURN_IF_ERROR(status);
  }
  if (peer_state.value.has_value() &&
      holds_conflicting_branch(replica_.get_state(), get_published_history(),
                               peer_state.value->state.history)) {
    const bool may_be_current = co_await may_branch_be_current(
        context_.transport, *replica_.get_state().value, peer_state.value->state.history);
    if (may_be_current) {
      co_return make_error(ErrorCode::unavailable,
                           "has restarted, and found a coordinator of a forked history; stop the "
                           "nodes of the history to abandon");
    }
  }
  replica_.discard_abandoned_value(find_current_state(intact_replies));
  const size_t answer_count = absent_peers.empty() ? intact_count : caught_up_count;
  if (answer_count >= required_count) co_return peer_state;
  if (absent_peers.empty()) {
    co_return make_error(ErrorCode::unavailable,
                         "has restarted, and needs {} undamaged coordinators to vote, but found {}",
                         required_count, intact_count);
  }
  co_return make_error(ErrorCode::unavailable,
                       "has restarted, and cannot vote without the disk of coordinator {}",
                       absent_peers.front().address.to_string());
}

Task<> RegisterServer::persist_changes() {
  Disk& disk = context_.runtime.get_disk();
  while (true) {
    while (durable_change_count_.get() == replica_.get_change_count()) {
      co_await state_changed_.wait();
    }
    const int64_t change_count = replica_.get_change_count();
    const WriteStamp stamp = replica_.get_stamp();
    Task<Status> write = run_when_space_permits(
        context_.runtime, DiskLane::control,
        [&file_system = disk.get_file_system(), state = replica_.get_state()] {
          return write_register_state(file_system, state);
        });
    const Status status = co_await std::move(write);
    if (!status.is_ok()) co_await context_.runtime.terminate_process(status.get_error());
    durable_change_count_.advance_to(change_count);
    if (std::exchange(durable_stamp_, stamp) == stamp) continue;
    state_changed_.notify_all();
    context_.health_changed.notify_all();
  }
}

}  // namespace cirrus::coordinator
