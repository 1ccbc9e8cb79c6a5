#include <openssl/crypto.h>

#include <cstdio>
#include <cstdlib>
#include <exception>

#include "base/secret_text.h"
#include "base/software_version.h"
#include "cli/command.h"
#include "cli/literal_arguments.h"
#include "cli/main_thread_cache.h"
#include "cli/number_validation.h"
#include "cli/standard_output.h"
#include "cli/usage_errors.h"
#include "runtime/real/fatal_signals.h"

namespace {

// Prints the errors of the command and of its output, and returns the exit status.
int report_result(const cirrus::Status& command_status) {
  int exit_status = EXIT_SUCCESS;
  for (const cirrus::Status& status : {command_status, cirrus::cli::flush_standard_output()}) {
    if (status.is_ok()) continue;
    const std::string message = cirrus::omit_pem_blocks(status.get_error().to_string());
    std::fputs(fmt::format("cirruskv: {}\n", message).c_str(), stderr);
    exit_status = EXIT_FAILURE;
  }
  return exit_status;
}

// fmt::print throws after a failed write, also in coroutines and threads, where nothing catches it.
void handle_output_exceptions() {
  static const std::terminate_handler kDefaultHandler = std::get_terminate();
  std::set_terminate([] {
    if (std::ferror(stdout) != 0) std::_Exit(report_result({}));
    kDefaultHandler();
  });
}

}  // namespace

using cirrus::cli::MainThreadCache;

#if !__has_feature(address_sanitizer)
// Every form of operator new whose blocks may reach the sized operator delete must be replaced.
[[gnu::noinline]] void* operator new(size_t size) {
  void* block = MainThreadCache::allocate_block(size);
  if (block == nullptr) std::abort();
  return block;
}
void* operator new(size_t size, const std::nothrow_t& /*tag*/) noexcept {
  return MainThreadCache::allocate_block(size);
}
void operator delete(void* block) noexcept { std::free(block); }
[[gnu::noinline]] void operator delete(void* block, size_t size) noexcept {
  MainThreadCache::free_block(block, size);
}
#endif

int main(int argument_count, char** arguments) {
  MainThreadCache::enable_cache();
  cirrus::install_fatal_signal_handlers();
  // The threads of an object store may still use OpenSSL when the process exits.
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
  CLI::App application("A multi-tenant, strictly serializable, ordered key-value store.",
                       "cirruskv");
  application.set_version_flag("--version",
                               fmt::format("cirruskv {}", cirrus::get_software_version()));
  application.failure_message(cirrus::cli::format_usage_error);

  cirrus::cli::Action action;
  cirrus::cli::CommandSet commands(application, action);
#define CIRRUS_COMMAND(name) cirrus::cli::add_##name##_command(commands);
#include "cli/command_list.inc"
#undef CIRRUS_COMMAND
  cirrus::cli::add_number_validation(application);

  try {
    cirrus::cli::parse_literal_arguments(application,
                                         std::span(arguments, argument_count).subspan(1));
  } catch (const CLI::ParseError& error) {
    const int exit_status = application.exit(error);
    return exit_status == EXIT_SUCCESS ? report_result({}) : exit_status;
  }

  handle_output_exceptions();
  return report_result(action());
}
