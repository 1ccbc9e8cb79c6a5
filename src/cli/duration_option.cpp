#include "cli/duration_option.h"

#include <fmt/format.h>

#include <charconv>
#include <map>

namespace cirrus::cli {
namespace {

// Replaces `text` by its number of seconds, or returns an error message.
std::string convert_to_seconds(std::string& text, const DurationSyntax& syntax) {
  static const std::map<std::string, int64_t> kUnitSeconds{
      {"s", 1}, {"m", 60}, {"h", 3600}, {"d", 86400}};
  CLI::detail::trim(text);
  int64_t count = 0;
  const auto [suffix, error] = std::from_chars(text.data(), text.data() + text.size(), count);
  if (CLI::detail::trim_copy(suffix) == "M") {
    return fmt::format("'{}' is not clearly minutes or months; use m for minutes, or d for days",
                       text);
  }
  const std::string unit_name = CLI::detail::to_lower(CLI::detail::trim_copy(suffix));
  const auto unit = kUnitSeconds.find(unit_name.empty() && !syntax.requires_unit ? "s" : unit_name);
  if (error == std::errc::invalid_argument || unit == kUnitSeconds.end()) {
    return fmt::format("'{}' is not an integer with one of the units s, m, h and d, such as 30s",
                       text);
  }
  if (count < 1 || count > syntax.maximum.count() / unit->second) {
    return fmt::format("'{}' is not between 1s and {}s", text, syntax.maximum.count());
  }
  text = std::to_string(count * unit->second);
  return {};
}

}  // namespace

void add_duration_option(CLI::App& command, const std::string& name, int64_t& seconds,
                         const std::string& description, DurationSyntax syntax) {
  const auto convert = [syntax](std::string& text) { return convert_to_seconds(text, syntax); };
  command.add_option(name, seconds, description)
      ->transform(CLI::Validator(convert, ""))
      ->type_name("DURATION");
}

std::string describe_duration(int64_t seconds) {
  const auto describe = [seconds](int64_t unit_seconds, const char* unit_name) {
    const int64_t count = seconds / unit_seconds;
    return fmt::format("{} {}{}", count, unit_name, count == 1 ? "" : "s");
  };
  if (seconds % 86400 == 0) return describe(86400, "day");
  if (seconds % 3600 == 0) return describe(3600, "hour");
  return seconds % 60 == 0 ? describe(60, "minute") : describe(1, "second");
}

}  // namespace cirrus::cli
