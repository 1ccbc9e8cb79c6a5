#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <variant>

#include "base/assert.h"
#include "base/fields.h"

namespace cirrus {

enum class ErrorCode : uint16_t {
#define CIRRUS_ERROR(name, number, error_class, description) name = (number),
#include "base/error_catalog.inc"
#undef CIRRUS_ERROR
};

enum class ErrorClass : uint8_t {
  retryable,        // The operation had no effect and may succeed later.
  permanent,        // Repeating the operation fails again.
  unknown_outcome,  // The operation may have taken effect.
};

struct ErrorDefinition {
  const char* name;
  ErrorClass error_class;
  const char* description;
};

// A number outside the catalog yields the permanent error "unknown_error".
ErrorDefinition get_error_definition(ErrorCode code);

struct Error {
  ErrorCode code = ErrorCode::operation_failed;
  std::string message;
  CIRRUS_FIELDS((1, code), (2, message));

  ErrorClass get_class() const { return get_error_definition(code).error_class; }

  // Returns "name: message", with the catalog's description in place of an empty message.
  std::string to_string() const;
};

template <typename... Arguments>
Error make_error(ErrorCode code, fmt::format_string<Arguments...> format,
                 Arguments&&... arguments) {
  return {code, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

// Success or an Error.
class [[nodiscard]] Status {
 public:
  Status() = default;
  Status(Error error) : error_(std::move(error)) {}

  bool is_ok() const { return !error_.has_value(); }
  bool has_error(ErrorCode code) const { return error_.has_value() && error_->code == code; }
  const Error& get_error() const {
    CIRRUS_ASSERT(error_.has_value());
    return *error_;
  }

 private:
  std::optional<Error> error_;
};

// A value or an Error.
template <typename Value>
class [[nodiscard]] Result {
 public:
  template <typename Source = Value>
    requires std::convertible_to<Source, Value>
  Result(Source&& value) : state_(std::in_place_index<0>, std::forward<Source>(value)) {}
  Result(Error error) : state_(std::in_place_index<1>, std::move(error)) {}

  bool is_ok() const { return state_.index() == 0; }
  bool has_error(ErrorCode code) const { return !is_ok() && get_error().code == code; }
  const Error& get_error() const {
    CIRRUS_ASSERT(!is_ok());
    return *std::get_if<1>(&state_);
  }
  Status to_status() const { return is_ok() ? Status() : Status(get_error()); }

  Value& operator*() & { return *get_value(*this); }
  const Value& operator*() const& { return *get_value(*this); }
  Value&& operator*() && { return std::move(*get_value(*this)); }
  Value* operator->() { return get_value(*this); }
  const Value* operator->() const { return get_value(*this); }

 private:
  static auto* get_value(auto& result) {
    if (!result.is_ok()) result.fail_value_access();
    return std::get_if<0>(&result.state_);
  }
  [[noreturn, gnu::noinline]] void fail_value_access() const {
    fail_assertion(__FILE__, __LINE__, "is_ok()", get_error().to_string());
  }

  std::variant<Value, Error> state_;
};

}  // namespace cirrus

// Both take a Status or a Result. Await into a variable first; do not await inside the macro.
#define CIRRUS_RETURN_IF_ERROR(expression)                      \
  do {                                                          \
    if (const auto& checked = (expression); !checked.is_ok()) { \
      return checked.get_error();                               \
    }                                                           \
  } while (false)

#define CIRRUS_CO_RETURN_IF_ERROR(expression)                   \
  do {                                                          \
    if (const auto& checked = (expression); !checked.is_ok()) { \
      co_return checked.get_error();                            \
    }                                                           \
  } while (false)
