#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "cli/connection.h"
#include "client/database.h"
#include "runtime/combinators.h"

namespace cirrus::cli {
namespace {

constexpr Duration kConnectTimeout = 10s;
constexpr Duration kOperationTimeout = 60s;

struct TenantOptions {
  ConnectionOptions connection;
  std::vector<std::string> names;
  std::optional<uint64_t> reads_per_second;
  std::optional<uint64_t> commits_per_second;
  std::optional<uint64_t> storage_bytes;
  bool is_json = false;
};

using TenantAction = Task<Status> (*)(Database&, const TenantOptions&);

Task<Status> create_tenants(Database& database, const TenantOptions& options) {
  if (std::ranges::count(options.names, "") > 0) {
    co_return make_error(ErrorCode::invalid_argument, "a tenant name is empty");
  }
  co_return co_await database.change_tenants({.created_names = options.names});
}

Task<Status> delete_tenants(Database& database, const TenantOptions& options) {
  return database.change_tenants({.deleted_names = options.names});
}

std::string get_printable_name(const TenantInfo& tenant) {
  return escape_bytes(tenant.name, kMaxTenantNameBytes);
}

Task<Status> list_tenants(Database& database, const TenantOptions& options) {
  const Result<std::vector<TenantInfo>> tenants = co_await database.list_tenants();
  CIRRUS_CO_RETURN_IF_ERROR(tenants);
  if (!options.is_json) {
    for (const TenantInfo& tenant : *tenants) fmt::print("{}\n", get_printable_name(tenant));
    co_return Status();
  }
  auto rows = nlohmann::ordered_json::array();
  for (const TenantInfo& tenant : *tenants) {
    rows.push_back({{"name", get_printable_name(tenant)},
                    {"id", fmt::format("{:016x}", tenant.id)},
                    {"reads_per_second_quota", tenant.quota.reads_per_second},
                    {"commits_per_second_quota", tenant.quota.commits_per_second},
                    {"storage_bytes_quota", tenant.quota.storage_bytes},
                    {"over_storage_quota", tenant.is_over_storage_quota}});
  }
  fmt::print("{}\n", rows.dump(2));
  co_return Status();
}

Task<Status> update_quota(Database& database, const TenantOptions& options) {
  const Bytes& name = options.names.front();
  const auto tenants = co_await database.list_tenants(make_single_key_range(name));
  CIRRUS_CO_RETURN_IF_ERROR(tenants);
  if (tenants->empty()) {
    co_return make_error(ErrorCode::tenant_not_found, "tenant {} does not exist",
                         escape_bytes(name));
  }
  const TenantQuota& old_quota = tenants->front().quota;
  const TenantQuota quota{options.reads_per_second.value_or(old_quota.reads_per_second),
                          options.commits_per_second.value_or(old_quota.commits_per_second),
                          options.storage_bytes.value_or(old_quota.storage_bytes)};
  if (options.reads_per_second || options.commits_per_second || options.storage_bytes) {
    const Status status = co_await database.set_tenant_quota(name, quota);
    CIRRUS_CO_RETURN_IF_ERROR(status);
  }
  fmt::print("reads_per_second {}\ncommits_per_second {}\nstorage_bytes {}\n",
             quota.reads_per_second, quota.commits_per_second, quota.storage_bytes);
  co_return Status();
}

Task<Status> run_action(ClusterSession& session, const TenantOptions& options,
                        TenantAction action) {
  Database database(session.runtime, session.settings.cluster_file,
                    {.transport = session.settings.transport});
  const Status connected = co_await database.wait_until_connected(kConnectTimeout);
  CIRRUS_CO_RETURN_IF_ERROR(connected);
  const std::optional<Status> status =
      co_await run_with_timeout(action(database, options), kOperationTimeout);
  co_return status.value_or(
      make_error(ErrorCode::timed_out,
                 "no answer within {} s, and a change may still apply; check `cirruskv status`",
                 to_seconds(kOperationTimeout)));
}

}  // namespace

void add_tenant_command(CommandSet& commands) {
  CommandSet group = commands.add_group("tenant", "Manage tenants and their quotas");
  const auto options = std::make_shared<TenantOptions>();
  const auto add = [&](const char* name, const char* description, TenantAction action) -> auto& {
    CLI::App& command = group.add(name, description, [options, action] {
      return run_with_cluster(options->connection, [&](ClusterSession& session) {
        return run_action(session, *options, action);
      });
    });
    add_connection_options(command, options->connection);
    return command;
  };

  add("create", "Create tenants, all or none", create_tenants)
      .add_option("names", options->names, "Tenant names")
      ->required();
  add("delete", "Delete empty tenants, all or none", delete_tenants)
      .add_option("names", options->names, "Tenant names")
      ->required();
  add("list", "List the tenants", list_tenants)
      .add_flag("--json", options->is_json, "Print ids and quotas as JSON");

  CLI::App& quota = add("quota", "Show or change a tenant's quotas; 0 is unlimited", update_quota);
  quota.add_option("name", options->names, "Tenant name")->required()->expected(1);
  quota.add_option("--reads-per-second", options->reads_per_second);
  quota.add_option("--commits-per-second", options->commits_per_second);
  quota.add_option("--storage", options->storage_bytes, "Such as 10GB")
      ->transform(CLI::AsSizeValue(true).description(""))
      ->type_name("SIZE");
}

}  // namespace cirrus::cli
