#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "protocol/resolver_messages.h"

namespace cirrus::sequencer {

// What an aborted transaction waits for at one resolver.
struct RetryWait {
  size_t resolver_index = 0;
  AwaitRetryRequest request;
};

// Divides the keys, and so each transaction's conflict ranges, among the resolvers.
class ResolverPartition {
 public:
  using PartVisitor = absl::FunctionRef<void(size_t resolver_index, const ConflictRanges& part)>;

  // Resolver i owns the absolute keys in [boundaries[i], boundaries[i + 1]).
  explicit ResolverPartition(const std::vector<Bytes>& boundaries);

  size_t get_resolver_count() const { return shares_.size(); }
  const KeyRange& get_owned_range(size_t index) const { return shares_[index].range; }

  // Visits, in order, each resolver that may own keys of the transaction.
  void split_transaction(const ConflictRanges& transaction, PartVisitor visit) const;

  // Returns one wait for each resolver of the transaction, in order.
  std::vector<RetryWait> make_retry_waits(const ConflictRanges& transaction,
                                          size_t rejecting_index) const;

 private:
  struct Share {
    KeyRange range;
    // The tenants from first_tenant to last_tenant may have keys in the range.
    TenantId first_tenant = 0;
    TenantId last_tenant = 0;
  };

  std::vector<Share> shares_;
};

}  // namespace cirrus::sequencer
