// Usage: exit_during_handshake DELAY_MICROSECONDS
//
// Loads libfdb_c.so after using OpenSSL, opens databases, and returns from main after the delay.

#define FDB_API_VERSION 730
#include <dlfcn.h>
#include <foundationdb/fdb_c.h>
#include <openssl/ssl.h>
#include <pthread.h>
#include <stdlib.h>
#include <unistd.h>

#define FIND_FUNCTION(name) ((__typeof__(name)*)dlsym(library, #name))

enum { kDatabaseCount = 4 };

static void* library;

static void* run_network(void* argument) {
  FIND_FUNCTION(fdb_run_network)();
  return argument;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  OPENSSL_init_ssl(0, NULL);
  library = dlopen("libfdb_c.so", RTLD_NOW);
  if (library == NULL || FIND_FUNCTION(fdb_select_api_version_impl)(730, 730) != 0 ||
      FIND_FUNCTION(fdb_setup_network)() != 0) {
    return 2;
  }
  pthread_t thread;
  pthread_create(&thread, NULL, run_network, NULL);
  for (int index = 0; index < kDatabaseCount; ++index) {
    FDBDatabase* database;
    if (FIND_FUNCTION(fdb_create_database)(NULL, &database) != 0) return 2;
  }
  usleep(atoi(arguments[1]));
  return 0;
}
