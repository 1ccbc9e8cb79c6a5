#pragma once

#include <list>
#include <map>
#include <span>
#include <utility>
#include <vector>

#include "base/hash_map.h"
#include "runtime/host_resolver.h"
#include "runtime/network.h"
#include "simulator/world/pipe.h"

namespace cirrus::simulator {

class World;
using ProcessList = std::vector<Process*>;

// The connections between all processes, and the faults on them.
class SimulatedNetwork {
 public:
  explicit SimulatedNetwork(World& world) : world_(world) {}

  // Holds back all that `senders` send to `receivers`, new connections included, until heal().
  // Partitions accumulate.
  void partition_one_way(const ProcessList& senders, const ProcessList& receivers);
  void partition(const ProcessList& first_side, const ProcessList& second_side);

  // Like a firewall, holds back what `clients` send to `servers` on the connections that they open,
  // until heal(). The connections that `servers` open to `clients` work in both directions.
  void block_connections(const ProcessList& clients, const ProcessList& servers);
  void unblock_connections(const ProcessList& clients, const ProcessList& servers);

  // Loses each packet between the two sides with `probability`, until heal(). TCP retransmits it
  // with an exponential backoff.
  void lose_packets(const ProcessList& first_side, const ProcessList& second_side,
                    double probability);

  // Partitions `processes` from all other current processes.
  void isolate(const ProcessList& processes);

  void heal();
  void heal_one_way(const ProcessList& senders, const ProcessList& receivers);

  // Adds `delay` to all that `sender` sends to `receiver`, until heal().
  void delay_traffic(const Process& sender, const Process& receiver, Duration delay);

  // Limits each connection of `process` in both directions, until heal().
  void limit_bandwidth(const Process& process, int64_t bytes_per_second);

  // An MTU black hole: a write of `sender` above `max_bytes` stalls its connection, until heal().
  void limit_segment_size(const Process& sender, size_t max_bytes);

  // Makes the host name of `previous_owner` resolve to `owner`, for good.
  void reassign_host_name(const Process& previous_owner, const Process& owner);

  // Makes each name lookup of `process` take `delay`, until heal().
  void delay_name_lookups(const Process& process, Duration delay);

  // Fails the connections of `process`, or only those with `peer`, and drops their bytes in flight.
  void reset_connections(const Process& process, const Process* peer = nullptr);

  bool can_reach(const Process& sender, const Process& receiver) const;
  bool are_connections_blocked(const Process& client, const Process& server) const;
  bool is_segment_too_large(const Process& sender, const Process& receiver, size_t size) const;
  Duration draw_latency(const Process& sender, const Process& receiver);
  // The time until a transmission succeeds, if the first retransmission follows after `timeout`.
  Duration draw_loss_delay(const Process& sender, const Process& receiver, Duration timeout);
  int64_t get_bytes_per_second(const Process& process) const;

  // The remaining members serve Process and its Runtime.
  Task<HostResolver::Resolution> look_up_name(const Process& client, Address address);
  Task<Result<std::unique_ptr<Connection>>> connect(Process& client, Address address);
  Result<std::unique_ptr<Listener>> listen(Process& server, const Address& address);

  // Closes the sockets of `process`. Without power, the peers are not told.
  void close_sockets(const Process& process);

  // For shutdown: one pass over the links instead of one for each process. No peer is told.
  void close_all_sockets();
  void retransmit_all();

 private:
  struct Link {
    Link(Process& client_process, Process& server_process);

    // Whether neither end can observe it any more.
    bool is_unused() const;

    Socket client;
    Socket server;
    Pipe upstream{client, server};
    Pipe downstream{server, client};
  };

  class SimulatedConnection;
  class SimulatedListener;

  static uint64_t get_route_key(const Process& sender, const Process& receiver);
  Link& add_link(Process& client, Process& server);

  World& world_;
  std::list<Link> links_;
  std::list<Link> closed_links_;  // Connections refer to them until their processes stop.
  size_t link_count_after_sweep_ = 0;
  std::map<Address, SimulatedListener*> listeners_;
  HashMap<std::string, std::string> reassigned_host_names_;
  HashSet<uint64_t> blocked_routes_;
  HashSet<uint64_t> blocked_connections_;
  HashMap<uint64_t, Duration> route_delays_;
  HashMap<uint64_t, double> loss_probabilities_;
  HashMap<size_t, Duration> lookup_delays_;    // By process index.
  HashMap<size_t, int64_t> bandwidth_limits_;  // By process index.
  HashMap<size_t, size_t> segment_limits_;     // By process index.
};

}  // namespace cirrus::simulator
