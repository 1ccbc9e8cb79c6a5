#include "workloads/bench/client_library.h"

#include <dlfcn.h>

namespace cirrus::bench {
namespace {

constexpr int kApiVersion = 730;

// Returns the name of a missing symbol, or null.
const char* resolve_symbols(void* handle, ClientLibrary& library) {
  const char* missing_name = nullptr;
  const auto resolve_symbol = [&]<typename Function>(const char* name, Function*& function) {
    function = reinterpret_cast<Function*>(dlsym(handle, name));
    if (function == nullptr) missing_name = name;
  };
  resolve_symbol("fdb_get_error", library.get_error);
  resolve_symbol("fdb_select_api_version_impl", library.select_api_version_impl);
  resolve_symbol("fdb_setup_network", library.setup_network);
  resolve_symbol("fdb_run_network", library.run_network);
  resolve_symbol("fdb_stop_network", library.stop_network);
  resolve_symbol("fdb_create_database", library.create_database);
  resolve_symbol("fdb_database_destroy", library.database_destroy);
  resolve_symbol("fdb_database_open_tenant", library.database_open_tenant);
  resolve_symbol("fdb_database_create_transaction", library.database_create_transaction);
  resolve_symbol("fdb_tenant_create_transaction", library.tenant_create_transaction);
  resolve_symbol("fdb_transaction_destroy", library.transaction_destroy);
  resolve_symbol("fdb_transaction_set_option", library.transaction_set_option);
  resolve_symbol("fdb_transaction_get_read_version", library.transaction_get_read_version);
  resolve_symbol("fdb_transaction_set_read_version", library.transaction_set_read_version);
  resolve_symbol("fdb_transaction_get_committed_version",
                 library.transaction_get_committed_version);
  resolve_symbol("fdb_transaction_get", library.transaction_get);
  resolve_symbol("fdb_transaction_get_range", library.transaction_get_range);
  resolve_symbol("fdb_transaction_set", library.transaction_set);
  resolve_symbol("fdb_transaction_atomic_op", library.transaction_atomic_op);
  resolve_symbol("fdb_transaction_clear", library.transaction_clear);
  resolve_symbol("fdb_transaction_clear_range", library.transaction_clear_range);
  resolve_symbol("fdb_transaction_add_conflict_range", library.transaction_add_conflict_range);
  resolve_symbol("fdb_transaction_commit", library.transaction_commit);
  resolve_symbol("fdb_transaction_on_error", library.transaction_on_error);
  resolve_symbol("fdb_future_destroy", library.future_destroy);
  resolve_symbol("fdb_future_is_ready", library.future_is_ready);
  resolve_symbol("fdb_future_set_callback", library.future_set_callback);
  resolve_symbol("fdb_future_get_error", library.future_get_error);
  resolve_symbol("fdb_future_get_int64", library.future_get_int64);
  resolve_symbol("fdb_future_get_value", library.future_get_value);
  resolve_symbol("fdb_future_get_keyvalue_array", library.future_get_keyvalue_array);
  return missing_name;
}

void release_thread(std::thread* thread) {
  if (thread->joinable()) thread->detach();
  delete thread;
}

}  // namespace

Result<ClientLibrary> ClientLibrary::load(const std::string& path,
                                          const std::string& cluster_file_path) {
  void* handle = dlopen(path.c_str(), RTLD_NOW | RTLD_LOCAL);
  if (handle == nullptr) {
    return make_error(ErrorCode::invalid_argument, "cannot load the library: {}", dlerror());
  }
  ClientLibrary library{};
  if (const char* name = resolve_symbols(handle, library)) {
    return make_error(ErrorCode::invalid_argument, "{} lacks the symbol {}", path, name);
  }
  int number = library.select_api_version_impl(kApiVersion, kApiVersion);
  if (number == 0) number = library.setup_network();
  if (number == 0) {
    library.network_thread.reset(new std::thread(library.run_network), release_thread);
    number = library.create_database(cluster_file_path.c_str(), &library.database);
  }
  if (number == 0) return library;
  library.close_database();
  return make_error(ErrorCode::invalid_argument, "{} cannot open {}: {}", path, cluster_file_path,
                    library.get_error(number));
}

void ClientLibrary::close_database() const {
  if (database != nullptr) database_destroy(database);
  if (network_thread != nullptr && stop_network() == 0) network_thread->join();
}

Status ClientLibrary::make_status(int number) const {
  if (number == 0) return {};
  return Error{static_cast<ErrorCode>(number), get_error(number)};
}

}  // namespace cirrus::bench
