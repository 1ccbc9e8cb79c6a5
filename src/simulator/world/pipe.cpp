#include "simulator/world/pipe.h"

#include "runtime/tcp_timeouts.h"
#include "simulator/world.h"

namespace cirrus::simulator {
namespace {

constexpr Duration kMinRetransmissionTimeout = 200ms;
constexpr Duration kMaxRetransmissionTimeout = 120s;

Error make_reset_error() { return {ErrorCode::connection_failed, "connection reset"}; }

void charge_transfer(Process& process, Duration call_cost, size_t byte_count) {
  const Duration cost_per_kibibyte = process.get_world().get_options().cpu.cost_per_kibibyte;
  process.charge_cpu(call_cost + cost_per_kibibyte * static_cast<int64_t>(byte_count) / 1024);
}

}  // namespace

void Socket::notify(Condition Connection::* condition) const {
  if (connection == nullptr || !(connection->*condition).has_waiters()) return;
  (connection->*condition).notify_all();
  process.wake();
}

void Socket::reset() {
  if (state != State::open) return;
  state = State::reset;
  notify(&Connection::readable);
  notify(&Connection::writable);
}

Pipe::Pipe(Socket& sender, Socket& receiver)
    : sender_(sender),
      receiver_(receiver),
      delivery_([this] { deliver_segments(); }),
      abort_([this] { abort_connection(); }) {}

Result<size_t> Pipe::write(BytesView bytes) {
  // A crashed process finishes its turn, and must observe nothing that makes it loop.
  if (sender_.state == Socket::State::closed) return size_t{0};
  if (sender_.state == Socket::State::reset) return make_reset_error();
  World& world = sender_.process.get_world();
  const NetworkModel& model = world.get_options().network;
  size_t size = std::min(bytes.size(), model.socket_buffer_bytes - unread_byte_count_);
  is_sender_waiting_ = size < bytes.size();
  if (size == 0) return size;
  if (world.get_random().draw_boolean(model.short_write_probability)) {
    size = 1 + world.get_random().draw_below(size);
  }
  unread_byte_count_ += size;
  charge_transfer(sender_.process, world.get_options().cpu.send_cost, size);
  world.get_trace().add_to_hash(world.get_time().count() + (size << 40));
  send_segment(bytes.substr(0, size));
  return size;
}

Result<size_t> Pipe::read(std::span<char> buffer) {
  if (receiver_.state == Socket::State::closed) return size_t{0};
  if (receiver_.state == Socket::State::reset) return make_reset_error();
  if (received_.empty()) {
    if (!has_ended_) return size_t{0};
    return Error{ErrorCode::connection_failed, "the peer closed the connection"};
  }
  const size_t size = received_.copy(buffer.data(), buffer.size(), read_offset_);
  read_offset_ += size;
  if (read_offset_ == received_.size()) {
    received_.clear();
    read_offset_ = 0;
  }
  unread_byte_count_ -= size;
  World& world = receiver_.process.get_world();
  const CpuModel& cpu = world.get_options().cpu;
  charge_transfer(receiver_.process, cpu.receive_cost, size);
  if (cpu.frame_cost > 0s) {
    receiver_.process.charge_cpu(frame_meter_.compute_cost({buffer.data(), size}, cpu));
  }
  if (std::exchange(is_sender_waiting_, false)) sender_.notify(&Connection::writable);
  return size;
}

void Pipe::send_segment(BytesView bytes) {
  World& world = sender_.process.get_world();
  const Duration latency = world.get_network().draw_latency(sender_.process, receiver_.process);
  const NetworkModel& model = world.get_options().network;
  Duration interface_cost = model.interface_cost_per_kibibyte * std::ssize(bytes) / 1024;
  if (in_flight_.size() < model.max_packets_in_flight) interface_cost += model.packet_cost;
  Duration arrival_time = sender_.process.get_busy_until() + latency;
  arrival_time += sender_.process.queue_packet(interface_cost);
  arrival_time += receiver_.process.queue_packet(interface_cost);
  // A retransmission also carries the bytes that have been written meanwhile.
  if (in_flight_.empty() || in_flight_.back().arrival_time <= arrival_time) {
    arrival_time += world.get_network().draw_loss_delay(sender_.process, receiver_.process,
                                                        kMinRetransmissionTimeout);
  }
  if (!in_flight_.empty()) arrival_time = std::max(arrival_time, in_flight_.back().arrival_time);
  arrival_time += Duration(1s) * std::ssize(bytes) /
                  std::min(world.get_network().get_bytes_per_second(sender_.process),
                           world.get_network().get_bytes_per_second(receiver_.process));
  in_flight_.push_back({world.get_time(), arrival_time, Bytes(bytes)});
  if (in_flight_.size() == 1) world.get_events().schedule(delivery_, arrival_time);
}

bool Pipe::is_retransmitting() const {
  const Duration now = sender_.process.get_world().get_time();
  return !in_flight_.empty() && now - in_flight_.front().send_time > kMinRetransmissionTimeout;
}

void Pipe::retransmit() {
  if (in_flight_.empty() || delivery_.is_scheduled()) return;
  World& world = sender_.process.get_world();
  Duration time = stall_time_.value_or(world.get_time());
  for (Duration timeout = kMinRetransmissionTimeout; time < world.get_time(); timeout *= 2) {
    timeout = std::min(timeout, kMaxRetransmissionTimeout);
    time += timeout;
  }
  world.get_events().schedule(delivery_, time + world.get_random().draw_duration(100us, 20ms));
}

void Pipe::hold_back_segments() {
  World& world = sender_.process.get_world();
  if (stall_time_.has_value() || !world.get_options().network.has_retransmission_backoff) return;
  stall_time_ = world.get_time();
  world.get_events().schedule(abort_, *stall_time_ + kAcknowledgmentTimeout);
}

// The peer is not told. A closed socket goes on retransmitting, as in a delayed duplicate request.
void Pipe::abort_connection() {
  if (!stall_time_.has_value() || sender_.state != Socket::State::open) return;
  in_flight_.clear();
  sender_.reset();
}

void Pipe::deliver_segments() {
  World& world = sender_.process.get_world();
  if (in_flight_.empty()) return;
  if (!world.get_network().can_reach(sender_.process, receiver_.process))
    return hold_back_segments();
  if (sender_.is_client &&
      world.get_network().are_connections_blocked(sender_.process, receiver_.process)) {
    return hold_back_segments();
  }
  if (receiver_.state != Socket::State::open) {
    if (!world.get_network().can_reach(receiver_.process, sender_.process))
      return hold_back_segments();
    in_flight_.clear();
    return sender_.reset();
  }
  while (!in_flight_.empty() && in_flight_.front().arrival_time <= world.get_time()) {
    Bytes& bytes = in_flight_.front().bytes;
    if (world.get_network().is_segment_too_large(sender_.process, receiver_.process,
                                                 bytes.size())) {
      return hold_back_segments();
    }
    stall_time_.reset();
    has_ended_ |= bytes.empty();
    if (received_.empty()) {
      received_ = std::move(bytes);
    } else {
      received_ += bytes;
    }
    in_flight_.pop_front();
  }
  if (!in_flight_.empty()) world.get_events().schedule(delivery_, in_flight_.front().arrival_time);
  receiver_.notify(&Connection::readable);
}

}  // namespace cirrus::simulator
