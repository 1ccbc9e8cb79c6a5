#include "roles/coordinator/register_server.h"

#include "base/probe.h"
#include "cluster/call_set.h"
#include "protocol/disk_format_1.h"
#include "runtime/disk_space.h"
#include "runtime/record_file.h"

namespace cirrus::coordinator {
namespace {

constexpr Duration kAdoptionTimeout = 1500ms;
constexpr Duration kSyncTimeout = 5s;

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
  return ReadRegisterReply{context_.node, replica_.is_damaged(), replica_.get_state(),
                           replica_.is_caught_up(), context_.transport.get_instance_id()};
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
  if (request.is_forced) replica_.discard_damaged_state();
  for (const VoterSet& voters : request.voter_sets) {
    if (!contains_node(voters, context_.node.id) || replica_.can_vote_in(voters)) continue;
    const Status adopted = co_await adopt_from_peers(voters);
    CIRRUS_CO_RETURN_IF_ERROR(adopted);
    CIRRUS_ASSERT(replica_.can_vote_in(voters));
  }

  const bool is_write = request.value.has_value();
  if (is_write && !replica_.is_superseded(request.ballot, *request.value)) {
    CIRRUS_CO_RETURN_IF_ERROR(check_history(*request.value));
  }
  VoteReply reply{.boot_id = context_.boot_id};
  reply.is_granted =
      is_write ? replica_.write(request.ballot, *request.value) : replica_.claim(request.ballot);
  reply.state.promise = replica_.get_state().promise;
  if (!is_write) reply.state.value = replica_.get_state().value;
  state_changed_.notify_all();

  if (!co_await durable_change_count_.wait_until_at_least(replica_.get_change_count(),
                                                          kSyncTimeout)) {
    co_return make_error(ErrorCode::timed_out, "the disk has not synced the vote");
  }
  co_return reply;
}

// Within one history, only a superseded claimant writes a value that lacks a published one.
Status RegisterServer::check_history(const RegisterValue& value) {
  const HistoryPosition position = get_published_history().get_position();
  if (may_follow_history(position, value.state.history)) return {};
  if (compare_with_history(position, value.state.history) == IncarnationRelation::must_fence) {
    descendant_membership_ = value.membership;
    state_changed_.notify_all();
  }
  return make_error(ErrorCode::history_diverged,
                    "the node has seen a published state that the value lacks");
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
  const History published_history = get_published_history();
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
  RegisterState peer_state = replica_.get_state();
  while (const auto completion = co_await calls.read_next()) {
    const auto& [peer, reply] = *completion;
    if (!reply.is_ok() || reply->node.id != peer.id) continue;
    std::erase(absent_peers, peer);
    if (reply->is_damaged) continue;
    peer_state.merge(reply->state);
    ++intact_count;
    if (reply->is_caught_up && ++caught_up_count == required_count) {
      calls.shorten_timeout(options_.adoption_straggler_timeout);
    }
  }
  const size_t answer_count = absent_peers.empty() ? intact_count : caught_up_count;
  if (answer_count >= required_count && peer_state.value.has_value() &&
      have_histories_forked(published_history, peer_state.value->state.history)) {
    co_return make_error(ErrorCode::unavailable,
                         "has restarted, and found a coordinator of a forked history; stop the "
                         "nodes of the history to abandon");
  }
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
