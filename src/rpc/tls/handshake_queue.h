#pragma once

#include <map>
#include <string>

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
//   2. The next few steps of a handshake precede first steps, so that no started work is wasted.
//   3. Other steps run in rounds, with one for each tag in a round. Tags under which no client has
//      authenticated may be invented, so a round has only one of them for each host.
//
// Anonymous peers, which have neither a known tag nor an authority proof, may have many hosts.
// Rules 2 and 3 order their steps in a separate queue, which alternates with that of the other
// peers.
class HandshakeQueue {
  struct StepQueue;

 public:
  // The position of one handshake. Destruction releases it.
  class Ticket {
   public:
    explicit Ticket(HandshakeQueue& queue) : queue_(queue) {}
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket() { end_step(); }

    // Requires: no step has begun.
    void set_origin(HandshakeTag tag, std::string host, bool has_authority_proof) {
      tag_ = std::move(tag);
      host_ = std::move(host);
      has_authority_proof_ = has_authority_proof;
    }
    const HandshakeTag& get_tag() const { return tag_; }

    // Returns when the step may run. Fails with server_overloaded after reject_last().
    Task<Status> begin_step();
    void end_step();

    // Whether the peer has shown neither a known tag nor an authority proof.
    bool is_anonymous() const {
      return !has_authority_proof_ && !queue_.client_tags_.contains(tag_) &&
             !queue_.node_tags_.contains(tag_);
    }

    bool has_requested_step() const { return state_ != State::idle || step_count_ > 0; }
    bool is_awaiting_first_step() const { return state_ == State::queued && step_count_ == 0; }

   private:
    friend class HandshakeQueue;

    enum class State : uint8_t { idle, queued, running };

    void leave_queue(State next_state);

    HandshakeQueue& queue_;
    HandshakeTag tag_;
    std::string host_;
    bool has_authority_proof_ = false;
    State state_ = State::idle;
    size_t step_count_ = 0;
    StepQueue* step_queue_ = nullptr;
    std::multimap<uint64_t, Ticket*>::iterator position_;
    Condition left_queue_;
  };

  // At most these finish in one turn of the event loop, so that connected clients keep most of a
  // busy node. A step of a node waits for at most these.
  static constexpr size_t kMaxRunningStepCount = 6;

  void add_node_tag(const HandshakeTag& tag);
  void clear_node_tags() { node_tags_.clear(); }

  // Records that a client has authenticated under `tag`, which replaces the credential's last tag.
  void set_client_tag(uint64_t credential_id, const HandshakeTag& tag);

  size_t get_queued_count() const {
    return identified_steps_.tickets.size() + anonymous_steps_.tickets.size();
  }

  // Fails the step that would run last. Requires: get_queued_count() > 0.
  void reject_last();

 private:
  struct StepQueue {
    std::multimap<uint64_t, Ticket*> tickets;  // By round; later steps have round 0.
    uint64_t current_round = 0;
  };

  void start_steps();

  HashSet<HandshakeTag> node_tags_;
  HashSet<HandshakeTag> client_tags_;
  HashMap<uint64_t, HandshakeTag> tags_by_credential_;
  StepQueue identified_steps_;
  StepQueue anonymous_steps_;
  HashMap<HandshakeTag, size_t> queued_counts_;
  HashMap<std::string, std::map<HandshakeTag, size_t>> queued_counts_by_host_;
  bool was_last_step_anonymous_ = false;
  size_t running_count_ = 0;
};

}  // namespace cirrus::rpc
