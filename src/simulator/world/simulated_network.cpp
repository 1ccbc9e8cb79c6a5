#include "simulator/world/simulated_network.h"

#include <algorithm>
#include <deque>

#include "simulator/world.h"

namespace cirrus::simulator {
namespace {

constexpr Duration kSynRetransmissionInterval = 1s;
// No retransmission is lost after this time, so that a delay does not long outlast its fault.
constexpr Duration kMaxLossDelay = 3s;

void close_socket(Socket& socket, Pipe& output) {
  if (std::exchange(socket.state, Socket::State::closed) == Socket::State::open) {
    output.send_end_of_stream();
  }
}

}  // namespace

class SimulatedNetwork::SimulatedConnection final : public Connection {
 public:
  SimulatedConnection(Socket& socket, const Socket& peer, Pipe& input, Pipe& output)
      : socket_(socket), peer_(peer.process), input_(input), output_(output) {
    socket_.connection = this;
  }
  ~SimulatedConnection() override {
    socket_.connection = nullptr;
    close_socket(socket_, output_);
  }

  Result<size_t> read_some(std::span<char> buffer) override { return input_.read(buffer); }
  Result<size_t> write_some(BytesView bytes) override { return output_.write(bytes); }
  Address get_peer_address() const override { return peer_.get_address(); }
  bool is_link_working() const override {
    // The acknowledgments need the reverse route.
    return socket_.state == Socket::State::open && !output_.is_retransmitting() &&
           socket_.process.get_world().get_network().can_reach(peer_, socket_.process);
  }

 private:
  Socket& socket_;
  const Process& peer_;
  Pipe& input_;
  Pipe& output_;
};

class SimulatedNetwork::SimulatedListener final : public Listener {
 public:
  SimulatedListener(SimulatedNetwork& network, Process& process)
      : network_(network), process_(process) {}
  ~SimulatedListener() override {
    std::erase_if(network_.listeners_, [this](const auto& entry) { return entry.second == this; });
  }

  Task<std::unique_ptr<Connection>> accept() override {
    while (backlog_.empty()) co_await has_backlog_.wait();
    std::unique_ptr<Connection> connection = std::move(backlog_.front());
    backlog_.pop_front();
    co_return connection;
  }

  void add_to_backlog(std::unique_ptr<Connection> connection) {
    backlog_.push_back(std::move(connection));
    has_backlog_.notify_all();
    process_.wake();
  }

  Process& get_process() const { return process_; }

