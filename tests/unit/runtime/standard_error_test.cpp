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

// Creates the file `marker_path` once it has logged more than the pipe and the queue can hold.
void overflow_log(const char* marker_path) {
  RealRuntime runtime;
  for (int index = 0; index < kEventCount; ++index) {
    runtime.log(Severity::warning, "numbered", "{:<1000}", index);
  }
  std::ofstream(marker_path).close();
  while (access(marker_path, F_OK) == 0) usleep(1000);
  runtime.log(Severity::warning, "last", "");
}

// The writer accepts only the stderr that the process started with, so the test runs itself again.
TEST(StandardErrorWriter, FullPipeDropsEventsAndReportsTheirCount) {
  if (const char* marker_path = std::getenv(kMarkerVariable)) return overflow_log(marker_path);
  const TemporaryDirectory directory;
  const std::string marker_path = directory.get_path() + "/marker";
  const std::string command =
      fmt::format("{}={} /proc/{}/exe --gtest_filter='StandardErrorWriter.*' 2>&1 >/dev/null",
                  kMarkerVariable, marker_path, getpid());
  FILE* output = popen(command.c_str(), "r");  // NOLINT(cert-env33-c)
  for (int attempt = 0; access(marker_path.c_str(), F_OK) != 0; ++attempt, usleep(10'000)) {
    ASSERT_LT(attempt, 6000) << "logging blocks on the full pipe";
  }

  constexpr size_t kLinesAbovePipeCapacity = 200;
  std::vector<std::string> lines;
  for (std::array<char, 2048> line{}; fgets(line.data(), line.size(), output) != nullptr;) {
    lines.emplace_back(line.data());
    if (lines.size() == kLinesAbovePipeCapacity) unlink(marker_path.c_str());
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
