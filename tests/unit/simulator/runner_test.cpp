#include <gtest/gtest.h>

#include "simulator/runner/run_summary.h"

namespace cirrus::simulator {
namespace {

SeedReport run_in_worker(Scenario scenario, const RunRequest& request, bool should_rerun) {
  WorkerPool pool(300s);
  pool.start_worker(request.seed, [&] {
    fmt::print("{}", encode_report(run_seed(scenario, request, should_rerun)));
  });
  return decode_report(pool.wait_for_exit());
}

TEST(Runner, ReportsAFailedAssertionAsAViolationOfItsSeed) {
  const Scenario scenario = [](const RunRequest& request) {
    CIRRUS_ASSERT(request.seed != 7, "seed {} is unlucky", request.seed);
    return RunResult{};
  };
  EXPECT_TRUE(run_in_worker(scenario, {.seed = 6}, false).violations.empty());
  const SeedReport report = run_in_worker(scenario, {.seed = 7}, false);
  EXPECT_EQ(report.seed, 7U);
  ASSERT_EQ(report.violations.size(), 1U);
  EXPECT_NE(report.violations[0].find("seed 7 is unlucky"), std::string::npos);
}

TEST(Runner, RerunDetectsHiddenState) {
  const Scenario scenario = [](const RunRequest& /*request*/) {
    static uint64_t run_count = 0;
    return RunResult{.trace_hash = ++run_count};
  };
  EXPECT_EQ(run_in_worker(scenario, {}, true).violations.size(), 1U);
}

TEST(Runner, SeedsReplayUnderEachEngine) {
  for (const EngineKind engine : {EngineKind::model, EngineKind::rocksdb, EngineKind::native}) {
    const SeedReport report =
        run_in_worker(run_random_scenario, {.seed = 1, .engine = engine}, true);
    EXPECT_EQ(report.violations, std::vector<std::string>{});
    EXPECT_GT(report.measurements.at("commit_count"), 0);
  }
}

TEST(Runner, PrintingDoesNotChangeTheTraceHash) {
  const RunRequest printed{.seed = 2, .printed_severity = Severity::debug};
  const uint64_t hash = run_in_worker(run_random_scenario, {.seed = 2}, false).trace_hash;
  EXPECT_NE(hash, 0U);
  EXPECT_EQ(run_in_worker(run_random_scenario, printed, false).trace_hash, hash);
}

}  // namespace
}  // namespace cirrus::simulator
