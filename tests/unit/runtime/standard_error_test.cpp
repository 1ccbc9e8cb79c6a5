#include "runtime/real/standard_error.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <cstdio>
#include <fstream>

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
  const size_t written_count = lines.size() - 2;
  for (size_t index = 0; index < written_count; ++index) {
    ASSERT_NE(lines[index].find(fmt::format(R"("message":"{} )", index)), std::string::npos);
  }
  const std::string report =
      fmt::format(R"("log_events_dropped","message":"{} )", kEventCount - written_count);
  EXPECT_NE(lines[written_count].find(report), std::string::npos) << lines[written_count];
  EXPECT_NE(lines.back().find(R"("event":"last")"), std::string::npos);
}

}  // namespace
}  // namespace cirrus
