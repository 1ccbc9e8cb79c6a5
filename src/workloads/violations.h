#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <string>
#include <vector>

#include "base/error.h"

namespace cirrus {

// Collects the checks that failed. It counts all of them and keeps the first few messages.
class Violations {
 public:
  template <typename... Arguments>
  void add(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (++count_ > kMaxMessageCount) return;
    messages_.push_back(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  void add_if_error(std::string_view action, const Status& status) {
    if (!status.is_ok()) add("unexpected error in {}: {}", action, status.get_error().to_string());
  }

  uint64_t get_count() const { return count_; }
  const std::vector<std::string>& get_messages() const { return messages_; }

 private:
  static constexpr uint64_t kMaxMessageCount = 10;

  uint64_t count_ = 0;
  std::vector<std::string> messages_;
};

}  // namespace cirrus
