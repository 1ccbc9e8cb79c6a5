#include "workloads/random_operations/final_reads.h"

#include <set>

#include "client/transaction.h"

namespace cirrus::random_operations {
namespace {

constexpr size_t kTargetReadCount = 16;
constexpr uint32_t kListedRowsPerTransaction = 8;

Operation make_concurrent_read(BytesView begin, BytesView end) {
  Operation read = make_range_read(begin, end);
  read.is_concurrent = true;
  return read;
}

Task<Result<std::vector<Bytes>>> list_keys(Database& database, Tenant tenant, KeyRange range) {
  const auto read_page = [&range](Transaction& transaction) {
    return transaction.get_range(range, {.row_limit = kListedRowsPerTransaction});
  };
  std::vector<Bytes> keys;
  while (true) {
    const Result<RangeResult> page = co_await run_transaction(database, tenant, read_page);
    CIRRUS_CO_RETURN_IF_ERROR(page);
    for (const auto& row : page->rows) keys.emplace_back(row.key);
    if (!page->has_more) co_return keys;
    range.begin = get_key_after(keys.back());
  }
}

}  // namespace

std::vector<Operation> make_final_reads(const History& history, BytesView tenant) {
  std::set<BytesView> written_keys;
  for (const Attempt& attempt : history.attempts) {
    if (attempt.tenant != tenant || attempt.outcome != Outcome::committed) continue;
    for (const Operation& operation : attempt.operations) {
      if (operation.kind == OperationKind::mutate && operation.mutation_type == MutationType::set) {
        written_keys.insert(operation.begin.key);
      }
    }
  }
  const size_t keys_per_read = written_keys.size() / kTargetReadCount + 1;
  std::vector<Operation> reads;
  BytesView begin;
  size_t key_count = 0;
  for (const BytesView key : written_keys) {
    if (++key_count % keys_per_read != 0) continue;
    reads.push_back(make_concurrent_read(std::exchange(begin, key), key));
  }
  reads.push_back(make_range_read(begin, kUserKeyEnd));
  return reads;
}

Task<Result<std::vector<Operation>>> split_reads_by_row_count(Database& database, Tenant tenant,
                                                              std::vector<Operation> reads) {
  std::vector<std::vector<Bytes>> keys_by_read;
  size_t row_count = 0;
  for (const Operation& read : reads) {
    Result<std::vector<Bytes>> keys =
        co_await list_keys(database, tenant, KeyRange{read.begin.key, read.end.key});
    CIRRUS_CO_RETURN_IF_ERROR(keys);
    row_count += keys->size();
    keys_by_read.push_back(*std::move(keys));
  }
  const size_t rows_per_read = (row_count + kTargetReadCount - 1) / kTargetReadCount;
  std::vector<Operation> split_reads;
  for (size_t read_index = 0; read_index < reads.size(); ++read_index) {
    const std::vector<Bytes>& keys = keys_by_read[read_index];
    BytesView begin = reads[read_index].begin.key;
    for (size_t index = rows_per_read; index < keys.size(); index += rows_per_read) {
      split_reads.push_back(make_concurrent_read(std::exchange(begin, keys[index]), keys[index]));
    }
    split_reads.push_back(make_concurrent_read(begin, reads[read_index].end.key));
  }
  co_return split_reads;
}

}  // namespace cirrus::random_operations
