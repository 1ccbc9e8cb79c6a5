// An application that has used its own OpenSSL and libstdc++ before it loads libfdb_c.so. The
// library must call neither, and the exceptions of both sides must work.

#define FDB_API_VERSION 800
#include <dlfcn.h>
#include <foundationdb/fdb_c.h>
#include <openssl/ssl.h>
#include <sys/resource.h>

#include <atomic>
#include <cassert>
#include <future>
#include <iostream>
#include <thread>

#define FIND_FUNCTION(name) reinterpret_cast<decltype(&name)>(dlsym(library, #name))

namespace {

void* library = nullptr;
std::atomic<int> openssl_call_count = 0;
std::atomic<int> operator_new_count = 0;

void count_openssl_calls() {
  const int is_set = CRYPTO_set_mem_functions(
      [](size_t size, const char*, int) { return ++openssl_call_count, malloc(size); },
      [](void* block, size_t size, const char*, int) {
        return ++openssl_call_count, realloc(block, size);
      },
      [](void* block, const char*, int) { ++openssl_call_count, free(block); });
  assert(is_set == 1);
}

// The library throws and catches an exception if it cannot create its descriptors.
void set_up_network_without_descriptors() {
  constexpr int kIoError = 1510;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit zero_limit{0, limit.rlim_max};
  setrlimit(RLIMIT_NOFILE, &zero_limit);
  assert(FIND_FUNCTION(fdb_setup_network)() == kIoError);
  setrlimit(RLIMIT_NOFILE, &limit);
}

void catch_exception(FDBFuture*, void* completion) {
  try {
    throw 1;
  } catch (int) {
    static_cast<std::promise<void>*>(completion)->set_value();
  }
}

}  // namespace

void* operator new(size_t size) {
  ++operator_new_count;
  return malloc(size);
}

int main() {
  count_openssl_calls();
  SSL_CTX_free(SSL_CTX_new(TLS_method()));
  assert(openssl_call_count.exchange(0) > 0);
  setenv("OPENSSL_CONF", "unusable_openssl.cnf", 1);

  library = dlopen("libfdb_c.so", RTLD_NOW | RTLD_GLOBAL);
  assert(library != nullptr && FIND_FUNCTION(fdb_select_api_version_impl)(800, 800) == 0);
  set_up_network_without_descriptors();
  assert(FIND_FUNCTION(fdb_setup_network)() == 0);
  std::thread network_thread(FIND_FUNCTION(fdb_run_network));
  std::promise<void> completion;
  assert(operator_new_count.exchange(0) > 0);

  FDBDatabase* database = nullptr;
  FDBTransaction* transaction = nullptr;
  assert(FIND_FUNCTION(fdb_create_database)(nullptr, &database) == 0);
  assert(FIND_FUNCTION(fdb_database_create_transaction)(database, &transaction) == 0);
  const auto* key = reinterpret_cast<const uint8_t*>("host");
  FIND_FUNCTION(fdb_transaction_set)(transaction, key, 4, key, 4);
  FDBFuture* commit = FIND_FUNCTION(fdb_transaction_commit)(transaction);
  assert(FIND_FUNCTION(fdb_future_set_callback)(commit, catch_exception, &completion) == 0);
  completion.get_future().wait();
  assert(FIND_FUNCTION(fdb_future_get_error)(commit) == 0);
  assert(FIND_FUNCTION(fdb_stop_network)() == 0);
  network_thread.join();

  assert(openssl_call_count == 0 && operator_new_count == 0);
  assert(SSL_CTX_new(TLS_method()) != nullptr && openssl_call_count > 0);
  std::cout << "all checks passed\n";
}
