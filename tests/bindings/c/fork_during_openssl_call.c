/* Forks continuously while the library connects, reads, disconnects and stops. OpenSSL's allocator
   is slow and counts its running calls, so a child can tell that the fork has interrupted one. */

#define FDB_API_VERSION 730
#include <assert.h>
#include <dlfcn.h>
#include <foundationdb/fdb_c.h>
#include <openssl/ssl.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

#define FIND_FUNCTION(name) ((__typeof__(&name))dlsym(library, #name))

static void* library;
static atomic_int call_count;
static atomic_int running_call_count;
static atomic_bool is_client_running;
static int has_opening_thread;
static _Thread_local int is_thread_ending;
static pthread_barrier_t exit_barrier;

static void delay_call(void) {
  assert(!is_thread_ending);
  ++running_call_count;
  if (is_client_running && ++call_count % 31 == 0) usleep(20);
  --running_call_count;
}

static void* allocate_memory(size_t size, const char* file, int line) {
  delay_call();
  return malloc(size);
}

static void* reallocate_memory(void* memory, size_t size, const char* file, int line) {
  delay_call();
  return realloc(memory, size);
}

static void free_memory(void* memory, const char* file, int line) {
  delay_call();
  free(memory);
}

static void* run_network(void* unused) {
  assert(FIND_FUNCTION(fdb_run_network)() == 0);
  return NULL;
}

static void fetch_read_version(FDBDatabase* database) {
  FDBTransaction* transaction;
  assert(FIND_FUNCTION(fdb_database_create_transaction)(database, &transaction) == 0);
  FDBFuture* future = FIND_FUNCTION(fdb_transaction_get_read_version)(transaction);
  assert(FIND_FUNCTION(fdb_future_block_until_ready)(future) == 0);
  assert(FIND_FUNCTION(fdb_future_get_error)(future) == 0);
  FIND_FUNCTION(fdb_future_destroy)(future);
  FIND_FUNCTION(fdb_transaction_destroy)(transaction);
}

/* OpenSSL frees a thread's remaining state at its end, outside any call of the library. */
static void* open_database(void* database) {
  assert(FIND_FUNCTION(fdb_create_database)(NULL, database) == 0);
  is_thread_ending = 1;
  return NULL;
}

static void* run_client(void* unused) {
  pthread_t network_thread;
  assert(pthread_create(&network_thread, NULL, run_network, NULL) == 0);
  FDBDatabase* database;
  if (has_opening_thread) {
    pthread_t opening_thread;
    assert(pthread_create(&opening_thread, NULL, open_database, &database) == 0);
    pthread_join(opening_thread, NULL);
  } else {
    assert(FIND_FUNCTION(fdb_create_database)(NULL, &database) == 0);
  }
  for (int index = 0; index < 100; ++index) fetch_read_version(database);
  FIND_FUNCTION(fdb_database_destroy)(database);
  assert(FIND_FUNCTION(fdb_stop_network)() == 0);
  pthread_join(network_thread, NULL);
  is_client_running = 0;
  /* OpenSSL frees memory at the end of this thread, outside any call of the library. */
  pthread_barrier_wait(&exit_barrier);
  return NULL;
}

int main(int argument_count, char** arguments) {
  has_opening_thread = argument_count > 1;
  assert(CRYPTO_set_mem_functions(allocate_memory, reallocate_memory, free_memory) == 1);
  SSL_CTX_free(SSL_CTX_new(TLS_method()));
  library = dlopen("libfdb_c.so", RTLD_NOW);
  assert(library != NULL && FIND_FUNCTION(fdb_select_api_version_impl)(730, 730) == 0);
  assert(FIND_FUNCTION(fdb_setup_network)() == 0);

  assert(pthread_barrier_init(&exit_barrier, NULL, 2) == 0);
  is_client_running = 1;
  pthread_t client_thread;
  assert(pthread_create(&client_thread, NULL, run_client, NULL) == 0);
  while (is_client_running) {
    if (fork() == 0) _exit(running_call_count);
    int status;
    assert(wait(&status) > 0 && status == 0);
  }
  pthread_barrier_wait(&exit_barrier);
  return pthread_join(client_thread, NULL);
}
