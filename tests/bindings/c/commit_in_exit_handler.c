// Loads libfdb_c.so with dlopen(), and commits in an exit handler that was registered before that.

#define FDB_API_VERSION 730
#include <dlfcn.h>
#include <foundationdb/fdb_c.h>
#include <openssl/rand.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

#define LOAD_FUNCTION(name) ((__typeof__(name)*)dlsym(library, #name))

static void* library;
static FDBDatabase* database;
static pthread_t network_thread;
static FDBFuture* watch;
static sem_t watch_completion;

static void* run_network(void* unused) { return (void*)(long)LOAD_FUNCTION(fdb_run_network)(); }

static void commit_key(const char key[4]) {
  FDBTransaction* transaction;
  if (LOAD_FUNCTION(fdb_database_create_transaction)(database, &transaction) != 0) abort();
  LOAD_FUNCTION(fdb_transaction_set)(transaction, (const uint8_t*)key, 4, (const uint8_t*)"", 0);
  FDBFuture* future = LOAD_FUNCTION(fdb_transaction_commit)(transaction);
  if (LOAD_FUNCTION(fdb_future_block_until_ready)(future) != 0) abort();
  printf("commit of key %s: error %d;\n", key, LOAD_FUNCTION(fdb_future_get_error)(future));
  fflush(stdout);
}

static void signal_completion(FDBFuture* future, void* unused) { sem_post(&watch_completion); }

static void start_watch(void) {
  FDBTransaction* transaction;
  if (LOAD_FUNCTION(fdb_database_create_transaction)(database, &transaction) != 0) abort();
  watch = LOAD_FUNCTION(fdb_transaction_watch)(transaction, (const uint8_t*)"key", 3);
  sem_init(&watch_completion, 0, 0);
  if (LOAD_FUNCTION(fdb_future_set_callback)(watch, signal_completion, NULL) != 0) abort();
}

static void check_child_runs_no_callback(void) {
  const pid_t child_id = fork();
  if (child_id == 0) {
    LOAD_FUNCTION(fdb_future_cancel)(watch);
    _exit(sem_trywait(&watch_completion) == 0);
  }
  int child_status = 0;
  if (waitpid(child_id, &child_status, 0) != child_id || child_status != 0) abort();
}

static void close_database(void) {
  check_child_runs_no_callback();
  LOAD_FUNCTION(fdb_future_cancel)(watch);
  sem_wait(&watch_completion);
  commit_key("exit");
  if (LOAD_FUNCTION(fdb_stop_network)() != 0) abort();
  pthread_join(network_thread, NULL);
}

int main(void) {
  unsigned char random_bytes[16];
  RAND_bytes(random_bytes, sizeof random_bytes);
  atexit(close_database);
  library = dlopen("libfdb_c.so", RTLD_NOW);
  const int64_t timeout_ms = 30000;
  if (library == NULL || LOAD_FUNCTION(fdb_select_api_version_impl)(730, 730) != 0 ||
      LOAD_FUNCTION(fdb_setup_network)() != 0 ||
      pthread_create(&network_thread, NULL, run_network, NULL) != 0 ||
      LOAD_FUNCTION(fdb_create_database)(NULL, &database) != 0 ||
      LOAD_FUNCTION(fdb_database_set_option)(database, FDB_DB_OPTION_TRANSACTION_TIMEOUT,
                                             (const uint8_t*)&timeout_ms, sizeof timeout_ms) != 0) {
    abort();
  }
  start_watch();
  commit_key("main");
  return 0;
}
