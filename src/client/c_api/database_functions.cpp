// The database and tenant functions of the C ABI.

#include <unistd.h>

#include <filesystem>
#include <nlohmann/json.hpp>

#include "client/c_api/database_handle.h"
#include "client/c_api/option_values.h"
#include "protocol/cluster_file_updater.h"

using namespace cirrus;
using namespace cirrus::c_api;

// The cluster object of API versions below 610.
struct FDB_cluster {  // NOLINT(readability-identifier-naming)
  std::string cluster_file_path;
};

namespace {

Result<std::string> find_cluster_file(const char* path) {
  if (path == nullptr || *path == '\0') path = std::getenv("FDB_CLUSTER_FILE");
  if (path != nullptr && *path != '\0') {
    if (access(path, F_OK) == 0) return path;
    return Error{ErrorCode::no_cluster_file_found, {}};
  }
  for (const char* default_path :
       {"cirruskv.cluster", "fdb.cluster", "/etc/cirruskv/cirruskv.cluster"}) {
    if (access(default_path, F_OK) == 0) return default_path;
  }
  return Error{ErrorCode::no_cluster_file_found, {}};
}

void open_handle(DatabaseHandle* handle, ClusterFile cluster_file, std::string path,
                 DatabaseOptions options) {
  handle->cluster_file_path = std::move(path);
  handle->cluster_file = std::move(cluster_file);
  // The application may change its working directory later.
  std::error_code error;
  const std::string absolute_path = std::filesystem::absolute(handle->cluster_file_path, error);
  if (options.transport.tls != nullptr && !handle->cluster_file_path.empty()) {
    options.transport.tls->get_revocation_file().load_ids(absolute_path);
  }
  if (!handle->cluster_file_path.empty()) {
    const auto updater = std::make_shared<ClusterFileUpdater>(absolute_path, handle->cluster_file);
    options.on_cluster_file_change =
        [updater, &runtime = handle->get_thread().get_runtime()](const ClusterFile& changed) {
          updater->write_content_if_permitted(changed);
          const Status status = updater->store_incarnation_privately();
          if (status.is_ok()) return;
          // The library never destroys its runtimes.
          runtime.post([&runtime, message = status.get_error().message] {
            runtime.log(Severity::warning, "incarnation_not_stored", "{}", message);
          });
        };
    options.reload_cluster_file = [absolute_path] { return read_cluster_file(absolute_path); };
  }
  auto* posted_options = new DatabaseOptions(std::move(options));
  handle->get_thread().post(Urgency::immediate, [handle, posted_options](BytesView, BytesView) {
    const std::unique_ptr<DatabaseOptions> owned_options(posted_options);
    rpc::TransportOptions& transport = owned_options->transport;
    transport.handshake_gate = get_network_thread().get_handshake_gate();
    transport.handshake_rank = transport.handshake_gate->allocate_rank();
    handle->database.emplace(get_network_thread().get_runtime(), handle->cluster_file,
                             std::move(*owned_options));
  });
}

fdb_error_t open_database(Result<ClusterFile> cluster_file, std::string path,
                          FDBDatabase** result) {
  Result<DatabaseOptions> options = make_database_options(cluster_file.to_status());
  if (!options.is_ok()) return to_number(options.get_error().code);

  options->seen_versions = std::make_shared<client::SeenVersions>();
  *result = new FDBDatabase;
  for (DatabaseHandle* handle : (*result)->get_handles()) {
    open_handle(handle, *cluster_file, path, *options);
  }
  return 0;
}

Task<Bytes> describe_client(DatabaseHandle& handle) {
  const Status status = handle.database->check_health();
  nlohmann::json description{{"Healthy", status.is_ok()},
                             {"ConnectionRecord", handle.database->get_cluster_file().to_string()}};
  if (!status.is_ok()) description["Error"] = status.get_error().to_string();
  co_return description.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

Task<Result<uint64_t>> find_tenant_number(TenantHandle& handle) {
  const Result<TenantId> id =
      co_await handle.database->database->find_tenant_id(handle.tenant->get_name());
  CIRRUS_CO_RETURN_IF_ERROR(id);
  // Reversing the bits is its own inverse.
  co_return make_tenant_id(*id);
}

// At the exit, the Python binding uses handles that it has destroyed. So a handle that outlives the
// network stays valid, like its transactions and its state on the network threads.
void destroy_handle(auto* handle) {
  if (handle != nullptr && has_network_ended()) return retain_handle(handle);
  delete handle;
}

}  // namespace

fdb_error_t fdb_create_database(const char* cluster_file_path, FDBDatabase** database) {
  const Result<std::string> path = find_cluster_file(cluster_file_path);
  if (!path.is_ok()) return open_database(path.get_error(), {}, database);
  return open_database(read_cluster_file(*path), *path, database);
}

fdb_error_t fdb_create_database_from_connection_string(const char* connection_string,
                                                       FDBDatabase** database) {
  return open_database(parse_cluster_file(connection_string == nullptr ? "" : connection_string),
                       {}, database);
}

void fdb_database_destroy(FDBDatabase* database) { destroy_handle(database); }

fdb_error_t fdb_database_set_option(FDBDatabase* database, FDBDatabaseOption option,
                                    const uint8_t* value, int value_length) {
  DatabaseOptions trial_options;
  const Status status = apply_database_option(option, to_view(value, value_length), trial_options);
  if (!status.is_ok()) return to_number(status);
  for (DatabaseHandle* handle : database->get_handles()) {
    handle->get_thread().post(
        Urgency::deferred,
        [handle, option](BytesView copy, BytesView) {
          handle->reports_conflicting_keys |=
              option == FDB_DB_OPTION_TRANSACTION_REPORT_CONFLICTING_KEYS;
          int& disable_count = handle->snapshot_read_your_writes_disable_count;
          if (option == FDB_DB_OPTION_SNAPSHOT_RYW_DISABLE) ++disable_count;
          if (option == FDB_DB_OPTION_SNAPSHOT_RYW_ENABLE) --disable_count;
          static_cast<void>(apply_database_option(option, copy, handle->database->get_options()));
        },
        to_view(value, value_length));
  }
  return 0;
}

fdb_error_t fdb_database_open_tenant(FDBDatabase* database, const uint8_t* name, int name_length,
                                     FDBTenant** tenant) {
  if (has_network_ended()) {
    // Every operation fails and destroy_handle() frees nothing, so all names share one handle.
    static FDBTenant& closed_tenant = *new FDBTenant;
    *tenant = &closed_tenant;
    return 0;
  }
  *tenant = new FDBTenant;
  for (size_t index = 0; DatabaseHandle * parent : database->get_handles()) {
    TenantHandle* handle = (*tenant)->get_handles()[index++];
    handle->get_thread().post(
        Urgency::deferred,
        [parent, handle](BytesView copy, BytesView) {
          handle->database = parent;
          handle->tenant = parent->database->open_tenant(copy);
        },
        to_view(name, name_length));
  }
  return 0;
}

double fdb_database_get_main_thread_busyness(FDBDatabase* /*database*/) {
  return get_network_thread().measure_busyness();
}

FDBFuture* fdb_database_get_client_status(FDBDatabase* database) {
  DatabaseHandle* handle = database->get_local_handle();
  return handle->start_operation(
      [handle](BytesView, BytesView) { return describe_client(*handle); });
}

FDBFuture* fdb_tenant_get_id(FDBTenant* tenant) {
  TenantHandle* handle = tenant->get_local_handle();
  return handle->start_operation(
      [handle](BytesView, BytesView) { return find_tenant_number(*handle); });
}

void fdb_tenant_destroy(FDBTenant* tenant) { destroy_handle(tenant); }

// The futures of the cluster functions hold the path, and their getters create the objects.

FDBFuture* fdb_create_cluster(const char* cluster_file_path) {
  return FDBFuture::make_ready(find_cluster_file(cluster_file_path));
}

fdb_error_t fdb_future_get_cluster(FDBFuture* future, FDBCluster** cluster) {
  return future->read_value<Bytes>([&](const Bytes& path) { *cluster = new FDBCluster{path}; });
}

void fdb_cluster_destroy(FDBCluster* cluster) { delete cluster; }

fdb_error_t fdb_cluster_set_option(FDBCluster* /*cluster*/, int /*option*/,
                                   const uint8_t* /*value*/, int /*value_length*/) {
  return to_number(ErrorCode::invalid_option);
}

FDBFuture* fdb_cluster_create_database(FDBCluster* cluster, const uint8_t* name, int name_length) {
  if (to_view(name, name_length) == "DB") return FDBFuture::make_ready(cluster->cluster_file_path);
  return FDBFuture::make_ready(Error{ErrorCode::invalid_database_name, {}});
}

fdb_error_t fdb_future_get_database(FDBFuture* future, FDBDatabase** database) {
  std::string path;
  const fdb_error_t error = future->read_value<Bytes>([&](const Bytes& stored) { path = stored; });
  return error != 0 ? error : fdb_create_database(path.c_str(), database);
}
