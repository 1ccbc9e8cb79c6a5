#pragma once

#include <map>

#include "base/bytes.h"
#include "base/error.h"
#include "base/hash_map.h"
#include "runtime/task.h"
#include "runtime/wait.h"

namespace cirrus::rpc {

// A pseudonym of a credential, which a peer sends in its ClientHello. It derives from the private
// key, so a peer can invent tags but cannot compute that of another credential.
using HandshakeTag = Bytes;

// Orders the steps of a server's TLS handshakes for the worker threads:
//
//   1. Steps with the tag of a node start at once.
//   2. Later steps of a handshake precede first steps, so that no started work is wasted.
//   3. First steps run in rounds, with one for each tag in a round.
class HandshakeQueue {
 public:
  // The position of one handshake. Destruction releases it.
  class Ticket {
   public:
    explicit Ticket(HandshakeQueue& queue) : queue_(queue) {}
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket() { end_step(); }

    // Requires: no step has begun.
    void set_tag(HandshakeTag tag) { tag_ = std::move(tag); }
    const HandshakeTag& get_tag() const { return tag_; }

    // Returns when the step may run. Fails with server_overloaded after reject_last().
    Task<Status> begin_step();
    void end_step();

    bool is_awaiting_first_step() const { return state_ == State::queued && !has_started_; }

   private:
    friend class HandshakeQueue;

    enum class State : uint8_t { idle, queued, running };

    void leave_queue(State next_state);

    HandshakeQueue& queue_;
    HandshakeTag tag_;
    State state_ = State::idle;
    bool has_started_ = false;
    std::multimap<uint64_t, Ticket*>::iterator position_;
    Condition left_queue_;
  };

  // At most these finish in one turn of the event loop, so that connected clients keep most of a
  // busy node. A step of a node waits for at most these.
  static constexpr size_t kMaxRunningStepCount = 6;

  void add_node_tag(const HandshakeTag& tag);
  void clear_node_tags() { node_tags_.clear(); }

  size_t get_queued_count() const { return tickets_.size(); }

  // Fails the step that would run last. Requires: get_queued_count() > 0.
  void reject_last() { tickets_.rbegin()->second->leave_queue(Ticket::State::idle); }

 private:
  void start_steps();

  HashSet<HandshakeTag> node_tags_;
  std::multimap<uint64_t, Ticket*> tickets_;  // By round; later steps have round 0.
  HashMap<HandshakeTag, size_t> queued_counts_;
  uint64_t current_round_ = 0;
  size_t running_count_ = 0;
};

}  // namespace cirrus::rpc