 private:
  SimulatedNetwork& network_;
  Process& process_;
  std::deque<std::unique_ptr<Connection>> backlog_;
  Condition has_backlog_;
};

SimulatedNetwork::Link::Link(Process& client_process, Process& server_process)
    : client{.process = client_process, .is_client = true}, server{server_process} {}

bool SimulatedNetwork::Link::is_unused() const {
  return client.connection == nullptr && server.connection == nullptr;
}

uint64_t SimulatedNetwork::get_route_key(const Process& sender, const Process& receiver) {
  return sender.get_index() << 32 | receiver.get_index();
}

void SimulatedNetwork::partition_one_way(const ProcessList& senders, const ProcessList& receivers) {
  for (const Process* sender : senders) {
    for (const Process* receiver : receivers) {
      if (sender != receiver) blocked_routes_.insert(get_route_key(*sender, *receiver));
    }
  }
}

void SimulatedNetwork::partition(const ProcessList& first_side, const ProcessList& second_side) {
  partition_one_way(first_side, second_side);
  partition_one_way(second_side, first_side);
}

void SimulatedNetwork::block_connections(const ProcessList& clients, const ProcessList& servers) {
  for (const Process* client : clients) {
    for (const Process* server : servers)
      blocked_connections_.insert(get_route_key(*client, *server));
  }
}

void SimulatedNetwork::unblock_connections(const ProcessList& clients, const ProcessList& servers) {
  for (const Process* client : clients) {
    for (const Process* server : servers) {
      blocked_connections_.erase(get_route_key(*client, *server));
    }
  }
  retransmit_all();
}

void SimulatedNetwork::lose_packets(const ProcessList& first_side, const ProcessList& second_side,
                                    double probability) {
  for (const Process* first : first_side) {
    for (const Process* second : second_side) {
      loss_probabilities_[get_route_key(*first, *second)] = probability;
      loss_probabilities_[get_route_key(*second, *first)] = probability;
    }
  }
}

Duration SimulatedNetwork::draw_loss_delay(const Process& sender, const Process& receiver,
                                           Duration timeout) {
  if (loss_probabilities_.empty()) return {};
  const auto entry = loss_probabilities_.find(get_route_key(sender, receiver));
  if (entry == loss_probabilities_.end()) return {};
  Duration delay{};
  while (delay < kMaxLossDelay && world_.get_random().draw_boolean(entry->second)) {
    delay += std::exchange(timeout, 2 * timeout);
  }
  return delay;
}

void SimulatedNetwork::isolate(const ProcessList& processes) {
  ProcessList others = world_.get_processes();
  std::erase_if(others, [&](Process* other) { return std::ranges::count(processes, other) > 0; });
  partition(processes, others);
}

void SimulatedNetwork::heal() {
  blocked_routes_.clear();
  blocked_connections_.clear();
  route_delays_.clear();
  loss_probabilities_.clear();
  lookup_delays_.clear();
  bandwidth_limits_.clear();
  segment_limits_.clear();
  retransmit_all();
}

void SimulatedNetwork::heal_one_way(const ProcessList& senders, const ProcessList& receivers) {
  for (const Process* sender : senders) {
    for (const Process* receiver : receivers) {
      blocked_routes_.erase(get_route_key(*sender, *receiver));
    }
  }
  retransmit_all();
}

void SimulatedNetwork::delay_traffic(const Process& sender, const Process& receiver,
                                     Duration delay) {
  route_delays_[get_route_key(sender, receiver)] = delay;
}

void SimulatedNetwork::limit_bandwidth(const Process& process, int64_t bytes_per_second) {
  bandwidth_limits_[process.get_index()] = bytes_per_second;
}

int64_t SimulatedNetwork::get_bytes_per_second(const Process& process) const {
  const auto limit = bandwidth_limits_.find(process.get_index());
  return limit == bandwidth_limits_.end() ? world_.get_options().network.bytes_per_second
                                          : limit->second;
}

void SimulatedNetwork::limit_segment_size(const Process& sender, size_t max_bytes) {
  segment_limits_[sender.get_index()] = max_bytes;
}

bool SimulatedNetwork::is_segment_too_large(const Process& sender, const Process& receiver,
                                            size_t size) const {
  const auto limit = segment_limits_.find(sender.get_index());
  return limit != segment_limits_.end() && size > limit->second && &sender != &receiver;
}

void SimulatedNetwork::delay_name_lookups(const Process& process, Duration delay) {
  lookup_delays_[process.get_index()] = delay;
}

void SimulatedNetwork::reassign_host_name(const Process& previous_owner, const Process& owner) {
  reassigned_host_names_[previous_owner.get_name()] = owner.get_name();
}

Task<HostResolver::Resolution> SimulatedNetwork::look_up_name(const Process& client,
                                                              Address address) {
  const auto delay = lookup_delays_.find(client.get_index());
  if (delay != lookup_delays_.end()) co_await sleep_for(delay->second);
  const auto owner = reassigned_host_names_.find(address.host);
  if (owner != reassigned_host_names_.end()) address.host = owner->second;
  co_return std::vector{std::move(address)};
}

void SimulatedNetwork::reset_connections(const Process& process, const Process* peer) {
  const auto matches = [&](const Socket& near, const Socket& far) {
    return &near.process == &process && (peer == nullptr || &far.process == peer);
  };
  for (Link& link : links_) {
    if (!matches(link.client, link.server) && !matches(link.server, link.client)) continue;
    link.upstream.drop_in_flight();
    link.downstream.drop_in_flight();
    link.client.reset();
    link.server.reset();
  }
}

bool SimulatedNetwork::can_reach(const Process& sender, const Process& receiver) const {
  return receiver.has_power() && !blocked_routes_.contains(get_route_key(sender, receiver));
}

bool SimulatedNetwork::are_connections_blocked(const Process& client, const Process& server) const {
  return blocked_connections_.contains(get_route_key(client, server));
}

Duration SimulatedNetwork::draw_latency(const Process& sender, const Process& receiver) {
  const NetworkModel& model = world_.get_options().network;
  Random& random = world_.get_random();
  Duration latency = random.draw_duration(model.min_latency, model.max_latency);
  if (random.draw_boolean(model.spike_probability)) {
    latency += random.draw_duration({}, model.max_spike_latency);
  }
  const auto delay = route_delays_.find(get_route_key(sender, receiver));
  return delay == route_delays_.end() ? latency : latency + delay->second;
}

Task<Result<std::unique_ptr<Connection>>> SimulatedNetwork::connect(Process& client,
                                                                    Address address) {
  while (true) {
    co_await sleep_for(2 * draw_latency(client, client));
    if (!client.is_running()) co_await sleep_forever();
    const auto listener = listeners_.find(address);
    Process* server = listener == listeners_.end() ? world_.find_process(address.host)
                                                   : &listener->second->get_process();
    if (server != nullptr && (!can_reach(client, *server) || !can_reach(*server, client) ||
                              are_connections_blocked(client, *server))) {
      co_await sleep_for(kSynRetransmissionInterval);
      continue;
    }
    // The handshake needs a packet in each direction.
    if (server != nullptr && (draw_loss_delay(client, *server, kMaxLossDelay) > 0s ||
                              draw_loss_delay(*server, client, kMaxLossDelay) > 0s)) {
      co_await sleep_for(kSynRetransmissionInterval);
      continue;
    }
    if (listener == listeners_.end()) {
      co_return make_error(ErrorCode::connection_failed, "{} refused the connection",
                           address.to_string());
    }
    Link& link = add_link(client, *server);
    listener->second->add_to_backlog(std::make_unique<SimulatedConnection>(
        link.server, link.client, link.upstream, link.downstream));
    co_return std::make_unique<SimulatedConnection>(link.client, link.server, link.downstream,
                                                    link.upstream);
  }
}

SimulatedNetwork::Link& SimulatedNetwork::add_link(Process& client, Process& server) {
  if (links_.size() > 2 * link_count_after_sweep_) {
    links_.remove_if([](const Link& link) { return link.is_unused(); });
    link_count_after_sweep_ = links_.size();
  }
  return links_.emplace_back(client, server);
}

Result<std::unique_ptr<Listener>> SimulatedNetwork::listen(Process& server,
                                                           const Address& address) {
  if (listeners_.contains(address)) {
    return make_error(ErrorCode::connection_failed, "address {} is in use", address.to_string());
  }
  auto listener = std::make_unique<SimulatedListener>(*this, server);
  if (server.is_running()) listeners_[address] = listener.get();
  return listener;
}

void SimulatedNetwork::close_sockets(const Process& process) {
  std::erase_if(listeners_,
                [&](const auto& entry) { return &entry.second->get_process() == &process; });
  const auto close_end = [&](Socket& socket, Pipe& output) {
    if (&socket.process != &process) return;
    if (process.has_power()) return close_socket(socket, output);
    socket.state = Socket::State::closed;
    if (world_.get_random().draw_boolean()) output.drop_in_flight();
  };
  for (Link& link : links_) {
    close_end(link.client, link.upstream);
    close_end(link.server, link.downstream);
  }
}

void SimulatedNetwork::close_all_sockets() {
  for (Link& link : links_) link.client.state = link.server.state = Socket::State::closed;
  closed_links_.splice(closed_links_.end(), links_);
}

void SimulatedNetwork::retransmit_all() {
  for (Link& link : links_) {
    link.upstream.retransmit();
    link.downstream.retransmit();
  }
}

}  // namespace cirrus::simulator
