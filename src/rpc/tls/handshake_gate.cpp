#include "rpc/tls/handshake_gate.h"

namespace cirrus::rpc {

HandshakeGate::Ticket::Ticket(HandshakeGate& gate, Address address, uint64_t rank)
    : gate_(gate),
      address_(std::move(address)),
      position_(gate_.queues_[address_].waiting_tickets.emplace(rank, this)) {
  gate_.admit_tickets(address_);
}

HandshakeGate::Ticket::~Ticket() {
  if (!admission_.has_value()) {
    gate_.queues_.at(address_).waiting_tickets.erase(position_);
  } else if (admission_->is_ok()) {
    --gate_.queues_.at(address_).running_count;
    gate_.admit_tickets(address_);
  }
}

Task<Status> HandshakeGate::Ticket::wait_for_admission() {
  while (!admission_.has_value()) co_await decided_.wait();
  co_return *admission_;
}

void HandshakeGate::fail_waiting_handshakes(const Address& address, const Error& error) {
  const auto queue = queues_.find(address);
  if (queue == queues_.end()) return;
  while (!queue->second.waiting_tickets.empty()) decide_first_ticket(queue->second, error);
}

void HandshakeGate::decide_first_ticket(Queue& queue, Status admission) {
  Ticket& ticket = *queue.waiting_tickets.begin()->second;
  queue.waiting_tickets.erase(ticket.position_);
  ticket.admission_ = std::move(admission);
  ticket.decided_.notify_all();
}

void HandshakeGate::admit_tickets(const Address& address) {
  Queue& queue = queues_.at(address);
  for (; queue.running_count < kMaxRunningCount && !queue.waiting_tickets.empty();
       ++queue.running_count) {
    decide_first_ticket(queue, Status());
  }
  if (queue.running_count == 0) queues_.erase(address);
}

}  // namespace cirrus::rpc
