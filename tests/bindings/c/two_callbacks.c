/* A callback may destroy its future, so fdb_future_set_callback() must not write to the future once
 * that callback can run. This program single-steps the call on x86-64, and completes the future
 * after each of its instructions in turn. */

#define _GNU_SOURCE
#define FDB_API_VERSION 730
#include <assert.h>
#include <dlfcn.h>
#include <foundationdb/fdb_c.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>
#include <x86intrin.h>

enum { kTrapFlag = 0x100, kCheckedBytes = 64 };

static FDBTransaction* transaction;
static FDBFuture* future;
static char saved_bytes[kCheckedBytes];
static atomic_int remaining_step_count, callback_count, is_future_zeroed;

static void count_callback(FDBFuture* completed, void* unused) { ++callback_count; }

/* The cluster is unavailable, so the read stays pending. */
static FDBFuture* start_read(void) {
  return fdb_transaction_get(transaction, (const uint8_t*)"key", 3, 0);
}

static void cancel_and_wait_for_callbacks(void) {
  fdb_future_cancel(future);
  FDBFuture* later_future = start_read();
  fdb_future_cancel(later_future);
  assert(fdb_future_block_until_ready(later_future) == 0);
}

static void handle_step(int signal_number, siginfo_t* step, void* context) {
  Dl_info object;
  if (!dladdr(step->si_addr, &object) || strstr(object.dli_fname, "libfdb_c") == NULL) return;
  if (--remaining_step_count != 0) return;
  cancel_and_wait_for_callbacks();
  if (callback_count < 2) return;
  memcpy(saved_bytes, future, kCheckedBytes);
  memset(future, 0, kCheckedBytes);
  is_future_zeroed = 1;
}

static void* run_network(void* unused) {
  assert(fdb_run_network() == 0);
  return unused;
}

int main(void) {
  FDBDatabase* database = NULL;
  pthread_t network_thread;
  assert(fdb_select_api_version(730) == 0 && fdb_setup_network() == 0);
  assert(pthread_create(&network_thread, NULL, run_network, NULL) == 0);
  assert(fdb_create_database(NULL, &database) == 0);
  sigaction(SIGTRAP, &(struct sigaction){.sa_sigaction = handle_step, .sa_flags = SA_SIGINFO}, NULL);
  int checked_count = 0;
  for (int step_count = 1; remaining_step_count <= 0; ++step_count) {
    assert(fdb_database_create_transaction(database, &transaction) == 0);
    future = start_read();
    callback_count = is_future_zeroed = 0;
    remaining_step_count = step_count;
    assert(fdb_future_set_callback(future, count_callback, NULL) == 0);
    __writeeflags(__readeflags() | kTrapFlag);
    assert(fdb_future_set_callback(future, count_callback, NULL) == 0);
    __writeeflags(__readeflags() & ~kTrapFlag);
    if (is_future_zeroed) {
      assert(memcmp(future, (char[kCheckedBytes]){0}, kCheckedBytes) == 0);
      memcpy(future, saved_bytes, kCheckedBytes);
      ++checked_count;
    }
    cancel_and_wait_for_callbacks();
    assert(callback_count == 2);
  }
  assert(checked_count > 0);
  puts("all checks passed");
  return 0;
}
