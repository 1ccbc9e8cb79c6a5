#include "runtime/real/real_runtime.h"

#include <fcntl.h>
#include <fmt/chrono.h>
#include <sys/random.h>
#include <sys/signalfd.h>

#include <array>
#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/checksum.h"
#include "runtime/real/event_poller.h"
#include "runtime/real/event_spool.h"
#include "runtime/real/posix_file_system.h"
#include "runtime/real/standard_error.h"
#include "runtime/real/tcp_network.h"
#include "runtime/real/threaded_disk.h"
#include "runtime/real/worker_pool.h"

namespace cirrus {
namespace {

// About the time between two messages of one node on the path of a hot key.
constexpr Duration kSpinDuration = 200us;

uint64_t draw_system_seed() {
  uint64_t seed = 0;
  const int result = getentropy(&seed, sizeof(seed));
  CIRRUS_ASSERT(result == 0, "getentropy: {}", describe_errno());
  return seed;
}

// A storage node asks many times a second, so the file stays open. Its second number is in pages.
uint64_t read_resident_bytes() {
  static const int kDescriptor = open("/proc/self/statm", O_RDONLY | O_CLOEXEC);
  std::array<char, 64> text{};
  if (pread(kDescriptor, text.data(), text.size() - 1, 0) <= 0) return 0;
  return std::strtoull(std::strchr(text.data(), ' '), nullptr, 10) * getpagesize();
}

sigset_t get_termination_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  return signals;
}

class SignalWatcher final : EventPoller::Watcher {
 public:
  SignalWatcher(EventPoller& poller, const sigset_t& signals)
      : poller_(poller), descriptor_(signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK)) {
    const bool is_watched = poller_.watch(descriptor_.get(), *this);
    CIRRUS_ASSERT(is_watched, "epoll_ctl: {}", describe_errno());
  }
  SignalWatcher(const SignalWatcher&) = delete;
  SignalWatcher& operator=(const SignalWatcher&) = delete;
  ~SignalWatcher() override { poller_.unwatch(descriptor_.get()); }

  Task<> wait_for_signal() {
    signalfd_siginfo signal{};
    while (read(descriptor_.get(), &signal, sizeof(signal)) <= 0) co_await has_signal_.wait();
  }

 private:
  void handle_events(uint32_t /*events*/) override { has_signal_.notify_all(); }

  EventPoller& poller_;
  FileDescriptor descriptor_;
  Condition has_signal_;
};

Duration read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

// If the kernel's id is hidden, each start of the process counts as a boot.
uint64_t read_machine_boot_id() {
  std::string text;
  std::getline(std::ifstream("/proc/sys/kernel/random/boot_id"), text);
  if (text.empty()) text = fmt::format("{}/{}", getpid(), read_clock(CLOCK_REALTIME).count());
  return compute_checksum(text) | 1;
}

std::string format_event(Severity severity, std::string_view event, std::string_view message) {
  constexpr std::array kSeverityNames{"debug", "info", "warning", "error"};
  const Duration since_epoch = std::chrono::system_clock::now().time_since_epoch();
  const nlohmann::ordered_json record{
      {"time",
       fmt::format("{:%FT%T}.{:06}Z", fmt::gmtime(since_epoch / 1s), since_epoch % 1s / 1us)},
      {"severity", kSeverityNames.at(static_cast<size_t>(severity))},
      {"event", event},
      {"message", message}};
  return record.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n";
}

}  // namespace

RealRuntime::RealRuntime()
    : Runtime(draw_system_seed(), std::chrono::steady_clock::now()),
      log_writer_(std::make_unique<StandardErrorWriter>()),
      poller_(std::make_unique<EventPoller>()),
      network_(std::make_unique<TcpNetwork>(get_scheduler(), *poller_)),
      workers_(std::make_unique<WorkerPool>()) {}

// The log precedes the error that the program may print next.
RealRuntime::~RealRuntime() { flush_standard_error(); }

Status RealRuntime::open_data_directory(const std::string& path) {
  if (path.empty()) return make_error(ErrorCode::invalid_argument, "the data directory is empty");
  auto file_system = std::make_unique<PosixFileSystem>(std::filesystem::absolute(path));
  CIRRUS_RETURN_IF_ERROR(file_system->create_and_lock_root());
  disk_ = std::make_unique<ThreadedDisk>(std::move(file_system), get_scheduler(), *poller_);
  spool_ =
      std::make_unique<EventSpool>(get_scheduler(), *disk_, *log_writer_, poller_->get_mailbox());
  return {};
}

