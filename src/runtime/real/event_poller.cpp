#include "runtime/real/event_poller.h"

#include <sched.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <span>
#include <utility>

#include "base/assert.h"

namespace cirrus {

Mailbox::Mailbox() : event_descriptor_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  CIRRUS_ASSERT(event_descriptor_.is_valid(), "eventfd: {}", describe_errno());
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

EventPoller::EventPoller() : epoll_descriptor_(epoll_create1(EPOLL_CLOEXEC)) {
  CIRRUS_ASSERT(epoll_descriptor_.is_valid(), "epoll_create1: {}", describe_errno());
  const bool is_added = add_descriptor(mailbox_->get_descriptor(), EPOLLIN, nullptr);
  CIRRUS_ASSERT(is_added, "epoll_ctl: {}", describe_errno());
}

bool EventPoller::watch(int descriptor, Watcher& watcher) {
  return add_descriptor(descriptor, EPOLLIN | EPOLLOUT | EPOLLRDHUP, &watcher);
}

void EventPoller::unwatch(int descriptor) {
  epoll_ctl(epoll_descriptor_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
}

bool EventPoller::add_descriptor(int descriptor, uint32_t events, Watcher* watcher) {
  epoll_event event{.events = events | EPOLLET, .data = {.ptr = watcher}};
  return epoll_ctl(epoll_descriptor_.get(), EPOLL_CTL_ADD, descriptor, &event) == 0;
}

// Yields between polls, so that a core that has other work loses little to the spinning.
int EventPoller::spin_for_events(std::span<epoll_event> events, Duration duration) {
  const Instant deadline = std::chrono::steady_clock::now() + duration;
  while (true) {
    const int count = wait_for_events(events, 0s);
    if (count != 0 || std::chrono::steady_clock::now() >= deadline) return count;
    sched_yield();
  }
}

int EventPoller::wait_for_events(std::span<epoll_event> events, Duration timeout) {
  const auto capacity = static_cast<int>(events.size());
  if (!has_precise_timeouts_) {
    const auto milliseconds = std::chrono::ceil<std::chrono::milliseconds>(timeout).count();
    return epoll_wait(epoll_descriptor_.get(), events.data(), capacity,
                      static_cast<int>(milliseconds));
  }
  const timespec precise_timeout{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
  const int count =
      epoll_pwait2(epoll_descriptor_.get(), events.data(), capacity, &precise_timeout, nullptr);
  has_precise_timeouts_ = count >= 0 || errno == EINTR;
  return count;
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

bool EventPoller::poll(std::optional<Duration> timeout, Duration spin_duration) {
  const std::span<epoll_event> events = *events_;
  if (!backlog_.empty()) timeout = 0s;
  const Duration wait = std::clamp<Duration>(timeout.value_or(kNoTimeout), 0s, 1h);
  const Duration spin = std::min(spin_duration, wait);
  int count = spin > 0s ? spin_for_events(events, spin) : 0;
  if (count == 0) count = wait_for_events(events, wait - spin);
  // SIGCONT interrupts the wait. Polling again lets input that arrived during the pause run
  // before the timers that expired during it.
  if (count < 0 && errno == EINTR) return poll(Duration::zero());

  bool has_mail = false;
  for (const epoll_event& event : events.first(std::max(count, 0))) {
    if (event.data.ptr == nullptr) {
      has_mail = true;
    } else {
      route_events(*static_cast<Watcher*>(event.data.ptr), event.events);
    }
  }
  deliver_backlog();
  return has_mail;
}

}  // namespace cirrus
