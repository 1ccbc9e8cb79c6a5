#include "cli/command.h"
#include "cli/controller_call.h"
#include "cli/status_format.h"

namespace cirrus::cli {
namespace {

struct ConfigureOptions {
  ConnectionOptions connection;
  ConfigureRequest request;
};

Task<Status> configure_cluster(ClusterSession& session, ConfigureRequest request) {
  const Result<ClusterConfiguration> configuration =
      co_await change_configuration(session, request);
  CIRRUS_CO_RETURN_IF_ERROR(configuration);
  fmt::print("{}", format_configuration(*configuration));
  co_return Status();
}

}  // namespace

void add_configure_command(CommandSet& commands) {
  auto options = std::make_shared<ConfigureOptions>();
  CLI::App& command = commands.add("configure", "Show or change the role counts", [options] {
    return run_with_cluster(options->connection, [&](ClusterSession& session) {
      return configure_cluster(session, options->request);
    });
  });
  add_connection_options(command, options->connection);
  ConfigureRequest& request = options->request;
  command.add_option("--commit-proxies", request.commit_proxy_count, "0 means automatic");
  command.add_option("--read-version-proxies", request.read_version_proxy_count,
                     "0 means automatic");
  command.add_option("--resolvers", request.resolver_count, "0 means automatic");
  command.add_option("--log-groups", request.log_group_count, "0 means automatic");
  command.add_option("--spare-storage-nodes", request.spare_storage_count,
                     "Storage nodes to keep out of teams, for repairs; 0 means automatic");
}

}  // namespace cirrus::cli
