/* A native library that shares the network of the Python binding. */

#define FDB_API_VERSION 730
#include <assert.h>
#include <foundationdb/fdb_c.h>
#include <semaphore.h>
#include <stdlib.h>
#include <unistd.h>

static sem_t completion;

static void signal_completion(FDBFuture* future, void* unused) { sem_post(&completion); }

static void wait_for_completion(void) {
  alarm(60);
  sem_wait(&completion);
}

/* Blocks the exit, after the interpreter's finalization, until the callbacks of `future` have run. */
void wait_for_callback_at_exit(FDBFuture* future) {
  assert(sem_init(&completion, 0, 0) == 0 && atexit(wait_for_completion) == 0);
  assert(fdb_future_set_callback(future, signal_completion, NULL) == 0);
}
