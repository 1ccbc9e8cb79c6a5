// The transaction functions of the C ABI. Each copies its arguments into a command.

#include "client/c_api/option_support.h"
#include "client/c_api/transaction_handle.h"

using namespace cirrus;
using namespace cirrus::c_api;

namespace {

Instant read_clock() { return std::chrono::steady_clock::now(); }

Isolation to_isolation(fdb_bool_t is_snapshot) {
  return is_snapshot != 0 ? Isolation::snapshot : Isolation::serializable;
}

void post_mutation(FDBTransaction* transaction, MutationType type, BytesView key, BytesView value) {
  transaction->record_modification();
  transaction->get_thread().post(
      transaction->get_write_urgency(),
      [transaction, type](BytesView key_copy, BytesView value_copy) {
        transaction->add_mutation({type, key_copy, value_copy});
      },
      key, value);
}

// Returns the most bytes that one call returns in `mode`, or 0 for no limit.
Result<uint32_t> get_mode_byte_limit(FDBStreamingMode mode, int iteration) {
  constexpr int kMaxDoublings = 7;
  switch (mode) {
    case FDB_STREAMING_MODE_EXACT:
      return 0;
    case FDB_STREAMING_MODE_SMALL:
      return 256;
    case FDB_STREAMING_MODE_MEDIUM:
      return kKibibyte;
    case FDB_STREAMING_MODE_LARGE:
      return 4 * kKibibyte;
    case FDB_STREAMING_MODE_SERIAL:
    case FDB_STREAMING_MODE_WANT_ALL:
      return 512 * kKibibyte;
    case FDB_STREAMING_MODE_ITERATOR:
      if (iteration > 0) return 4 * kKibibyte << std::min(iteration - 1, kMaxDoublings);
  }
  return Error{ErrorCode::client_invalid_operation, {}};
}

Result<RangeOptions> make_range_limits(int row_limit, int byte_limit, FDBStreamingMode mode,
                                       int iteration) {
  // FoundationDB takes -1 for no limit, too.
  if (row_limit < -1 || byte_limit < -1) return Error{ErrorCode::range_limits_invalid, {}};
  RangeOptions options{static_cast<uint32_t>(std::max(row_limit, 0)),
                       static_cast<uint32_t>(std::max(byte_limit, 0))};
  if (mode == FDB_STREAMING_MODE_EXACT && options.row_limit == 0 && options.byte_limit == 0) {
    return Error{ErrorCode::exact_mode_without_limits, {}};
  }
  const Result<uint32_t> mode_limit = get_mode_byte_limit(mode, iteration);
  CIRRUS_RETURN_IF_ERROR(mode_limit);
  if (options.byte_limit == 0 || (*mode_limit != 0 && *mode_limit < options.byte_limit)) {
    options.byte_limit = *mode_limit;
  }
  return options;
}

// A negative `max_interior_count` is no limit. The range's own bounds are always included.
Task<Result<std::vector<Bytes>>> get_split_points(Transaction& transaction, KeyRange range,
                                                  uint64_t chunk_bytes, int max_interior_count) {
  Result<std::vector<Bytes>> keys =
      co_await transaction.get_range_split_points(std::move(range), chunk_bytes);
  if (keys.is_ok() && max_interior_count >= 0 && std::ssize(*keys) - 2 > max_interior_count) {
    keys->erase(keys->begin() + 1 + max_interior_count, keys->end() - 1);
  }
  co_return keys;
}

}  // namespace

fdb_error_t fdb_database_create_transaction(FDBDatabase* database, FDBTransaction** transaction) {
  DatabaseHandle* parent = database->get_local_handle();
  *transaction = parent->get_thread().post_creation<FDBTransaction>(
      Urgency::deferred, [=, now = read_clock()](FDBTransaction& handle, BytesView, BytesView) {
        handle.open(*parent, parent->database->get_default_tenant(), now);
      });
  return 0;
}

fdb_error_t fdb_tenant_create_transaction(FDBTenant* tenant, FDBTransaction** transaction) {
  TenantHandle* parent = tenant->get_local_handle();
  *transaction = parent->get_thread().post_creation<FDBTransaction>(
      Urgency::deferred, [=, now = read_clock()](FDBTransaction& handle, BytesView, BytesView) {
        handle.open(*parent->database, *parent->tenant, now);
      });
  return 0;
}

void fdb_transaction_destroy(FDBTransaction* transaction) {
  transaction->get_thread().post_destruction(transaction->get_interruption_urgency(), *transaction);
}

void fdb_transaction_cancel(FDBTransaction* transaction) {
  transaction->record_modification();
  transaction->post_interruption(
      [=](BytesView, BytesView) { transaction->get_transaction().cancel(); });
}

void fdb_transaction_reset(FDBTransaction* transaction) {
  transaction->record_reset();
  transaction->post_interruption(
      [=, now = read_clock()](BytesView, BytesView) { transaction->reset(now); });
}

