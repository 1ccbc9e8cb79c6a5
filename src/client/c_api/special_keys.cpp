#include "client/c_api/special_keys.h"

#include <boost/beast/core/detail/base64.hpp>
#include <nlohmann/json.hpp>

namespace cirrus::c_api {
namespace {

constexpr BytesView kTenantMapPrefix = "\xff\xff/management/tenant/map/";
constexpr BytesView kTenantMapEnd = "\xff\xff/management/tenant/map0";
constexpr BytesView kShardBoundaryPrefix = "\xff/keyServers/";

// Returns the part of `bound` after `prefix`, limited to the application's key space.
Bytes remove_prefix(BytesView bound, BytesView prefix) {
  if (bound.starts_with(prefix)) return Bytes(std::min(bound.substr(prefix.size()), kUserKeyEnd));
  return bound < prefix ? Bytes() : Bytes(kUserKeyEnd);
}

// Returns the suffixes after `prefix` of all the keys on which the selectors can depend.
KeyRange get_suffix_range(const SelectedRange& range, BytesView prefix) {
  if (range.begin.offset != 1 || range.end.offset != 1) return {{}, Bytes(kUserKeyEnd)};
  return {remove_prefix(range.begin.key, prefix),
          remove_prefix(get_key_after(range.end.key), prefix)};
}

int64_t resolve_selector(const SpecialRows& rows, const KeySelector& selector) {
  const auto base =
      selector.or_equal ? rows.upper_bound(selector.key) : rows.lower_bound(selector.key);
  return std::clamp<int64_t>(std::distance(rows.begin(), base) + selector.offset - 1, 0,
                             std::ssize(rows));
}

nlohmann::json describe_bytes(BytesView bytes) {
  namespace base64 = boost::beast::detail::base64;
  std::string encoded(base64::encoded_size(bytes.size()), '\0');
  base64::encode(encoded.data(), bytes.data(), bytes.size());
  return {{"printable", escape_bytes(bytes, bytes.size())}, {"base64", encoded}};
}

Bytes describe_tenant(const TenantInfo& tenant) {
  // The id is the tenant's number: reversing the bits is its own inverse.
  const nlohmann::json description{
      {"id", make_tenant_id(tenant.id)},
      {"name", describe_bytes(tenant.name)},
      {"prefix", describe_bytes(encode_big_endian(tenant.id))},
      {"lock_state", tenant.is_read_only() ? "read_only" : "unlocked"}};
  return description.dump();
}

Error make_no_module_error(ErrorCode code, BytesView key) {
  return make_error(code, "special key {} is not supported", escape_bytes(key));
}

}  // namespace

RangeResult select_rows(const SpecialRows& rows, const SelectedRange& range) {
  const int64_t begin = resolve_selector(rows, range.begin);
  const int64_t end = std::max(begin, resolve_selector(rows, range.end));
  std::vector<KeyValueView> selected;
  std::for_each(std::next(rows.begin(), begin), std::next(rows.begin(), end),
                [&](const auto& row) { selected.push_back({row.first, row.second}); });
  if (range.options.is_reverse) std::ranges::reverse(selected);
  RangeResult result;
  result.has_more = range.options.row_limit != 0 && selected.size() > range.options.row_limit;
  if (result.has_more) selected.resize(range.options.row_limit);
  for (const KeyValueView& row : selected) result.rows.push_back(row);
  return result;
}

Task<Result<std::optional<Bytes>>> SpecialKeys::get(DatabaseHandle& database,
                                                    Transaction& transaction, BytesView key,
                                                    Isolation isolation) {
  const bool is_tenant_key = key.starts_with(kTenantMapPrefix);
  return read_key(
      is_tenant_key ? copy_for_read(transaction.get_options(), isolation) : SpecialKeys(), database,
      transaction, Bytes(key));
}

Task<Result<RangeResult>> SpecialKeys::get_range(Transaction& transaction, SelectedRange range) {
  SpecialKeys copy = copy_for_read(transaction.get_options(), range.options.isolation);
  return read_range(std::move(copy), transaction, std::move(range));
}

SpecialKeys SpecialKeys::copy_for_read(const TransactionOptions& options, Isolation isolation) {
  if (reads_ == nullptr && isolation == Isolation::serializable) {
    reads_ = std::make_shared<std::vector<TenantRead>>();
  }
  expected_existence_.clear();
  SpecialKeys copy = *this;
  if (isolation == Isolation::snapshot) copy.reads_ = nullptr;
  if (!options.are_writes_visible(isolation)) {
    copy.created_names_.clear();
    copy.cleared_names_ = {};
  }
  return copy;
}

Task<Result<std::vector<TenantInfo>>> SpecialKeys::list_tenants(Transaction& transaction,
                                                                KeyRange names) const {
  Result<std::vector<TenantInfo>> tenants = co_await transaction.list_tenants(
      names, reads_ == nullptr ? Isolation::snapshot : Isolation::serializable);
  if (tenants.is_ok() && reads_ != nullptr && !names.is_empty()) {
    TenantRead& read = reads_->emplace_back(std::move(names));
    for (const TenantInfo& tenant : *tenants) read.ids.push_back(tenant.id);
  }
  co_return tenants;
}

TenantCommit SpecialKeys::make_commit(Database& database) const {
  return std::bind_front(&SpecialKeys::change_tenants, *this, std::ref(database));
}

SpecialKeys SpecialKeys::prepare_retry(bool has_conflicted) const {
  SpecialKeys next;
  next.expected_existence_ = expected_existence_;
  if (!has_conflicted || reads_ == nullptr) return next;
  for (const auto& [names, ids] : *reads_) {
    if (names == make_single_key_range(names.begin)) {
      next.expected_existence_[names.begin] = !ids.empty();
    }
  }
  return next;
}

Status SpecialKeys::add_mutation(const MutationView& mutation) {
  const auto& [type, key, value] = mutation;
  if (!are_writes_enabled_) return Error{ErrorCode::special_keys_write_disabled, {}};
  if (!key.starts_with(kTenantMapPrefix) ||
      (type == MutationType::clear_range && value > kTenantMapEnd)) {
    return make_no_module_error(ErrorCode::special_keys_no_write_module_found, key);
  }
  const BytesView name = key.substr(kTenantMapPrefix.size());
  if (type == MutationType::set) {
    created_names_.emplace(name);
    is_default_deleted_ &= name != kDefaultTenantName;
    return {};
  }
  const bool is_single = type == MutationType::clear;
  const Bytes end = is_single ? get_key_after(name) : remove_prefix(value, kTenantMapPrefix);
  if (name >= end) return {};
  is_default_deleted_ |= is_single && name == kDefaultTenantName;
  created_names_.erase(created_names_.lower_bound(name), created_names_.lower_bound(end));
  cleared_names_.insert(name, end);
  return {};
}

size_t SpecialKeys::compute_write_byte_size() const {
  size_t byte_count = 0;
  for (const Bytes& name : created_names_) byte_count += kTenantMapPrefix.size() + name.size();
  const KeyRangeList cleared_ranges = cleared_names_.to_list();
  for (const KeyRangeView& range : cleared_ranges) {
    byte_count += 2 * kTenantMapPrefix.size() + range.begin.size() + range.end.size();
  }
  return byte_count;
}

bool SpecialKeys::is_deleted(BytesView name) const {
  return cleared_names_.contains(name) && !created_names_.contains(name) &&
         (name != kDefaultTenantName || is_default_deleted_);
}

Task<Result<std::optional<Bytes>>> SpecialKeys::read_key(SpecialKeys keys, DatabaseHandle& database,
                                                         Transaction& transaction, Bytes key) {
  if (key == "\xff\xff/connection_string")
    co_return database.database->get_cluster_file().to_string();
  if (key == "\xff\xff/cluster_file_path") co_return database.cluster_file_path;
  if (!key.starts_with(kTenantMapPrefix)) {
    co_return make_no_module_error(ErrorCode::special_keys_no_module_found, key);
  }
  const Bytes name = key.substr(kTenantMapPrefix.size());
  if (keys.created_names_.contains(name)) co_return Bytes();
  if (keys.is_deleted(name)) co_return std::nullopt;
  const Result<std::vector<TenantInfo>> tenants =
      co_await keys.list_tenants(transaction, make_single_key_range(name));
  CIRRUS_CO_RETURN_IF_ERROR(tenants);
  if (tenants->empty()) co_return std::nullopt;
  co_return describe_tenant(tenants->front());
}

Task<Result<RangeResult>> SpecialKeys::read_range(SpecialKeys keys, Transaction& transaction,
                                                  SelectedRange range) {
  if (range.begin.key > kTenantMapEnd || range.end.key < kTenantMapPrefix) {
    co_return make_no_module_error(ErrorCode::special_keys_no_module_found, range.begin.key);
  }
  const Result<std::vector<TenantInfo>> tenants =
      co_await keys.list_tenants(transaction, get_suffix_range(range, kTenantMapPrefix));
  CIRRUS_CO_RETURN_IF_ERROR(tenants);
  SpecialRows rows;
  for (const Bytes& name : keys.created_names_) rows[concatenate(kTenantMapPrefix, name)];
  for (const TenantInfo& tenant : *tenants) {
    if (tenant.name == kDefaultTenantName || keys.is_deleted(tenant.name)) continue;
    rows.emplace(concatenate(kTenantMapPrefix, tenant.name), describe_tenant(tenant));
  }
  co_return select_rows(rows, range);
}

KeyRange SpecialKeys::get_checked_names() const {
  KeyRange names;
  const auto include_range = [&names](BytesView begin, BytesView end) {
    if (names.is_empty() || begin < names.begin) names.begin = begin;
    if (end > names.end) names.end = end;
  };
  const KeyRangeList cleared_ranges = cleared_names_.to_list();
  for (const KeyRangeView& range : cleared_ranges) include_range(range.begin, range.end);
  if (reads_ == nullptr && expected_existence_.empty()) return names;
  for (const Bytes& name : created_names_) include_range(name, get_key_after(name));
  if (reads_ == nullptr) return names;
  for (const TenantRead& read : *reads_) include_range(read.names.begin, read.names.end);
  return names;
}

Result<TenantChanges> SpecialKeys::plan_changes(const std::vector<TenantInfo>& tenants) const {
  const auto select_tenants = [&tenants](KeyRange names) {
    TenantRead read{std::move(names)};
    auto tenant = std::ranges::lower_bound(tenants, read.names.begin, {}, &TenantInfo::name);
    for (; tenant != tenants.end() && tenant->name < read.names.end; ++tenant) {
      read.ids.push_back(tenant->id);
    }
    return read;
  };
  for (const auto& [name, is_expected] : expected_existence_) {
    const bool is_present = std::ranges::binary_search(tenants, name, {}, &TenantInfo::name);
    if (is_present == is_expected) continue;
    if (is_present && created_names_.contains(name)) {
      return Error{ErrorCode::tenant_already_exists, {}};
    }
    if (!is_present && is_deleted(name)) return Error{ErrorCode::tenant_not_found, {}};
  }

  // The distributor checks each part of the listing on which the changes depend.
  TenantChanges changes{.is_strict = reads_ != nullptr || !expected_existence_.empty()};
  if (reads_ != nullptr) changes.tenant_reads = *reads_;
  for (const auto& [names, ids] : changes.tenant_reads) {
    if (select_tenants(names).ids != ids) return Error{ErrorCode::not_committed, {}};
  }
  const KeyRangeList cleared_ranges = cleared_names_.to_list();
  for (const KeyRangeView& range : cleared_ranges) {
    changes.tenant_reads.push_back(select_tenants({Bytes(range.begin), Bytes(range.end)}));
  }
  for (const Bytes& name : created_names_) {
    TenantRead read = select_tenants(make_single_key_range(name));
    if (read.ids.empty()) {
      changes.created_names.push_back(name);
    } else {
      changes.tenant_reads.push_back(std::move(read));
    }
  }
  for (const TenantInfo& tenant : tenants) {
    if (!is_deleted(tenant.name)) continue;
    changes.deleted_names.push_back(tenant.name);
    changes.deleted_ids.push_back(tenant.id);
  }
  return changes;
}

Task<Result<Version>> SpecialKeys::change_tenants(Database& database,
                                                  std::optional<KeyReads> key_reads,
                                                  size_t size_limit_bytes) const {
  while (true) {
    const Result<std::vector<TenantInfo>> tenants =
        co_await database.list_tenants(get_checked_names());
    CIRRUS_CO_RETURN_IF_ERROR(tenants);
    Result<TenantChanges> changes = plan_changes(*tenants);
    CIRRUS_CO_RETURN_IF_ERROR(changes);
    changes->key_reads = key_reads;
    const Result<Version> version =
        co_await database.commit_tenant_changes(*std::move(changes), size_limit_bytes);
    const bool has_conflicted = version.has_error(ErrorCode::not_committed) ||
                                version.has_error(ErrorCode::tenant_already_exists) ||
                                version.has_error(ErrorCode::tenant_not_found);
    if (!has_conflicted) co_return version;
    // Otherwise the next listing shows whether the conflict is on one of the transaction's reads.
    if (key_reads.has_value()) {
      co_return Error{ErrorCode::not_committed, version.get_error().message};
    }
  }
}

bool is_shard_boundary_range(const SelectedRange& range) {
  return range.begin.key.starts_with(kShardBoundaryPrefix);
}

Task<Result<RangeResult>> read_shard_boundaries(Transaction& transaction, SelectedRange range) {
  const Result<std::vector<Bytes>> boundaries = co_await transaction.get_shard_boundaries();
  CIRRUS_CO_RETURN_IF_ERROR(boundaries);
  SpecialRows rows;
  for (const Bytes& key : *boundaries) rows[concatenate(kShardBoundaryPrefix, key)];
  co_return select_rows(rows, range);
}

}  // namespace cirrus::c_api
