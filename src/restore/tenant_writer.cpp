#include "restore/tenant_writer.h"

namespace cirrus::restore {
namespace {

constexpr size_t kMaxCommitCount = 256;

}  // namespace

Task<Status> add_mutations(Transaction& transaction, const MutationList& mutations) {
  transaction.get_options().is_read_your_writes = false;
  for (const auto& [type, key, value] : mutations) {
    if (key == kMetadataVersionKey) {
      // A new value invalidates what applications have cached under the tenant's name.
      transaction.apply_atomic(MutationType::set_versionstamped_value, key,
                               Bytes(kVersionstampBytes + sizeof(uint32_t), '\0'));
    } else if (type == MutationType::set) {
      transaction.set(key, value);
    } else if (type == MutationType::clear) {
      transaction.clear(key);
    } else if (type == MutationType::clear_range) {
      transaction.clear_range(key, value);
    } else {
      transaction.apply_atomic(type, key, value);
    }
  }
  co_return Status();
}

TenantWriter::TenantWriter(Database& database, std::map<TenantId, Tenant> destinations,
                           const RestoreOptions& options, uint64_t& written_bytes)
    : database_(database),
      destinations_(std::move(destinations)),
      options_(options),
      written_bytes_(written_bytes),
      buffer_(options.mutation_buffer_bytes, options.transaction_bytes),
      commits_(database.get_runtime().get_scheduler()) {}

Task<Status> TenantWriter::write_rows(TenantId tenant, KeyValueList rows) {
  WriteBatch batch{tenant};
  batch.mutations.reserve_bytes(rows.get_byte_size() + rows.size());
  for (const auto& [key, value] : rows) batch.mutations.push_back({MutationType::set, key, value});
  co_await start_batch(std::move(batch));
  co_return status_;
}

Task<Status> TenantWriter::write_mutations(TenantId tenant, MutationList mutations) {
  for (const MutationView& mutation : mutations) {
    buffer_.add_mutation(tenant, mutation);
    if (buffer_.is_full()) co_await flush_buffer();
  }
  co_return status_;
}

Task<Status> TenantWriter::finish_writes() {
  co_await flush_buffer();
  co_await commits_.join();
  co_return status_;
}

Task<> TenantWriter::flush_buffer() {
  MutationBuffer::Batches batches = buffer_.take_batches();
  co_await commits_.join();
  for (WriteBatch& batch : batches.range_clears) co_await start_batch(std::move(batch));
  co_await commits_.join();
  for (WriteBatch& batch : batches.key_batches) co_await start_batch(std::move(batch));
}

Task<> TenantWriter::start_batch(WriteBatch batch) {
  while (in_flight_bytes_ >= options_.max_in_flight_bytes) co_await batch_ended_.wait();
  co_await commits_.wait_until_at_most(kMaxCommitCount - 1);
  if (!status_.is_ok()) co_return;
  in_flight_bytes_ += batch.mutations.get_byte_size();
  commits_.spawn(commit_batch(std::move(batch)));
}

Task<> TenantWriter::commit_batch(WriteBatch batch) {
  const Status status = co_await run_transaction(
      database_, destinations_.at(batch.tenant),
      [&batch](Transaction& transaction) { return add_mutations(transaction, batch.mutations); });
  if (status_.is_ok()) status_ = status;
  in_flight_bytes_ -= batch.mutations.get_byte_size();
  written_bytes_ += batch.mutations.get_byte_size();
  batch_ended_.notify_all();
}

}  // namespace cirrus::restore
