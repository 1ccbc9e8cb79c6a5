#pragma once

#include <vector>

#include "protocol/proxy_messages.h"
#include "protocol/proxy_session_messages.h"
#include "protocol/resolver_messages.h"

namespace cirrus::commit_proxy {

// What an aborted transaction waits for at one resolver.
struct RetryWait {
  size_t resolver_index = 0;
  AwaitRetryRequest request;
};

// Splits the conflict ranges of one batch among the resolvers.
class ResolveRequestBuilder {
 public:
  ResolveRequestBuilder(const VersionGrant& grant, const std::vector<Bytes>& resolver_boundaries);

  // Requires: the versionstamps are substituted.
  void add_transaction(uint32_t transaction_index, const CommitRequest& request);

  // Returns one wait for each resolver of the transaction, in the order of the resolvers.
  std::vector<RetryWait> make_retry_waits(const CommitRequest& request, size_t rejecting_index);

  const ResolveRequest& get_request(size_t resolver_index) const {
    return resolvers_[resolver_index].request;
  }

  // Maps the transaction indexes of a resolver's request to those of the batch.
  const std::vector<uint32_t>& get_transaction_indexes(size_t resolver_index) const {
    return resolvers_[resolver_index].transaction_indexes;
  }

 private:
  struct ResolverBatch {
    ResolveRequest request;
    std::vector<uint32_t> transaction_indexes;
    // The tenants from first_tenant to last_tenant may have keys in the owned range.
    TenantId first_tenant = 0;
    TenantId last_tenant = 0;
  };

  // Calls `visit(resolver_index, ranges)` for each resolver that owns keys of the transaction.
  template <typename Visitor>
  void split_transaction(const CommitRequest& request, Visitor visit);
  void collect_writes(const CommitRequest& request);

  std::vector<ResolverBatch> resolvers_;
  KeyRangeList writes_;
  Bytes key_buffer_;
};

}  // namespace cirrus::commit_proxy
