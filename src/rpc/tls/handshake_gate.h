#pragma once

#include <map>

#include "base/error.h"
#include "runtime/network.h"
#include "runtime/task.h"
#include "runtime/wait.h"

namespace cirrus::rpc {

// Admits the outgoing TLS connections of the clients that share one event loop. A client needs
// several connections for its first commit. If all handshakes ran at once, every client would
// finish at the end of a connection storm, and servers would give up on the slowest handshakes.
//
// Invariant: at most kMaxRunningCount handshakes with one address run at a time, and the waiting
// one with the lowest rank is next. All addresses thus serve the clients in the same order, and a
// silent address delays no other.
class HandshakeGate {
 public:
  static constexpr size_t kMaxRunningCount = 32;

  // The position of one handshake. Destruction releases it.
  class Ticket {
   public:
    Ticket(HandshakeGate& gate, Address address, uint64_t rank);
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket();

    // Returns when the handshake may run, or with the error of fail_waiting_handshakes().
    Task<Status> wait_for_admission();

   private:
    friend class HandshakeGate;

    HandshakeGate& gate_;
    Address address_;
    std::multimap<uint64_t, Ticket*>::iterator position_;
    std::optional<Status> admission_;  // Empty while the ticket waits.
    Condition decided_;
  };

  // Returns a rank after all earlier ones, for one client.
  uint64_t allocate_rank() { return ++last_rank_; }

  // Call it when `address` has been silent, which each waiting handshake would also find.
  void fail_waiting_handshakes(const Address& address, const Error& error);

 private:
  struct Queue {
    size_t running_count = 0;
    std::multimap<uint64_t, Ticket*> waiting_tickets;  // By rank.
  };

  static void decide_first_ticket(Queue& queue, Status admission);
  void admit_tickets(const Address& address);

  std::map<Address, Queue> queues_;  // Each has a running handshake.
  uint64_t last_rank_ = 0;
};

}  // namespace cirrus::rpc
