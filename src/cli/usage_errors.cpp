#include "cli/usage_errors.h"

#include <fmt/format.h>

#include <optional>

#include "base/secret_text.h"

namespace cirrus::cli {
namespace {

std::optional<std::string> describe_unknown_argument(const CLI::App& command,
                                                     const std::string& command_path) {
  for (const std::string& argument : command.remaining()) {
    if (argument == "--") continue;
    // c_str() omits the suffix that parse_literal_arguments() may have appended.
    return fmt::format("`{}` does not accept the argument '{}'", command_path,
                       may_contain_key(argument) ? kOmittedSecret : argument.c_str());
  }
  const std::vector<CLI::App*> selected = command.get_subcommands();
  if (selected.empty()) return std::nullopt;
  return describe_unknown_argument(*selected.front(),
                                   command_path + " " + selected.front()->get_name());
}

}  // namespace

std::string format_usage_error(const CLI::App* application, const CLI::Error& error) {
  const auto code = static_cast<CLI::ExitCodes>(error.get_exit_code());
  if (code != CLI::ExitCodes::RequiredError && code != CLI::ExitCodes::ExtrasError) {
    if (!may_contain_key(error.what())) return CLI::FailureMessage::simple(application, error);
    return fmt::format("An argument is invalid: {}\n", kOmittedSecret);
  }
  const std::optional<std::string> description =
      describe_unknown_argument(*application, application->get_name());
  return fmt::format("{}\n\n{}", description.value_or(error.what()), application->help());
}

}  // namespace cirrus::cli
