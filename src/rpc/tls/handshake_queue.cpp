#include "rpc/tls/handshake_queue.h"

#include <algorithm>

namespace cirrus::rpc {
namespace {

// A handshake has two steps, unless its records arrive in parts.
constexpr size_t kMaxPriorityStepCount = 4;
constexpr size_t kMaxClientTagCount = 32'768;

}  // namespace

Task<Status> HandshakeQueue::Ticket::begin_step() {
  if (queue_.node_tags_.contains(tag_)) {
    state_ = State::running;
    ++queue_.running_count_;
  } else {
    std::map<HandshakeTag, size_t>& host_counts = queue_.queued_counts_by_host_[host_];
    ++host_counts[tag_];
    size_t round_count = ++queue_.queued_counts_[tag_];
    const bool is_tag_known = queue_.client_tags_.contains(tag_);
    if (!is_tag_known) round_count += host_counts.size() - 1;
    const bool has_priority = step_count_ > 0 && step_count_ <= kMaxPriorityStepCount;
    step_queue_ = is_anonymous() ? &queue_.anonymous_steps_ : &queue_.identified_steps_;
    position_ = step_queue_->tickets.emplace(
        has_priority ? 0 : step_queue_->current_round + round_count, this);
    state_ = State::queued;
    queue_.start_steps();
  }
  while (state_ == State::queued) co_await left_queue_.wait();
  ++step_count_;
  if (state_ == State::running) co_return Status();
  co_return make_error(ErrorCode::server_overloaded, "the handshake queue is full");
}

void HandshakeQueue::Ticket::end_step() {
  if (state_ == State::queued) leave_queue(State::idle);
  if (std::exchange(state_, State::idle) != State::running) return;
  --queue_.running_count_;
  queue_.start_steps();
}

void HandshakeQueue::Ticket::leave_queue(State next_state) {
  step_queue_->tickets.erase(position_);
  if (--queue_.queued_counts_[tag_] == 0) queue_.queued_counts_.erase(tag_);
  std::map<HandshakeTag, size_t>& host_counts = queue_.queued_counts_by_host_[host_];
  if (--host_counts[tag_] == 0) host_counts.erase(tag_);
  if (host_counts.empty()) queue_.queued_counts_by_host_.erase(host_);
  state_ = next_state;
  left_queue_.notify_all();
}

void HandshakeQueue::add_node_tag(const HandshakeTag& tag) {
  // Every peer without a tag has the empty one.
  if (!tag.empty()) node_tags_.insert(tag);
}

void HandshakeQueue::set_client_tag(uint64_t credential_id, const HandshakeTag& tag) {
  if (tag.empty()) return;
  if (tags_by_credential_.size() >= kMaxClientTagCount) {
    client_tags_.clear();
    tags_by_credential_.clear();
  }
  client_tags_.erase(std::exchange(tags_by_credential_[credential_id], tag));
  client_tags_.insert(tag);
}

void HandshakeQueue::reject_last() {
  const StepQueue& longer_queue = identified_steps_.tickets.size() > anonymous_steps_.tickets.size()
                                      ? identified_steps_
                                      : anonymous_steps_;
  longer_queue.tickets.rbegin()->second->leave_queue(Ticket::State::idle);
}

void HandshakeQueue::start_steps() {
  for (; running_count_ < kMaxRunningStepCount && get_queued_count() > 0; ++running_count_) {
    was_last_step_anonymous_ = identified_steps_.tickets.empty() ||
                               (!was_last_step_anonymous_ && !anonymous_steps_.tickets.empty());
    StepQueue& steps = was_last_step_anonymous_ ? anonymous_steps_ : identified_steps_;
    const auto [round, ticket] = *steps.tickets.begin();
    steps.current_round = std::max(steps.current_round, round);
    ticket->leave_queue(Ticket::State::running);
  }
}

}  // namespace cirrus::rpc
