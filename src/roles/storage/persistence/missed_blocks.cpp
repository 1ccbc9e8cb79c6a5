#include "roles/storage/persistence/missed_blocks.h"

#include <algorithm>

namespace cirrus {
namespace {

// A smaller request counts as this many bytes.
constexpr size_t kMinRequestBytes = 4 * kKibibyte;

bool is_same_file(const DirectRead& read, const auto& file) {
  return !read.file.owner_before(file) && !file.owner_before(read.file);
}

bool includes_request(const DirectRead& outer, const DirectRead& inner) {
  return is_same_file(outer, inner.file) && outer.offset <= inner.offset &&
         inner.offset + inner.size <= outer.offset + outer.size;
}

}  // namespace

bool MissedBlocks::add_results(std::vector<DirectRead> reads) {
  for (DirectRead& read : reads) {
    if (read.bytes.empty()) return false;
    results_.push_back(std::move(read));
  }
  return true;
}

std::optional<BytesView> MissedBlocks::find_bytes(const std::shared_ptr<const FileDescriptor>& file,
                                                  uint64_t offset, size_t size) const {
  for (const DirectRead& read : results_) {
    const bool is_covered =
        read.offset <= offset && offset + size <= read.offset + read.bytes.size();
    if (is_covered && is_same_file(read, file))
      return read.bytes.substr(offset - read.offset, size);
  }
  return std::nullopt;
}

void MissedBlocks::add_request(DirectRead request) {
  if (!requests_.empty() && includes_request(request, requests_.back())) {
    requested_bytes_ -= std::max(requests_.back().size, kMinRequestBytes);
    requests_.pop_back();
  }
  requested_bytes_ += std::max(request.size, kMinRequestBytes);
  requests_.push_back(std::move(request));
}

}  // namespace cirrus
