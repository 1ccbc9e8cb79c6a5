#include "roles/coordinator/election_server.h"

#include <algorithm>

#include "runtime/combinators.h"

namespace cirrus::coordinator {
namespace {

constexpr Duration kMaxLease = 60s;
constexpr Duration kMaxResumptionDelay = 50ms;

Duration clamp_lease(Duration lease) { return std::clamp(lease, Duration::zero(), kMaxLease); }

}  // namespace

ElectionServer::ElectionServer(Runtime& runtime)
    : runtime_(runtime), tasks_(runtime.get_scheduler()) {
  tasks_.spawn(expire_nominees());
}

void ElectionServer::add_handlers(rpc::Service& service) {
  service.add_handler(this, &ElectionServer::handle_get);
  service.add_handler(this, &ElectionServer::handle_watch);
  service.add_handler(this, &ElectionServer::handle_list_watchers);
  service.add_handler(this, &ElectionServer::handle_campaign);
  service.add_handler(this, &ElectionServer::handle_extend_lease);
}

void ElectionServer::set_membership(std::optional<Membership> membership,
                                    std::vector<Address> next_coordinators) {
  ElectionState state{std::move(membership), std::move(next_coordinators), state_.nominee};
  if (state == state_) return;
  state_ = std::move(state);
  state_changed_.notify_all();
}

Result<ElectionState> ElectionServer::handle_get(const GetElectionRequest& /*request*/) {
  return state_;
}

// Not a coroutine, so that the watch exists when the next message of its connection arrives.
void ElectionServer::handle_watch(const WatchElectionRequest& request,
                                  rpc::StreamWriter<ElectionState> writer) {
  open_watches_[request.watch_id] = request.address;
  tasks_.spawn(serve_watch(request.watch_id, std::move(writer)));
}

Result<ListWatchersReply> ElectionServer::handle_list_watchers(
    const ListWatchersRequest& /*request*/) {
  ListWatchersReply reply;
  for (const auto& [watch_id, address] : open_watches_) reply.addresses.push_back(address);
  return reply;
}

void ElectionServer::handle_campaign(const CampaignMessage& message) {
  if (!open_watches_.contains(message.watch_id)) return;
  const Instant now = runtime_.get_time();
  if (message.candidacy.has_value()) {
    nomination_.renew(message.watch_id, *message.candidacy, now + clamp_lease(message.lease), now);
  } else {
    nomination_.withdraw(message.watch_id, now);
  }
  publish_nominee();
}

void ElectionServer::handle_extend_lease(const ExtendLeaseMessage& message) {
  nomination_.extend_lease(
      {message.nominee, clamp_lease(message.lease), clamp_lease(message.max_lease)},
      runtime_.get_time());
}

Task<> ElectionServer::serve_watch(uint64_t watch_id, rpc::StreamWriter<ElectionState> writer) {
  co_await race(write_changes(writer), writer.wait_until_closed());
  open_watches_.erase(watch_id);
  nomination_.withdraw(watch_id, runtime_.get_time());
  publish_nominee();
}

Task<> ElectionServer::write_changes(rpc::StreamWriter<ElectionState>& writer) {
  while (co_await writer.wait_until_writable()) {
    writer.write(state_);
    co_await state_changed_.wait();
  }
}

Task<> ElectionServer::expire_nominees() {
  while (true) {
    const std::optional<Instant> expiry_time = nomination_.get_expiry_time();
    awaited_expiry_time_ = expiry_time.value_or(Instant::max());
    co_await expiry_advanced_.wait(expiry_time ? *expiry_time - runtime_.get_time() : kNoTimeout);
    // After a pause of this process, the renewals are waiting in the sockets. If the nominee shares
    // the paused host, it has yet to send them.
    const Duration lateness = runtime_.get_time() - expiry_time.value_or(runtime_.get_time());
    if (lateness > 0s) co_await sleep_for(std::min(lateness, kMaxResumptionDelay));
    co_await wait_for_phase(TurnPhase::next_turn);
    nomination_.choose_nominee(runtime_.get_time());
    publish_nominee();
  }
}

void ElectionServer::publish_nominee() {
  if (nomination_.get_expiry_time().value_or(Instant::max()) < awaited_expiry_time_) {
    expiry_advanced_.notify_all();
  }
  std::optional<Candidacy> nominee = nomination_.get_nominee();
  if (nominee == state_.nominee) return;
  state_.nominee = std::move(nominee);
  state_changed_.notify_all();
}

}  // namespace cirrus::coordinator
