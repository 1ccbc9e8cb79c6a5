#pragma once

#include <cstdint>
#include <optional>
#include <utility>

namespace cirrus::client {

// What the resolvers schedule retries by. It has no effect on what commits.
struct RetryIdentity {
  uint64_t transaction_id = 0;
  uint32_t conflict_count = 0;
};

// An application that retries without on_error() discards its transaction after a conflict, and
// starts another. The next transaction therefore inherits the identity of the discarded one;
// otherwise it would go to the end of its key's queue after every conflict.
class RetryIdentities {
 public:
  RetryIdentity take_identity() {
    if (discarded_.has_value()) return *std::exchange(discarded_, std::nullopt);
    return {++last_transaction_id_};
  }

  void record_discarded_conflict(RetryIdentity identity) {
    discarded_ = {identity.transaction_id, identity.conflict_count + 1};
  }

 private:
  uint64_t last_transaction_id_ = 0;
  std::optional<RetryIdentity> discarded_;
};

}  // namespace cirrus::client
