#pragma once

#include <set>

#include "cluster/revocation_counter.h"
#include "cluster/role.h"
#include "node/elector.h"
#include "node/node_identity.h"
#include "node/revocation_lease.h"
#include "protocol/revocation_messages.h"
#include "rpc/service.h"

namespace cirrus::node {

// The credentials that the node refuses: the union of its stored list, every view's list and its
// peers' lists. Nodes exchange their lists directly, so a revocation spreads without a controller,
// and survives a register that has lost it. The list of a peer with another credential is stored
// and passed on only after a comparison with those of a majority of the coordinators.
class RevocationList {
 public:
  RevocationList(RoleContext context, const Elector& elector, bool has_tls,
                 const NodeIdentity& identity);

  // The confirmed ids, in ascending order.
  const std::vector<uint64_t>& get_ids() const { return counter_.get_confirmed_ids(); }
  Suspension wait_for_change() { return changed_.wait(); }

  // Each exchange in which a majority of the coordinators answers renews this lease.
  RevocationLease& get_lease() { return lease_; }
  // The refusal of a request that needs such an exchange, or a confirmation of credential `id`.
  Error make_unconfirmed_error(rpc::CredentialId id) const;

  // Returns once the node enforces the lists of those `coordinators` that answer. Call it once.
  // Requires: the node has TLS.
  Task<> start_exchanges(std::vector<Address> coordinators);

 private:
  void apply_counter();
  void report_dispute();
  rpc::Transport& select_transport();
  Task<> follow_views();
  Task<> run_exchanges();
  // Asks `coordinators` and `peers`, and returns those whose lists lack a confirmed id.
  Task<std::vector<Address>> fetch_lists(std::set<Address> coordinators, std::set<Address> peers,
                                         Duration timeout);
  // `answers` has the id of the node at each address, or 0 if it has not stated one.
  void renew_lease(const std::map<Address, NodeId>& answers, const std::set<Address>& coordinators,
                   Instant contact_time);
  void record_list(const Address& peer, const rpc::Credential& credential,
                   const std::vector<uint64_t>& ids);
  Result<ListRevocationsReply> handle_list(const ListRevocationsRequest& request);
  Task<Result<rpc::Empty>> handle_exchange(ExchangeRevocationsRequest request);
  Task<> handle_add(AddRevocationsRequest request, rpc::Responder<rpc::Empty> responder);

  RoleContext context_;
  const Elector& elector_;
  std::optional<Membership> stored_membership_;
  RevocationCounter counter_;
  RevocationLease lease_;
  bool has_reported_dispute_ = false;
  // Refuses only the confirmed ids, so that a forged list cannot block the lists that refute it.
  std::optional<rpc::Transport> verification_transport_;
  uint64_t checksum_ = compute_revocation_checksum({});
  Condition changed_;
  rpc::Service service_;
  TaskGroup tasks_;
};

}  // namespace cirrus::node
