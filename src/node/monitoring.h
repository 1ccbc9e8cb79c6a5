#pragma once

#include <functional>

#include "node/http_server.h"
#include "node/node.h"

namespace cirrus::node {

// What the monitoring endpoint reports of its node.
struct NodeObservation {
  DescribeNodeReply description;
  bool is_registered = false;  // The current controller has sent a view.
  std::optional<std::string> fence_cause;
};

// Serves /metrics, /health and /safe-to-stop.
class Monitoring {
 public:
  Monitoring(rpc::Transport& transport, const NodeOptions& options,
             std::unique_ptr<Listener> listener, std::function<NodeObservation()> observe_node);

 private:
  Task<HttpResponse> handle_request(std::string path);
  Task<std::optional<std::string>> find_health_problem();
  Task<HttpResponse> fetch_stop_advice();
  Task<Version> fetch_read_version();
  Task<std::string> collect_metrics(NodeObservation observation);

  rpc::Transport& transport_;
  const NodeOptions& options_;
  std::function<NodeObservation()> observe_node_;
  HttpServer server_;
};

}  // namespace cirrus::node
