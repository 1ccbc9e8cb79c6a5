#pragma once

#include "roles/coordinator/nomination.h"
#include "rpc/service.h"

namespace cirrus::coordinator {

// Publishes one coordinator's nominee, and the membership that it knows. All state is in memory.
class ElectionServer {
 public:
  explicit ElectionServer(Runtime& runtime);

  void add_handlers(rpc::Service& service);

  const ElectionState& get_state() const { return state_; }
  void set_membership(std::optional<Membership> membership, std::vector<Address> next_coordinators);

 private:
  Result<ElectionState> handle_get(const GetElectionRequest& request);
  void handle_watch(const WatchElectionRequest& request, rpc::StreamWriter<ElectionState> writer);
  Result<ListWatchersReply> handle_list_watchers(const ListWatchersRequest& request);
  void handle_campaign(const CampaignMessage& message);
  void handle_extend_lease(const ExtendLeaseMessage& message);

  Task<> serve_watch(uint64_t watch_id, rpc::StreamWriter<ElectionState> writer);
  Task<> write_changes(rpc::StreamWriter<ElectionState>& writer);
  Task<> expire_nominees();
  void publish_nominee();

  Runtime& runtime_;
  HashMap<uint64_t, Address> open_watches_;  // The watching nodes, by watch id.
  Nomination nomination_;
  ElectionState state_;
  Condition state_changed_;
  Instant awaited_expiry_time_;
  Condition expiry_advanced_;
  TaskGroup tasks_;
};

}  // namespace cirrus::coordinator
