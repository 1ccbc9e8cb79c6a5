#include <set>

#include "unit/transactions/transaction_fixture.h"

namespace cirrus::simulator {
namespace {

using Keys = std::set<Bytes>;

Bytes draw_key(Random& random) { return {static_cast<char>('a' + random.draw_below(12))}; }

KeySelector draw_selector(Random& random) {
  return {draw_key(random), random.draw_boolean(),
          static_cast<int32_t>(random.draw_between(-3, 4))};
}

// Returns the index of the selected key, which may lie outside `keys`.
int64_t resolve_selector(const Keys& keys, const KeySelector& selector) {
  const auto base =
      selector.or_equal ? keys.upper_bound(selector.key) : keys.lower_bound(selector.key);
  return std::distance(keys.begin(), base) + selector.offset - 1;
}

// A get_key of `begin`, or a get_range, with the result as one string of keys.
struct SelectorRead {
  KeySelector begin;
  std::optional<KeySelector> end;
  RangeOptions options;

  Bytes read_model(const Keys& keys) const {
    Bytes all;
    for (const Bytes& key : keys) all += key;
    const int64_t first = resolve_selector(keys, begin);
    if (!end.has_value())
      return first < 0 ? "" : first >= std::ssize(all) ? Bytes(kUserKeyEnd) : all.substr(first, 1);
    const int64_t lower = std::clamp<int64_t>(first, 0, std::ssize(all));
    Bytes selected = all.substr(lower, std::max<int64_t>(resolve_selector(keys, *end) - lower, 0));
    if (options.is_reverse) std::ranges::reverse(selected);
    return options.row_limit == 0 ? selected : selected.substr(0, options.row_limit);
  }

  Task<Bytes> read_cluster(Transaction& transaction) const {
    if (!end.has_value()) co_return *co_await transaction.get_key(begin);
    const Result<RangeResult> result = co_await transaction.get_range(begin, *end, options);
    Bytes selected;
    for (const KeyValueView& row : result->rows) selected += row.key;
    co_return selected;
  }
};

void toggle_key(const Bytes& key, Keys& keys, Transaction& transaction) {
  keys.insert(key).second ? transaction.set(key, "") : (keys.erase(key), transaction.clear(key));
}

using KeySelectors = TransactionFixture;

TEST_F(KeySelectors, MatchTheModelAndConflictWithEachChangeOfTheResult) {
  Random random(1);
  Keys keys;
  transaction_.clear("key");
  ASSERT_EQ(run_to_outcome(transaction_.commit()), "ok");
  int unaffected_commit_count = 0;
  for (int round = 0; round < 3000; ++round) {
    SelectorRead read{draw_selector(random)};
    if (random.draw_boolean(0.8)) read.end = draw_selector(random);
    read.options.row_limit = random.draw_below(4);
    read.options.is_reverse = random.draw_boolean();
    transaction_.reset();
    const Bytes result = cluster_.run(read.read_cluster(transaction_));
    ASSERT_EQ(result, read.read_model(keys)) << "round " << round;

    Transaction writer(database_);
    toggle_key(draw_key(random), keys, writer);
    ASSERT_EQ(run_to_outcome(writer.commit()), "ok");
    transaction_.clear("unread");
    const std::string outcome = run_to_outcome(transaction_.commit());
    if (result != read.read_model(keys)) ASSERT_EQ(outcome, "not_committed") << "round " << round;
    unaffected_commit_count += outcome == "ok" ? 1 : 0;
  }
  EXPECT_GT(unaffected_commit_count, 1000);
}

}  // namespace
}  // namespace cirrus::simulator
