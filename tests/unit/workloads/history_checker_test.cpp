#include "workloads/random_operations/history_checker.h"

#include <gtest/gtest.h>

#include "workloads/random_operations/serial_model.h"

namespace cirrus::random_operations {
namespace {

using namespace std::string_literals;

Bytes make_stamp(Version version) { return encode_big_endian(version) + "\0\0"s; }

Operation make_set(BytesView key, BytesView value) {
  return make_mutation(MutationType::set, key, value);
}

Operation make_get(const Bytes& key, std::optional<Bytes> value) {
  Operation read{.begin = {key}, .result = ReadResult{}};
  if (value) read.result->rows.push_back({key, *value});
  return read;
}

Operation make_scan(std::vector<Row> rows, BytesView end = "\xff") {
  Operation read = make_range_read("", end);
  read.result = ReadResult{std::move(rows)};
  return read;
}

Row make_marker_row(const Attempt& writer, Version version) {
  return {concatenate(kMarkerPrefix, make_stamp(version)), encode_big_endian(writer.id)};
}

class HistoryCheckerTest : public testing::Test {
 protected:
  Attempt& add_reader(Version read_version, std::vector<Operation> operations) {
    return history_.add_attempt(
        {.tenant = "tenant", .operations = std::move(operations), .read_version = read_version});
  }

  Attempt& add_writer(Version read_version, std::vector<Operation> operations, Outcome outcome) {
    Attempt& attempt = add_reader(read_version, std::move(operations));
    attempt.operations.push_back(make_marker(attempt.id));
    attempt.has_marker = true;
    attempt.outcome = outcome;
    return attempt;
  }

  Attempt& add_commit(Version read_version, std::vector<Operation> operations, Version version) {
    Attempt& attempt = add_writer(read_version, std::move(operations), Outcome::committed);
    attempt.versionstamp = make_stamp(version);
    return attempt;
  }

  // Returns the text before the first colon of the first violation.
  std::string find_violation() {
    Violations violations;
    check_history(history_, violations);
    if (violations.get_count() == 0) return "";
    const std::string& message = violations.get_messages().front();
    return message.substr(0, message.find(':'));
  }

