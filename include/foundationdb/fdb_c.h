#pragma once

/* CirrusKV's client library, in the C ABI of FoundationDB (API versions 510 to 800).
 *
 * Select the API version, call fdb_setup_network(), and give one thread to fdb_run_network().
 * Every function may then be called from any thread. Arguments are copied before a call returns.
 * Calls on one transaction take effect in the order in which they were made. */

#include <stdint.h>

#include "fdb_c_options.h"

#define FDB_LATEST_API_VERSION 800
#define FDB_LATEST_BINDINGS_API_VERSION 800

#if !defined(FDB_API_VERSION) && defined(FDB_USE_LATEST_BINDINGS_API_VERSION)
#define FDB_API_VERSION FDB_LATEST_BINDINGS_API_VERSION
#elif !defined(FDB_API_VERSION)
#define FDB_API_VERSION FDB_LATEST_API_VERSION
#endif

#pragma GCC visibility push(default)
#ifdef __cplusplus
extern "C" {
#endif

typedef struct FDB_future FDBFuture;
typedef struct FDB_cluster FDBCluster;
typedef struct FDB_database FDBDatabase;
typedef struct FDB_tenant FDBTenant;
typedef struct FDB_transaction FDBTransaction;

/* 0 is success. */
typedef int fdb_error_t;
typedef int fdb_bool_t;

#pragma pack(push, 4)
typedef struct FDBKey {
  const uint8_t* key;
  int key_length;
} FDBKey;

typedef struct FDBKeyValue {
  const uint8_t* key;
  int key_length;
  const uint8_t* value;
  int value_length;
} FDBKeyValue;
#pragma pack(pop)

typedef struct FDBKeySelector {
  FDBKey key;
  fdb_bool_t orEqual;
  int offset;
} FDBKeySelector;

/* The range to which a mapper has pointed, and its `m_size` rows. */
typedef struct FDBGetRangeReqAndResult {
  FDBKeySelector begin;
  FDBKeySelector end;
  FDBKeyValue* data;
  int m_size;
  int m_capacity;
} FDBGetRangeReqAndResult;

typedef struct FDBMappedKeyValue {
  FDBKey key;
  FDBKey value;
  FDBGetRangeReqAndResult getRange;
  unsigned char buffer[32]; /* Unused. */
} FDBMappedKeyValue;

/* Each expands to the four arguments of a key selector. */
#define FDB_KEYSEL_LAST_LESS_THAN(key, length) key, length, 0, 0
#define FDB_KEYSEL_LAST_LESS_OR_EQUAL(key, length) key, length, 1, 0
#define FDB_KEYSEL_FIRST_GREATER_THAN(key, length) key, length, 1, 1
#define FDB_KEYSEL_FIRST_GREATER_OR_EQUAL(key, length) key, length, 0, 1

/* Versions and errors. */

#define fdb_select_api_version(version) fdb_select_api_version_impl(version, FDB_API_VERSION)
fdb_error_t fdb_select_api_version_impl(int runtime_version, int header_version);
int fdb_get_max_api_version(void);
const char* fdb_get_client_version(void);
const char* fdb_get_error(fdb_error_t code);
fdb_bool_t fdb_error_predicate(int predicate, fdb_error_t code);

/* The network thread. It runs once per process, until fdb_stop_network(). */

fdb_error_t fdb_network_set_option(FDBNetworkOption option, const uint8_t* value, int value_length);
fdb_error_t fdb_setup_network(void);
fdb_error_t fdb_run_network(void);
fdb_error_t fdb_stop_network(void);
fdb_error_t fdb_add_network_thread_completion_hook(void (*hook)(void*), void* parameter);

/* Futures. Destroy each exactly once; that cancels an unfinished operation, but a
 * transaction's read continues and adds its conflict range. Returned pointers are valid until the
 * future is destroyed or its memory is released. */

typedef void (*FDBCallback)(FDBFuture* future, void* parameter);

void fdb_future_cancel(FDBFuture* future);
void fdb_future_release_memory(FDBFuture* future);
void fdb_future_destroy(FDBFuture* future);
fdb_error_t fdb_future_block_until_ready(FDBFuture* future);
fdb_bool_t fdb_future_is_ready(FDBFuture* future);

/* The callback runs exactly once: within this call if the future is ready, and otherwise on the
 * network thread, where it must not block. After fdb_stop_network(), another thread runs it. */
fdb_error_t fdb_future_set_callback(FDBFuture* future, FDBCallback callback, void* parameter);

fdb_error_t fdb_future_get_error(FDBFuture* future);
fdb_error_t fdb_future_get_bool(FDBFuture* future, fdb_bool_t* result);
fdb_error_t fdb_future_get_int64(FDBFuture* future, int64_t* result);
fdb_error_t fdb_future_get_uint64(FDBFuture* future, uint64_t* result);
fdb_error_t fdb_future_get_double(FDBFuture* future, double* result);
fdb_error_t fdb_future_get_key(FDBFuture* future, const uint8_t** key, int* key_length);
fdb_error_t fdb_future_get_value(FDBFuture* future, fdb_bool_t* is_present, const uint8_t** value,
                                 int* value_length);
fdb_error_t fdb_future_get_keyvalue_array(FDBFuture* future, const FDBKeyValue** rows, int* count,
                                          fdb_bool_t* has_more);
fdb_error_t fdb_future_get_mappedkeyvalue_array(FDBFuture* future, const FDBMappedKeyValue** rows,
                                                int* count, fdb_bool_t* has_more);
fdb_error_t fdb_future_get_key_array(FDBFuture* future, const FDBKey** keys, int* count);
fdb_error_t fdb_future_get_string_array(FDBFuture* future, const char*** strings, int* count);

/* Databases and tenants. Transactions and tenants keep their database open. */

/* A null or empty path selects $FDB_CLUSTER_FILE, and then the default locations. */
fdb_error_t fdb_create_database(const char* cluster_file_path, FDBDatabase** database);
fdb_error_t fdb_create_database_from_connection_string(const char* connection_string,
                                                       FDBDatabase** database);
void fdb_database_destroy(FDBDatabase* database);
fdb_error_t fdb_database_set_option(FDBDatabase* database, FDBDatabaseOption option,
                                    const uint8_t* value, int value_length);
fdb_error_t fdb_database_open_tenant(FDBDatabase* database, const uint8_t* name, int name_length,
                                     FDBTenant** tenant);

/* The transaction uses the tenant $CIRRUSKV_TENANT, that of the credential, or else "default". */
fdb_error_t fdb_database_create_transaction(FDBDatabase* database, FDBTransaction** transaction);

/* The network thread's CPU use, from 0 to 1, over about the last second. */
double fdb_database_get_main_thread_busyness(FDBDatabase* database);

/* Yields a JSON object, as a key. */
FDBFuture* fdb_database_get_client_status(FDBDatabase* database);

/* Fails with unsupported_operation. */
FDBFuture* fdb_database_reboot_worker(FDBDatabase* database, const uint8_t* address,
                                      int address_length, fdb_bool_t should_check, int duration);

fdb_error_t fdb_tenant_create_transaction(FDBTenant* tenant, FDBTransaction** transaction);
FDBFuture* fdb_tenant_get_id(FDBTenant* tenant);
void fdb_tenant_destroy(FDBTenant* tenant);

/* Transactions. An invalid write or option value fails the later reads and the commit. */

void fdb_transaction_destroy(FDBTransaction* transaction);
void fdb_transaction_cancel(FDBTransaction* transaction);
void fdb_transaction_reset(FDBTransaction* transaction);
fdb_error_t fdb_transaction_set_option(FDBTransaction* transaction, FDBTransactionOption option,
                                       const uint8_t* value, int value_length);
void fdb_transaction_set_read_version(FDBTransaction* transaction, int64_t version);
FDBFuture* fdb_transaction_get_read_version(FDBTransaction* transaction);
FDBFuture* fdb_transaction_get(FDBTransaction* transaction, const uint8_t* key, int key_length,
                               fdb_bool_t is_snapshot);
FDBFuture* fdb_transaction_get_key(FDBTransaction* transaction, const uint8_t* key, int key_length,
                                   fdb_bool_t or_equal, int offset, fdb_bool_t is_snapshot);

/* A limit of 0 means none. `iteration` counts from 1, in FDB_STREAMING_MODE_ITERATOR. */
FDBFuture* fdb_transaction_get_range(FDBTransaction* transaction, const uint8_t* begin_key,
                                     int begin_length, fdb_bool_t begin_or_equal, int begin_offset,
                                     const uint8_t* end_key, int end_length,
                                     fdb_bool_t end_or_equal, int end_offset, int row_limit,
                                     int byte_limit, FDBStreamingMode mode, int iteration,
                                     fdb_bool_t is_snapshot, fdb_bool_t is_reverse);
FDBFuture* fdb_transaction_get_mapped_range(FDBTransaction* transaction, const uint8_t* begin_key,
                                            int begin_length, fdb_bool_t begin_or_equal,
                                            int begin_offset, const uint8_t* end_key,
                                            int end_length, fdb_bool_t end_or_equal, int end_offset,
                                            const uint8_t* mapper, int mapper_length, int row_limit,
                                            int byte_limit, FDBStreamingMode mode, int iteration,
                                            fdb_bool_t is_snapshot, fdb_bool_t is_reverse);
FDBFuture* fdb_transaction_get_addresses_for_key(FDBTransaction* transaction, const uint8_t* key,
                                                 int key_length);
FDBFuture* fdb_transaction_get_estimated_range_size_bytes(FDBTransaction* transaction,
                                                          const uint8_t* begin_key,
                                                          int begin_length, const uint8_t* end_key,
                                                          int end_length);
FDBFuture* fdb_transaction_get_range_split_points(FDBTransaction* transaction,
                                                  const uint8_t* begin_key, int begin_length,
                                                  const uint8_t* end_key, int end_length,
                                                  int64_t chunk_bytes);

/* Yields both bounds, and the first `max_interior_count` keys between them; all if it is negative.
 */
FDBFuture* fdb_transaction_get_range_split_points_with_limit(
    FDBTransaction* transaction, const uint8_t* begin_key, int begin_length, const uint8_t* end_key,
    int end_length, int64_t chunk_bytes, int max_interior_count);
void fdb_transaction_set(FDBTransaction* transaction, const uint8_t* key, int key_length,
                         const uint8_t* value, int value_length);
void fdb_transaction_atomic_op(FDBTransaction* transaction, const uint8_t* key, int key_length,
                               const uint8_t* operand, int operand_length, FDBMutationType type);
void fdb_transaction_clear(FDBTransaction* transaction, const uint8_t* key, int key_length);
void fdb_transaction_clear_range(FDBTransaction* transaction, const uint8_t* begin_key,
                                 int begin_length, const uint8_t* end_key, int end_length);
fdb_error_t fdb_transaction_add_conflict_range(FDBTransaction* transaction,
                                               const uint8_t* begin_key, int begin_length,
                                               const uint8_t* end_key, int end_length,
                                               FDBConflictRangeType type);
FDBFuture* fdb_transaction_watch(FDBTransaction* transaction, const uint8_t* key, int key_length);
FDBFuture* fdb_transaction_get_approximate_size(FDBTransaction* transaction);
FDBFuture* fdb_transaction_commit(FDBTransaction* transaction);

/* Gives -1 before the commit, and for a read-only transaction. */
fdb_error_t fdb_transaction_get_committed_version(FDBTransaction* transaction, int64_t* version);
FDBFuture* fdb_transaction_get_versionstamp(FDBTransaction* transaction);

/* Succeeds, with the transaction ready for another attempt, if `error` is retryable. */
FDBFuture* fdb_transaction_on_error(FDBTransaction* transaction, fdb_error_t error);

/* The names that API versions below 610 and 620 use. */

FDBFuture* fdb_create_cluster(const char* cluster_file_path);
void fdb_cluster_destroy(FDBCluster* cluster);
fdb_error_t fdb_cluster_set_option(FDBCluster* cluster, int option, const uint8_t* value,
                                   int value_length);
FDBFuture* fdb_cluster_create_database(FDBCluster* cluster, const uint8_t* name, int name_length);
fdb_error_t fdb_future_get_cluster(FDBFuture* future, FDBCluster** cluster);
fdb_error_t fdb_future_get_database(FDBFuture* future, FDBDatabase** database);
fdb_error_t fdb_future_get_version(FDBFuture* future, int64_t* version);

#ifdef __cplusplus
}
#endif
#pragma GCC visibility pop
