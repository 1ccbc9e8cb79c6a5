#pragma once

#include <algorithm>
#include <map>

#include "roles/storage/rows/row.h"
#include "runtime/wait.h"

namespace cirrus::storage {

// Tells each watch the versions at which its key may have changed.
class WatchIndex {
 public:
  class Registration {
   public:
    // `key` must outlive the registration.
    Registration(WatchIndex& index, BytesView key)
        : index_(index), position_(index.registrations_.emplace(key, this)) {}
    Registration(const Registration&) = delete;
    Registration& operator=(const Registration&) = delete;
    ~Registration() { index_.registrations_.erase(position_); }

    // Keeps only the first and the last of the versions that have not been taken.
    void add_version(Version version) {
      first_version_ = std::min(first_version_, version);
      last_version_ = std::max(last_version_, version);
      changed_.notify_all();
    }

    bool has_version() const { return first_version_ != kNever; }
    Suspension wait_for_version() { return changed_.wait(); }

    // Requires: has_version().
    Version take_version() {
      const Version version = first_version_;
      first_version_ = version < last_version_ ? last_version_ : kNever;
      return version;
    }

   private:
    WatchIndex& index_;
    std::multimap<BytesView, Registration*>::iterator position_;
    Version first_version_ = kNever;
    Version last_version_ = 0;
    Condition changed_;
  };

  void notify_key(BytesView key, Version version) {
    const auto [first, last] = registrations_.equal_range(key);
    for (auto position = first; position != last; ++position)
      position->second->add_version(version);
  }

  void notify_range(BytesView begin, BytesView end, Version version) {
    for (auto position = registrations_.lower_bound(begin);
         position != registrations_.end() && position->first < end; ++position) {
      position->second->add_version(version);
    }
  }

 private:
  std::multimap<BytesView, Registration*> registrations_;
};

}  // namespace cirrus::storage
