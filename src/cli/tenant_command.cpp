#include <array>
#include <map>
#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "cli/database_session.h"
#include "cli/duration_option.h"
#include "cli/name_option.h"
#include "cli/tenant_copy_commands.h"
#include "cli/tenant_traffic.h"
#include "restore/backup_client.h"

namespace cirrus::cli {
namespace {

struct QuotaField {
  const char* name;
  uint64_t TenantQuota::* member;
  const char* option;
  const char* description;
  bool is_size;
};

constexpr auto kQuotaFields = std::to_array<QuotaField>({
    {"reads_per_second", &TenantQuota::reads_per_second, "--reads-per-second",
     "Point reads and pages of range reads", false},
    {"commits_per_second", &TenantQuota::commits_per_second, "--commits-per-second",
     "Attempts to commit", false},
    {"storage_bytes", &TenantQuota::storage_bytes, "--storage",
     "Stored keys and values, such as 10GB", true},
    {"read_bytes_per_second", &TenantQuota::read_bytes_per_second, "--read-bytes-per-second",
     "Bytes that reads return, such as 20MB", true},
    {"write_bytes_per_second", &TenantQuota::write_bytes_per_second, "--write-bytes-per-second",
     "Bytes of mutations, such as 5MB", true},
});

struct TenantOptions {
  ConnectionOptions connection;
  std::vector<std::string> names;
  std::array<std::optional<uint64_t>, kQuotaFields.size()> quota_values;
  int64_t sample_seconds = 2;
  bool is_json = false;
  bool includes_sizes = false;
  bool is_forced = false;
};

using TenantAction = Task<Status> (*)(Database&, const TenantOptions&);

Task<Status> create_tenants(Database& database, const TenantOptions& options) {
  if (std::ranges::count(options.names, "") > 0) {
    co_return make_error(ErrorCode::invalid_argument, "a tenant name is empty");
  }
  co_return co_await database.change_tenants({.created_names = options.names});
}

Task<Status> delete_tenants(Database& database, const TenantOptions& options) {
  BackupClient client(database);
  if (options.is_forced) co_return co_await client.purge_tenants(options.names);
  const Status status = co_await database.change_tenants({.deleted_names = options.names});
  if (!status.has_error(ErrorCode::tenant_not_empty)) co_return status;
  co_return make_error(ErrorCode::tenant_not_empty, "{}, or pass --force to delete them too",
                       status.get_error().message);
}

template <bool kIsReadOnly>
Task<Status> set_lock(Database& database, const TenantOptions& options) {
  BackupClient client(database);
  co_return co_await client.set_tenant_lock(options.names.front(), kIsReadOnly);
}

Task<Status> resume_expiry(Database& database, const TenantOptions& options) {
  BackupClient client(database);
  co_return co_await client.resume_expiry(options.names.front());
}

std::string get_printable_name(const TenantInfo& tenant) {
  return escape_bytes(tenant.name, kMaxTenantNameBytes);
}

using StoredBytes = std::map<TenantId, uint64_t>;

Task<Result<StoredBytes>> fetch_stored_bytes(Database& database,
                                             const std::vector<TenantInfo>& tenants) {
  std::vector<TenantId> ids(tenants.size());
  std::ranges::transform(tenants, ids.begin(), &TenantInfo::id);
  const Result<std::vector<TenantSize>> sizes = co_await database.measure_tenants(std::move(ids));
  CIRRUS_CO_RETURN_IF_ERROR(sizes);
  StoredBytes stored_bytes;
  for (const TenantSize& size : *sizes) stored_bytes[size.id] = size.stored_bytes;
  co_return stored_bytes;
}

nlohmann::ordered_json convert_tenant(const TenantInfo& tenant) {
  nlohmann::ordered_json row{{"name", get_printable_name(tenant)},
                             {"id", fmt::format("{:016x}", tenant.id)}};
  for (const QuotaField& field : kQuotaFields) {
    row[fmt::format("{}_quota", field.name)] = tenant.quota.*field.member;
  }
  row["over_storage_quota"] = tenant.is_over_storage_quota;
  row["locked"] = tenant.is_read_only();
  row["expiry_suspended"] = tenant.expiry == ExpiryState::suspended;
  return row;
}

Task<Status> list_tenants(Database& database, const TenantOptions& options) {
  const Result<std::vector<TenantInfo>> tenants = co_await database.list_tenants();
  CIRRUS_CO_RETURN_IF_ERROR(tenants);
  Result<StoredBytes> sizes = StoredBytes();
  if (options.includes_sizes) sizes = co_await fetch_stored_bytes(database, *tenants);
  CIRRUS_CO_RETURN_IF_ERROR(sizes);

  auto rows = nlohmann::ordered_json::array();
  for (const TenantInfo& tenant : *tenants) {
    nlohmann::ordered_json size;
    if (sizes->contains(tenant.id)) size = sizes->at(tenant.id);
    if (options.is_json) {
      rows.push_back(convert_tenant(tenant));
      if (options.includes_sizes) rows.back()["stored_bytes"] = size;
      continue;
    }
    if (options.includes_sizes) fmt::print("{}\t", size.is_null() ? "unknown" : size.dump());
    fmt::print("{}\n", get_printable_name(tenant));
  }
  if (options.is_json) fmt::print("{}\n", rows.dump(2));
  co_return Status();
}

Task<Status> print_tenant_status(Database& database, const TenantOptions& options) {
  // Half of the command's timeout.
  constexpr int64_t kMaxSampleSeconds = 30;
  if (options.sample_seconds > kMaxSampleSeconds) {
    co_return make_error(ErrorCode::invalid_argument, "--duration {}s exceeds the limit of {}s",
                         options.sample_seconds, kMaxSampleSeconds);
  }
  BackupClient client(database);
  const Result<TenantInfo> tenant = co_await client.find_tenant(options.names.front());
  CIRRUS_CO_RETURN_IF_ERROR(tenant);
  const std::vector<TenantInfo> tenants{*tenant};
  const Result<StoredBytes> sizes = co_await fetch_stored_bytes(database, tenants);
  CIRRUS_CO_RETURN_IF_ERROR(sizes);
  const Result<TenantSample> sample =
      co_await client.sample_tenant({tenant->id, options.sample_seconds * 1s});
  CIRRUS_CO_RETURN_IF_ERROR(sample);
  nlohmann::ordered_json row = convert_tenant(*tenant);
  std::optional<uint64_t> stored_bytes;
  row["stored_bytes"] = nullptr;
  if (!sizes->empty()) row["stored_bytes"] = stored_bytes.emplace(sizes->at(tenant->id));
  row["feed_count"] = tenant->feeds.size();
  row.update(convert_tenant_traffic(*tenant, *sample, stored_bytes));
  fmt::print("{}", options.is_json ? row.dump(2) + "\n" : format_field_lines(row));
  co_return Status();
}

Task<Result<TenantQuota>> read_quota(Database& database, std::optional<Bytes> name) {
  if (!name.has_value()) co_return co_await database.get_default_quota();
  BackupClient client(database);
  const Result<TenantInfo> tenant = co_await client.find_tenant(*name);
  CIRRUS_CO_RETURN_IF_ERROR(tenant);
  co_return tenant->quota;
}

// Applies the given options, if any, to the quota of tenant `name` or else to the default quota,
// and prints the result.
Task<Status> edit_quota(Database& database, const TenantOptions& options,
                        std::optional<Bytes> name) {
  const auto apply_options = [&options](TenantQuota& quota) {
    for (size_t index = 0; index < kQuotaFields.size(); ++index) {
      const std::optional<uint64_t>& value = options.quota_values[index];
      if (value.has_value()) quota.*kQuotaFields[index].member = *value;
    }
  };
  const bool has_changes = std::ranges::any_of(options.quota_values,
                                               [](const auto& value) { return value.has_value(); });
  const Result<TenantQuota> quota = co_await (
      has_changes ? database.update_quota(name, apply_options) : read_quota(database, name));
  CIRRUS_CO_RETURN_IF_ERROR(quota);
  for (const QuotaField& field : kQuotaFields) {
    fmt::print("{} {}\n", field.name, (*quota).*field.member);
  }
  co_return Status();
}

Task<Status> update_quota(Database& database, const TenantOptions& options) {
  return edit_quota(database, options, options.names.front());
}

Task<Status> update_default_quota(Database& database, const TenantOptions& options) {
  return edit_quota(database, options, std::nullopt);
}

void add_quota_options(CLI::App& command, TenantOptions& options) {
  for (size_t index = 0; index < kQuotaFields.size(); ++index) {
    const QuotaField& field = kQuotaFields[index];
    CLI::Option* option =
        command.add_option(field.option, options.quota_values[index], field.description);
    if (field.is_size) option->transform(CLI::AsSizeValue(true).description(""))->type_name("SIZE");
  }
}

}  // namespace

void add_tenant_command(CommandSet& commands) {
  CommandSet group = commands.add_group("tenant", "Manage tenants and their quotas");
  const auto options = std::make_shared<TenantOptions>();
  const auto add = [&](const char* name, const char* description, TenantAction action) -> auto& {
    CLI::App& command = group.add(name, description, [options, action] {
      return run_with_cluster(options->connection, [&](ClusterSession& session) {
        return run_with_database(session, [&](Database& database) {
          return run_with_command_timeout(action(database, *options));
        });
      });
    });
    add_connection_options(command, options->connection);
    return command;
  };

  add("create", "Create tenants, all or none", create_tenants)
      .add_option("names", options->names, "Tenant names")
      ->transform(make_name_transform())
      ->required();
  CLI::App& deletion = add("delete", "Delete empty tenants, all or none", delete_tenants);
  deletion.add_option("names", options->names, "Tenant names")
      ->transform(make_name_transform())
      ->required();
  deletion.add_flag("--force", options->is_forced, "Also delete their keys");
  const auto add_with_name = [&](const char* name, const char* description,
                                 TenantAction action) -> auto& {
    CLI::App& command = add(name, description, action);
    command.add_option("name", options->names, "Tenant name")
        ->transform(make_name_transform())
        ->required()
        ->expected(1);
    return command;
  };
  add_with_name("lock", "Make a tenant refuse commits", set_lock<true>);
  add_with_name("unlock", "Permit commits again", set_lock<false>);
  add_with_name("resume-expiry", "Let the keys of a restored or cloned tenant expire",
                resume_expiry);
  CLI::App& status =
      add_with_name("status", "Show a tenant's latency, conflicts, throttling and quota use",
                    print_tenant_status);
  status.add_flag("--json", options->is_json, "Print JSON");
  add_duration_option(status, "--duration", options->sample_seconds,
                      "How long to measure, up to 30s; default: 2s");
  add_tenant_copy_commands(group);
  CLI::App& list = add("list", "List the tenants", list_tenants);
  list.add_flag("--json", options->is_json, "Print ids and quotas as JSON");
  list.add_flag("--sizes", options->includes_sizes, "Also print each tenant's stored bytes");

  add_quota_options(
      add_with_name("quota", "Show or change a tenant's quotas; 0 is unlimited", update_quota),
      *options);
  add_quota_options(
      add("default-quota", "Show or change the quotas that new tenants get", update_default_quota),
      *options);
}

}  // namespace cirrus::cli
