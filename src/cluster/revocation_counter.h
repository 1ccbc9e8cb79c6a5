#pragma once

#include <set>
#include <vector>

#include "rpc/tls/credential.h"
#include "runtime/address.h"

namespace cirrus {

// Combines the lists of revoked credentials that servers report. A server's own credential may have
// been revoked without this process knowing it, and its list may then be forged. So each list stays
// pending, with the credential of its source, until it has been compared with the others.
class RevocationCounter {
 public:
  // Both are in ascending order. Only confirmed ids may be stored or passed on. The refused ids
  // also include those of the pending lists.
  const std::vector<uint64_t>& get_confirmed_ids() const { return confirmed_ids_; }
  std::vector<uint64_t> list_refused_ids() const;

  bool are_ids_confirmed(const std::vector<uint64_t>& ids) const;

  // Discards the pending lists of the sources that `ids` revokes.
  void confirm_ids(const std::vector<uint64_t>& ids);

  // Replaces the pending list of the same `address` and `credential`.
  void record_list(const Address& address, const rpc::Credential& credential,
                   std::vector<uint64_t> ids);

  // Decides on each pending list by the first rule that applies:
  //
  //   It, or a majority of `coordinators`, revokes its source    Confirm that id, discard the list
  //   No pending list revokes its source                         Confirm the list
  //   Otherwise                                                  Keep it pending
  void resolve_lists(const std::set<Address>& coordinators);

  bool has_pending_lists() const { return !pending_lists_.empty(); }

  // Returns the sources of pending lists that a pending list revokes.
  std::vector<Address> list_disputed_sources() const;

 private:
  struct PendingList {
    Address address;
    std::set<uint64_t> source_ids;  // The ids of the source's credential.
    std::vector<uint64_t> ids;      // In ascending order.
  };

  std::set<Address> find_sources_that_list(uint64_t id) const;
  bool is_disputed(const PendingList& list) const;
  std::vector<uint64_t> find_revoked_source_ids(const std::set<Address>& coordinators) const;

  std::vector<uint64_t> confirmed_ids_;
  std::vector<PendingList> pending_lists_;
};

}  // namespace cirrus
