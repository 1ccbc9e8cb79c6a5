/* Starts a read after fdb_transaction_cancel() has begun, but before it has queued its command, as
 * another thread can. The cluster is unavailable, so only the cancellation can end the read. */

#define _GNU_SOURCE
#define FDB_API_VERSION 730
#include <dlfcn.h>
#include <foundationdb/fdb_c.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

static _Thread_local FDBTransaction* transaction_to_read;
static FDBFuture* read_future;

/* Replaces the C library's function. The delay lets the network thread take the read and sleep. */
int pthread_mutex_lock(pthread_mutex_t* mutex) {
  FDBTransaction* transaction = transaction_to_read;
  transaction_to_read = NULL;
  if (transaction != NULL) {
    read_future = fdb_transaction_get(transaction, (const uint8_t*)"key", 3, 0);
    usleep(300000);
  }
  return ((int (*)(pthread_mutex_t*))dlsym(RTLD_NEXT, "pthread_mutex_lock"))(mutex);
}

static void* run_network(void* unused) {
  if (fdb_run_network() != 0) _exit(2);
  return unused;
}

int main(void) {
  FDBDatabase* database = NULL;
  FDBTransaction* transaction = NULL;
  pthread_t network_thread;
  alarm(60);
  if (fdb_select_api_version(730) || fdb_setup_network() ||
      pthread_create(&network_thread, NULL, run_network, NULL) ||
      fdb_create_database(NULL, &database) ||
      fdb_database_create_transaction(database, &transaction)) {
    return 2;
  }
  usleep(300000); /* The network thread must be idle. */
  transaction_to_read = transaction;
  fdb_transaction_cancel(transaction);
  if (read_future == NULL || fdb_future_block_until_ready(read_future) != 0) return 2;
  printf("%d\n", fdb_future_get_error(read_future));
  return 0;
}
