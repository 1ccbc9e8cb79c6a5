#include "rpc/tls/handshake_queue.h"

#include <algorithm>

namespace cirrus::rpc {

Task<Status> HandshakeQueue::Ticket::begin_step() {
  if (queue_.node_tags_.contains(tag_)) {
    state_ = State::running;
    ++queue_.running_count_;
  } else {
    const uint64_t round = queue_.current_round_ + ++queue_.queued_counts_[tag_];
    position_ = queue_.tickets_.emplace(has_started_ ? 0 : round, this);
    state_ = State::queued;
    queue_.start_steps();
  }
  while (state_ == State::queued) co_await left_queue_.wait();
  has_started_ = true;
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
  queue_.tickets_.erase(position_);
  if (--queue_.queued_counts_[tag_] == 0) queue_.queued_counts_.erase(tag_);
  state_ = next_state;
  left_queue_.notify_all();
}

void HandshakeQueue::add_node_tag(const HandshakeTag& tag) {
  // Every peer without a tag has the empty one.
  if (!tag.empty()) node_tags_.insert(tag);
}

void HandshakeQueue::start_steps() {
  for (; running_count_ < kMaxRunningStepCount && !tickets_.empty(); ++running_count_) {
    const auto [round, ticket] = *tickets_.begin();
    current_round_ = std::max(current_round_, round);
    ticket->leave_queue(Ticket::State::running);
  }
}

}  // namespace cirrus::rpc
