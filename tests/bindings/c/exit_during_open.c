// Usage: exit_during_open DELAY_MICROSECONDS
//
// Loads libfdb_c.so after using OpenSSL, opens a database on another thread, and returns from main
// after the delay. Prints the error code of another open, which follows OpenSSL's exit handler.

#define FDB_API_VERSION 730
#include <dlfcn.h>
#include <foundationdb/fdb_c.h>
#include <openssl/ssl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#define FIND_FUNCTION(name) ((__typeof__(name)*)dlsym(library, #name))

static void* library;

static void* run_network(void* argument) {
  FIND_FUNCTION(fdb_run_network)();
  return argument;
}

static void* open_database(void* argument) {
  FDBDatabase* database;
  FIND_FUNCTION(fdb_create_database)(NULL, &database);
  pause();
  return argument;
}

static void print_open_error(void) {
  FDBDatabase* database;
  printf("%d\n", FIND_FUNCTION(fdb_create_database)(NULL, &database));
}

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  atexit(print_open_error);
  OPENSSL_init_ssl(0, NULL);
  library = dlopen("libfdb_c.so", RTLD_NOW);
  if (library == NULL || FIND_FUNCTION(fdb_select_api_version_impl)(730, 730) != 0 ||
      FIND_FUNCTION(fdb_setup_network)() != 0) {
    _exit(2);
  }
  pthread_t thread;
  pthread_create(&thread, NULL, run_network, NULL);
  pthread_create(&thread, NULL, open_database, NULL);
  usleep(atoi(arguments[1]));
  return 0;
}
