#include "cluster/status/duration_histogram.h"

#include <gtest/gtest.h>

#include "node/prometheus_text.h"

namespace cirrus {
namespace {

TEST(DurationHistogram, IsOneCumulativePrometheusHistogram) {
  DurationHistogram histogram;
  histogram.record_duration(250ms, 2);
  histogram.record_duration(60s);
  DescribeNodeReply node{.metrics = {{RoleKind::log}}};
  histogram.append_metrics("sync", node.metrics[0].metrics);
  node::PrometheusText text;
  text.add_node(node);
  const std::string page = text.to_string();
  for (const char* lines : {"# TYPE cirruskv_log_sync_seconds histogram\n"
                            "cirruskv_log_sync_seconds_bucket{index=\"0\",le=\"0.000125\"} 0\n",
                            "cirruskv_log_sync_seconds_bucket{index=\"0\",le=\"0.128\"} 0\n"
                            "cirruskv_log_sync_seconds_bucket{index=\"0\",le=\"0.256\"} 2\n",
                            "cirruskv_log_sync_seconds_bucket{index=\"0\",le=\"+Inf\"} 3\n"
                            "cirruskv_log_sync_seconds_sum{index=\"0\"} 60.5\n"
                            "cirruskv_log_sync_seconds_count{index=\"0\"} 3\n"}) {
    EXPECT_NE(page.find(lines), std::string::npos) << lines << "is not in\n" << page;
  }
}

}  // namespace
}  // namespace cirrus
