#pragma once

#include <memory>
#include <utility>

namespace cirrus {

// A value that copies share until one of them changes it. All copies belong to one thread.
template <typename Value>
class CopyOnWrite {
 public:
  CopyOnWrite() = default;
  explicit CopyOnWrite(Value value) : value_(std::make_shared<Value>(std::move(value))) {}

  const Value& operator*() const { return value_ == nullptr ? get_empty_value() : *value_; }
  const Value* operator->() const { return &**this; }

  Value& get_mutable() {
    if (value_.use_count() != 1) value_ = std::make_shared<Value>(**this);
    return *value_;
  }

 private:
  static const Value& get_empty_value() {
    static const Value kEmptyValue{};
    return kEmptyValue;
  }

  std::shared_ptr<Value> value_;
};

}  // namespace cirrus
