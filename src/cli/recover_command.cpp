#include <charconv>

#include "cli/command.h"
#include "cli/connection.h"
#include "cli/known_revocations.h"
#include "client/database.h"
#include "cluster/disaster_recovery/recover_procedure.h"
#include "cluster/disaster_recovery/salvage_tenants.h"
#include "protocol/prefix_range.h"
#include "runtime/combinators.h"

namespace cirrus::cli {
namespace {

constexpr Duration kTenantListTimeout = 5s;
constexpr size_t kIdDigitCount = 2 * sizeof(uint32_t);

struct RecoverArguments {
  ConnectionOptions connection{.requires_current_servers = true};
  bool is_data_loss_accepted = false;
  bool may_omit_log_groups = false;
  std::vector<std::string> accepted_losses;
  std::optional<std::string> accepted_plan;
};

Result<uint32_t> parse_id(std::string_view option, const std::string& text) {
  uint32_t id = 0;
  const char* const end = text.data() + text.size();
  if (text.size() == kIdDigitCount && std::from_chars(text.data(), end, id, 16).ptr == end)
    return id;
  return make_error(
      ErrorCode::invalid_argument,
      "{} needs an id of {} hexadecimal digits, as `cirruskv recover` prints it, not '{}'", option,
      kIdDigitCount, escape_bytes(text));
}

Result<RecoverOptions> parse_options(const RecoverArguments& arguments) {
  RecoverOptions options{arguments.is_data_loss_accepted, arguments.may_omit_log_groups};
  for (const std::string& text : arguments.accepted_losses) {
    const Result<LossId> id = parse_id("--accept-loss", text);
    CIRRUS_RETURN_IF_ERROR(id);
    options.accepted_losses.push_back(*id);
  }
  if (arguments.accepted_plan.has_value()) {
    const Result<PlanId> id = parse_id("--accept-plan", *arguments.accepted_plan);
    CIRRUS_RETURN_IF_ERROR(id);
    options.accepted_plan = *id;
  }
  return options;
}

// Applications no longer find these tenants under their names.
Task<> print_recovered_tenants(ClusterSession& session, ClusterFile cluster_file) {
  Database database(session.runtime, cluster_file, {.transport = session.settings.transport});
  const std::optional<Result<std::vector<TenantInfo>>> tenants = co_await run_with_timeout(
      database.list_tenants(make_prefix_range(kRecoveredNamePrefix)), kTenantListTimeout);
  if (!tenants.has_value() || !tenants->is_ok()) {
    fmt::print(
        "The tenants cannot be listed now. Any whose name is lost appear as {}<id> in "
        "`cirruskv tenant list`.\n",
        kRecoveredNamePrefix);
    co_return;
  }
  for (const TenantInfo& tenant : **tenants) {
    if (!tenant.name.starts_with(make_recovered_name(tenant.id))) continue;
    fmt::print("A tenant whose name is lost is now named {}.\n", escape_bytes(tenant.name));
  }
}

// The operator must see a plan before the command waits for its result.
void print_output(std::string_view text) {
  fmt::print("{}", text);
  std::fflush(stdout);
}

Task<Status> recover_cluster(ClusterSession& session, const RecoverArguments& arguments) {
  Result<RecoverOptions> options = parse_options(arguments);
  CIRRUS_CO_RETURN_IF_ERROR(options);
  const ClusterFile& cluster_file = session.settings.cluster_file;
  // The cluster must refuse them before it serves. Nodes that cannot take them yet get them below.
  CIRRUS_CO_RETURN_IF_ERROR(list_known_revocations(session));
  Result<size_t> revocation = co_await apply_known_revocations(session, cluster_file.coordinators);
  if (revocation.has_error(ErrorCode::invalid_argument)) co_return revocation.to_status();
  options->has_applied_revocations = revocation.is_ok() && *revocation > 0;
  const RecoverOutcome outcome =
      co_await run_recover_procedure(session.transport, cluster_file, *options, print_output);
  if (outcome.new_cluster_file.has_value()) {
    CIRRUS_CO_RETURN_IF_ERROR(write_forced_cluster_file(arguments.connection.cluster_file_path,
                                                        *outcome.new_cluster_file));
  }
  const ClusterFile current_file = outcome.new_cluster_file.value_or(cluster_file);
  if (!revocation.is_ok() && (outcome.is_applied || outcome.status.is_ok()))
    revocation = co_await apply_known_revocations(session, current_file.coordinators);
  if (outcome.is_applied) co_await print_recovered_tenants(session, current_file);
  co_return outcome.status.is_ok() ? revocation.to_status() : outcome.status;
}

}  // namespace

void add_recover_command(CommandSet& commands) {
  auto options = std::make_shared<RecoverArguments>();
  CLI::App& command = commands.add(
      "recover", "Show or accept a plan that continues from the remaining disks", [options] {
        return run_with_cluster(options->connection, [&](ClusterSession& session) {
          return recover_cluster(session, *options);
        });
      });
  add_connection_options(command, options->connection);
  command.add_flag("--accept-data-loss", options->is_data_loss_accepted,
                   "Accept the plan, unless it has a loss that needs an id");
  command
      .add_option(
          "--accept-plan", options->accepted_plan,
          "Accept the plan that an earlier run has shown under this id, with all its losses")
      ->type_name("ID");
  command
      .add_option(
          "--accept-loss", options->accepted_losses,
          "Serve the missing or older ranges that an earlier run has listed under these ids")
      ->type_name("ID");
  command.add_flag("--without-logs", options->may_omit_log_groups,
                   "Continue from the storage copies although every log of a group is lost");
}

}  // namespace cirrus::cli
