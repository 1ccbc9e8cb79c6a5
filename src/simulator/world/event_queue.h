#pragma once

#include <cstdint>
#include <functional>
#include <utility>
#include <vector>

#include "base/time.h"

namespace cirrus::simulator {

class EventQueue;

// A callback that can be queued for one time at once. Destroying it cancels it. The callback may
// destroy its Event if it uses no capture afterwards.
class Event {
 public:
  explicit Event(std::function<void()> callback) : callback_(std::move(callback)) {}
  Event(const Event&) = delete;
  Event& operator=(const Event&) = delete;
  ~Event() { cancel(); }

  bool is_scheduled() const { return queue_ != nullptr; }
  void cancel();

 private:
  friend class EventQueue;

  EventQueue* queue_ = nullptr;
  size_t heap_index_ = 0;
  std::function<void()> callback_;
};

// Simulated time, counted from the start of the run. Simultaneous events run in scheduling order.
// The queue must outlive its events.
class EventQueue {
 public:
  Duration get_time() const { return now_; }

  // Queues `event` for `time`, or for now if that has passed. Replaces its earlier schedule.
  void schedule(Event& event, Duration time);

  // Like schedule(), but never postpones `event`.
  void schedule_by(Event& event, Duration time) {
    if (!event.is_scheduled() || time < heap_[event.heap_index_].time) schedule(event, time);
  }

  // Runs the first event that is due by `deadline`. If there is none, advances the time to
  // `deadline` and returns false.
  bool run_next(Duration deadline);

 private:
  friend class Event;

  // Holds the sort key itself, so that a comparison touches no Event.
  struct Entry {
    Duration time;
    uint64_t sequence;
    Event* event;

    // One wide comparison has no branch to mispredict.
    bool precedes(const Entry& other) const { return get_key() < other.get_key(); }
    __uint128_t get_key() const { return static_cast<__uint128_t>(time.count()) << 64 | sequence; }
  };

  static constexpr size_t kArity = 4;

  void remove(Event& event);

  // Stores `entry` in the vacant slot at `index`, or where the heap order requires.
  void sift(size_t index, Entry entry);
  void store(size_t index, const Entry& entry);

  Duration now_{};
  uint64_t next_sequence_ = 0;
  std::vector<Entry> heap_;
};

inline void Event::cancel() {
  if (queue_ != nullptr) queue_->remove(*this);
}

}  // namespace cirrus::simulator
