#pragma once

#include "client/attempt.h"

namespace cirrus::client {

// Reads a key's value in an attempt, waits for the commit, and then for a different value.
class WatchState {
 public:
  // A watch that has failed already.
  WatchState(DatabaseContext& context, Error error);

  // `write` is the attempt's own write of `key`. The read has `absence_status` if `key` is absent.
  WatchState(const boost::intrusive_ptr<Attempt>& attempt, Bytes key, KeyWrite write,
             Status absence_status);
  WatchState(const WatchState&) = delete;
  WatchState& operator=(const WatchState&) = delete;
  ~WatchState();

  const Future<Status>& get_outcome() const { return outcome_; }

 private:
  Task<> run(boost::intrusive_ptr<Attempt> attempt, Task<Status> read);
  Task<Status> read_value_and_commit(boost::intrusive_ptr<Attempt> attempt,
                                     std::optional<Attempt::ReadGuard> guard, KeyWrite write,
                                     Status absence_status);
  Task<Status> wait_for_new_head();
  Task<Status> wait_for_change();

  DatabaseContext& context_;
  boost::local_shared_ptr<TenantShards> tenant_;
  WatchRequest request_;
  Future<Status> outcome_;
  TaskGroup tasks_;
};

}  // namespace cirrus::client
