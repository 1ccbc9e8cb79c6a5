#pragma once

#include <set>

#include "protocol/claim_messages.h"
#include "rpc/transport.h"

namespace cirrus::client {

// The claims that one attempt holds at storage nodes. Closing its stream releases a claim.
class Claims {
 public:
  explicit Claims(rpc::Transport& transport) : transport_(transport) {}

  // How long a read waits for a row while its range has none.
  Duration get_empty_wait() const { return empty_wait_; }
  void set_empty_wait(Duration empty_wait) { empty_wait_ = empty_wait; }

  Task<> wait_for_read_version_request() { co_await read_version_requested_.wait(); }
  void notify_read_version_request() { read_version_requested_.notify_all(); }

  const std::set<Bytes>& get_keys() const { return keys_; }
  // Requires: admit_range() has succeeded.
  bool has_key_in_queue() const {
    CIRRUS_ASSERT(queue_range_.has_value());
    const auto key = keys_.lower_bound(queue_range_->begin);
    return key != keys_.end() && *key < queue_range_->end;
  }

  // Returns whether a read of `range` may skip rows. Only the first range since
  // reset_queue_range() and its parts may, because other reads may be those of a library that
  // relies on seeing every row. The metadata of a directory layer never becomes that range.
  bool admit_range(const KeyRange& range);
  void reset_queue_range() { queue_range_.reset(); }

  void add_claim(rpc::Endpoint replica, uint64_t claim_id, rpc::Stream<ClaimResult> stream,
                 const std::vector<Bytes>& keys) {
    claims_.push_back({std::move(replica), claim_id, std::move(stream)});
    keys_.insert(keys.begin(), keys.end());
  }

  // `commit_version` is set if the attempt has committed writes.
  void release_claims(std::optional<Version> commit_version) {
    if (commit_version.has_value()) {
      for (const Claim& claim : claims_) {
        transport_.send(claim.replica, ClaimCommittedMessage{claim.id, *commit_version});
      }
    }
    claims_.clear();
  }

 private:
  struct Claim {
    rpc::Endpoint replica;
    uint64_t id = 0;
    rpc::Stream<ClaimResult> stream;
  };

  rpc::Transport& transport_;
  Duration empty_wait_{};
  Condition read_version_requested_;
  std::vector<Claim> claims_;
  std::set<Bytes> keys_;
  std::optional<KeyRange> queue_range_;
  std::optional<Bytes> directory_metadata_prefix_;  // Of the last read of an allocator.
};

}  // namespace cirrus::client
