#include "runtime/real/fatal_signals.h"

#include <execinfo.h>
#include <fmt/compile.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>

#include "base/bytes.h"
#include "runtime/real/standard_error.h"

namespace cirrus {
namespace {

constexpr unsigned kReportTimeoutSeconds = 5;
constexpr size_t kMaxFrameCount = 64;

void report_fatal_signal(int signal_number, siginfo_t* details, void* /*context*/) {
  // SIGALRM ends the process if stderr blocks.
  alarm(kReportTimeoutSeconds);
  flush_standard_error();
  std::array<char, 256> text{};
  // si_addr is defined only for the signals that the kernel has raised.
  const char* end = fmt::format_to(
      text.data(), FMT_COMPILE("cirruskv: fatal signal SIG{} in process {}, fault address {}\n"),
      sigabbrev_np(signal_number), getpid(), details->si_code > 0 ? details->si_addr : nullptr);
  write(STDERR_FILENO, text.data(), end - text.data());
  std::array<void*, kMaxFrameCount> frames{};
  backtrace_symbols_fd(frames.data(), backtrace(frames.data(), frames.size()), STDERR_FILENO);
  // SA_RESETHAND has restored the default action.
  raise(signal_number);
}

}  // namespace

void install_fatal_signal_handlers() {
  // The sanitizers print reports of their own.
  if (__has_feature(address_sanitizer) || __has_feature(thread_sanitizer)) return;

  // The first call loads the unwinder, which a signal handler must not do.
  void* frame = nullptr;
  backtrace(&frame, 1);

  // With this stack, the handler also reports a stack overflow of the calling thread.
  static std::array<char, 128 * kKibibyte> stack_memory;
  const stack_t stack{.ss_sp = stack_memory.data(), .ss_size = stack_memory.size()};
  sigaltstack(&stack, nullptr);

  struct sigaction action{};
  action.sa_sigaction = report_fatal_signal;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK | SA_RESETHAND;
  for (const int signal_number : {SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV}) {
    sigaction(signal_number, &action, nullptr);
  }
}

}  // namespace cirrus