  History history_;
};

TEST_F(HistoryCheckerTest, AcceptsSerialHistory) {
  add_commit(1, {make_get("a", std::nullopt), make_set("a", "1"), make_get("a", "1")}, 10);
  add_commit(10, {make_get("a", "1"), make_set("a", "2")}, 20);
  add_reader(19, {make_get("a", "1")});
  add_reader(20, {make_get("a", "2")});
  EXPECT_EQ(find_violation(), "");
}

TEST_F(HistoryCheckerTest, RejectsLostCommit) {
  add_commit(1, {make_set("a", "1")}, 10);
  add_reader(20, {make_scan({})});
  EXPECT_EQ(find_violation(), "wrong read");
}

TEST_F(HistoryCheckerTest, RejectsPartialCommit) {
  const Attempt& writer = add_commit(1, {make_set("a", "1"), make_set("b", "1")}, 10);
  add_reader(20, {make_scan({{"a", "1"}, make_marker_row(writer, 10)})});
  EXPECT_EQ(find_violation(), "wrong read");
}

TEST_F(HistoryCheckerTest, RejectsReadOfLaterCommit) {
  add_commit(1, {make_set("a", "1")}, 10);
  add_reader(9, {make_get("a", "1")});
  EXPECT_EQ(find_violation(), "wrong read");
}

TEST_F(HistoryCheckerTest, RejectsLostUpdate) {
  add_commit(1, {make_get("a", std::nullopt), make_set("a", "1")}, 10);
  add_commit(1, {make_get("a", std::nullopt), make_set("a", "2")}, 20);
  EXPECT_EQ(find_violation(), "read invalid at commit");
}

TEST_F(HistoryCheckerTest, RejectsPhantom) {
  add_commit(1, {make_set("a", "1")}, 10);
  add_commit(1, {make_scan({}, "b"), make_set("c", "1")}, 20);
  EXPECT_EQ(find_violation(), "read invalid at commit");
}

TEST_F(HistoryCheckerTest, AcceptsOverwrittenSnapshotRead) {
  add_commit(1, {make_set("a", "1")}, 10);
  add_commit(1, {make_get("a", std::nullopt)}, 20).operations.front().is_snapshot = true;
  EXPECT_EQ(find_violation(), "");
}

TEST_F(HistoryCheckerTest, RejectsIgnoredExplicitConflictRanges) {
  add_commit(1, {{.kind = OperationKind::add_write_conflict, .begin = {"a"}, .end = {"c"}}}, 10);
  add_commit(1, {{.kind = OperationKind::add_read_conflict, .begin = {"b"}, .end = {"d"}}}, 20);
  EXPECT_EQ(find_violation(), "missed conflict");
}

TEST_F(HistoryCheckerTest, RejectsStaleReadVersion) {
  history_.known_version = 10;
  add_reader(9, {make_get("a", std::nullopt)});
  EXPECT_EQ(find_violation(), "stale read version");
}

TEST_F(HistoryCheckerTest, RejectsCommitBelowKnownVersion) {
  add_commit(1, {}, 10).known_version_at_commit = 10;
  EXPECT_EQ(find_violation(), "stale commit version");
}

TEST_F(HistoryCheckerTest, RejectsAbortedCommitThatApplied) {
  const Attempt& writer = add_writer(1, {}, Outcome::aborted);
  add_reader(20, {make_scan({make_marker_row(writer, 10)})});
  EXPECT_EQ(find_violation(), "aborted commit applied");
}

TEST_F(HistoryCheckerTest, RejectsRepeatedCommit) {
  const Attempt& writer = add_commit(1, {}, 10);
  add_reader(20, {make_scan({make_marker_row(writer, 10), make_marker_row(writer, 15)})});
  EXPECT_EQ(find_violation(), "repeated commit");
}

TEST_F(HistoryCheckerTest, RejectsDataOfAnotherTenant) {
  Attempt& writer = add_commit(1, {}, 10);
  writer.tenant = "other";
  add_reader(20, {make_scan({make_marker_row(writer, 10)})});
  EXPECT_EQ(find_violation(), "tenant isolation");
}

TEST_F(HistoryCheckerTest, ResolvesUnknownOutcomesByMarker) {
  const Attempt& applied = add_writer(1, {make_set("a", "1")}, Outcome::unknown);
  add_writer(1, {make_set("b", "1")}, Outcome::unknown);
  add_reader(20, {make_scan({{"a", "1"}, make_marker_row(applied, 10)})});
  EXPECT_EQ(find_violation(), "");
  EXPECT_EQ(applied.get_commit_version(), 10);
}

TEST_F(HistoryCheckerTest, RejectsUnknownCommitThatAppearedAndVanished) {
  const Attempt& writer = add_writer(1, {}, Outcome::unknown);
  add_reader(20, {make_scan({make_marker_row(writer, 10)})});
  add_reader(30, {make_scan({})});
  EXPECT_EQ(find_violation(), "wrong read");
}

TEST_F(HistoryCheckerTest, RejectsRangeThatHidesRemainingRows) {
  add_commit(1, {make_set("a", "1"), make_set("b", "1")}, 10);
  add_reader(10, {make_scan({{"a", "1"}})}).operations.front().row_limit = 1;
  EXPECT_EQ(find_violation(), "wrong read");
}

std::optional<Bytes> apply_atomic(MutationType type, std::optional<Bytes> existing, Bytes operand) {
  SerialModel model;
  if (existing) model.apply_mutation(make_set("key", *existing), {});
  model.apply_mutation(make_mutation(type, "key", operand), {});
  const ReadResult result = model.read(make_get("key", std::nullopt));
  if (result.rows.empty()) return std::nullopt;
  return result.rows.front().value;
}

TEST(SerialModelTest, AppliesAtomicOperations) {
  EXPECT_EQ(apply_atomic(MutationType::add, "\xff", "\x01\x00"s), "\x00\x01"s);
  EXPECT_EQ(apply_atomic(MutationType::add, "\xff\x07", "\x02"), "\x01");
  EXPECT_EQ(apply_atomic(MutationType::bit_and, std::nullopt, "\x0f"), "\x0f");
  EXPECT_EQ(apply_atomic(MutationType::bit_and, "", "\x0f"), "\x00"s);
  EXPECT_EQ(apply_atomic(MutationType::max, "\x09\x01", "\x01\x02"), "\x01\x02");
  EXPECT_EQ(apply_atomic(MutationType::byte_max, "\x09\x01", "\x01\x02"), "\x09\x01");
  EXPECT_EQ(apply_atomic(MutationType::min, "\x09", "\x01\x02"), "\x09\x00"s);
  EXPECT_EQ(apply_atomic(MutationType::compare_and_clear, "a", "a"), std::nullopt);
  EXPECT_EQ(apply_atomic(MutationType::append_if_fits, Bytes(100'000, 'a'), "b")->size(), 100'000);
}

TEST(SerialModelTest, ResolvesSelectors) {
  SerialModel model;
  for (const char* key : {"a", "b", "c"}) model.apply_mutation(make_set(key, ""), {});
  const auto resolve_selector = [&](KeySelector selector) {
    return model.read({.kind = OperationKind::get_key, .begin = selector}).rows.front().key;
  };
  EXPECT_EQ(resolve_selector({"b", false, 0}), "a");
  EXPECT_EQ(resolve_selector({"b", true, 0}), "b");
  EXPECT_EQ(resolve_selector({"b", false, 1}), "b");
  EXPECT_EQ(resolve_selector({"b", true, 1}), "c");
  EXPECT_EQ(resolve_selector({"b", true, 2}), "\xff");
  EXPECT_EQ(resolve_selector({"b", false, -1}), "");
}

}  // namespace
}  // namespace cirrus::random_operations
