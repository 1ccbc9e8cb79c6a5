#pragma once

#include "client/transaction.h"
#include "restore/foreign_import.h"

namespace cirrus::simulator {

// A tenant as the source of an import. Its transactions have FoundationDB's semantics.
class TenantAsForeignDatabase final : public ForeignDatabase {
 public:
  TenantAsForeignDatabase(Database& database, BytesView name, uint32_t page_row_count)
      : database_(database), tenant_(database.open_tenant(name)), page_row_count_(page_row_count) {}

  Task<Result<Version>> get_read_version() override {
    return run_transaction(database_, tenant_,
                           [](Transaction& transaction) { return transaction.get_read_version(); });
  }

  Task<Result<RangeResult>> read_first_rows(KeyRange range) override {
    return run_transaction(database_, tenant_, [this, range](Transaction& transaction) {
      return transaction.get_range(range, {.row_limit = page_row_count_});
    });
  }

  Task<Result<Version>> commit_conflict_ranges(Version read_version,
                                               std::vector<KeyRange> read_ranges,
                                               KeyRange write_range) override {
    for (Transaction transaction(database_, tenant_);;) {
      transaction.set_read_version(read_version);
      for (const KeyRange& range : read_ranges) {
        CIRRUS_CO_RETURN_IF_ERROR(transaction.add_read_conflict_range(range.begin, range.end));
      }
      CIRRUS_CO_RETURN_IF_ERROR(
          transaction.add_write_conflict_range(write_range.begin, write_range.end));
      Status status = co_await transaction.commit();
      if (const auto position = transaction.get_commit_position()) co_return position->version;
      if (!status.has_error(ErrorCode::not_committed) &&
          !status.has_error(ErrorCode::transaction_too_old)) {
        status = co_await transaction.on_error(status.get_error());
      }
      CIRRUS_CO_RETURN_IF_ERROR(status);
    }
  }

 private:
  Database& database_;
  Tenant tenant_;
  uint32_t page_row_count_;
};

}  // namespace cirrus::simulator
