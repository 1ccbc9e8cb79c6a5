#include "cli/literal_arguments.h"

#include <algorithm>
#include <string>
#include <vector>

namespace cirrus::cli {
namespace {

// Hides an argument's special form from CLI11. No argument of a process contains this character.
constexpr char kLiteralSuffix = '\0';

void add_value_restoration(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    const bool allows_empty = option->get_type_name() == kOptionalTextTypeName;
    const auto restore_value = [allows_empty](std::string& value) -> std::string {
      if (value.ends_with(kLiteralSuffix)) value.pop_back();
      return value.empty() && !allows_empty ? "the value is empty" : "";
    };
    // A transform runs before the validators that the option already has.
    option->transform(CLI::Validator(restore_value, ""));
  }
  for (CLI::App* subcommand : command.get_subcommands([](CLI::App*) { return true; })) {
    add_value_restoration(*subcommand);
  }
}

}  // namespace

void parse_literal_arguments(CLI::App& application, std::span<char* const> arguments) {
  add_value_restoration(application);
  std::vector<std::string> reversed_arguments(arguments.rbegin(), arguments.rend());
  for (std::string& argument : reversed_arguments) {
    if (argument.ends_with(']') || argument.ends_with('=') || argument == "++") {
      argument.push_back(kLiteralSuffix);
    }
  }
  application.parse(reversed_arguments);
}

}  // namespace cirrus::cli
