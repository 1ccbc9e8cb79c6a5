#include "cli/tenant_copy_commands.h"

#include "cli/database_session.h"
#include "cli/foundationdb_source.h"
#include "cli/name_option.h"
#include "cli/progress_output.h"
#include "cli/shell/tokenizer.h"
#include "cli/store_options.h"
#include "restore/restore.h"
#include "restore/tenant_copy.h"

namespace cirrus::cli {
namespace {

struct TenantCopyOptions {
  ConnectionOptions connection;
  StoreOptions store;
  std::string name;
  std::string new_name;
  std::vector<std::string> import_arguments;
  std::optional<std::string> foundationdb_cluster_file_path;
  std::string library_path;
  std::string escaped_prefix;
  bool should_strip_prefix = false;
};

// Returns a description of what it has done.
using CopyAction = Task<Result<std::string>> (*)(Database&, const TenantCopyOptions&,
                                                 RestoreProgress&);

Task<Result<std::string>> run_clone(Database& database, const TenantCopyOptions& options,
                                    RestoreProgress& progress) {
  const Status status =
      co_await clone_tenant(database, options.name, options.new_name, {}, progress);
  CIRRUS_CO_RETURN_IF_ERROR(status);
  co_return fmt::format("Cloned tenant '{}' as '{}'", escape_bytes(options.name),
                        escape_bytes(options.new_name));
}

Task<Result<std::string>> run_export(Database& database, const TenantCopyOptions& options,
                                     RestoreProgress& progress) {
  const Result<backup::StoreAccess> store = load_store_access(options.store);
  CIRRUS_CO_RETURN_IF_ERROR(store);
  const Status status = co_await export_tenant(database, options.name, *store, progress);
  CIRRUS_CO_RETURN_IF_ERROR(status);
  co_return fmt::format("Exported tenant '{}' to {}", escape_bytes(options.name),
                        options.store.url);
}

Task<Status> import_from_foundationdb(Database& database, const TenantCopyOptions& options,
                                      std::string cluster_file_path, RestoreProgress& progress) {
  const Result<Bytes> prefix = parse_prefix(options.escaped_prefix);
  CIRRUS_CO_RETURN_IF_ERROR(prefix);
  const auto library = bench::ClientLibrary::load(options.library_path, cluster_file_path);
  CIRRUS_CO_RETURN_IF_ERROR(library);
  FoundationDbSource source(*library);
  const ForeignImportRequest request{unescape_name(options.import_arguments.back()), *prefix,
                                     options.should_strip_prefix};
  co_return co_await import_foreign_range(database, source, request, progress);
}

Task<Result<std::string>> run_import(Database& database, const TenantCopyOptions& options,
                                     RestoreProgress& progress) {
  const std::vector<std::string>& arguments = options.import_arguments;
  const std::optional<std::string>& cluster_file_path = options.foundationdb_cluster_file_path;
  if (arguments.size() != (cluster_file_path.has_value() ? 1 : 2)) {
    co_return make_error(ErrorCode::invalid_argument,
                         "pass URL and NAME, or only NAME with --foundationdb");
  }
  const Bytes name = unescape_name(arguments.back());
  Status status;
  if (cluster_file_path.has_value()) {
    status = co_await import_from_foundationdb(database, options, *cluster_file_path, progress);
  } else {
    const auto store = load_store_access({arguments.front(), options.store.key_file_path});
    CIRRUS_CO_RETURN_IF_ERROR(store);
    status = co_await import_tenant(database, *store, name, {}, progress);
  }
  CIRRUS_CO_RETURN_IF_ERROR(status);
  co_return fmt::format("Imported tenant '{}'", escape_bytes(name));
}

Task<Status> run_copy(Database& database, const TenantCopyOptions& options, CopyAction action) {
  RestoreProgress progress;
  const Result<std::string> description =
      co_await run_with_progress(action(database, options, progress),
                                 [&progress] { return describe_written_bytes(progress); });
  CIRRUS_CO_RETURN_IF_ERROR(description);
  fmt::print("{} at version {}; {}.\n", *description, progress.version,
             describe_written_bytes(progress));
  print_restore_notes(progress, database.get_runtime().read_wall_clock());
  co_return Status();
}

}  // namespace

void add_tenant_copy_commands(CommandSet& group) {
  const auto options = std::make_shared<TenantCopyOptions>();
  const auto add = [&](const char* name, const char* description, CopyAction action) -> auto& {
    CLI::App& command = group.add(name, description, [options, action] {
      return run_with_cluster(options->connection, [&](ClusterSession& session) {
        return run_with_database(
            session, [&](Database& database) { return run_copy(database, *options, action); });
      });
    });
    add_connection_options(command, options->connection);
    return command;
  };

  CLI::App& clone = add("clone", "Copy a tenant at one version, while it is written", run_clone);
  clone.add_option("name", options->name, "Tenant name")
      ->transform(make_name_transform())
      ->required();
  clone.add_option("new-name", options->new_name, "The name of the copy")
      ->transform(make_name_transform())
      ->required();

  CLI::App& export_command = add("export", "Write a tenant at one version to a URL", run_export);
  export_command.add_option("name", options->name, "Tenant name")
      ->transform(make_name_transform())
      ->required();
  add_store_options(export_command, options->store);

  CLI::App& import_command =
      add("import", "Create a tenant from an export, or from FoundationDB", run_import);
  import_command
      .add_option("arguments", options->import_arguments,
                  "URL and NAME; with --foundationdb only NAME")
      ->required();
  CLI::Option* foundationdb =
      import_command.add_option("--foundationdb", options->foundationdb_cluster_file_path,
                                "The cluster file of the source, which nobody may write meanwhile");
  CLI::Option* library =
      import_command.add_option("--library", options->library_path, "FoundationDB's libfdb_c.so");
  library->needs(foundationdb);
  foundationdb->needs(library);
  CLI::Option* prefix = import_command
                            .add_option("--prefix", options->escaped_prefix,
                                        "Import only the keys with this prefix; \\xNN is a byte")
                            ->needs(foundationdb);
  import_command
      .add_flag("--strip-prefix", options->should_strip_prefix, "Remove the prefix from the keys")
      ->needs(prefix);
  add_key_file_option(import_command, options->store)->excludes(foundationdb);
}

}  // namespace cirrus::cli
