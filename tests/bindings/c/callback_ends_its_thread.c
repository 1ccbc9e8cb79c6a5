// A callback calls pthread_exit(), as CPython does during its finalization. The process's unwinder
// then runs the destructors of the library's frames.

#include <assert.h>
#include <foundationdb/fdb_c.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>

static pthread_key_t exit_key;
static sem_t thread_exit;

static void signal_exit(void* semaphore) { sem_post(semaphore); }

static void end_thread(FDBFuture* future, void* unused) {
  pthread_setspecific(exit_key, &thread_exit);
  pthread_exit(NULL);
}

int main(void) {
  sem_init(&thread_exit, 0, 0);
  pthread_key_create(&exit_key, signal_exit);
  FDBDatabase* database;
  FDBTransaction* transaction;
  assert(fdb_select_api_version(FDB_API_VERSION) == 0 && fdb_setup_network() == 0);
  assert(fdb_create_database(NULL, &database) == 0);
  assert(fdb_database_create_transaction(database, &transaction) == 0);
  FDBFuture* version = fdb_transaction_get_read_version(transaction);
  assert(fdb_future_set_callback(version, end_thread, NULL) == 0);
  assert(fdb_stop_network() == 0 && fdb_run_network() == 0);
  sem_wait(&thread_exit);
  puts("all checks passed");
}
