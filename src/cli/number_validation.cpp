#include "cli/number_validation.h"

#include <fmt/format.h>

#include <charconv>
#include <cmath>
#include <limits>

namespace cirrus::cli {
namespace {

// Rewrites the integer at the start of a value without leading zeros.
template <typename Integer>
CLI::Validator make_integer_validator(bool allows_unit) {
  const auto normalize = [allows_unit](std::string& text) -> std::string {
    CLI::detail::trim(text);
    Integer number = 0;
    const auto [unit, error] = std::from_chars(text.data(), text.data() + text.size(), number);
    const bool is_unit_valid =
        allows_unit ? CLI::detail::isalpha(CLI::detail::trim_copy(unit)) : *unit == '\0';
    if (error != std::errc() || !is_unit_valid) {
      if (allows_unit) {
        return fmt::format(
            "'{}' is not an unsigned 64-bit integer with an optional unit, such as 1500MB or 2GiB",
            text);
      }
      return fmt::format("'{}' is not an integer from {} to {}", text,
                         std::numeric_limits<Integer>::min(), std::numeric_limits<Integer>::max());
    }
    text = fmt::format("{}{}", number, unit);
    return {};
  };
  return {normalize, ""};
}

std::string check_finite(const std::string& text) {
  char* end = nullptr;
  const double number = std::strtod(text.c_str(), &end);
  if (text.empty() || *end != '\0' || text.find_first_of("xX") != std::string::npos) {
    return fmt::format("'{}' is not a decimal number without a unit", text);
  }
  return std::isfinite(number) ? "" : fmt::format("'{}' is not a finite number", text);
}

}  // namespace

void add_number_validation(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    // A transform runs before the validators that the option already has.
    const std::string type_name = option->get_type_name();
    const bool is_size = type_name.find("SIZE") != std::string::npos;
    if (is_size || type_name.starts_with("UINT")) {
      option->transform(make_integer_validator<uint64_t>(is_size));
    } else if (type_name.starts_with("INT")) {
      option->transform(make_integer_validator<int64_t>(false));
    } else if (type_name.starts_with("FLOAT")) {
      option->transform(CLI::Validator(check_finite, ""));
    }
  }
  for (CLI::App* subcommand : command.get_subcommands([](CLI::App*) { return true; })) {
    add_number_validation(*subcommand);
  }
}

}  // namespace cirrus::cli
