#pragma once

#include "cluster/role.h"
#include "protocol/node_messages.h"
#include "runtime/runtime.h"
#include "runtime/task_group.h"

namespace cirrus::node {

// Samples the free disk space and the process's usage, which are too costly for each heartbeat.
// It also maintains the ballast file.
class ResourceMonitor {
 public:
  ResourceMonitor(const RoleContext& context, NodeCapabilities capabilities,
                  DiskSpace initial_space);

  void sample_usage() { usage_ = runtime_.get_usage(); }

  // Sets the fields of `report` that describe the process and its disk. Once
  // `report.may_hold_lost_commits` is set, it stays set until a scan that began after its reset.
  void fill_report(NodeReport& report) const;

 private:
  Task<> sample_periodically();
  Task<> watch_data_directory();
  Task<> scan_data_directory();
  bool is_drained() const;

  Runtime& runtime_;
  ViewHolder& views_;
  NodeId node_id_;
  NodeCapabilities capabilities_;
  DiskSpace space_;
  ProcessUsage usage_;
  uint32_t quarantined_directory_count_ = 0;
  bool has_unopened_data_ = false;
  bool is_disk_unused_ = false;             // By a scan that began while the node was drained.
  mutable bool was_copy_stranded_ = false;  // In the last report.
  mutable bool had_lost_commits_ = false;   // Before fill_report(), in the last report.
  mutable uint64_t lost_commit_report_count_ = 0;
  uint64_t scanned_report_count_ = 0;  // Those of them whose quarantines a scan has counted.
  mutable Condition scan_requested_;
  TaskGroup tasks_;
};

}  // namespace cirrus::node
