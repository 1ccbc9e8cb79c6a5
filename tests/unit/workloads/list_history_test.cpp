#include "workloads/traffic/list_history.h"

#include <gtest/gtest.h>

namespace cirrus::traffic {
namespace {

ListOperation make_read(uint32_t key, const std::vector<uint32_t>& elements) {
  return {key, true, false, static_cast<uint32_t>(elements.size()),
          compute_list_checksum(elements)};
}

ListOperation make_append(uint32_t key) { return {.key = key, .is_append = true}; }

ListAttempt make_commit(uint32_t start_tick, uint32_t end_tick,
                        const std::vector<ListOperation>& operations) {
  ListAttempt attempt{start_tick, end_tick, ListOutcome::committed,
                      static_cast<uint8_t>(operations.size())};
  std::ranges::copy(operations, attempt.operations.begin());
  return attempt;
}

// Returns the text before the first colon of the first violation.
std::string find_violation(const std::vector<ListAttempt>& history, const FinalLists& lists) {
  Violations violations;
  check_list_history(history, lists, violations);
  if (violations.get_count() == 0) return "";
  const std::string& message = violations.get_messages().front();
  return message.substr(0, message.find(':'));
}

TEST(ListHistoryTest, AcceptsOldReadDuringConcurrentAppend) {
  EXPECT_EQ(
      find_violation({make_commit(1, 3, {make_append(0)}), make_commit(2, 4, {make_read(0, {})})},
                     {{0, {0}}}),
      "");
}

TEST(ListHistoryTest, RejectsOldReadAfterAcknowledgedAppend) {
  EXPECT_EQ(
      find_violation({make_commit(1, 2, {make_append(0)}), make_commit(3, 4, {make_read(0, {})})},
                     {{0, {0}}}),
      "dependency cycle");
}

TEST(ListHistoryTest, RejectsWriteSkew) {
  EXPECT_EQ(find_violation({make_commit(1, 3, {make_read(1, {}), make_append(0)}),
                            make_commit(2, 4, {make_read(0, {}), make_append(1)})},
                           {{0, {0}}, {1, {1}}}),
            "dependency cycle");
}

TEST(ListHistoryTest, RejectsOppositeWriteOrders) {
  EXPECT_EQ(find_violation({make_commit(1, 3, {make_append(0), make_append(1)}),
                            make_commit(2, 4, {make_append(0), make_append(1)})},
                           {{0, {0, 1}}, {1, {1, 0}}}),
            "dependency cycle");
}

TEST(ListHistoryTest, AcceptsUnknownOutcomeOnlyIfAtomic) {
  ListAttempt attempt = make_commit(1, 0, {make_append(0), make_append(1)});
  attempt.outcome = ListOutcome::unknown;
  EXPECT_EQ(find_violation({attempt}, {}), "");
  EXPECT_EQ(find_violation({attempt}, {{0, {0}}, {1, {0}}}), "");
  EXPECT_EQ(find_violation({attempt}, {{1, {0}}}), "wrong append count");
}

}  // namespace
}  // namespace cirrus::traffic
