#include "workloads/bench/library_store.h"

#include "base/checksum.h"
#include "protocol/mutation.h"

namespace cirrus::bench {
namespace {

using Handle = ClientLibrary::Handle;
using OwnedHandle = std::unique_ptr<void, void (*)(Handle)>;

constexpr int kStreamingModeWantAll = -2;
constexpr int kOptionEnableSpecialKeyWrites = 714;
constexpr BytesView kTenantMapPrefix = "\xff\xff/management/tenant/map/";
constexpr size_t kTenantsPerTransaction = 100;

// Where one tenant's keys are: under a tenant handle, or under a prefix.
struct KeySpace {
  Bytes tenant_name;  // Empty for a prefix.
  Bytes prefix;
  // Opened on first use, since FoundationDB's handle remembers that its tenant was missing.
  Handle tenant = nullptr;
};

class LibrarySession final : public traffic::Session {
 public:
  LibrarySession(const ClientLibrary& library, RealRuntime& runtime, std::span<KeySpace> key_spaces)
      : library_(library),
        runtime_(runtime),
        key_spaces_(key_spaces),
        transaction_(nullptr, library.transaction_destroy) {}

  void begin(uint32_t tenant) override {
    KeySpace& key_space = key_spaces_[tenant];
    const Bytes& name = key_space.tenant_name;
    if (!name.empty() && key_space.tenant == nullptr) {
      assert_success(library_.database_open_tenant(library_.database, name.data(), name.size(),
                                                   &key_space.tenant));
    }
    prefix_ = key_space.prefix;
    Handle transaction = nullptr;
    assert_success(key_space.tenant != nullptr
                       ? library_.tenant_create_transaction(key_space.tenant, &transaction)
                       : library_.database_create_transaction(library_.database, &transaction));
    transaction_.reset(transaction);
  }

  Status set_option(int option) {
    return library_.make_status(
        library_.transaction_set_option(transaction_.get(), option, nullptr, 0));
  }

  Task<Status> get_read_version() override {
    return complete_future(library_.transaction_get_read_version(transaction_.get()));
  }

  Task<Status> get(std::span<const Bytes> keys, std::span<std::optional<Bytes>> values) override {
    read_futures_.clear();
    for (const Bytes& relative_key : keys) {
      const BytesView key = add_prefix(relative_key, key_);
      read_futures_.emplace_back(
          library_.transaction_get(transaction_.get(), key.data(), key.size(), false),
          library_.future_destroy);
    }
    for (size_t index = 0; index < keys.size(); ++index) {
      const Handle future = read_futures_[index].get();
      const Status status = co_await wait_for_future(future);
      CIRRUS_CO_RETURN_IF_ERROR(status);
      int is_present = 0;
      int size = 0;
      const char* data = nullptr;
      library_.future_get_value(future, &is_present, &data, &size);
      values[index].reset();
      if (is_present != 0) values[index].emplace(data, size);
    }
    co_return Status();
  }

  Task<Result<RangeResult>> get_range(KeyRange range, uint32_t row_limit,
                                      bool is_reverse) override {
    range.begin.insert(0, prefix_);
    range.end.insert(0, prefix_);
    RangeResult result;
    do {
      const uint32_t remaining_count = row_limit == 0 ? 0 : row_limit - result.rows.size();
      const OwnedHandle future(library_.transaction_get_range(
                                   transaction_.get(), range.begin.data(), range.begin.size(),
                                   false, 1, range.end.data(), range.end.size(), false, 1,
                                   remaining_count, 0, kStreamingModeWantAll, 1, false, is_reverse),
                               library_.future_destroy);
      const Status status = co_await wait_for_future(future.get());
      CIRRUS_CO_RETURN_IF_ERROR(status);
      const std::optional<BytesView> last_key = append_rows(future.get(), result);
      if (!result.has_more || !last_key) continue;
      if (is_reverse) {
        range.end = *last_key;
      } else {
        range.begin = get_key_after(*last_key);
      }
    } while (result.has_more && (row_limit == 0 || result.rows.size() < row_limit));
    co_return result;
  }

  void set(BytesView key, BytesView value) override {
    key = add_prefix(key, key_);
    library_.transaction_set(transaction_.get(), key.data(), key.size(), value.data(),
                             value.size());
  }

  void append(BytesView key, BytesView suffix) override {
    key = add_prefix(key, key_);
    library_.transaction_atomic_op(transaction_.get(), key.data(), key.size(), suffix.data(),
                                   suffix.size(), static_cast<int>(MutationType::append_if_fits));
  }

  void clear(BytesView key) override {
    key = add_prefix(key, key_);
    library_.transaction_clear(transaction_.get(), key.data(), key.size());
  }

  void clear_range(BytesView begin, BytesView end) override {
    begin = add_prefix(begin, key_);
    end = add_prefix(end, end_key_);
    library_.transaction_clear_range(transaction_.get(), begin.data(), begin.size(), end.data(),
                                     end.size());
  }

  Status add_conflict_range(BytesView begin, BytesView end, bool is_write) override {
    begin = add_prefix(begin, key_);
    end = add_prefix(end, end_key_);
    return library_.make_status(library_.transaction_add_conflict_range(
        transaction_.get(), begin.data(), begin.size(), end.data(), end.size(), is_write));
  }

