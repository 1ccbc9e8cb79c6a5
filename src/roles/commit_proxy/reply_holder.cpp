#include "roles/commit_proxy/reply_holder.h"

#include "base/probe.h"
#include "protocol/proxy_session_messages.h"

namespace cirrus::commit_proxy {

ReplyHolder::ReplyHolder(rpc::Transport& transport, const TransactionRoles& roles,
                         uint32_t proxy_index, MonotonicValue& committed_version,
                         size_t max_held_count)
    : transport_(transport),
      roles_(roles),
      proxy_index_(proxy_index),
      committed_version_(committed_version),
      max_held_count_(max_held_count),
      commit_waiters_(transport.get_runtime().get_scheduler()),
      tasks_(transport.get_runtime().get_scheduler()) {}

void ReplyHolder::hold_reply(Conflict conflict) {
  HeldReply reply(std::move(conflict.responder));
  if (tasks_.size() >= max_held_count_) {
    CIRRUS_PROBE("too many replies are held");
    return;
  }
  tasks_.spawn(
      reply_on_release(std::move(reply), std::move(conflict.waits), conflict.accepts_early_reply));
}

// All transactions pass the resolvers in the same order, so they cannot wait for each other.
Task<> ReplyHolder::reply_on_release(HeldReply reply, std::vector<RetryWait> waits,
                                     bool accepts_early_reply) {
  Version version = 0;
  for (const RetryWait& wait : waits) {
    const Result<AwaitRetryReply> release = co_await transport_.call(
        roles_.resolvers[wait.resolver_index].get_endpoint(), wait.request);
    if (!release.is_ok()) co_return;
    version = std::max(version, release->version);
  }
  if (version > std::max(watched_version_, committed_version_.get())) {
    watched_version_ = version;
    transport_.send(roles_.sequencer.get_endpoint(),
                    WatchCommitMessage{proxy_index_, watched_version_});
  }
  if (accepts_early_reply && is_contended() && version > committed_version_.get()) {
    CIRRUS_PROBE("a conflict is answered before the conflicting commit");
    co_return reply.reply({.version = version, .is_early_conflict = true});
  }
  co_await committed_version_.wait_until_at_least(version);
}

// The sequencer reports commits to this proxy only through the watched version.
void ReplyHolder::await_commit(Version version, rpc::Responder<ReadVersionReply> responder) {
  if (commit_waiters_.size() >= max_held_count_) return responder.reply({committed_version_.get()});
  commit_waiters_.spawn(reply_on_commit(std::min(version, watched_version_), std::move(responder)));
}

Task<> ReplyHolder::reply_on_commit(Version version, rpc::Responder<ReadVersionReply> responder) {
  co_await committed_version_.wait_until_at_least(version);
  responder.reply({committed_version_.get()});
}

}  // namespace cirrus::commit_proxy
