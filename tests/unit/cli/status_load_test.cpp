#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "cli/status_format.h"

namespace cirrus::cli {
namespace {

ClusterStatus make_loaded_status() {
  ClusterStatus status;
  status.load.throttling_reasons = {"first reason", "second reason"};
  status.load.heaviest_tenants = {{"shop", 1200.4, 300, 2'500'000, 4000, 750, 3}, {"mail\xff", 7}};
  status.load.total_work_per_second = 1000;
  status.largest_tenants = {{1, "shop", 2'000'000, 5'000'000}, {2, "empty"}};
  status.load.hottest_ranges = {{"shop", KeyRange{"a", "b\xff"}, 41.6}};
  return status;
}

TEST(StatusLoad, TextNamesReasonsTenantsAndRanges) {
  const std::string text = format_status_text(make_loaded_status());
  EXPECT_EQ(text.substr(text.find("\n\n")), R"(

Throttling
  first reason
  second reason

Heaviest tenants
  shop: 75% of the work; 1200 reads/s, 4.0 kB/s read; 300 commits/s, 2.5 MB/s written
  mail\xff: 0% of the work; 7 reads/s, 0 B/s read; 0 commits/s, 0 B/s written

Hottest ranges
  shop [a, b\xff): 42 conflicts/s

Largest tenants
  shop: 2.0 MB of 5.0 MB
)");
}

TEST(StatusLoad, JsonNamesReasonsTenantsAndRanges) {
  const auto json = nlohmann::json::parse(format_status_json(make_loaded_status()));
  const auto expected = nlohmann::json::parse(R"({
    "throttling_reasons": ["first reason", "second reason"],
    "heaviest_tenants": [
      {"name": "shop", "reads_per_second": 1200.4, "commits_per_second": 300,
       "commit_bytes_per_second": 2500000, "read_bytes_per_second": 4000,
       "work_per_second": 750, "refusals_per_second": 3},
      {"name": "mail\\xff", "reads_per_second": 7, "commits_per_second": 0,
       "commit_bytes_per_second": 0, "read_bytes_per_second": 0,
       "work_per_second": 0, "refusals_per_second": 0}],
    "largest_tenants": [
      {"name": "shop", "stored_bytes": 2000000, "storage_bytes_quota": 5000000},
      {"name": "empty", "stored_bytes": 0, "storage_bytes_quota": 0}],
    "hottest_ranges": [
      {"tenant": "shop", "begin": "a", "end": "b\\xff", "conflicts_per_second": 41.6}]})");
  for (const auto& [name, value] : expected.items()) EXPECT_EQ(json.at(name), value) << name;
}

TEST(StatusLoad, TextListsFiveTenantsAndRangesAndJsonListsAll) {
  ClusterStatus status;
  for (int index = 0; index < 6; ++index) {
    status.load.heaviest_tenants.push_back({fmt::format("heavy-{}", index)});
    status.load.hottest_ranges.push_back({fmt::format("hot-{}", index)});
  }
  const std::string text = format_status_text(status);
  const std::string json = format_status_json(status);
  for (const std::string prefix : {"heavy-", "hot-"}) {
    EXPECT_NE(text.find(prefix + "4"), std::string::npos);
    EXPECT_EQ(text.find(prefix + "5"), std::string::npos);
    EXPECT_NE(json.find(prefix + "5"), std::string::npos);
  }
}

TEST(StatusLoad, IdleClusterHasNoSectionsAndEmptyArrays) {
  EXPECT_EQ(format_status_text({}).find("\n\n"), std::string::npos);
  const auto json = nlohmann::json::parse(format_status_json({}));
  for (const char* name : {"throttling_reasons", "heaviest_tenants", "hottest_ranges"}) {
    EXPECT_EQ(json.at(name), nlohmann::json::array()) << name;
  }
}

}  // namespace
}  // namespace cirrus::cli
