#include "runtime/real/standard_error.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <csignal>
#include <deque>
#include <mutex>
#include <optional>
#include <thread>
#include <utility>

#include "base/bytes.h"

namespace cirrus {
namespace {

using FileIdentity = std::pair<dev_t, ino_t>;

std::optional<FileIdentity> identify_standard_error() noexcept {
  struct stat status{};
  // Neither an inherited descriptor nor the target of dup2() has FD_CLOEXEC.
  if (fcntl(STDERR_FILENO, F_GETFD) != 0 || fstat(STDERR_FILENO, &status) != 0) return std::nullopt;
  return FileIdentity{status.st_dev, status.st_ino};
}

const std::optional<FileIdentity> kInitialIdentity = identify_standard_error();

constexpr size_t kMaxUnwrittenBytes = kMebibyte;
constexpr Duration kFlushTimeout = 1s;

// The descriptor belongs to the process, and a signal handler has no access to the writers.
constinit std::atomic<size_t> unwritten_byte_count = 0;

[[gnu::destructor]] void flush_at_exit() { flush_standard_error(); }

bool write_to_standard_error(std::string_view text) {
  if (!kInitialIdentity.has_value() || identify_standard_error() != kInitialIdentity) return false;
  sigset_t pipe_signal;
  sigset_t previous_mask;
  sigemptyset(&pipe_signal);
  sigaddset(&pipe_signal, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &pipe_signal, &previous_mask);
  while (!text.empty()) {
    const ssize_t byte_count = TEMP_FAILURE_RETRY(write(STDERR_FILENO, text.data(), text.size()));
    // Any process that shares the pipe can make it nonblocking.
    if (byte_count < 0 && errno == EAGAIN) {
      pollfd descriptor{.fd = STDERR_FILENO, .events = POLLOUT};
      if (TEMP_FAILURE_RETRY(poll(&descriptor, 1, -1)) > 0) continue;
    }
    if (byte_count < 0 && errno == EPIPE) {
      const timespec timeout{};
      TEMP_FAILURE_RETRY(sigtimedwait(&pipe_signal, nullptr, &timeout));
    }
    if (byte_count <= 0) break;
    text.remove_prefix(byte_count);
  }
  pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr);
  return text.empty();
}

}  // namespace

// Invariant: one call of write_lines() is running or submitted exactly while `lines` is not empty.
struct StandardErrorWriter::Queue {
  void write_lines() {
    for (std::unique_lock lock(mutex); !lines.empty(); lines.pop_front()) {
      const auto [line, on_completion] = std::move(lines.front());
      lock.unlock();
      const bool is_written = write_to_standard_error(line);
      if (on_completion) on_completion(is_written);
      unwritten_byte_count -= line.size();
      lock.lock();
    }
  }

  std::mutex mutex;
  std::deque<std::pair<std::string, std::function<void(bool)>>> lines;
};

StandardErrorWriter::StandardErrorWriter() : queue_(std::make_shared<Queue>()) {}

bool StandardErrorWriter::enqueue_line(std::string line, std::function<void(bool)> on_completion) {
  if (unwritten_byte_count >= kMaxUnwrittenBytes) return false;
  unwritten_byte_count += line.size();
  {
    const std::lock_guard lock(queue_->mutex);
    queue_->lines.emplace_back(std::move(line), std::move(on_completion));
    if (queue_->lines.size() > 1) return true;
  }
  // At the limit of threads, the line may be the only report of that problem.
  if (!threads_.submit_job([queue = queue_] { queue->write_lines(); }).is_ok()) {
    queue_->write_lines();
  }
  return true;
}

void flush_standard_error() {
  const Instant deadline = std::chrono::steady_clock::now() + kFlushTimeout;
  while (unwritten_byte_count > 0 && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(1ms);
  }
}

}  // namespace cirrus
