#include "workloads/traffic/native_store.h"

#include "client/transaction.h"
#include "runtime/task_group.h"
#include "workloads/full_disk.h"

namespace cirrus::traffic {
namespace {

constexpr size_t kTenantsPerRequest = 1000;

class NativeSession final : public Session {
 public:
  explicit NativeSession(NativeStore& store)
      : store_(store), reads_(store.get_database().get_runtime().get_scheduler()) {}

  void begin(uint32_t tenant) override {
    transaction_.emplace(store_.get_database(), store_.get_tenant(tenant));
  }

  Task<Status> get_read_version() override {
    const Result<Version> version = co_await transaction_->get_read_version();
    co_return version.to_status();
  }

  Task<Status> get(std::span<const Bytes> keys, std::span<std::optional<Bytes>> values) override {
    read_status_ = Status();
    for (size_t index = 1; index < keys.size(); ++index) {
      reads_.spawn(read_value(keys[index], values[index]));
    }
    store_value(co_await transaction_->get(keys.front()), values.front());
    if (reads_.size() > 0) co_await reads_.join();
    co_return read_status_;
  }

  Task<Result<RangeResult>> get_range(KeyRange range, uint32_t row_limit,
                                      bool is_reverse) override {
    return transaction_->get_range(std::move(range),
                                   {.row_limit = row_limit, .is_reverse = is_reverse});
  }

  void set(BytesView key, BytesView value) override { transaction_->set(key, value); }
  void append(BytesView key, BytesView suffix) override {
    transaction_->apply_atomic(MutationType::append_if_fits, key, suffix);
  }
  void clear(BytesView key) override { transaction_->clear(key); }
  void clear_range(BytesView begin, BytesView end) override {
    transaction_->clear_range(begin, end);
  }
  Status add_conflict_range(BytesView begin, BytesView end, bool is_write) override {
    return is_write ? transaction_->add_write_conflict_range(begin, end)
                    : transaction_->add_read_conflict_range(begin, end);
  }

  Task<Status> commit() override { return transaction_->commit(); }
  Task<Status> on_error(Error error) override {
    return cirrus::prepare_retry(*transaction_, std::move(error));
  }
  Transaction* find_native_transaction() override { return &*transaction_; }
  Database* find_native_database() override { return &store_.get_database(); }

 private:
  Task<> read_value(const Bytes& key, std::optional<Bytes>& value) {
    store_value(co_await transaction_->get(key), value);
  }

  void store_value(Result<std::optional<Bytes>>&& result, std::optional<Bytes>& value) {
    if (result.is_ok()) {
      value = *std::move(result);
    } else {
      read_status_ = result.get_error();
    }
  }

  NativeStore& store_;
  std::optional<Transaction> transaction_;
  Status read_status_;
  TaskGroup reads_;
};

}  // namespace

const Tenant& NativeStore::get_tenant(uint32_t index) {
  if (const auto entry = tenants_.find(index); entry != tenants_.end()) return entry->second;
  return tenants_.emplace(index, database_.open_tenant(tenant_names_[index])).first->second;
}

Task<Status> NativeStore::create_tenants() {
  for (size_t index = 0; index < tenant_names_.size();) {
    TenantChanges changes{.is_strict = false};
    while (index < tenant_names_.size() && changes.created_names.size() < kTenantsPerRequest) {
      changes.created_names.push_back(tenant_names_[index++]);
    }
    const Status status = co_await apply_tenant_changes(database_, std::move(changes));
    CIRRUS_CO_RETURN_IF_ERROR(status);
  }
  co_return Status();
}

std::unique_ptr<Session> NativeStore::open_session() {
  return std::make_unique<NativeSession>(*this);
}

}  // namespace cirrus::traffic
