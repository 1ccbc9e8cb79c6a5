#include "simulator/world/file_content.h"

#include <algorithm>
#include <array>
#include <cstring>

namespace cirrus::simulator {
namespace {

constexpr size_t kSectorSize = 512;

bool is_all_zeros(BytesView bytes) {
  return bytes.front() == 0 && std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0;
}

}  // namespace

Bytes SparseBytes::read(uint64_t offset, size_t size) const {
  if (offset >= size_) return {};
  Bytes result(std::min<uint64_t>(size, size_ - offset), '\0');
  for (size_t copied = 0; copied < result.size();) {
    const Bytes& page = pages_[(offset + copied) / kPageSize];
    const size_t page_offset = (offset + copied) % kPageSize;
    const size_t count = std::min(kPageSize - page_offset, result.size() - copied);
    if (page_offset < page.size()) page.copy(&result[copied], count, page_offset);
    copied += count;
  }
  return result;
}

void SparseBytes::write(uint64_t offset, BytesView bytes) {
  if (offset + bytes.size() > size_) resize(offset + bytes.size());
  while (!bytes.empty()) {
    Bytes& page = pages_[offset / kPageSize];
    const size_t page_offset = offset % kPageSize;
    const BytesView part = bytes.substr(0, kPageSize - page_offset);
    if (page_offset < page.size() || !is_all_zeros(part)) {
      page.resize(std::max(page.size(), page_offset + part.size()));
      part.copy(&page[page_offset], part.size());
    }
    offset += part.size();
    bytes.remove_prefix(part.size());
  }
}

void SparseBytes::resize(uint64_t size) {
  size_ = size;
  pages_.resize((size + kPageSize - 1) / kPageSize);
  const size_t tail_size = size % kPageSize;
  if (tail_size != 0 && pages_.back().size() > tail_size) pages_.back().resize(tail_size);
}

uint64_t SparseBytes::draw_written_offset(Random& random) const {
  std::vector<size_t> written_pages;
  for (size_t index = 0; index < pages_.size(); ++index) {
    if (!pages_[index].empty()) written_pages.push_back(index);
  }
  if (written_pages.empty()) return random.draw_below(size_);
  const size_t index = random.draw_element(written_pages);
  return index * kPageSize + random.draw_below(pages_[index].size());
}

PowerLossModel PowerLossModel::draw(Random& random) {
  constexpr std::array kSurvivalProbabilities = {0.0, 0.0, 0.5, 0.9, 1.0};
  constexpr std::array kGarbageProbabilities = {0.0, 0.0, 0.2};
  return {random.draw_element(kSurvivalProbabilities), random.draw_element(kGarbageProbabilities)};
}

bool FileContent::has_unsynced(BytesView bytes) const {
  return std::ranges::any_of(unsynced_changes_, [&](const Change& change) {
    return change.bytes.find(bytes) != Bytes::npos;
  });
}

void FileContent::write(uint64_t offset, BytesView bytes) {
  if (bytes.empty()) return;
  unsynced_changes_.push_back(
      {offset, Bytes(bytes), bytes_.size(), bytes_.read(offset, bytes.size())});
  bytes_.write(offset, bytes);
}

void FileContent::resize(uint64_t size) {
  unsynced_changes_.push_back({size, {}, bytes_.size(), bytes_.read(size, bytes_.size())});
  bytes_.resize(size);
}

void FileContent::lose_power(const PowerLossModel& model, Random& random) {
  const std::vector<Change> changes = std::exchange(unsynced_changes_, {});
  for (auto change = changes.rbegin(); change != changes.rend(); ++change) {
    bytes_.write(change->offset, change->old_bytes);
    bytes_.resize(change->old_size);
  }
  for (const Change& change : changes) {
    if (!change.bytes.empty()) {
      persist_sectors(change, model, random);
    } else if (random.draw_boolean(model.survival_probability)) {
      bytes_.resize(change.offset);
    }
  }
}

void FileContent::persist_sectors(const Change& change, const PowerLossModel& model,
                                  Random& random) {
  uint64_t offset = change.offset;
  for (BytesView remaining = change.bytes; !remaining.empty();) {
    const BytesView sector = remaining.substr(0, kSectorSize - offset % kSectorSize);
    if (random.draw_boolean(model.survival_probability)) {
      const bool is_garbage = random.draw_boolean(model.garbage_probability);
      bytes_.write(offset, is_garbage ? random.draw_bytes(sector.size()) : Bytes(sector));
    }
    offset += sector.size();
    remaining.remove_prefix(sector.size());
  }
}

void FileContent::flip_bit(uint64_t offset, int bit_index) {
  Bytes byte = bytes_.read(offset, 1);
  byte[0] = static_cast<char>(byte[0] ^ (1 << bit_index));
  bytes_.write(offset, byte);
}

}  // namespace cirrus::simulator
