#pragma once

#include <map>
#include <string>

#include "cluster/status/cluster_status.h"
#include "protocol/node_messages.h"

namespace cirrus::node {

// Builds a page in the Prometheus text format. Every name gets the prefix `cirruskv_`.
class PrometheusText {
 public:
  // A name that ends in `_total` is a counter, a series of a DurationHistogram is part of a
  // histogram, and any other is a gauge. metric_catalog.inc has the help texts.
  void add(std::string_view name, double value, std::string_view labels = {});

  void add_node(const DescribeNodeReply& node);
  void add_cluster(const ClusterStatus& status);
  // The label `tenant` has the name if `uses_names`, and otherwise the id.
  void add_tenants(const ClusterStatus& status, bool uses_names);

  std::string to_string() const;

 private:
  void add_roles(const std::vector<RoleMetrics>& roles);

  std::map<std::string, std::string, std::less<>> lines_by_header_;
};

}  // namespace cirrus::node
