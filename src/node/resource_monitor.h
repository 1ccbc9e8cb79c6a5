#pragma once

#include "protocol/node_messages.h"
#include "runtime/runtime.h"
#include "runtime/task_group.h"

namespace cirrus::node {

// Samples the free disk space and the process's usage, which are too costly for each heartbeat.
// It also maintains the ballast file.
class ResourceMonitor {
 public:
  ResourceMonitor(Runtime& runtime, DiskSpace initial_space);

  void sample_usage() { usage_ = runtime_.get_usage(); }

  // Sets the fields of `report` that describe the process and its disk.
  void fill_report(NodeReport& report) const;

 private:
  Task<> sample_periodically();
  Task<> watch_quarantine();

  Runtime& runtime_;
  DiskSpace space_;
  ProcessUsage usage_;
  uint32_t quarantined_directory_count_ = 0;
  TaskGroup tasks_;
};

}  // namespace cirrus::node
