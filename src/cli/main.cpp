#include <algorithm>
#include <cstdio>
#include <cstdlib>

#include "base/software_version.h"
#include "cli/command.h"
#include "cli/number_validation.h"

namespace {

// CLI11 reports a misspelled subcommand as a missing one, so the message lists the subcommands.
std::string format_usage_error(const CLI::App* application, const CLI::Error& error) {
  if (error.get_name() != "RequiredError") return CLI::FailureMessage::simple(application, error);
  return fmt::format("{}\n\n{}", error.what(), application->help());
}

}  // namespace

#if !__has_feature(address_sanitizer)
// mimalloc links its free blocks through their first word, so an allocation waits for a load from
// a block that has usually left the CPU cache. The new block still holds that link, which lets this
// prefetch the next one. With another allocator the prefetch is useless, but harmless.
// NOLINTNEXTLINE(misc-new-delete-overloads): the default operator delete calls free().
[[gnu::noinline]] void* operator new(size_t size) {
  void* block = std::malloc(std::max(size, sizeof(void*)));
  if (block == nullptr) std::abort();
  __builtin_prefetch(*static_cast<void* const volatile*>(block));
  return block;
}
#endif

int main(int argument_count, char** arguments) {
  CLI::App application("A multi-tenant, strictly serializable, ordered key-value store.",
                       "cirruskv");
  application.set_version_flag("--version",
                               fmt::format("cirruskv {}", cirrus::get_software_version()));
  application.failure_message(format_usage_error);

  cirrus::cli::Action action;
  cirrus::cli::CommandSet commands(application, action);
#define CIRRUS_COMMAND(name) cirrus::cli::add_##name##_command(commands);
#include "cli/command_list.inc"
#undef CIRRUS_COMMAND
  cirrus::cli::add_number_validation(application);

  CLI11_PARSE(application, argument_count, arguments);

  const cirrus::Status status = action();
  if (status.is_ok()) return 0;
  std::fflush(stdout);
  fmt::print(stderr, "cirruskv: {}\n", status.get_error().to_string());
  return 1;
}
