/* Races the C ABI's calls from several threads against their completion on the network thread.
 * Checks that each callback runs once and that each acknowledged increment applied once. */

#define FDB_API_VERSION 730
#include <foundationdb/fdb_c.h>
#include <pthread.h>
#include <sched.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define CHECK(condition)                                    \
  if (!(condition)) {                                       \
    fprintf(stderr, "line %d: %s\n", __LINE__, #condition); \
    abort();                                                \
  }

enum { kThreadCount = 8, kRoundCount = 1000, kFutureReleased = 1102 };
enum { kBurstInterval = 100, kBurstReadCount = 200, kOperationCancelled = 1101 };

static const uint8_t kCounterKey[] = "counter";
static atomic_long pending_callback_count;
static atomic_long increment_count;

static fdb_error_t wait_and_destroy(FDBFuture* future) {
  CHECK(fdb_future_block_until_ready(future) == 0);
  const fdb_error_t error = fdb_future_get_error(future);
  fdb_future_destroy(future);
  return error;
}

static FDBFuture* read_counter(FDBTransaction* transaction) {
  return fdb_transaction_get(transaction, kCounterKey, sizeof(kCounterKey), 1);
}

static void count_callback(FDBFuture* future, void* should_destroy) {
  CHECK(fdb_future_is_ready(future));
  if (should_destroy) fdb_future_destroy(future);
  --pending_callback_count;
}

static FDBFuture* start_operation(FDBTransaction* transaction, unsigned* seed) {
  const uint8_t* key = kCounterKey;
  switch (rand_r(seed) % 6) {
    case 0:
      return fdb_transaction_watch(transaction, key, sizeof(kCounterKey));
    case 1:
      return fdb_transaction_get_versionstamp(transaction);
    case 2:
      return fdb_transaction_on_error(transaction, 1007);
    case 3:
      return fdb_transaction_get_range(transaction, key, 0, 0, 0, key, 1, 1, 3, 0, 0,
                                       FDB_STREAMING_MODE_WANT_ALL, 0, 0, 0);
    case 4:
      fdb_transaction_set(transaction, key, 1, key, 1);
      return fdb_transaction_commit(transaction);
    default:
      return read_counter(transaction);
  }
}

/* Starts operations, and ends them in every way that the ABI permits. */
static void abandon_operations(FDBTransaction* transaction, unsigned* seed) {
  FDBFuture* futures[3];
  for (int index = 0; index < 3; ++index) {
    futures[index] = start_operation(transaction, seed);
    ++pending_callback_count;
    CHECK(fdb_future_set_callback(futures[index], count_callback, NULL) == 0);
  }
  if (rand_r(seed) % 2) {
    /* The last callback destroys the future. */
    FDBFuture* future = read_counter(transaction);
    for (int remaining_count = rand_r(seed) % 3; remaining_count >= 0; --remaining_count) {
      ++pending_callback_count;
      CHECK(fdb_future_set_callback(future, count_callback, remaining_count ? NULL : seed) == 0);
    }
  }
  if (rand_r(seed) % 2) wait_and_destroy(fdb_transaction_get_read_version(transaction));
  if (rand_r(seed) % 2) fdb_transaction_cancel(transaction);
  fdb_future_destroy(futures[0]);
  fdb_future_cancel(futures[1]);
  wait_and_destroy(futures[1]);
  fdb_transaction_reset(transaction);
  fdb_future_destroy(futures[2]);
}

static void increment_counter(FDBTransaction* transaction) {
  const int64_t one = 1;
  while (1) {
    fdb_transaction_atomic_op(transaction, kCounterKey, sizeof(kCounterKey), (const uint8_t*)&one,
                              sizeof(one), FDB_MUTATION_TYPE_ADD);
    const fdb_error_t error = wait_and_destroy(fdb_transaction_commit(transaction));
    if (error == 0) break;
    CHECK(wait_and_destroy(fdb_transaction_on_error(transaction, error)) == 0);
  }
  ++increment_count;
}

typedef struct {
  FDBTransaction* transaction;
  atomic_bool is_started;
} ChainedRead;

/* Starts a second read from the network thread. */
static void chain_read(FDBFuture* future, void* parameter) {
  ChainedRead* chain = parameter;
  fdb_future_destroy(future);
  CHECK(fdb_future_set_callback(read_counter(chain->transaction), count_callback, chain) == 0);
  chain->is_started = 1;
}

/* Keeps so many reads in flight that the library takes its commands in timed batches. Each read
 * must return its own value, although futures are reused. */
static void read_in_burst(FDBTransaction* transaction, unsigned* seed) {
  FDBFuture* stored_reads[kBurstReadCount];
  FDBFuture* own_reads[kBurstReadCount];
  for (int index = 0; index < kBurstReadCount; ++index) {
    const uint8_t* key = (const uint8_t*)&index;
    stored_reads[index] = read_counter(transaction);
    fdb_transaction_set(transaction, key, sizeof(index), key, sizeof(index));
    own_reads[index] = fdb_transaction_get(transaction, key, sizeof(index), 0);
    if (rand_r(seed) % 4 == 0) fdb_future_cancel(own_reads[rand_r(seed) % (index + 1)]);
  }
  ChainedRead chain = {transaction, 0};
  ++pending_callback_count;
  CHECK(fdb_future_set_callback(read_counter(transaction), chain_read, &chain) == 0);
  for (int index = 0; index < kBurstReadCount; ++index) {
    fdb_bool_t is_present = 0;
    const uint8_t* value = NULL;
    int length = 0;
    if (rand_r(seed) % 4 == 0) fdb_future_cancel(stored_reads[index]);
    const fdb_error_t error = wait_and_destroy(stored_reads[index]);
    CHECK(error == 0 || error == kOperationCancelled ||
          fdb_error_predicate(FDB_ERROR_PREDICATE_RETRYABLE, error));
    CHECK(fdb_future_block_until_ready(own_reads[index]) == 0);
    CHECK(fdb_future_get_value(own_reads[index], &is_present, &value, &length) == 0);
    CHECK(is_present && length == sizeof(index) && memcmp(value, &index, length) == 0);
    fdb_future_destroy(own_reads[index]);
  }
  while (!chain.is_started) sched_yield();
  fdb_transaction_reset(transaction);
}

static void* run_rounds(void* database) {
  static atomic_uint next_seed;
  unsigned seed = ++next_seed;
  for (int round = 0; round < kRoundCount; ++round) {
    FDBTransaction* transaction = NULL;
    CHECK(fdb_database_create_transaction(database, &transaction) == 0);
    if (round % kBurstInterval == 0) read_in_burst(transaction, &seed);
    abandon_operations(transaction, &seed);
    if (rand_r(&seed) % 4 == 0) increment_counter(transaction);
    fdb_transaction_destroy(transaction);
  }
  return NULL;
}

static void check_counter(FDBTransaction* transaction) {
  FDBFuture* future = read_counter(transaction);
  fdb_bool_t is_present = 0;
  const uint8_t* value = NULL;
  int length = 0;
  const int64_t expected = increment_count;
  CHECK(fdb_future_block_until_ready(future) == 0);
  CHECK(fdb_future_get_value(future, &is_present, &value, &length) == 0);

  /* The value stays valid until each successful get has been matched by a release. */
  CHECK(fdb_future_get_value(future, &is_present, &value, &length) == 0);
  fdb_future_release_memory(future);
  CHECK(fdb_future_get_error(future) == 0);
  CHECK(is_present && length == sizeof(expected) && memcmp(value, &expected, length) == 0);
  fdb_future_release_memory(future);
  CHECK(fdb_future_get_value(future, &is_present, &value, &length) == kFutureReleased);
  fdb_future_destroy(future);
}

static void* run_network(void* unused) {
  CHECK(fdb_run_network() == 0);
  return unused;
}

int main(void) {
  pthread_t network_thread;
  pthread_t threads[kThreadCount];
  FDBDatabase* database = NULL;
  FDBTransaction* transaction = NULL;
  CHECK(fdb_select_api_version(FDB_API_VERSION) == 0 && fdb_setup_network() == 0);
  CHECK(pthread_create(&network_thread, NULL, run_network, NULL) == 0);
  CHECK(fdb_create_database(NULL, &database) == 0);
  for (int index = 0; index < kThreadCount; ++index) {
    CHECK(pthread_create(&threads[index], NULL, run_rounds, database) == 0);
  }
  for (int index = 0; index < kThreadCount; ++index) pthread_join(threads[index], NULL);

  /* The transaction keeps the database open. */
  CHECK(fdb_database_create_transaction(database, &transaction) == 0);
  fdb_database_destroy(database);
  check_counter(transaction);
  fdb_transaction_destroy(transaction);

  CHECK(fdb_stop_network() == 0);
  pthread_join(network_thread, NULL);
  CHECK(pending_callback_count == 0);
  puts("all checks passed");
  return 0;
}