fdb_error_t fdb_transaction_set_option(FDBTransaction* transaction, FDBTransactionOption option,
                                       const uint8_t* value, int value_length) {
  if (const Status status = check_option_support(option); !status.is_ok()) return to_number(status);
  transaction->record_option();
  // Whether an earlier timeout has expired depends on when its replacement runs.
  transaction->get_thread().post(
      option == FDB_TR_OPTION_TIMEOUT ? Urgency::immediate : Urgency::deferred,
      [=](BytesView copy, BytesView) { transaction->set_option(option, copy); },
      to_view(value, value_length));
  return 0;
}

void fdb_transaction_set_read_version(FDBTransaction* transaction, int64_t version) {
  transaction->record_modification();
  transaction->get_thread().post(Urgency::deferred, [=](BytesView, BytesView) {
    transaction->get_transaction().set_read_version(version);
  });
}

FDBFuture* fdb_transaction_get_read_version(FDBTransaction* transaction) {
  return transaction->start_operation<OperationKind::read>(
      [=](BytesView, BytesView) { return transaction->get_transaction().get_read_version(); });
}

FDBFuture* fdb_transaction_get(FDBTransaction* transaction, const uint8_t* key, int key_length,
                               fdb_bool_t is_snapshot) {
  return transaction->start_operation<OperationKind::read>(
      [=](BytesView copy, BytesView) { return transaction->get(copy, to_isolation(is_snapshot)); },
      to_view(key, key_length));
}

FDBFuture* fdb_transaction_get_key(FDBTransaction* transaction, const uint8_t* key, int key_length,
                                   fdb_bool_t or_equal, int offset, fdb_bool_t is_snapshot) {
  return transaction->start_operation<OperationKind::read>(
      [=](BytesView copy, BytesView) {
        return transaction->get_key({Bytes(copy), or_equal != 0, offset},
                                    to_isolation(is_snapshot));
      },
      to_view(key, key_length));
}

FDBFuture* fdb_transaction_get_range(FDBTransaction* transaction, const uint8_t* begin_key,
                                     int begin_length, fdb_bool_t begin_or_equal, int begin_offset,
                                     const uint8_t* end_key, int end_length,
                                     fdb_bool_t end_or_equal, int end_offset, int row_limit,
                                     int byte_limit, FDBStreamingMode mode, int iteration,
                                     fdb_bool_t is_snapshot, fdb_bool_t is_reverse) {
  const Result<RangeOptions> limits = make_range_limits(row_limit, byte_limit, mode, iteration);
  if (!limits.is_ok()) return FDBFuture::make_ready(limits.get_error());
  const RangeOptions options{limits->row_limit, limits->byte_limit, is_reverse != 0,
                             to_isolation(is_snapshot)};
  return transaction->start_operation<OperationKind::read>(
      [=](BytesView begin, BytesView end) {
        return transaction->get_range({{Bytes(begin), begin_or_equal != 0, begin_offset},
                                       {Bytes(end), end_or_equal != 0, end_offset},
                                       options});
      },
      to_view(begin_key, begin_length), to_view(end_key, end_length));
}

FDBFuture* fdb_transaction_get_mapped_range(FDBTransaction* transaction, const uint8_t* begin_key,
                                            int begin_length, fdb_bool_t begin_or_equal,
                                            int begin_offset, const uint8_t* end_key,
                                            int end_length, fdb_bool_t end_or_equal, int end_offset,
                                            const uint8_t* mapper, int mapper_length, int row_limit,
                                            int byte_limit, FDBStreamingMode mode, int iteration,
                                            fdb_bool_t is_snapshot, fdb_bool_t is_reverse) {
  const Result<RangeOptions> limits = make_range_limits(row_limit, byte_limit, mode, iteration);
  if (!limits.is_ok()) return FDBFuture::make_ready(limits.get_error());
  const RangeOptions options{limits->row_limit, limits->byte_limit, is_reverse != 0,
                             to_isolation(is_snapshot)};
  const size_t end_size = to_view(end_key, end_length).size();
  return transaction->start_operation<OperationKind::read>(
      [=](BytesView begin, BytesView end_and_mapper) {
        return transaction->get_mapped_range(
            {{Bytes(begin), begin_or_equal != 0, begin_offset},
             {Bytes(end_and_mapper.substr(0, end_size)), end_or_equal != 0, end_offset},
             options},
            Bytes(end_and_mapper.substr(end_size)));
      },
      to_view(begin_key, begin_length),
      concatenate(to_view(end_key, end_length), to_view(mapper, mapper_length)));
}

FDBFuture* fdb_transaction_get_addresses_for_key(FDBTransaction* transaction, const uint8_t* key,
                                                 int key_length) {
  return transaction->start_operation(
      [=](BytesView copy, BytesView) {
        return transaction->get_transaction().get_addresses(Bytes(copy));
      },
      to_view(key, key_length));
}

FDBFuture* fdb_transaction_get_estimated_range_size_bytes(FDBTransaction* transaction,
                                                          const uint8_t* begin_key,
                                                          int begin_length, const uint8_t* end_key,
                                                          int end_length) {
  return transaction->start_operation(
      [=](BytesView begin, BytesView end) {
        return transaction->get_transaction().estimate_range_size({Bytes(begin), Bytes(end)});
      },
      to_view(begin_key, begin_length), to_view(end_key, end_length));
}

