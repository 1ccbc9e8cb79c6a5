#pragma once

#include <cstddef>
#include <iterator>

#include "base/serialization.h"

namespace cirrus {

// A list of variable-size elements in one allocation, in their wire encoding. `Element` holds
// views, and has `void encode(Writer&) const` and `static Element decode(Reader&)`. Elements
// returned by iteration point into the list.
template <typename Element>
class PackedList {
 public:
  // Iterates over encoded elements. Requires: `encoded` is valid.
  class Iterator {
   public:
    using value_type = Element;
    using difference_type = std::ptrdiff_t;

    explicit Iterator(BytesView encoded) : reader_(encoded) { ++*this; }
    const Element& operator*() const { return element_; }
    const Element* operator->() const { return &element_; }
    Iterator& operator++() {
      is_at_end_ = reader_.is_at_end();
      if (!is_at_end_) element_ = Element::decode(reader_);
      return *this;
    }
    void operator++(int) { ++*this; }
    bool operator==(std::default_sentinel_t /*end*/) const { return is_at_end_; }

   private:
    Reader reader_;
    Element element_{};
    bool is_at_end_ = false;
  };

  Iterator begin() const { return Iterator(encoded_); }
  std::default_sentinel_t end() const { return {}; }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  const Bytes& get_encoded() const { return encoded_; }
  size_t get_byte_size() const { return encoded_.size(); }

  void reserve_bytes(size_t byte_count) { encoded_.reserve(byte_count); }

  void push_back(const Element& element) {
    Writer writer(encoded_);
    element.encode(writer);
    ++size_;
  }

  void append(const PackedList& other) {
    encoded_ += other.encoded_;
    size_ += other.size_;
  }

  void clear() {
    encoded_.clear();
    size_ = 0;
  }

  // Returns false and leaves the list empty if an element of `encoded` is malformed.
  bool assign_encoded(BytesView encoded) {
    encoded_ = encoded;
    Reader reader(encoded);
    for (size_ = 0; !reader.is_at_end(); ++size_) Element::decode(reader);
    if (reader.has_failed()) clear();
    return !reader.has_failed();
  }

  void serialize(Writer& writer) const { writer.write_bytes(encoded_); }

  void deserialize(Reader& reader) {
    if (!assign_encoded(reader.read_bytes())) reader.fail();
  }

 private:
  Bytes encoded_;
  size_t size_ = 0;
};

struct KeyValueView {
  BytesView key;
  BytesView value;

  void encode(Writer& writer) const {
    writer.write_bytes(key);
    writer.write_bytes(value);
  }
  static KeyValueView decode(Reader& reader) { return {reader.read_bytes(), reader.read_bytes()}; }
};

// A non-owning KeyRange. A single key is encoded once, not as two bounds.
struct KeyRangeView {
  BytesView begin;
  BytesView end;

  bool is_single_key() const {
    return end.size() == begin.size() + 1 && end.back() == '\0' && end.starts_with(begin);
  }
  void encode(Writer& writer) const {
    const bool is_single = is_single_key();
    writer.write(is_single);
    writer.write_bytes(end);
    if (!is_single) writer.write_bytes(begin);
  }
  static KeyRangeView decode(Reader& reader) {
    const bool is_single = reader.read<bool>();
    const BytesView end = reader.read_bytes();
    if (!is_single) return {reader.read_bytes(), end};
    if (!end.ends_with('\0')) reader.fail();
    return {end.substr(0, end.size() - 1), end};
  }
};

using KeyValueList = PackedList<KeyValueView>;
using KeyRangeList = PackedList<KeyRangeView>;

}  // namespace cirrus
