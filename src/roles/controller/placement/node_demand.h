#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "roles/controller/controller.h"

namespace cirrus::controller {

// The number of nodes that a load needs, such as the packets of one kind of proxy. It rises when
// several consecutive samples exceed it, and falls only after it has long been more than twice too
// high.
class NodeDemand {
 public:
  NodeDemand(const ControllerOptions& options, uint32_t growth_sample_count)
      : options_(options), growth_sample_count_(growth_sample_count) {}

  // Adds work that would occupy one node for `seconds`.
  void add_work(double seconds) { work_seconds_ += seconds; }
  // Call it for work that cannot be measured. The count then does not fall.
  void record_unknown_work() { last_needed_time_ = sample_time_; }
  void advance_clock(Duration now);
  // Rises now if the last two or more samples have exceeded the count.
  void adopt_excess_load();

  uint32_t get_node_count() const { return node_count_; }
  void set_node_count(uint32_t node_count) { node_count_ = std::max(node_count, 1U); }

 private:
  // `load` is in nodes.
  void record_sample(double load);
  void update_excess_loads(double load);

  const ControllerOptions& options_;
  uint32_t growth_sample_count_;
  uint32_t node_count_ = 1;
  double work_seconds_ = 0;
  Duration sample_time_{};
  std::vector<double> excess_loads_;  // Of the latest samples, if above node_count_.
  std::optional<double> low_load_;    // Of the last sample, if it has interrupted `excess_loads_`.
  Duration last_needed_time_{};
};

}  // namespace cirrus::controller