  Task<Status> commit() override {
    return complete_future(library_.transaction_commit(transaction_.get()));
  }

  Task<Status> on_error(Error error) override {
    return complete_future(
        library_.transaction_on_error(transaction_.get(), static_cast<int>(error.code)));
  }

 private:
  void assert_success(int number) const {
    CIRRUS_ASSERT(number == 0, "{}", library_.get_error(number));
  }

  BytesView add_prefix(BytesView key, Bytes& buffer) const {
    return prefix_.empty() ? key : buffer.assign(prefix_).append(key);
  }

  // Returns the last key, with its prefix.
  std::optional<BytesView> append_rows(Handle future, RangeResult& result) const {
    const ClientLibrary::KeyValue* rows = nullptr;
    int row_count = 0;
    int has_more = 0;
    library_.future_get_keyvalue_array(future, &rows, &row_count, &has_more);
    result.has_more = has_more != 0;
    size_t byte_count = 0;
    for (const auto& row : std::span(rows, row_count))
      byte_count += row.key_length + row.value_length;
    result.rows.reserve_bytes(result.rows.get_byte_size() + byte_count + 4 * row_count);
    std::optional<BytesView> key;
    for (const ClientLibrary::KeyValue row : std::span(rows, row_count)) {
      key = BytesView(row.key, row.key_length);
      result.rows.push_back({key->substr(prefix_.size()), BytesView(row.value, row.value_length)});
    }
    return key;
  }

  Task<Status> wait_for_future(Handle future) {
    if (library_.future_is_ready(future) == 0) {
      library_.future_set_callback(future, &notify_session, this);
      co_await is_future_ready_.wait();
    }
    co_return library_.make_status(library_.future_get_error(future));
  }

  Task<Status> complete_future(Handle future) {
    const OwnedHandle owner(future, library_.future_destroy);
    co_return co_await wait_for_future(future);
  }

  // Runs on the network thread. Posts that arrive together cost one wake-up.
  static void notify_session(Handle, void* parameter) {
    auto* session = static_cast<LibrarySession*>(parameter);
    session->runtime_.post([session] { session->is_future_ready_.notify_all(); });
  }

  const ClientLibrary& library_;
  RealRuntime& runtime_;
  std::span<KeySpace> key_spaces_;
  OwnedHandle transaction_;
  BytesView prefix_;
  Bytes key_;
  Bytes end_key_;
  std::vector<OwnedHandle> read_futures_;
  Condition is_future_ready_;
};

class LibraryStore final : public traffic::Store {
 public:
  LibraryStore(const ClientLibrary& library, RealRuntime& runtime, std::vector<KeySpace> key_spaces,
               std::vector<Bytes> created_names)
      : library_(library),
        runtime_(runtime),
        key_spaces_(std::move(key_spaces)),
        created_names_(std::move(created_names)) {}

  Task<Status> create_tenants() override {
    for (std::span<const Bytes> names = created_names_; !names.empty();) {
      const size_t count = std::min(names.size(), kTenantsPerTransaction);
      const Status status = co_await create_tenant_batch(names.first(count));
      CIRRUS_CO_RETURN_IF_ERROR(status);
      names = names.subspan(count);
    }
    co_return Status();
  }

  std::unique_ptr<traffic::Session> open_session() override {
    return std::make_unique<LibrarySession>(library_, runtime_, key_spaces_);
  }

 private:
  Task<Status> create_tenant_batch(std::span<const Bytes> names) {
    KeySpace tenant_map{.prefix = Bytes(kTenantMapPrefix)};
    LibrarySession session(library_, runtime_, {&tenant_map, 1});
    session.begin(0);
    while (true) {
      CIRRUS_CO_RETURN_IF_ERROR(session.set_option(kOptionEnableSpecialKeyWrites));
      for (const Bytes& name : names) session.set(name, "");
      Status status = co_await session.commit();
      if (status.is_ok()) co_return status;
      status = co_await session.on_error(status.get_error());
      CIRRUS_CO_RETURN_IF_ERROR(status);
    }
  }

  const ClientLibrary& library_;
  RealRuntime& runtime_;
  std::vector<KeySpace> key_spaces_;
  std::vector<Bytes> created_names_;
};

}  // namespace

std::unique_ptr<traffic::Store> make_library_store(const ClientLibrary& library,
                                                   RealRuntime& runtime,
                                                   std::vector<Bytes> tenant_names,
                                                   KeyMode key_mode) {
  std::vector<KeySpace> key_spaces;
  key_spaces.reserve(tenant_names.size());
  for (const Bytes& name : tenant_names) {
    // The top bit of a prefix is clear, so that it is outside the system keys.
    key_spaces.push_back(key_mode == KeyMode::tenants
                             ? KeySpace{.tenant_name = name}
                             : KeySpace{.prefix = encode_big_endian(compute_checksum(name) >> 1)});
  }
  if (key_mode == KeyMode::prefixes) tenant_names.clear();
  return std::make_unique<LibraryStore>(library, runtime, std::move(key_spaces),
                                        std::move(tenant_names));
}

}  // namespace cirrus::bench
