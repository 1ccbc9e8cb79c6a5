#pragma once

#include <set>

#include "cluster/role.h"
#include "node/elector.h"
#include "protocol/revocation_messages.h"
#include "rpc/service.h"

namespace cirrus::node {

// The credentials that the node refuses: the union of its stored list, every view's list and its
// peers' lists. Nodes exchange their lists directly, so a revocation spreads without a controller,
// and survives a register that has lost it.
class RevocationList {
 public:
  RevocationList(RoleContext context, const Elector& elector, bool has_tls,
                 const std::vector<uint64_t>& stored_ids);

  // In ascending order.
  const std::vector<uint64_t>& get_ids() const { return ids_; }
  Suspension wait_for_change() { return changed_.wait(); }

  // Returns once the list includes those of the coordinators that answer. Call it once.
  Task<> start_exchanges();

 private:
  void add_ids(const std::vector<uint64_t>& ids);
  Task<> follow_views();
  Task<> run_exchanges();
  Task<> exchange_lists(std::set<Address> peers, Duration timeout);
  Result<ListRevocationsReply> handle_list(const ListRevocationsRequest& request);
  void handle_add(const AddRevocationsMessage& message);
  Task<Result<rpc::Empty>> handle_exchange(ExchangeRevocationsRequest request);

  RoleContext context_;
  const Elector& elector_;
  bool has_tls_;
  std::vector<uint64_t> ids_;
  uint64_t checksum_ = compute_revocation_checksum({});
  Condition changed_;
  rpc::Service service_;
  TaskGroup tasks_;
};

}  // namespace cirrus::node