FDBFuture* fdb_transaction_get_range_split_points(FDBTransaction* transaction,
                                                  const uint8_t* begin_key, int begin_length,
                                                  const uint8_t* end_key, int end_length,
                                                  int64_t chunk_bytes) {
  return fdb_transaction_get_range_split_points_with_limit(transaction, begin_key, begin_length,
                                                           end_key, end_length, chunk_bytes, -1);
}

FDBFuture* fdb_transaction_get_range_split_points_with_limit(
    FDBTransaction* transaction, const uint8_t* begin_key, int begin_length, const uint8_t* end_key,
    int end_length, int64_t chunk_bytes, int max_interior_count) {
  return transaction->start_operation(
      [=](BytesView begin, BytesView end) {
        return get_split_points(transaction->get_transaction(), {Bytes(begin), Bytes(end)},
                                std::max<int64_t>(chunk_bytes, 0), max_interior_count);
      },
      to_view(begin_key, begin_length), to_view(end_key, end_length));
}

void fdb_transaction_set(FDBTransaction* transaction, const uint8_t* key, int key_length,
                         const uint8_t* value, int value_length) {
  post_mutation(transaction, MutationType::set, to_view(key, key_length),
                to_view(value, value_length));
}

void fdb_transaction_clear(FDBTransaction* transaction, const uint8_t* key, int key_length) {
  post_mutation(transaction, MutationType::clear, to_view(key, key_length), {});
}

void fdb_transaction_clear_range(FDBTransaction* transaction, const uint8_t* begin_key,
                                 int begin_length, const uint8_t* end_key, int end_length) {
  post_mutation(transaction, MutationType::clear_range, to_view(begin_key, begin_length),
                to_view(end_key, end_length));
}

void fdb_transaction_atomic_op(FDBTransaction* transaction, const uint8_t* key, int key_length,
                               const uint8_t* operand, int operand_length, FDBMutationType type) {
  transaction->record_modification();
  transaction->get_thread().post(
      transaction->get_write_urgency(),
      [=](BytesView key_copy, BytesView operand_copy) {
        transaction->apply_atomic(type, key_copy, operand_copy);
      },
      to_view(key, key_length), to_view(operand, operand_length));
}

fdb_error_t fdb_transaction_add_conflict_range(FDBTransaction* transaction,
                                               const uint8_t* begin_key, int begin_length,
                                               const uint8_t* end_key, int end_length,
                                               FDBConflictRangeType type) {
  transaction->record_modification();
  if (to_view(begin_key, begin_length) > to_view(end_key, end_length)) {
    return to_number(ErrorCode::inverted_range);
  }
  if (type != FDB_CONFLICT_RANGE_TYPE_READ && type != FDB_CONFLICT_RANGE_TYPE_WRITE) {
    return to_number(ErrorCode::client_invalid_operation);
  }
  transaction->get_thread().post(
      transaction->get_write_urgency(),
      [=](BytesView begin, BytesView end) {
        Transaction& native = transaction->get_transaction();
        const Status status = type == FDB_CONFLICT_RANGE_TYPE_READ
                                  ? native.add_read_conflict_range(begin, end)
                                  : native.add_write_conflict_range(begin, end);
        if (!status.is_ok()) native.fail_attempt(status.get_error());
      },
      to_view(begin_key, begin_length), to_view(end_key, end_length));
  return 0;
}

FDBFuture* fdb_transaction_watch(FDBTransaction* transaction, const uint8_t* key, int key_length) {
  return transaction->start_operation<OperationKind::watch>(
      [=](BytesView copy, BytesView) { return transaction->watch(copy).wait_for_change(); },
      to_view(key, key_length));
}

FDBFuture* fdb_transaction_get_approximate_size(FDBTransaction* transaction) {
  return transaction->start_operation(
      [=](BytesView, BytesView) { return transaction->get_approximate_size(); });
}

FDBFuture* fdb_transaction_commit(FDBTransaction* transaction) {
  const auto commit_locally = [=](BytesView, BytesView) {
    transaction->get_transaction().try_commit_locally();
  };
  if (transaction->claim_local_commit() &&
      transaction->get_thread().try_post(Urgency::deferred, commit_locally)) {
    return FDBFuture::make_ready(Status());
  }
  transaction->record_commit();
  return transaction->start_operation([=](BytesView, BytesView) { return transaction->commit(); });
}

fdb_error_t fdb_transaction_get_committed_version(FDBTransaction* transaction, int64_t* version) {
  *version = transaction->get_committed_version();
  return 0;
}

FDBFuture* fdb_transaction_get_versionstamp(FDBTransaction* transaction) {
  return transaction->start_operation(
      [=](BytesView, BytesView) { return transaction->get_transaction().get_versionstamp(); });
}

FDBFuture* fdb_transaction_on_error(FDBTransaction* transaction, fdb_error_t error) {
  const ErrorCode code = error == 0 ? ErrorCode::client_invalid_operation : to_error_code(error);
  return transaction->start_operation(
      [=](BytesView, BytesView) { return transaction->on_error(code); });
}
