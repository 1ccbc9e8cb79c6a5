#include <cstdio>

#include "cli/command.h"

int main(int argument_count, char** arguments) {
  CLI::App application("A multi-tenant, strictly serializable, ordered key-value store.",
                       "cirruskv");
  application.set_version_flag("--version", "cirruskv " CIRRUS_VERSION);

  cirrus::cli::Action action;
  cirrus::cli::CommandSet commands(application, action);
#define CIRRUS_COMMAND(name) cirrus::cli::add_##name##_command(commands);
#include "cli/command_list.inc"
#undef CIRRUS_COMMAND

  CLI11_PARSE(application, argument_count, arguments);

  const cirrus::Status status = action();
  if (status.is_ok()) return 0;
  std::fflush(stdout);
  fmt::print(stderr, "cirruskv: {}\n", status.get_error().to_string());
  return 1;
}
