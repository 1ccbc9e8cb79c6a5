#pragma once

#include "roles/controller/controller.h"

namespace cirrus::controller {

// The number of machines that the client packets of one kind of proxy need. It rises when several
// consecutive samples exceed it, and falls only after it has long been more than twice too high.
class ProxyDemand {
 public:
  ProxyDemand(const ControllerOptions& options, uint32_t growth_sample_count)
      : options_(options), growth_sample_count_(growth_sample_count) {}

  void count_packets(uint64_t packet_count) { packet_count_ += packet_count; }
  void advance_clock(Duration now);

  uint32_t get_machine_count() const { return machine_count_; }
  void set_machine_count(uint32_t machine_count) { machine_count_ = machine_count; }

 private:
  // `load` is in machines.
  void record_sample(double load);

  const ControllerOptions& options_;
  uint32_t growth_sample_count_;
  uint32_t machine_count_ = 1;
  uint64_t packet_count_ = 0;
  Duration sample_time_{};
  std::vector<double> excess_loads_;  // Of the latest samples, if above machine_count_.
  Duration last_needed_time_{};
};

}  // namespace cirrus::controller
