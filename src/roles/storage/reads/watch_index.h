#pragma once

#include <algorithm>
#include <map>

#include "roles/storage/rows/row.h"
#include "runtime/wait.h"

namespace cirrus::storage {

// Tells each watch the versions at which its key may have changed. A notification ends the watch's
// subscription, so the stream spends no more on a watch than the watch spends in its tenant's
// turns.
class WatchIndex {
 public:
  class Watch {
   public:
    // `key` must outlive the watch.
    Watch(WatchIndex& index, BytesView key) : subscriptions_(index.subscriptions_), key_(key) {}
    // Watches [begin, end), which must outlive the watch. It may miss a change if another watched
    // range begins and ends between `begin` and the changed key.
    Watch(WatchIndex& index, BytesView begin, BytesView end)
        : subscriptions_(index.range_subscriptions_), key_(begin), end_(end) {}
    Watch(const Watch&) = delete;
    Watch& operator=(const Watch&) = delete;
    ~Watch() {
      if (position_.has_value()) subscriptions_.erase(*position_);
    }

    // Does nothing if the watch is subscribed. Otherwise it also adds `latest_version`, which must
    // include every change so far.
    void subscribe(Version latest_version) {
      if (position_.has_value()) return;
      position_ = subscriptions_.emplace(key_, this);
      add_version(latest_version);
      if (end_.empty()) return;
      const auto next = std::next(*position_);
      may_miss_changes_ = next != subscriptions_.end() && next->first < end_;
      if (*position_ == subscriptions_.begin()) return;
      Watch& previous = *std::prev(*position_)->second;
      previous.may_miss_changes_ |= key_ < previous.end_;
    }

    // Whether another watched range has begun inside this one during its last subscription.
    bool may_miss_changes() const { return may_miss_changes_; }

    // Keeps only the first and the last of the versions that have not been taken.
    void add_version(Version version) {
      first_version_ = std::min(first_version_, version);
      last_version_ = std::max(last_version_, version);
      changed_.notify_all();
    }

    bool has_version() const { return first_version_ != kNever; }
    Suspension wait_for_version(Duration timeout = kNoTimeout) { return changed_.wait(timeout); }

    // Requires: has_version().
    Version take_version() {
      const Version version = first_version_;
      first_version_ = version < last_version_ ? last_version_ : kNever;
      return version;
    }

   private:
    friend class WatchIndex;

    std::multimap<BytesView, Watch*>& subscriptions_;
    BytesView key_;
    BytesView end_;
    std::optional<std::multimap<BytesView, Watch*>::iterator> position_;
    Version first_version_ = kNever;
    Version last_version_ = 0;
    bool may_miss_changes_ = false;
    Condition changed_;
  };

  bool has_subscriptions() const {
    return !subscriptions_.empty() || !range_subscriptions_.empty();
  }

  void notify_key(BytesView key, Version version) {
    notify_while(key, version, [key](BytesView watched_key) { return watched_key == key; });
    notify_ranges_before(range_subscriptions_.upper_bound(key), key, version);
  }

  void notify_range(BytesView begin, BytesView end, Version version) {
    notify_while(begin, version, [end](BytesView watched_key) { return watched_key < end; });
    notify_ranges_before(range_subscriptions_.lower_bound(end), begin, version);
  }

 private:
  void notify_while(BytesView begin, Version version, auto is_changed) {
    auto position = subscriptions_.lower_bound(begin);
    while (position != subscriptions_.end() && is_changed(position->first)) {
      position->second->position_.reset();
      position->second->add_version(version);
      position = subscriptions_.erase(position);
    }
  }

  // Notifies the ranges before `position` for as long as they end after `key`.
  void notify_ranges_before(std::multimap<BytesView, Watch*>::iterator position, BytesView key,
                            Version version) {
    while (position != range_subscriptions_.begin() && std::prev(position)->second->end_ > key) {
      Watch& watch = *std::prev(position)->second;
      range_subscriptions_.erase(*std::exchange(watch.position_, std::nullopt));
      watch.add_version(version);
    }
  }

  std::multimap<BytesView, Watch*> subscriptions_;
  std::multimap<BytesView, Watch*> range_subscriptions_;  // By their begin keys.
};

}  // namespace cirrus::storage
