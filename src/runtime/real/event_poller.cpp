#include "runtime/real/event_poller.h"

#include <sched.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <span>
#include <system_error>
#include <utility>

#include "base/assert.h"

namespace cirrus {
namespace {

// A constructor cannot return an error, and fdb_setup_network() must survive a lack of descriptors.
void throw_unless(bool has_succeeded, const char* function_name) {
  if (!has_succeeded) throw std::system_error(errno, std::generic_category(), function_name);
}

bool add_to_epoll(const FileDescriptor& epoll, int descriptor, uint32_t events, void* data) {
  epoll_event event{.events = events | EPOLLET, .data = {.ptr = data}};
  return epoll_ctl(epoll.get(), EPOLL_CTL_ADD, descriptor, &event) == 0;
}

constexpr uint32_t kWatchedEvents = EPOLLIN | EPOLLOUT | EPOLLRDHUP;

}  // namespace

Mailbox::Mailbox() : event_descriptor_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  throw_unless(event_descriptor_.is_valid(), "eventfd");
}

void Mailbox::post(std::function<void()> function) {
  {
    const std::lock_guard lock(mutex_);
    posted_.push_back(std::move(function));
    if (posted_.size() > 1) return;
  }
  // Each write is an edge, so the counter is never read; at 64 bits it does not overflow.
  eventfd_write(event_descriptor_.get(), 1);
}

void Mailbox::run_posted_functions() {
  {
    const std::lock_guard lock(mutex_);
    running_.swap(posted_);
  }
  for (const std::function<void()>& function : running_) function();
  running_.clear();
}

WakeTimer::WakeTimer() : descriptor_(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC)) {
  throw_unless(descriptor_.is_valid(), "timerfd_create");
}

void WakeTimer::expire_by(Instant deadline, Instant now) {
  if (now < expiry_time_ && expiry_time_ <= deadline) return;
  expiry_time_ = deadline;
  const Duration time = deadline.time_since_epoch();
  const itimerspec setting{.it_value = {.tv_sec = time / 1s, .tv_nsec = (time % 1s).count()}};
  timerfd_settime(descriptor_.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
}

EventPoller::EventPoller()
    : epoll_descriptor_(epoll_create1(EPOLL_CLOEXEC)),
      high_priority_descriptor_(epoll_create1(EPOLL_CLOEXEC)) {
  throw_unless(epoll_descriptor_.is_valid() && high_priority_descriptor_.is_valid(),
               "epoll_create1");
  const bool is_added = add_descriptor(mailbox_->get_descriptor(), EPOLLIN, nullptr) &&
                        add_descriptor(timer_.get_descriptor(), EPOLLIN, nullptr);
  throw_unless(is_added, "epoll_ctl");
}

bool EventPoller::watch(int descriptor, Watcher& watcher) {
  return add_descriptor(descriptor, kWatchedEvents, &watcher);
}

void EventPoller::unwatch(int descriptor) {
  epoll_ctl(epoll_descriptor_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
  epoll_ctl(high_priority_descriptor_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
}

// If the kernel refuses the second watch, the events wait until the low_priority_time of a poll.
void EventPoller::raise_priority(int descriptor, Watcher& watcher) {
  watcher.has_low_priority_ = false;
  add_to_epoll(high_priority_descriptor_, descriptor, kWatchedEvents, nullptr);
}

bool EventPoller::add_descriptor(int descriptor, uint32_t events, Watcher* watcher) {
  const bool has_low_priority = watcher != nullptr && watcher->has_low_priority_;
  return (has_low_priority ||
          add_to_epoll(high_priority_descriptor_, descriptor, events, nullptr)) &&
         add_to_epoll(epoll_descriptor_, descriptor, events, watcher);
}

// Yields while it spins, so that a core that has other work loses little.
int EventPoller::wait_for_events(Instant deadline, Duration spin_duration,
                                 Instant low_priority_time) {
  const auto call_epoll = [this](int timeout_ms) {
    return epoll_wait(epoll_descriptor_.get(), events_->data(), kMaxEventCount, timeout_ms);
  };
  Instant now = std::chrono::steady_clock::now();
  for (const Instant spin_end = std::min(deadline, now + spin_duration); now < spin_end;) {
    if (const int count = call_epoll(0); count != 0) return count;
    sched_yield();
    now = std::chrono::steady_clock::now();
  }
  if (deadline <= now) return call_epoll(0);
  if (now < low_priority_time) {
    timer_.expire_by(std::min(deadline, low_priority_time), now);
    epoll_wait(high_priority_descriptor_.get(), events_->data(), kMaxEventCount, -1);
    return call_epoll(0);
  }
  timer_.expire_by(deadline, now);
  return call_epoll(-1);
}

void EventPoller::route_events(Watcher& watcher, uint32_t events) {
  if (!watcher.has_low_priority_) return watcher.handle_events(events);
  watcher.undelivered_events_ |= events;
  if (!watcher.is_linked()) backlog_.push_back(watcher);
}

void EventPoller::deliver_backlog() {
  for (size_t count = 0; count < kMaxLowPriorityEventsPerPoll && !backlog_.empty(); ++count) {
    Watcher& watcher = backlog_.front();
    backlog_.pop_front();
    watcher.handle_events(std::exchange(watcher.undelivered_events_, 0));
  }
}

bool EventPoller::poll(Instant deadline, Duration spin_duration, Instant low_priority_time) {
  const int count =
      wait_for_events(backlog_.empty() ? deadline : Instant(), spin_duration, low_priority_time);
  // SIGCONT interrupts the wait. Polling again lets input that arrived during the pause run
  // before the timers that expired during it.
  if (count < 0 && errno == EINTR) return poll(Instant());

  bool may_have_mail = false;
  for (const epoll_event& event : std::span(*events_).first(std::max(count, 0))) {
    if (event.data.ptr == nullptr) {
      may_have_mail = true;
    } else {
      route_events(*static_cast<Watcher*>(event.data.ptr), event.events);
    }
  }
  deliver_backlog();
  return may_have_mail;
}

}  // namespace cirrus
