#pragma once

#include <functional>

#include "cluster/role.h"
#include "protocol/view_messages.h"
#include "rpc/service.h"
#include "runtime/semaphore.h"

namespace cirrus::node {

// Streams the node's view to clients. A slow reader skips the views in between.
class ClientViewService {
 public:
  ClientViewService(RoleContext context, std::function<bool()> is_view_current);

 private:
  Task<> follow_views();
  Task<> handle_watch(WatchClientViewRequest request, rpc::StreamWriter<ClientView> writer);
  Task<> send_views(rpc::StreamWriter<ClientView>& writer);

  RoleContext context_;
  std::function<bool()> is_view_current_;
  std::optional<ClientView> view_;
  // Notified when `view_` changes in more than its id, or becomes current.
  Condition changed_;
  // For one turn. Writing to thousands of clients at once would make the node look dead.
  Semaphore update_budget_{16};
  rpc::Service service_;
  TaskGroup tasks_;
};

}  // namespace cirrus::node
