#pragma once

#include "protocol/node_messages.h"
#include "protocol/proxy_messages.h"
#include "roles/commit_proxy/resolve_request_builder.h"
#include "rpc/responder.h"
#include "rpc/transport.h"
#include "runtime/monotonic_value.h"

namespace cirrus::commit_proxy {

// A transaction that a resolver has rejected for a conflict.
struct Conflict {
  rpc::Responder<CommitReply> responder;
  std::vector<RetryWait> waits;
  bool accepts_early_reply = false;
};

// Holds the not_committed replies until a retry can succeed: the resolver has found the keys free,
// and their last write is committed. This paces clients whether or not they back off.
//
// Under contention the reply goes out before that commit. The client then fetches its read version
// meanwhile, and waits for the commit with an AwaitCommitRequest.
class ReplyHolder {
 public:
  ReplyHolder(rpc::Transport& transport, const TransactionRoles& roles, uint32_t proxy_index,
              MonotonicValue& committed_version, size_t max_held_count);

  void hold_reply(Conflict conflict);

  void await_commit(Version version, rpc::Responder<ReadVersionReply> responder);

  // Sends all held replies now.
  void release_all() {
    tasks_.cancel_all();
    commit_waiters_.cancel_all();
  }

  size_t get_held_count() const { return tasks_.size(); }

  void record_batch(size_t accepted_count, size_t rejected_count) {
    accepted_count_ = accepted_count_ * kDecayFactor + static_cast<double>(accepted_count);
    rejected_count_ = rejected_count_ * kDecayFactor + static_cast<double>(rejected_count);
  }

  // Whether many transactions wait for keys, and they are a large part of the traffic.
  bool is_contended() const { return tasks_.size() >= 4 && rejected_count_ * 4 > accepted_count_; }

 private:
  static constexpr double kDecayFactor = 0.98;

  // Sends not_committed when it is destroyed.
  struct HeldReply : rpc::Responder<CommitReply> {
    explicit HeldReply(Responder responder) : Responder(std::move(responder)) {}
    HeldReply(HeldReply&&) = default;
    ~HeldReply() { fail({ErrorCode::not_committed, {}}); }
  };

  Task<> reply_on_release(HeldReply reply, std::vector<RetryWait> waits, bool accepts_early_reply);
  Task<> reply_on_commit(Version version, rpc::Responder<ReadVersionReply> responder);

  rpc::Transport& transport_;
  const TransactionRoles& roles_;
  uint32_t proxy_index_;
  MonotonicValue& committed_version_;
  size_t max_held_count_;
  Version watched_version_ = 0;
  // Both decay with each batch.
  double accepted_count_ = 0;
  double rejected_count_ = 0;
  TaskGroup commit_waiters_;
  TaskGroup tasks_;
};

}  // namespace cirrus::commit_proxy
