#pragma once

#include <functional>

#include "cluster/role.h"
#include "node/elector.h"
#include "node/link_speed.h"
#include "protocol/link_messages.h"
#include "rpc/service.h"

namespace cirrus::node {

// Probes the controller. If that gives no prompt answer from another zone, it also probes the
// coordinators, to tell a fault of this node's link from one of the controller. Log and stateless
// nodes also send padded probes, because an idle link with low bandwidth has short round trips.
class LinkMonitor {
 public:
  // `is_awaiting_view` returns whether the node is a candidate that lacks the controller's view.
  LinkMonitor(RoleContext context, const Elector& elector, NodeCapabilities capabilities,
              std::function<bool()> is_awaiting_view);

  // The elected controller, if it answered the last probe in time.
  const std::optional<Address>& get_reachable_controller() const { return reachable_controller_; }

  // `health_changed` is notified when this becomes true.
  bool is_link_slow() const { return speed_.is_slow(context_.runtime.get_time()); }
  bool was_link_recently_slow() const {
    return speed_.was_recently_slow(context_.runtime.get_time());
  }

  // Whether, in the last check, coordinators of other zones answered this node, but most of those
  // could not connect to it.
  bool is_port_blocked() const { return is_port_blocked_; }

  // Whether the last controller that answered a probe is in this node's availability zone, and
  // whether any has been in the last seconds.
  bool is_beside_controller() const { return is_beside_controller_; }
  bool was_recently_beside_controller() const {
    return context_.runtime.get_time() < controller_memory_expiry_;
  }

 private:
  struct Measurement {
    LinkProbeReply reply;
    Duration round_trip;
  };

  Result<LinkProbeReply> handle_probe(const LinkProbeRequest& request);
  Task<> probe_controller();
  Task<> probe_coordinators();
  Task<> probe_bandwidth();
  Task<> probe_own_port(std::function<bool()> is_awaiting_view);
  Task<bool> detect_blocked_port();
  // Returns whether the bandwidth of this node's own link is low.
  Task<bool> check_bandwidth(std::vector<Address> peers);
  std::vector<Address> list_remote_coordinators() const;
  Task<Duration> measure_min_round_trip(Address peer);
  // Returns the first answer of any of `peers`.
  Task<std::optional<Measurement>> measure_round_trip(std::vector<Address> peers, Duration timeout,
                                                      size_t padding_bytes = 0);
  void record_measurement(const Measurement& measurement);

  RoleContext context_;
  const Elector& elector_;
  std::optional<Address> reachable_controller_;
  bool should_probe_coordinators_ = false;
  bool is_port_blocked_ = false;
  bool is_beside_controller_ = false;
  Instant controller_memory_expiry_;
  bool has_high_bandwidth_ = false;
  Instant next_bandwidth_probe_time_;
  Instant last_granted_padding_time_;  // The end of the latest `padding_delay` given to a peer.
  Duration round_trip_{};
  LinkSpeed speed_;
  rpc::Service service_;
  TaskGroup tasks_;
};

}  // namespace cirrus::node
