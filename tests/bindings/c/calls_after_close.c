/* Calls each function that creates a future on a transaction that has only read: in the child of a
 * fork(), concurrently with fdb_stop_network(), and after it. */

#define FDB_API_VERSION 730
#include <assert.h>
#include <foundationdb/fdb_c.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

enum { kNetworkStopped = 10310, kUsedAfterFork = 10311 };
enum { kFunctionCount = 14, kConcurrentCommitCount = 2000 };

static const uint8_t kKey[] = "key";
static FDBDatabase* database;

static FDBFuture* call_function(int function_index, FDBTransaction* transaction) {
  switch (function_index) {
    case 0: return fdb_transaction_commit(transaction);
    case 1: return fdb_transaction_get_read_version(transaction);
    case 2: return fdb_transaction_get(transaction, kKey, 3, 0);
    case 3: return fdb_transaction_get_key(transaction, kKey, 3, 0, 1, 0);
    case 4:
      return fdb_transaction_get_range(transaction, kKey, 1, 0, 1, kKey, 3, 0, 1, 0, 0,
                                       FDB_STREAMING_MODE_WANT_ALL, 0, 0, 0);
    case 5: return fdb_transaction_get_addresses_for_key(transaction, kKey, 3);
    case 6: return fdb_transaction_get_estimated_range_size_bytes(transaction, kKey, 1, kKey, 3);
    case 7: return fdb_transaction_get_range_split_points(transaction, kKey, 1, kKey, 3, 1000);
    case 8: return fdb_transaction_watch(transaction, kKey, 3);
    case 9: return fdb_transaction_get_approximate_size(transaction);
    case 10: return fdb_transaction_get_versionstamp(transaction);
    case 11: return fdb_transaction_on_error(transaction, 1020);
    case 12: return fdb_database_get_client_status(database);
  }
  static FDBTenant* tenant;
  assert(fdb_database_open_tenant(database, kKey, 3, &tenant) == 0);
  return fdb_tenant_get_id(tenant);
}

static fdb_error_t wait_for_error(FDBFuture* future) {
  assert(fdb_future_block_until_ready(future) == 0);
  const fdb_error_t error = fdb_future_get_error(future);
  fdb_future_destroy(future);
  return error;
}

static void create_read_only_transactions(FDBTransaction** transactions, int transaction_count) {
  FDBFuture* reads[transaction_count];
  for (int index = 0; index < transaction_count; ++index) {
    assert(fdb_database_create_transaction(database, &transactions[index]) == 0);
    reads[index] = fdb_transaction_get(transactions[index], kKey, 3, 0);
  }
  for (int index = 0; index < transaction_count; ++index) {
    for (fdb_error_t error; (error = wait_for_error(reads[index])) != 0;) {
      assert(wait_for_error(fdb_transaction_on_error(transactions[index], error)) == 0);
      reads[index] = fdb_transaction_get(transactions[index], kKey, 3, 0);
    }
  }
}

static void count_callback(FDBFuture* future, void* callback_count) { ++*(int*)callback_count; }

static void check_functions(FDBTransaction** transactions, fdb_error_t expected_error) {
  for (int index = 0; index < kFunctionCount; ++index) {
    FDBFuture* future = call_function(index, transactions[index]);
    int callback_count = 0;
    assert(fdb_future_set_callback(future, count_callback, &callback_count) == 0);
    fdb_future_cancel(future);
    fdb_future_release_memory(future);
    assert(wait_for_error(future) == expected_error && callback_count == 1);
    fdb_transaction_destroy(transactions[index]);
  }
}

static void* run_network(void* unused) {
  assert(fdb_run_network() == 0);
  return unused;
}

int main(void) {
  static FDBTransaction *transactions[kFunctionCount], *committers[kConcurrentCommitCount];
  pthread_t network_thread;
  assert(fdb_select_api_version(730) == 0 && fdb_setup_network() == 0);
  assert(pthread_create(&network_thread, NULL, run_network, NULL) == 0);
  assert(fdb_create_database(NULL, &database) == 0);
  create_read_only_transactions(transactions, kFunctionCount);

  const pid_t child_id = fork();
  if (child_id == 0) {
    check_functions(transactions, kUsedAfterFork);
    _exit(0);
  }
  int child_status = 0;
  assert(waitpid(child_id, &child_status, 0) == child_id);

  create_read_only_transactions(committers, kConcurrentCommitCount);
  assert(fdb_stop_network() == 0);
  for (int index = 0; index < kConcurrentCommitCount; ++index) {
    const fdb_error_t error = wait_for_error(fdb_transaction_commit(committers[index]));
    assert(error == 0 || error == kNetworkStopped);
  }
  assert(pthread_join(network_thread, NULL) == 0);
  check_functions(transactions, kNetworkStopped);
  assert(child_status == 0);
  puts("all checks passed");
  return 0;
}
