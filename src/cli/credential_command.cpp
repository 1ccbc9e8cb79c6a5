#include <fmt/ranges.h>

#include <thread>

#include "cli/command.h"
#include "cli/controller_call.h"
#include "cli/lifetime_option.h"
#include "cli/name_option.h"
#include "cli/revocation_checks.h"
#include "cli/secret_files.h"
#include "client/database.h"
#include "node/lease_enforcer.h"
#include "runtime/combinators.h"
#include "runtime/real/posix_file_system.h"

namespace cirrus::cli {
namespace {

constexpr Duration kTenantLookupTimeout = 15s;
constexpr Duration kConfirmationTimeout = 5s;
constexpr Duration kConfirmationPollInterval = 50ms;

struct IssueOptions {
  ConnectionOptions connection;
  std::string authority_path;
  std::string output_path;
  std::string tenant_name;
  bool is_read_only = false;
  bool is_administrator = false;
  bool is_node = false;
  int64_t lifetime_seconds = 0;
};

struct RevokeOptions {
  ConnectionOptions connection;
  std::vector<std::string> targets;
  bool should_ignore_silent_nodes = false;
};

struct ConfirmOptions {
  std::string data_directory;
  std::vector<std::string> targets;
};

Task<Status> find_tenant(ClusterSession& session, rpc::Credential& credential) {
  Database database(session.runtime, session.settings.cluster_file,
                    {.transport = session.settings.transport});
  const Status connected = co_await database.wait_until_connected(kTenantLookupTimeout);
  CIRRUS_CO_RETURN_IF_ERROR(connected);
  const std::optional<Result<TenantId>> tenant = co_await run_with_timeout(
      database.find_tenant_id(credential.tenant_name), kTenantLookupTimeout);
  if (!tenant.has_value()) co_return make_error(ErrorCode::timed_out, "the cluster is unavailable");
  CIRRUS_CO_RETURN_IF_ERROR(*tenant);
  credential.principal.tenant = **tenant;
  co_return Status();
}

Status issue_credential(const IssueOptions& options) {
  rpc::Credential credential{
      .principal = {options.is_node ? rpc::Access::node : rpc::Access::administrator}};
  if (!options.is_node && !options.is_administrator) {
    credential.principal = {.access = rpc::Access::tenant, .is_read_only = options.is_read_only};
    credential.tenant_name = options.tenant_name;
    CIRRUS_RETURN_IF_ERROR(run_with_cluster(options.connection, [&](ClusterSession& session) {
      return find_tenant(session, credential);
    }));
  }
  credential.expiry_time = rpc::get_wall_time() + std::chrono::seconds(options.lifetime_seconds);
  const Result<rpc::Credential> issued =
      issue_credential_file(options.authority_path, credential, options.output_path);
  CIRRUS_RETURN_IF_ERROR(issued);
  fmt::print("{}: {}\n", options.output_path, issued->to_string());
  return {};
}

Status show_credential(const std::string& path) {
  const Result<rpc::Credential> credential = rpc::read_credential({.path = path});
  CIRRUS_RETURN_IF_ERROR(credential);
  fmt::print("{}\n", credential->to_string());
  return {};
}

Result<RevocationTarget> resolve_target(const std::string& argument) {
  if (const auto id = rpc::parse_credential_id(argument)) return RevocationTarget{*id};
  const Result<rpc::Credential> credential = rpc::read_credential({.path = argument});
  CIRRUS_RETURN_IF_ERROR(credential);
  return RevocationTarget{credential->id, credential->principal.access == rpc::Access::node};
}

// Returns a node of the sequencer or a commit proxy that has not reported `view_id` or a later one.
std::optional<NodeInfo> find_node_without_view(const ControllerStatus& status, ViewId view_id) {
  std::vector<RoleInstance> roles = status.view->transaction_roles.commit_proxies;
  roles.push_back(status.view->transaction_roles.sequencer);
  for (const RoleInstance& role : roles) {
    const auto has_view = [&](const NodeStatus& node) {
      return node.report.node.id == role.node.id && node.report.view_id >= view_id;
    };
    if (std::ranges::none_of(status.nodes, has_view)) return role.node;
  }
  return std::nullopt;
}

// A generation runs on without its controller, so the register alone does not enforce a revocation.
// Nodes that reach the sequencer receive its view and its list.
Task<Status> wait_until_enforced(ClusterSession& session, uint64_t configuration_version) {
  const Instant deadline = session.runtime.get_time() + kControllerCallTimeout;
  std::optional<ViewId> view_id;
  std::string cause = "no controller has published it";
  while (session.runtime.get_time() < deadline) {
    const Result<ControllerStatus> status =
        co_await call_controller(session, ControllerStatusRequest{});
    if (!status.is_ok()) {
      cause = status.get_error().message;
      break;
    }
    if (status->view.has_value() &&
        status->view->state.configuration.version >= configuration_version) {
      view_id = view_id.value_or(status->view->id);
      const std::optional<NodeInfo> node = find_node_without_view(*status, *view_id);
      if (!node.has_value()) co_return Status();
      cause = fmt::format("node {} has not confirmed it", node->address.to_string());
    }
    co_await sleep_for(kControllerRetryDelay);
  }
  co_return make_error(ErrorCode::timed_out,
                       "the revocation is recorded, but a generation that is cut off from the "
                       "controller may still accept the credentials: {}; reconnect or stop its "
                       "nodes, and repeat the command",
                       cause);
}

Task<Status> revoke_credentials(ClusterSession& session, const RevokeOptions& options) {
  const Result<ListNodesReply> listing = co_await call_controller(session, ListNodesRequest{});
  CIRRUS_CO_RETURN_IF_ERROR(listing);
  const std::shared_ptr<rpc::TlsContext>& tls = session.settings.transport.tls;
  const std::set<rpc::CredentialId> issued_ids =
      read_issued_ids({options.connection.credential_path, options.connection.cluster_file_path});
  std::set<rpc::CredentialId> unlisted_ids;
  ConfigureRequest request;
  for (const std::string& argument : options.targets) {
    const Result<RevocationTarget> target = resolve_target(argument);
    CIRRUS_CO_RETURN_IF_ERROR(target);
    CIRRUS_CO_RETURN_IF_ERROR(
        check_unused(*target, listing->nodes, options.should_ignore_silent_nodes));
    if (tls != nullptr &&
        (tls->get_credential().id == target->id || tls->get_credential().serial_id == target->id)) {
      co_return make_error(ErrorCode::invalid_argument,
                           "this command uses credential {:016x}; issue another one and use that",
                           target->id);
    }
    request.credentials_to_revoke.push_back(target->id);
    if (rpc::parse_credential_id(argument).has_value() && !issued_ids.contains(target->id)) {
      unlisted_ids.insert(target->id);
    }
  }
  const Result<ClusterConfiguration> configuration =
      co_await change_configuration(session, request);
  CIRRUS_CO_RETURN_IF_ERROR(configuration);
  if (tls != nullptr) {
    const Status recorded = tls->get_revocation_file().append_ids(request.credentials_to_revoke);
    if (!recorded.is_ok()) fmt::print(stderr, "warning: {}\n", recorded.get_error().message);
  }
  const Status enforced = co_await wait_until_enforced(session, configuration->version);
  CIRRUS_CO_RETURN_IF_ERROR(enforced);
  for (const rpc::CredentialId id : request.credentials_to_revoke) {
    if (!unlisted_ids.contains(id)) fmt::print("Revoked credential {:016x}.\n", id);
  }
  if (unlisted_ids.empty()) co_return Status();
  constexpr size_t kMaxNamedIdCount = 10;
  std::vector<rpc::CredentialId> named_ids(unlisted_ids.begin(), unlisted_ids.end());
  named_ids.resize(std::min(named_ids.size(), kMaxNamedIdCount));
  // Another authority may have issued them, so the cluster refuses them nevertheless.
  co_return make_error(
      ErrorCode::invalid_argument,
      "no {} beside the credential or the cluster file lists {:016x}{}. The cluster "
      "now refuses such ids, but if one is mistyped, the intended credential is "
      "still valid; repeat the command with that list in place, or with the "
      "certificate's file",
      kLedgerFileName, fmt::join(named_ids, ", "),
      named_ids.size() < unlisted_ids.size() ? " and further ids" : "");
}

Status confirm_credential(FileSystem& file_system, rpc::CredentialId id) {
  const std::string name = fmt::format("{}{:016x}", node::kConfirmationFilePrefix, id);
  CIRRUS_RETURN_IF_ERROR(file_system.open_file(name, OpenMode::truncate));
  for (Duration elapsed{}; elapsed < kConfirmationTimeout; elapsed += kConfirmationPollInterval) {
    std::this_thread::sleep_for(kConfirmationPollInterval);
    const auto file = file_system.open_file(name, OpenMode::existing);
    if (file.has_error(ErrorCode::file_not_found)) return {};
  }
  CIRRUS_RETURN_IF_ERROR(file_system.remove_recursively(name));
  return make_error(ErrorCode::timed_out,
                    "no node with TLS has read the confirmation in --data-directory {} within {} "
                    "s; start the node first",
                    file_system.get_root_path(), to_seconds(kConfirmationTimeout));
}

Status confirm_credentials(const ConfirmOptions& options) {
  PosixFileSystem file_system(options.data_directory);
  for (const std::string& argument : options.targets) {
    const Result<RevocationTarget> target = resolve_target(argument);
    CIRRUS_RETURN_IF_ERROR(target);
    CIRRUS_RETURN_IF_ERROR(confirm_credential(file_system, target->id));
    fmt::print("Confirmed credential {:016x} for {} s.\n", target->id,
               to_seconds(node::RevocationLease::kConfirmationDuration));
  }
  return {};
}

void add_confirm_command(CommandSet& commands) {
  auto options = std::make_shared<ConfirmOptions>();
  CLI::App& command =
      commands.add("confirm", "Tell an isolated node that credentials have not been revoked",
                   [options] { return confirm_credentials(*options); });
  command.add_option("--data-directory", options->data_directory, "That of the running node")
      ->required();
  command.add_option("credentials", options->targets, "Each is an id or a file")->required();
}

void add_issue_command(CommandSet& commands) {
  auto options = std::make_shared<IssueOptions>();
  CLI::App& command = commands.add("issue", "Write a new credential file",
                                   [options] { return issue_credential(*options); });
  command
      .add_option("--authority", options->authority_path, "The authority.pem of `cirruskv init`")
      ->required();
  command.add_option("--output", options->output_path, "The file to create")->required();
  CLI::App& scope = *command.add_option_group("Scope")->require_option(1);
  CLI::Option* tenant =
      scope.add_option("--tenant", options->tenant_name, "One tenant; needs the running cluster")
          ->transform(make_name_transform());
  scope.add_flag("--administrator", options->is_administrator, "All tenants, and every command");
  scope.add_flag("--node", options->is_node, "For `cirruskv server`");
  command.add_flag("--read-only", options->is_read_only, "Refuse commits")->needs(tenant);
  add_lifetime_option(command, options->lifetime_seconds);
  add_connection_options(command, options->connection);
}

}  // namespace

void add_credential_command(CommandSet& commands) {
  CommandSet credential = commands.add_group("credential", "Issue, show and revoke credentials");
  add_issue_command(credential);
  add_confirm_command(credential);

  auto path = std::make_shared<std::string>();
  credential
      .add("show", "Print the id, scope and expiry", [path] { return show_credential(*path); })
      .add_option("file", *path, "A credential file")
      ->required();

  auto options = std::make_shared<RevokeOptions>();
  CLI::App& revoke = credential.add("revoke", "Refuse credentials for good", [options] {
    return run_with_cluster(options->connection, [&](ClusterSession& session) {
      return revoke_credentials(session, *options);
    });
  });
  revoke.add_option("credentials", options->targets, "Each is an id or a file")->required();
  revoke.add_flag("--ignore-silent-nodes", options->should_ignore_silent_nodes,
                  "Also revoke a credential that a stopped or unreachable node may use");
  add_connection_options(revoke, options->connection);
}

}  // namespace cirrus::cli
