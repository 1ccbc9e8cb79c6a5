#include <charconv>

#include "cli/command.h"
#include "cli/connection.h"
#include "cli/shell/data_commands.h"
#include "client/database.h"
#include "cluster/disaster_recovery/recover_procedure.h"
#include "cluster/disaster_recovery/salvage_tenants.h"
#include "runtime/combinators.h"

namespace cirrus::cli {
namespace {

constexpr Duration kTenantListTimeout = 5s;
constexpr size_t kLossIdDigitCount = 2 * sizeof(LossId);

struct RecoverArguments {
  ConnectionOptions connection{.requires_current_servers = true};
  bool is_data_loss_accepted = false;
  bool may_omit_log_groups = false;
  std::vector<std::string> accepted_losses;
};

Result<std::vector<LossId>> parse_loss_ids(const std::vector<std::string>& arguments) {
  std::vector<LossId> ids;
  for (const std::string& text : arguments) {
    const char* const end = text.data() + text.size();
    if (text.size() != kLossIdDigitCount ||
        std::from_chars(text.data(), end, ids.emplace_back(), 16).ptr != end) {
      return make_error(ErrorCode::invalid_argument,
                        "--accept-loss needs an id of {} hexadecimal digits, as `cirruskv recover` "
                        "prints it, not '{}'",
                        kLossIdDigitCount, escape_bytes(text));
    }
  }
  return ids;
}

// Applications no longer find these tenants under their names.
Task<> print_recovered_tenants(ClusterSession& session) {
  Database database(session.runtime, session.settings.cluster_file,
                    {.transport = session.settings.transport});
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

void print_output(std::string_view text) { fmt::print("{}", text); }

Task<Status> recover_cluster(ClusterSession& session, const RecoverArguments& options) {
  const Result<std::vector<LossId>> accepted_losses = parse_loss_ids(options.accepted_losses);
  CIRRUS_CO_RETURN_IF_ERROR(accepted_losses);
  const RecoverOutcome outcome = co_await run_recover_procedure(
      session.transport, session.settings.cluster_file,
      {options.is_data_loss_accepted, options.may_omit_log_groups, *accepted_losses}, print_output);
  if (outcome.is_applied) co_await print_recovered_tenants(session);
  co_return outcome.status;
}

}  // namespace

void add_recover_command(CommandSet& commands) {
  auto options = std::make_shared<RecoverArguments>();
  CLI::App& command =
      commands.add("recover", "Continue with the logs and storage copies that are left", [options] {
        return run_with_cluster(options->connection, [&](ClusterSession& session) {
          return recover_cluster(session, *options);
        });
      });
  add_connection_options(command, options->connection);
  command.add_flag("--accept-data-loss", options->is_data_loss_accepted,
                   "Proceed although acknowledged commits may be lost");
  command
      .add_option(
          "--accept-loss", options->accepted_losses,
          "Serve the missing or older ranges that an earlier run has listed under these ids")
      ->type_name("ID");
  command.add_flag("--without-logs", options->may_omit_log_groups,
                   "Continue from the storage copies although every log of a group is lost");
}

}  // namespace cirrus::cli
