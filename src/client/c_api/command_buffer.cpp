#include "client/c_api/command_buffer.h"

namespace cirrus::c_api {

void CommandBuffer::run_commands() {
  constexpr size_t kPrefetchDistanceBytes = kKibibyte;
  constexpr size_t kMaxRetainedBytes = 4 * kMebibyte;
  size_t prefetch_offset = 0;
  for (size_t offset = 0; offset < bytes_.size();) {
    // Another core has written the objects, so their cache misses are overlapped.
    while (prefetch_offset < std::min(offset + kPrefetchDistanceBytes, bytes_.size())) {
      const auto later = load_unaligned<Header>(&bytes_[prefetch_offset]);
      if (later.object != nullptr) prefetch_object(later.object);
      prefetch_offset += later.get_record_size();
    }
    const auto header = load_unaligned<Header>(&bytes_[offset]);
    const char* command = &bytes_[offset + sizeof(Header)];
    const char* first = command + header.command_size;
    header.run(command, {first, header.first_size},
               {first + header.first_size, header.second_size});
    offset += header.get_record_size();
  }
  bytes_.clear();
  if (bytes_.capacity() > kMaxRetainedBytes) bytes_.shrink_to_fit();
}

}  // namespace cirrus::c_api
