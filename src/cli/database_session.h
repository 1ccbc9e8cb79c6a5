#pragma once

#include "cli/connection.h"
#include "client/database.h"
#include "runtime/combinators.h"

namespace cirrus::cli {

// Connects a Database to the session's cluster, and runs `action` with it.
inline Task<Status> run_with_database(ClusterSession& session,
                                      std::function<Task<Status>(Database&)> action) {
  constexpr Duration kConnectTimeout = 10s;
  Database database(session.runtime, session.settings.cluster_file,
                    {.transport = session.settings.transport,
                     .on_cluster_file_change = session.settings.on_cluster_file_change});
  const Status connected = co_await database.wait_until_connected(kConnectTimeout);
  CIRRUS_CO_RETURN_IF_ERROR(connected);
  co_return co_await action(database);
}

// Bounds a short operation of a Database, which would otherwise wait through any outage.
template <typename Outcome>
Task<Outcome> run_with_command_timeout(Task<Outcome> operation) {
  constexpr Duration kOperationTimeout = 60s;
  std::optional<Outcome> outcome =
      co_await run_with_timeout(std::move(operation), kOperationTimeout);
  if (outcome.has_value()) co_return *std::move(outcome);
  co_return make_error(
      ErrorCode::timed_out,
      "no answer within {} s, and a change may still apply; check `cirruskv status`",
      to_seconds(kOperationTimeout));
}

}  // namespace cirrus::cli
