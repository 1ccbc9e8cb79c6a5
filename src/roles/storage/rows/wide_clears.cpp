#include "roles/storage/rows/wide_clears.h"

#include "base/probe.h"

namespace cirrus::storage {

void WideClears::add(const Span& clear) {
  if (unexpired_.empty() || unexpired_.back().version < clear.version) {
    unexpired_.push_back({clear.version});
  }
  unexpired_.back().spans.assign(clear);
  latest_.assign(clear);
}

void WideClears::roll_back(Version version) {
  const auto first = std::ranges::upper_bound(unexpired_, version, {}, &VersionClears::version);
  if (first == unexpired_.end()) return;
  unexpired_.erase(first, unexpired_.end());
  latest_ = expired_;
  for (const VersionClears& clears : unexpired_) latest_.assign_all(clears.spans);
}

Version WideClears::find_version(BytesView key, Version read_version, uint64_t& step_count) const {
  const Span* span = latest_.find(key);
  if (span == nullptr) return kBaseVersion;
  if (span->version <= read_version) return span->version;
  CIRRUS_PROBE("storage reads a version before a wide clear");
  auto position = std::ranges::upper_bound(unexpired_, read_version, {}, &VersionClears::version);
  for (; position != unexpired_.begin(); ++step_count) {
    span = (--position)->spans.find(key);
    if (span != nullptr) return span->version;
  }
  span = expired_.find(key);
  return span == nullptr ? kBaseVersion : span->version;
}

bool WideClears::expire_next(Version version) {
  if (unexpired_.empty() || unexpired_.front().version > version) return false;
  expired_.assign(unexpired_.front().spans.take_first());
  if (unexpired_.front().spans.empty()) unexpired_.pop_front();
  return true;
}

void WideClears::discard_expired(Version version) {
  expired_.clear();
  latest_.erase_through(version);
}

}  // namespace cirrus::storage
