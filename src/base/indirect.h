#pragma once

#include <memory>

namespace cirrus {

// A value on the heap, with deep copies, like C++26's std::indirect. It is never null. A class may
// hold one of an incomplete `T` if it defines its own special members where `T` is complete.
template <typename T>
class Indirect {
 public:
  Indirect() : value_(std::make_unique<T>()) {}
  Indirect(const Indirect& other) : value_(std::make_unique<T>(*other)) {}

  Indirect& operator=(const Indirect& other) {
    if (this != &other) *value_ = *other;
    return *this;
  }

  T& operator*() { return *value_; }
  const T& operator*() const { return *value_; }
  T* operator->() { return value_.get(); }
  const T* operator->() const { return value_.get(); }

 private:
  std::unique_ptr<T> value_;
};

}  // namespace cirrus
