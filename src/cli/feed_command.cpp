#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "cli/database_session.h"
#include "cli/duration_option.h"
#include "cli/literal_arguments.h"
#include "cli/name_option.h"
#include "cli/shell/tokenizer.h"
#include "restore/backup_client.h"

namespace cirrus::cli {
namespace {

struct FeedOptions {
  ConnectionOptions connection;
  std::optional<std::string> tenant_name;
  std::string feed_name;
  std::string escaped_prefix;
  int64_t retention_seconds = 24h / 1s;
  bool is_json = false;
};

using FeedAction = Task<Status> (*)(Database&, const FeedOptions&);

Task<Status> create_feed(Database& database, const FeedOptions& options) {
  const Result<Bytes> prefix = parse_prefix(options.escaped_prefix);
  CIRRUS_CO_RETURN_IF_ERROR(prefix);
  const Result<Version> version = co_await database.create_feed(
      *options.tenant_name, {options.feed_name, *prefix, options.retention_seconds * 1s});
  CIRRUS_CO_RETURN_IF_ERROR(version);
  fmt::print("Feed '{}' has a retention of {}, and records the commits after version {}\n",
             escape_bytes(options.feed_name), describe_duration(options.retention_seconds),
             *version);
  co_return Status();
}

Task<Status> delete_feed(Database& database, const FeedOptions& options) {
  const Result<Version> version =
      co_await database.delete_feed(*options.tenant_name, options.feed_name);
  co_return version.to_status();
}

Task<Result<std::vector<TenantInfo>>> find_tenants(Database& database, const FeedOptions& options) {
  if (!options.tenant_name.has_value()) co_return co_await database.list_tenants();
  BackupClient client(database);
  const Result<TenantInfo> tenant = co_await client.find_tenant(*options.tenant_name);
  CIRRUS_CO_RETURN_IF_ERROR(tenant);
  co_return std::vector{*tenant};
}

Task<Status> list_feeds(Database& database, const FeedOptions& options) {
  const Result<std::vector<TenantInfo>> tenants = co_await find_tenants(database, options);
  CIRRUS_CO_RETURN_IF_ERROR(tenants);
  auto rows = nlohmann::ordered_json::array();
  for (const TenantInfo& tenant : *tenants) {
    const std::string tenant_name = escape_bytes(tenant.name, kMaxTenantNameBytes);
    for (const FeedInfo& feed : tenant.feeds) {
      if (!options.is_json) {
        fmt::print("{}\t{}\t{}\t{}s\t{}\n", tenant_name, escape_bytes(feed.name),
                   quote_bytes(feed.prefix), feed.retention / 1s, feed.start_version);
        continue;
      }
      rows.push_back({{"tenant", tenant_name},
                      {"name", escape_bytes(feed.name)},
                      {"prefix", escape_bytes(feed.prefix, feed.prefix.size())},
                      {"retention_seconds", feed.retention / 1s},
                      {"start_version", feed.start_version}});
    }
  }
  if (options.is_json) fmt::print("{}\n", rows.dump(2));
  co_return Status();
}

}  // namespace

void add_feed_command(CommandSet& commands) {
  CommandSet group = commands.add_group("feed", "Manage change feeds");
  const auto options = std::make_shared<FeedOptions>();
  const auto add = [&](const char* name, const char* description, FeedAction action) -> auto& {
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
  const auto add_names = [&](CLI::App& command) -> auto& {
    command.add_option("tenant", options->tenant_name, "Tenant name")
        ->transform(make_name_transform())
        ->required();
    command.add_option("feed", options->feed_name, "Feed name")
        ->transform(make_name_transform())
        ->required();
    return command;
  };

  CLI::App& creation = add_names(add("create", "Record the changes of a prefix", create_feed));
  creation
      .add_option("--prefix", options->escaped_prefix,
                  "Record the keys with this prefix; \\xNN is a byte, and '' means all keys")
      ->type_name(kOptionalTextTypeName)
      ->required();
  add_duration_option(creation, "--retention", options->retention_seconds,
                      "How long changes are kept, such as 30m or 7d; default: 24h");
  add_names(add("delete", "Delete a feed and its changes", delete_feed));
  CLI::App& list = add(
      "list", "Print each feed's tenant, name, prefix, retention and start version", list_feeds);
  list.add_option("tenant", options->tenant_name, "Only the feeds of this tenant")
      ->transform(make_name_transform());
  list.add_flag("--json", options->is_json, "Print JSON");
}

}  // namespace cirrus::cli
