#include <unistd.h>

#include <cstdio>

#include "cli/command.h"
#include "cli/connection.h"
#include "cli/status_format.h"

namespace cirrus::cli {
namespace {

constexpr Duration kWatchInterval = 1s;
constexpr std::string_view kClearScreen = "\x1b[H\x1b[2J";

struct StatusCommandOptions {
  ConnectionOptions connection;
  bool is_json = false;
  bool is_watching = false;
};

Task<Status> print_status(ClusterSession& session, const StatusCommandOptions& options) {
  StatusOptions status_options{.include_metrics = options.is_json, .include_largest_tenants = true};
  const bool should_clear = options.is_watching && !options.is_json && isatty(STDOUT_FILENO) != 0;
  for (;;) {
    const ClusterStatus status = co_await fetch_status(session, status_options);
    if (status.refusal && status.nodes.empty()) {
      co_return make_error(status.refusal->code, "status needs an administrator credential: {}",
                           status.refusal->message);
    }
    fmt::print("{}{}", should_clear ? kClearScreen : "",
               options.is_json ? format_status_json(status) : format_status_text(status));
    std::fflush(stdout);
    if (!options.is_watching) {
      if (!status.nodes.empty()) co_return Status();
      co_return make_error(ErrorCode::unavailable, "no node answers; check {} and the servers. {}",
                           options.connection.cluster_file_path, status.problems.front());
    }
    if (status.controller) {
      status_options.known_addresses.clear();
      for (const ObservedNode& node : status.nodes) {
        status_options.known_addresses.push_back(node.report.node.address);
      }
    }
    co_await sleep_for(kWatchInterval);
  }
}

}  // namespace

void add_status_command(CommandSet& commands) {
  auto options = std::make_shared<StatusCommandOptions>();
  CLI::App& command = commands.add("status", "Show the state of the cluster", [options] {
    return run_with_cluster(options->connection, [&](ClusterSession& session) {
      return print_status(session, *options);
    });
  });
  add_connection_options(command, options->connection);
  command.add_flag("--json", options->is_json, "Print one line of JSON, with each role's metrics");
  command.add_flag("--watch", options->is_watching, "Print the status again every second");
}

}  // namespace cirrus::cli
