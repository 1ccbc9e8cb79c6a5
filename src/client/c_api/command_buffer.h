#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <type_traits>

#include "base/bytes.h"

namespace cirrus::c_api {

inline constexpr size_t kCacheLineBytes = 64;

// Starts to move the first two cache lines of `object` to this core, for writing.
inline void prefetch_object(const void* object) {
  __builtin_prefetch(object, 1);
  __builtin_prefetch(static_cast<const char*>(object) + kCacheLineBytes, 1);
}

// A sequence of calls `command(first, second)`. Each closure and its byte strings are copied into
// one buffer, so adding a command does not allocate.
class CommandBuffer {
 public:
  // `object`, which may be null, is what the command uses first.
  template <typename Command>
    requires std::is_trivially_copyable_v<Command>
  void add_command(const Command& command, const void* object, BytesView first, BytesView second) {
    const Header header{&run_command<Command>, object, sizeof(Command),
                        static_cast<uint32_t>(first.size()), static_cast<uint32_t>(second.size())};
    const Record<Command> record{header, command};
    bytes_.append(reinterpret_cast<const char*>(&record), sizeof(Header) + sizeof(Command));
    if (!first.empty()) bytes_.append(first);
    if (!second.empty()) bytes_.append(second);
    // The consuming core has these lines, and the next command's unlock would wait for them.
    prefetch_object(bytes_.data() + std::min(bytes_.size() + kCacheLineBytes, bytes_.capacity()));
  }

  // Runs the commands in order, and removes them. They must not add to this buffer.
  void run_commands();

  size_t get_byte_size() const { return bytes_.size(); }
  void swap(CommandBuffer& other) noexcept { bytes_.swap(other.bytes_); }

 private:
  struct Header {
    void (*run)(const char* command, BytesView first, BytesView second);
    const void* object;
    uint32_t command_size;
    uint32_t first_size;
    uint32_t second_size;

    size_t get_record_size() const {
      return sizeof(Header) + command_size + first_size + second_size;
    }
  };

  template <typename Command>
  struct Record {
    static_assert(alignof(Command) <= alignof(Header));

    Header header;
    Command command;
  };

  template <typename Value>
  static Value load_unaligned(const char* data) {
    std::array<char, sizeof(Value)> bytes;
    std::memcpy(bytes.data(), data, bytes.size());
    return std::bit_cast<Value>(bytes);
  }

  template <typename Command>
  static void run_command(const char* command, BytesView first, BytesView second) {
    load_unaligned<Command>(command)(first, second);
  }

  Bytes bytes_;
};

}  // namespace cirrus::c_api