void RealRuntime::run(Task<> task) {
  Scheduler& scheduler = get_scheduler();
  TaskGroup main_task(scheduler);
  main_task.spawn(std::move(task));
  is_running_ = true;
  while (main_task.size() > 0) {
    const Instant deadline = scheduler.get_next_deadline().value_or(Instant::max());
    if (!poller_->has_backlog()) {
      std::this_thread::sleep_until(std::min(deadline, get_next_input_time()));
    }
    const bool may_have_mail = poller_->poll(deadline, is_polling_requested() ? kSpinDuration : 0us,
                                             get_next_client_input_time());
    scheduler.begin_turn(std::chrono::steady_clock::now());
    if (may_have_mail) poller_->get_mailbox()->run_posted_functions();
    scheduler.run_turn(scheduler.get_time());
  }
  is_running_ = false;
  // The process may exit next, and the exit handlers of libraries must not overlap a job.
  workers_->wait_until_idle();
}

Instant RealRuntime::get_current_time() const {
  return is_running_ ? get_time() : std::chrono::steady_clock::now();
}

UnixTime RealRuntime::read_wall_clock() const { return read_clock(CLOCK_REALTIME); }

BootClock RealRuntime::read_boot_clock() const {
  static const uint64_t machine_boot_id = read_machine_boot_id();
  return {machine_boot_id, read_clock(CLOCK_BOOTTIME)};
}

Result<std::shared_ptr<ObjectStore>> RealRuntime::open_object_store(
    const ObjectStoreLocation& location) {
  CIRRUS_ASSERT(object_store_factory_ != nullptr, "set_object_store_factory() has not been called");
  return object_store_factory_(location, poller_->get_mailbox(), get_random().draw_bits());
}

Task<> RealRuntime::run_in_worker(std::function<void()> job) {
  const auto shared_job = std::make_shared<std::function<void()>>(std::move(job));
  const Future<bool> completion;
  workers_->submit(
      [weak_job = std::weak_ptr(shared_job), completion, mailbox = poller_->get_mailbox()] {
        if (const auto awaited_job = weak_job.lock()) (*awaited_job)();
        mailbox->post([completion] { completion.set_value(true); });
      });
  co_await completion;
}

Task<> RealRuntime::run_blocking_job(std::function<void()> job) {
  constexpr Duration kThreadLimitRetryInterval = 1s;
  const Future<bool> completion;
  const std::function<void()> reporting_job = [job = std::move(job), completion,
                                               mailbox = poller_->get_mailbox()] {
    job();
    mailbox->post([completion] { completion.set_value(true); });
  };
  while (!blocking_threads_.submit_job(reporting_job).is_ok()) {
    co_await sleep_for(kThreadLimitRetryInterval);
  }
  co_await completion;
}

void RealRuntime::post(std::function<void()> function) {
  poller_->get_mailbox()->post(std::move(function));
}

Task<> RealRuntime::wait_for_termination_signal() {
  SignalWatcher watcher(*poller_, get_termination_signals());
  co_await watcher.wait_for_signal();
}

void RealRuntime::block_termination_signals() {
  const sigset_t signals = get_termination_signals();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

Disk& RealRuntime::get_disk() {
  CIRRUS_ASSERT(disk_ != nullptr, "open_data_directory() has not been called");
  return *disk_;
}

Duration RealRuntime::get_suspended_time() const {
  // In this order, a pause between the readings cannot hide a later suspension.
  const Duration boot_time = read_clock(CLOCK_BOOTTIME);
  return boot_time - read_clock(CLOCK_MONOTONIC);
}

ProcessUsage RealRuntime::get_usage() const {
  const Duration event_loop_time = read_clock(CLOCK_THREAD_CPUTIME_ID);
  const Duration cpu_time = read_clock(CLOCK_PROCESS_CPUTIME_ID);
  return {.process_id = static_cast<uint32_t>(getpid()),
          .cpu_time = cpu_time,
          .resident_bytes = read_resident_bytes(),
          .background_cpu_time = cpu_time - event_loop_time};
}

void RealRuntime::write_log(Severity severity, std::string_view event, std::string_view message) {
  std::string text = format_event(severity, event, message);
  if (dropped_event_count_ > 0) {
    const std::string report =
        fmt::format("{} events were dropped while stderr was blocked", dropped_event_count_);
    text.insert(0, format_event(Severity::warning, "log_events_dropped", report));
  }
  dropped_event_count_ = log_writer_->enqueue_line(std::move(text)) ? 0 : dropped_event_count_ + 1;
}

Task<Status> RealRuntime::log_reliably(std::string_view event, std::vector<std::string> messages) {
  if (spool_ == nullptr || messages.empty() || Severity::info < get_minimum_severity()) {
    return Runtime::log_reliably(event, std::move(messages));
  }
  std::string lines;
  for (const std::string& message : messages) lines += format_event(Severity::info, event, message);
  return spool_->write_lines(std::move(lines));
}

void RealRuntime::exit_with_error(const Error& error) {
  write_log(Severity::error, "process_terminated", error.to_string());
  flush_standard_error();
  std::_Exit(EXIT_FAILURE);
}

}  // namespace cirrus
