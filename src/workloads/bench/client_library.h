#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <thread>

#include "base/error.h"

namespace cirrus::bench {

// A libfdb_c.so with its network thread and one open database. The C API can start only once in a
// process, so the library stays loaded until the process exits.
struct ClientLibrary {
  // The C API's handles are opaque, and its keys are (pointer, length) pairs.
  using Handle = void*;
  using Key = const char*;

#pragma pack(push, 4)
  struct KeyValue {
    const char* key;
    int key_length;
    const char* value;
    int value_length;
  };
#pragma pack(pop)

  static Result<ClientLibrary> load(const std::string& path, const std::string& cluster_file_path);

  // Converts an error number of the C API; 0 is success.
  Status make_status(int number) const;

  // Also stops and joins the network thread, because FoundationDB leaves an exit undefined while it
  // runs. No copy of the library may be used afterwards.
  void close_database() const;

  Handle database = nullptr;
  std::shared_ptr<std::thread> network_thread;

  // Each has the name of its C function, without "fdb_".
  const char* (*get_error)(int);
  int (*select_api_version_impl)(int, int);
  int (*setup_network)();
  int (*run_network)();
  int (*stop_network)();
  int (*create_database)(const char*, Handle*);
  void (*database_destroy)(Handle);
  int (*database_open_tenant)(Handle, Key, int, Handle*);
  int (*database_create_transaction)(Handle, Handle*);
  int (*tenant_create_transaction)(Handle, Handle*);
  void (*transaction_destroy)(Handle);
  int (*transaction_set_option)(Handle, int, const char*, int);
  Handle (*transaction_get_read_version)(Handle);
  void (*transaction_set_read_version)(Handle, int64_t);
  int (*transaction_get_committed_version)(Handle, int64_t*);
  Handle (*transaction_get)(Handle, Key, int, int);
  Handle (*transaction_get_range)(Handle, Key, int, int, int, Key, int, int, int, int, int, int,
                                  int, int, int);
  void (*transaction_set)(Handle, Key, int, Key, int);
  void (*transaction_atomic_op)(Handle, Key, int, Key, int, int);
  void (*transaction_clear)(Handle, Key, int);
  void (*transaction_clear_range)(Handle, Key, int, Key, int);
  int (*transaction_add_conflict_range)(Handle, Key, int, Key, int, int);
  Handle (*transaction_commit)(Handle);
  Handle (*transaction_on_error)(Handle, int);
  void (*future_destroy)(Handle);
  int (*future_is_ready)(Handle);
  int (*future_set_callback)(Handle, void (*)(Handle, void*), void*);
  int (*future_get_error)(Handle);
  int (*future_get_int64)(Handle, int64_t*);
  int (*future_get_value)(Handle, int*, const char**, int*);
  int (*future_get_keyvalue_array)(Handle, const KeyValue**, int*, int*);
};

}  // namespace cirrus::bench
