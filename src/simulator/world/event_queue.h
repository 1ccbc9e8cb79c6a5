#pragma once

#include <boost/intrusive/set.hpp>
#include <functional>
#include <utility>

#include "base/time.h"

namespace cirrus::simulator {

// A callback that can be queued for one time at once. Destroying it cancels it. The callback may
// destroy its Event if it uses no capture afterwards.
class Event : public boost::intrusive::set_base_hook<
                  boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  explicit Event(std::function<void()> callback) : callback_(std::move(callback)) {}
  Event(const Event&) = delete;
  Event& operator=(const Event&) = delete;

  bool is_scheduled() const { return is_linked(); }
  void cancel() { unlink(); }

  friend bool operator<(const Event& left, const Event& right) { return left.time_ < right.time_; }

 private:
  friend class EventQueue;

  std::function<void()> callback_;
  Duration time_{};
};

// Simulated time, counted from the start of the run. Simultaneous events run in scheduling order.
class EventQueue {
 public:
  Duration get_time() const { return now_; }

  // Queues `event` for `time`, or for now if that has passed. Replaces its earlier schedule.
  void schedule(Event& event, Duration time) {
    time = std::max(time, now_);
    if (event.is_scheduled() && event.time_ == time) return;
    event.cancel();
    event.time_ = time;
    events_.insert(event);
  }

  // Like schedule(), but never postpones `event`.
  void schedule_by(Event& event, Duration time) {
    if (!event.is_scheduled() || time < event.time_) schedule(event, time);
  }

  // Runs the first event that is due by `deadline`. If there is none, advances the time to
  // `deadline` and returns false.
  bool run_next(Duration deadline) {
    if (events_.empty() || events_.begin()->time_ > deadline) {
      now_ = std::max(now_, deadline);
      return false;
    }
    Event& event = *events_.begin();
    event.cancel();
    now_ = event.time_;
    event.callback_();
    return true;
  }

 private:
  Duration now_{};
  boost::intrusive::multiset<Event, boost::intrusive::constant_time_size<false>> events_;
};

}  // namespace cirrus::simulator
