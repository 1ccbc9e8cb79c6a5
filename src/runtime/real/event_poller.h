#pragma once

#include <sys/epoll.h>

#include <array>
#include <boost/intrusive/list.hpp>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "base/time.h"
#include "runtime/real/file_descriptor.h"

namespace cirrus {

// Hands functions from other threads to an event loop. A thread that shares ownership may outlive
// the loop; its functions are then never run.
class Mailbox {
 public:
  Mailbox();

  void post(std::function<void()> function);

  // For the event loop: the descriptor signals an edge when the mailbox stops being empty.
  int get_descriptor() const { return event_descriptor_.get(); }
  void run_posted_functions();

 private:
  FileDescriptor event_descriptor_;
  std::mutex mutex_;
  std::vector<std::function<void()>> posted_;
  std::vector<std::function<void()>> running_;
};

// Ends an event loop's sleep. It stays set across wake-ups, whereas the kernel would start and
// cancel the timeout of epoll_wait for each of them.
class WakeTimer {
 public:
  WakeTimer();

  // The descriptor signals an edge after `now`, and no later than `deadline`.
  void expire_by(Instant deadline, Instant now);
  int get_descriptor() const { return descriptor_.get(); }

 private:
  FileDescriptor descriptor_;
  Instant expiry_time_;
};

// Edge-triggered epoll with two priorities. Each poll delivers all events of high priority, and the
// oldest few of low priority, so a backlog of clients does not delay the messages between nodes.
class EventPoller {
  using BacklogHook =
      boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

 public:
  // Must not destroy any watcher: it only records readiness and notifies coroutines.
  class Watcher : public BacklogHook {
   public:
    virtual ~Watcher() = default;
    virtual void handle_events(uint32_t events) = 0;

   protected:
    bool has_low_priority_ = false;

   private:
    friend class EventPoller;

    uint32_t undelivered_events_ = 0;
  };

  static constexpr size_t kMaxLowPriorityEventsPerPoll = 64;

  EventPoller();

  // Watches for input and output readiness until unwatch(). Returns false if the kernel lacks the
  // memory or the user's quota of watches.
  [[nodiscard]] bool watch(int descriptor, Watcher& watcher);
  void unwatch(int descriptor);

  // Requires: `watcher` watches `descriptor` with low priority.
  void raise_priority(int descriptor, Watcher& watcher);

  // Waits for events until `deadline` at most, and delivers them to their watchers. Returns
  // whether the mailbox may have functions. It does not sleep during the first `spin_duration`.
  // Before `low_priority_time`, an event of low priority does not end the sleep.
  bool poll(Instant deadline, Duration spin_duration = {}, Instant low_priority_time = {});

  bool has_backlog() const { return !backlog_.empty(); }
  const std::shared_ptr<Mailbox>& get_mailbox() const { return mailbox_; }

 private:
  static constexpr int kMaxEventCount = 65'536;
  using EventArray = std::array<epoll_event, kMaxEventCount>;

  bool add_descriptor(int descriptor, uint32_t events, Watcher* watcher);
  void route_events(Watcher& watcher, uint32_t events);
  void deliver_backlog();

  // Returns the result of epoll_wait.
  int wait_for_events(Instant deadline, Duration spin_duration, Instant low_priority_time);

  FileDescriptor epoll_descriptor_;
  // Has the descriptors of high priority once more. It only ends sleeps, so its events are ignored.
  FileDescriptor high_priority_descriptor_;
  // Uninitialized, so only the pages in use are resident.
  std::unique_ptr<EventArray> events_ = std::make_unique_for_overwrite<EventArray>();
  boost::intrusive::list<Watcher, boost::intrusive::constant_time_size<false>> backlog_;
  std::shared_ptr<Mailbox> mailbox_ = std::make_shared<Mailbox>();
  WakeTimer timer_;
};

}  // namespace cirrus
