// Functions for features that CirrusKV lacks. Bindings resolve every symbol when they load, so
// each exists and fails with unsupported_operation. They ignore their arguments, which the C
// calling convention permits, so they are defined without parameters.

#include "client/c_api/future.h"

namespace {

constexpr cirrus::ErrorCode kUnsupported = cirrus::ErrorCode::unsupported_operation;

FDBFuture* make_failed_future() { return FDBFuture::make_ready(cirrus::Error{kUnsupported, {}}); }

}  // namespace

FDBFuture* fdb_database_reboot_worker(FDBDatabase* /*database*/, const uint8_t* /*address*/,
                                      int /*address_length*/, fdb_bool_t /*should_check*/,
                                      int /*duration*/) {
  return make_failed_future();
}

#define CIRRUS_EXPORT extern "C" [[gnu::visibility("default")]]
#define CIRRUS_UNSUPPORTED_FUTURE(name) \
  CIRRUS_EXPORT FDBFuture* name() { return make_failed_future(); }
#define CIRRUS_UNSUPPORTED_GETTER(name) \
  CIRRUS_EXPORT fdb_error_t name() { return cirrus::c_api::to_number(kUnsupported); }

CIRRUS_UNSUPPORTED_FUTURE(fdb_database_blobbify_range)
CIRRUS_UNSUPPORTED_FUTURE(fdb_database_blobbify_range_blocking)
CIRRUS_UNSUPPORTED_FUTURE(fdb_database_create_snapshot)
CIRRUS_UNSUPPORTED_FUTURE(fdb_database_flush_blob_range)
CIRRUS_UNSUPPORTED_FUTURE(fdb_database_force_recovery_with_data_loss)
CIRRUS_UNSUPPORTED_FUTURE(fdb_database_get_server_protocol)
CIRRUS_UNSUPPORTED_FUTURE(fdb_database_list_blobbified_ranges)
CIRRUS_UNSUPPORTED_FUTURE(fdb_database_purge_blob_granules)
CIRRUS_UNSUPPORTED_FUTURE(fdb_database_unblobbify_range)
CIRRUS_UNSUPPORTED_FUTURE(fdb_database_verify_blob_range)
CIRRUS_UNSUPPORTED_FUTURE(fdb_database_wait_purge_granules_complete)
CIRRUS_UNSUPPORTED_FUTURE(fdb_tenant_blobbify_range)
CIRRUS_UNSUPPORTED_FUTURE(fdb_tenant_blobbify_range_blocking)
CIRRUS_UNSUPPORTED_FUTURE(fdb_tenant_flush_blob_range)
CIRRUS_UNSUPPORTED_FUTURE(fdb_tenant_list_blobbified_ranges)
CIRRUS_UNSUPPORTED_FUTURE(fdb_tenant_purge_blob_granules)
CIRRUS_UNSUPPORTED_FUTURE(fdb_tenant_unblobbify_range)
CIRRUS_UNSUPPORTED_FUTURE(fdb_tenant_verify_blob_range)
CIRRUS_UNSUPPORTED_FUTURE(fdb_tenant_wait_purge_granules_complete)
CIRRUS_UNSUPPORTED_FUTURE(fdb_transaction_get_blob_granule_ranges)
CIRRUS_UNSUPPORTED_FUTURE(fdb_transaction_get_tag_throttled_duration)
CIRRUS_UNSUPPORTED_FUTURE(fdb_transaction_get_total_cost)
CIRRUS_UNSUPPORTED_FUTURE(fdb_transaction_read_blob_granules_description)
CIRRUS_UNSUPPORTED_FUTURE(fdb_transaction_summarize_blob_granules)

CIRRUS_UNSUPPORTED_GETTER(fdb_future_get_keyrange_array)
CIRRUS_UNSUPPORTED_GETTER(fdb_future_get_granule_summary_array)
CIRRUS_UNSUPPORTED_GETTER(fdb_future_readbg_get_descriptions)
CIRRUS_UNSUPPORTED_GETTER(fdb_result_get_keyvalue_array)
CIRRUS_UNSUPPORTED_GETTER(fdb_result_get_bg_mutations_array)

// The change data capture of API version 800.
CIRRUS_UNSUPPORTED_FUTURE(fdb_cdc_consumer_acknowledge)
CIRRUS_UNSUPPORTED_FUTURE(fdb_cdc_consumer_consume)
CIRRUS_UNSUPPORTED_FUTURE(fdb_database_create_cdc_consumer)
CIRRUS_UNSUPPORTED_FUTURE(fdb_database_list_cdc_streams)
CIRRUS_UNSUPPORTED_FUTURE(fdb_database_register_cdc_ordered_stream)
CIRRUS_UNSUPPORTED_FUTURE(fdb_database_register_cdc_stream)
CIRRUS_UNSUPPORTED_FUTURE(fdb_database_remove_cdc_stream)
CIRRUS_UNSUPPORTED_FUTURE(fdb_database_resume_cdc_consumer)
CIRRUS_UNSUPPORTED_GETTER(fdb_cdc_consumer_get_position)
CIRRUS_UNSUPPORTED_GETTER(fdb_future_get_cdc_consumer)
CIRRUS_UNSUPPORTED_GETTER(fdb_future_get_cdc_stream_info_array)
CIRRUS_UNSUPPORTED_GETTER(fdb_future_get_cdc_versioned_mutations)
CIRRUS_EXPORT void fdb_cdc_consumer_destroy() {}

// These return an opaque FDBResult, for which a failed future serves.
CIRRUS_UNSUPPORTED_FUTURE(fdb_transaction_read_blob_granules)
CIRRUS_UNSUPPORTED_FUTURE(fdb_readbg_parse_snapshot_file)
CIRRUS_UNSUPPORTED_FUTURE(fdb_readbg_parse_delta_file)
CIRRUS_EXPORT void fdb_result_destroy(FDBFuture* result) { fdb_future_destroy(result); }
