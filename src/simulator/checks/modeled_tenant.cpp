#include "simulator/checks/modeled_tenant.h"

#include "restore/tenant_writer.h"

namespace cirrus::simulator {
namespace {

using Rows = ModeledTenant::Rows;

void apply_mutation(const MutationView& mutation, Rows& rows) {
  const Bytes key(mutation.key);
  if (mutation.type == MutationType::clear_range) {
    rows.erase(rows.lower_bound(key), rows.lower_bound(Bytes(mutation.value)));
    return;
  }
  std::optional<Bytes> value;
  if (mutation.type == MutationType::set) value = mutation.value;
  if (is_atomic_operation(mutation.type)) {
    if (rows.contains(key)) value = rows[key];
    apply_atomic_operation_in_place(mutation.type, value, mutation.value);
  }
  rows.erase(key);
  if (value.has_value()) rows[key] = *std::move(value);
}

// Uses several transactions, because the read window may be short.
Task<Result<Rows>> read_rows(Database& database, Tenant tenant) {
  Rows rows;
  for (KeyRange range{"", Bytes(kUserKeyEnd)};; range.begin = get_key_after(rows.rbegin()->first)) {
    const Result<RangeResult> page = co_await run_transaction(
        database, tenant,
        [&](Transaction& transaction) { return transaction.get_range(range, {.row_limit = 50}); });
    CIRRUS_CO_RETURN_IF_ERROR(page);
    for (const auto& [key, value] : page->rows) rows.emplace(key, value);
    if (!page->has_more) co_return rows;
  }
}

std::string describe_row(const Rows& rows, Rows::const_iterator row) {
  if (row == rows.end()) return "no further row";
  return fmt::format("{} = {} ({} bytes)", row->first, escape_bytes(row->second, 24),
                     row->second.size());
}

}  // namespace

Bytes ModeledTenant::draw_key() { return fmt::format("key{:05}", random_.draw_below(key_count_)); }

// Most mutations are not idempotent, and few hide an earlier mistake.
MutationList ModeledTenant::draw_mutations() {
  using enum MutationType;
  constexpr std::array kTypes{append_if_fits, append_if_fits, append_if_fits,
                              append_if_fits, append_if_fits, add,
                              bit_xor,        byte_max,       set,
                              clear};
  MutationList mutations;
  for (int64_t count = random_.draw_between(1, 8); count > 0; --count) {
    const Bytes key = draw_key();
    const MutationType type = random_.draw_element(kTypes);
    if (random_.draw_boolean(0.02)) {
      // The range has up to ten keys, or occasionally any number.
      const Bytes other_key =
          random_.draw_boolean(0.2) ? draw_key() : key.substr(0, key.size() - 1);
      mutations.push_back({clear_range, std::min(key, other_key), std::max(key, other_key) + "+"});
    } else {
      const size_t value_size = type == clear ? 0 : random_.draw_between(1, 100);
      mutations.push_back({type, key, random_.draw_bytes(value_size)});
    }
  }
  return mutations;
}

Task<> ModeledTenant::run_writer(Database& database, Duration max_interval) {
  while (!is_stopping_) {
    const MutationList mutations = draw_mutations();
    Transaction transaction(database, database.open_tenant(name_));
    is_committing_ = true;
    const Status status = co_await run_transaction(transaction, [&](Transaction& current) {
      return restore::add_mutations(current, mutations);
    });
    if (const std::optional<CommitPosition> position = transaction.get_commit_position()) {
      commits_[position->version] = mutations;
    }
    is_model_exact_ &= !status.has_error(ErrorCode::commit_unknown_result_fatal);
    is_committing_ = false;
    commit_ended_.notify_all();
    co_await sleep_for(random_.draw_duration(1us, max_interval));
  }
}

Task<> ModeledTenant::wait_for_running_commit() {
  if (is_committing_) co_await commit_ended_.wait();
}

std::vector<Version> ModeledTenant::list_commit_versions() const {
  std::vector<Version> versions;
  versions.reserve(commits_.size());
  for (const auto& [version, mutations] : commits_) versions.push_back(version);
  return versions;
}

Rows ModeledTenant::compute_rows(Version version) const {
  Rows rows;
  for (const auto& [commit_version, mutations] : commits_) {
    if (commit_version > version) break;
    for (const MutationView& mutation : mutations) apply_mutation(mutation, rows);
  }
  return rows;
}

Task<Status> ModeledTenant::compare_copy(Database& database, Bytes copy_name, Version version) {
  co_await wait_for_running_commit();
  const Result<Rows> actual = co_await read_rows(database, database.open_tenant(copy_name));
  CIRRUS_CO_RETURN_IF_ERROR(actual);
  const Rows expected = compute_rows(version);
  if (*actual == expected || !is_model_exact_) co_return Status();
  const auto [actual_row, expected_row] = std::ranges::mismatch(*actual, expected);
  co_return make_error(ErrorCode::check_failed, "{} has {}, but {} at version {} had {}", copy_name,
                       describe_row(*actual, actual_row), name_, version,
                       describe_row(expected, expected_row));
}

}  // namespace cirrus::simulator
