#pragma once

#include "protocol/feed_rows.h"
#include "unit/transactions/transaction_fixture.h"

namespace cirrus::simulator {

using Lines = std::vector<std::string>;

// The bound from which a subscriber reads the changes after `version`.
inline Bytes make_begin_after(Version version) {
  return make_position(make_versionstamp(version + 1, 0), 0);
}

inline Result<ChangePage> read_page(SimulatedCluster& cluster, const Bytes& tenant,
                                    const std::string& feed, KeyRange positions,
                                    RangeOptions options = {}) {
  Database& database = cluster.get_database();
  return cluster.run(
      run_transaction(database, database.open_tenant(tenant), [&](Transaction& transaction) {
        return transaction.read_changes(feed, positions, options);
      }));
}

// Returns "OPERATION KEY VALUE" for each change, or only the name of the error.
inline Lines describe_page(const Result<ChangePage>& page) {
  if (!page.is_ok()) return {get_outcome_name(page)};
  Lines lines;
  for (const Change& change : page->changes) {
    lines.push_back(fmt::format("{} {} {}", get_operation_name(change.type),
                                escape_bytes(change.key), escape_bytes(change.value, 20)));
  }
  return lines;
}

inline Lines read_lines(SimulatedCluster& cluster, const Bytes& tenant, const std::string& feed,
                        Bytes begin) {
  return describe_page(read_page(cluster, tenant, feed, {std::move(begin), Bytes(kPositionEnd)}));
}

// The default tenant has the feed "config" of the prefix "c/".
class FeedFixture : public TransactionFixture {
 protected:
  explicit FeedFixture(ClusterOptions options = {}) : TransactionFixture(std::move(options)) {}

  Version create_feed(const std::string& name, const Bytes& prefix, Duration retention = 1h) {
    return *cluster_.run(cluster_.get_database().create_feed("default", {name, prefix, retention}));
  }

  // Commits `transaction_`, and returns its version.
  Version commit_writes() {
    EXPECT_EQ(run_to_outcome(transaction_.commit()), "ok");
    const Version version = transaction_.get_commit_position().value_or(CommitPosition()).version;
    transaction_.reset();
    return version;
  }

  Version set_key(BytesView key, BytesView value) {
    transaction_.set(key, value);
    return commit_writes();
  }

  Lines read_from(Bytes begin, const std::string& feed = "config") {
    return read_lines(cluster_, "default", feed, std::move(begin));
  }

  Bytes read_head(const std::string& feed = "config") {
    Transaction transaction(cluster_.get_database());
    return *cluster_.run(transaction.get_feed_head(feed));
  }

  const Version start_version_ = create_feed("config", "c/");
  const Lines trimmed_{"feed_position_trimmed"};
};

}  // namespace cirrus::simulator
