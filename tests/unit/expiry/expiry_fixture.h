#pragma once

#include "protocol/stored_value.h"
#include "unit/transactions/transaction_fixture.h"

namespace cirrus::simulator {

class ExpiryFixture : public TransactionFixture {
 protected:
  explicit ExpiryFixture(ClusterOptions options = {}) : TransactionFixture(std::move(options)) {}

  // Commits what `write` does in the default tenant, with retries.
  void commit_writes(const std::function<void(Transaction&)>& write) {
    const auto body = [&](Transaction& transaction) { return run_writes(transaction, write); };
    ASSERT_EQ(run_to_outcome(run_transaction(database_, database_.get_default_tenant(), body)),
              "ok");
  }

  void set_expiring(const Bytes& key, Duration time_to_live, const Bytes& value = "value") {
    commit_writes([&](Transaction& transaction) {
      transaction.set_time_to_live(time_to_live);
      transaction.set(key, value);
    });
  }

  // The keys are "row/0000000" and its successors.
  void set_expiring_rows(size_t row_count, Duration time_to_live) {
    constexpr size_t kBatchRowCount = 1000;
    for (size_t first = 0; first < row_count; first += kBatchRowCount) {
      commit_writes([&](Transaction& transaction) {
        transaction.set_time_to_live(time_to_live);
        for (size_t index = first; index < std::min(row_count, first + kBatchRowCount); ++index) {
          transaction.set(fmt::format("row/{:07}", index), "value");
        }
      });
    }
  }

  size_t count_rows(const Bytes& tenant = "default") {
    const auto read = [](Transaction& transaction) {
      return transaction.get_range(KeyRange{"row/", "row0"});
    };
    return cluster_.run(run_transaction(database_, database_.open_tenant(tenant), read))
        ->rows.size();
  }

  bool has_key(const Bytes& key) { return cluster_.get_value(key)->has_value(); }

  std::optional<Duration> get_time_to_live(const Bytes& key, const Bytes& tenant = "default") {
    const auto read = [&](Transaction& transaction) { return transaction.get_time_to_live(key); };
    return *cluster_.run(run_transaction(database_, database_.open_tenant(tenant), read));
  }

  // `time` is one of World::get_time().
  void run_until_time(Duration time) {
    ASSERT_LE(world_.get_time(), time);
    world_.run_for(time - world_.get_time());
  }

 private:
  static Task<Status> run_writes(Transaction& transaction,
                                 const std::function<void(Transaction&)>& write) {
    write(transaction);
    co_return Status();
  }
};

}  // namespace cirrus::simulator
