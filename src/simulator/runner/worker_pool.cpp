#include "simulator/runner/worker_pool.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstring>

#include "base/assert.h"
#include "base/bytes.h"

namespace cirrus::simulator {
namespace {

constexpr unsigned kWallTimeFactor = 3;
constexpr off_t kMaxOutputBytes = 256 * kKibibyte;

std::string read_tail(int descriptor) {
  const off_t size = lseek(descriptor, 0, SEEK_END);
  const off_t offset = std::max<off_t>(0, size - kMaxOutputBytes);
  std::string output(size - offset, '\0');
  output.resize(std::max<ssize_t>(0, pread(descriptor, output.data(), output.size(), offset)));
  return output;
}

std::string describe_failure(int status) {
  if (WIFSIGNALED(status)) return strsignal(WTERMSIG(status));
  return WEXITSTATUS(status) == 0 ? "" : fmt::format("exit status {}", WEXITSTATUS(status));
}

}  // namespace

WorkerPool::~WorkerPool() {
  for (const auto& [process_id, worker] : workers_) kill(process_id, SIGKILL);
  while (!workers_.empty()) wait_for_exit();
}

void WorkerPool::start_worker(uint64_t seed, const std::function<void()>& work) {
  const int output_descriptor = memfd_create("worker-output", 0);
  std::fflush(nullptr);
  const pid_t process_id = fork();
  CIRRUS_ASSERT(output_descriptor >= 0 && process_id >= 0, "{}", std::strerror(errno));
  if (process_id != 0) {
    workers_[process_id] = {seed, output_descriptor};
    return;
  }
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  const auto limit_seconds = static_cast<rlim_t>(to_seconds(cpu_time_limit_));
  const rlimit cpu_limit{limit_seconds, limit_seconds + 1};
  const rlimit core_limit{0, 0};
  setrlimit(RLIMIT_CPU, &cpu_limit);
  setrlimit(RLIMIT_CORE, &core_limit);
  // A deadlock uses no CPU time.
  alarm(kWallTimeFactor * limit_seconds);
  dup2(output_descriptor, STDOUT_FILENO);
  dup2(output_descriptor, STDERR_FILENO);
  work();
  std::fflush(nullptr);
  _exit(0);
}

WorkerExit WorkerPool::wait_for_exit() {
  int status = 0;
  rusage usage{};
  const pid_t process_id = wait4(-1, &status, 0, &usage);
  const auto entry = workers_.extract(process_id);
  CIRRUS_ASSERT(!entry.empty(), "wait4 returned {}: {}", process_id, std::strerror(errno));
  const Worker& worker = entry.mapped();
  WorkerExit exit{worker.seed, describe_failure(status), read_tail(worker.output_descriptor),
                  usage.ru_maxrss * kKibibyte};
  close(worker.output_descriptor);
  return exit;
}

}  // namespace cirrus::simulator
