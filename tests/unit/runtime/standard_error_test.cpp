#include "runtime/real/standard_error.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <cstdio>
#include <fstream>
#include <nlohmann/json.hpp>

#include "runtime/real/real_runtime.h"
#include "support/temporary_directory.h"

namespace cirrus {
namespace {

constexpr int kEventCount = 5000;
constexpr const char* kMarkerVariable = "CIRRUSKV_TEST_MARKER_PATH";

// Returns false after 6000 polls, which take at least 60 s.
bool wait_for_marker(const std::string& marker_path, bool should_exist) {
  for (int attempt = 0; attempt < 6000; ++attempt, usleep(10'000)) {
    if ((access(marker_path.c_str(), F_OK) == 0) == should_exist) return true;
  }
  return false;
}

// Logs more than the pipe and the queue can hold.
void overflow_log(RealRuntime& runtime) {
  for (int index = 0; index < kEventCount; ++index) {
    runtime.log(Severity::warning, "numbered", "{:<1000}", index);
  }
}

// The writer accepts only the stderr that the process started with, so each test runs itself again.
// Returns the stderr of that process.
FILE* start_child_process(const std::string& marker_path) {
  const std::string command = fmt::format(
      "{}={} GTEST_SHARD_INDEX=0 GTEST_TOTAL_SHARDS=1 /proc/{}/exe "
      "--gtest_filter=StandardErrorWriter.{} 2>&1 >/dev/null",
      kMarkerVariable, marker_path, getpid(),
      testing::UnitTest::GetInstance()->current_test_info()->name());
  return popen(command.c_str(), "r");  // NOLINT(cert-env33-c)
}

TEST(StandardErrorWriter, RuntimeWaitsForUnwrittenLinesUntilTheFlushTimeout) {
  if (const char* marker_path = std::getenv(kMarkerVariable)) {
    auto runtime = std::make_unique<RealRuntime>();
    overflow_log(*runtime);
    const Instant start_time = std::chrono::steady_clock::now();
    runtime.reset();
    EXPECT_GE(std::chrono::steady_clock::now() - start_time, 1s);
    std::ofstream(marker_path).close();
    return;
  }
  const TemporaryDirectory directory;
  const std::string marker_path = directory.get_path() + "/marker";
  FILE* output = start_child_process(marker_path);
  EXPECT_TRUE(wait_for_marker(marker_path, true)) << "the flush blocks on the full pipe";
  EXPECT_EQ(pclose(output), 0);
}

// The lines exceed the pipe's capacity, and the parent reads none before the child calls exit().
TEST(StandardErrorWriter, ExitDeliversTheQueuedLinesUnlessTheFlushTimeoutPasses) {
  constexpr int kLineCount = 500;
  if (const char* marker_path = std::getenv(kMarkerVariable)) {
    // Never destroyed, so that only exit() can wait for it.
    static auto* const kWriter = new StandardErrorWriter();
    for (int index = 0; index < kLineCount; ++index) {
      ASSERT_TRUE(kWriter->enqueue_line(fmt::format("{:<1000}\n", index)));
    }
    std::ofstream(marker_path).close();
    return;
  }
  const TemporaryDirectory directory;
  const std::string marker_path = directory.get_path() + "/marker";
  const Instant start_time = std::chrono::steady_clock::now();
  FILE* output = start_child_process(marker_path);
  ASSERT_TRUE(wait_for_marker(marker_path, true));
  usleep(100'000);
  int line_count = 0;
  for (std::array<char, 2048> line{}; fgets(line.data(), line.size(), output) != nullptr;) {
    if (line.data() == fmt::format("{:<1000}\n", line_count)) ++line_count;
  }
  EXPECT_EQ(pclose(output), 0);
  // A loaded machine may need longer than the flush timeout.
  if (std::chrono::steady_clock::now() - start_time < 1s) EXPECT_EQ(line_count, kLineCount);
}

TEST(StandardErrorWriter, FullPipeDropsEventsAndReportsTheirCount) {
  if (const char* marker_path = std::getenv(kMarkerVariable)) {
    RealRuntime runtime;
    overflow_log(runtime);
    std::ofstream(marker_path).close();
    ASSERT_TRUE(wait_for_marker(marker_path, false));
    runtime.log(Severity::warning, "last", "");
    // The flush at exit has a timeout, so the process exits only after the parent has read "last".
    ASSERT_TRUE(wait_for_marker(marker_path, true));
    return;
  }
  const TemporaryDirectory directory;
  const std::string marker_path = directory.get_path() + "/marker";
  FILE* output = start_child_process(marker_path);
  ASSERT_TRUE(wait_for_marker(marker_path, true)) << "logging blocks on the full pipe";

  constexpr size_t kLinesAbovePipeCapacity = 200;
  std::vector<std::string> lines;
  for (std::array<char, 2048> line{}; fgets(line.data(), line.size(), output) != nullptr;) {
    lines.emplace_back(line.data());
    if (lines.size() == kLinesAbovePipeCapacity) unlink(marker_path.c_str());
    if (lines.back().find(R"("event":"last")") != std::string::npos) {
      std::ofstream(marker_path).close();
    }
  }
  ASSERT_EQ(pclose(output), 0);
  ASSERT_GT(lines.size(), kLinesAbovePipeCapacity);
  EXPECT_NE(lines.back().find(R"("event":"last")"), std::string::npos);
  lines.pop_back();

  // If the writer's thread starts late, the queue overflows before the pipe fills, and again after.
  int next_index = 0;
  int dropped_count = 0;
  for (const std::string& line : lines) {
    const nlohmann::json record = nlohmann::json::parse(line);
    const int number = std::stoi(record.at("message").get<std::string>());
    if (record.at("event") == "log_events_dropped") {
      dropped_count += number;
      next_index += number;
    } else {
      ASSERT_EQ(record.at("event"), "numbered");
      ASSERT_EQ(number, next_index++);
    }
  }
  EXPECT_GT(dropped_count, 0);
  EXPECT_EQ(next_index, kEventCount);
}

}  // namespace
}  // namespace cirrus
