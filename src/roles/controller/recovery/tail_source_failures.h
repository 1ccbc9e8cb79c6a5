#pragma once

#include <map>
#include <set>

#include "protocol/log_messages.h"

namespace cirrus::controller {

// The logs whose tails one recovery has failed to copy. The recovery version is that of the longest
// tail, so a single log that the recruits cannot read would otherwise block every attempt.
class TailSourceFailures {
 public:
  // Each failed attempt is evidence of one fault. The replicas of a source therefore count as
  // failed after as many attempts as there are replicas.
  void record_failed_attempt(const std::vector<TailSource>& sources) {
    for (const TailSource& source : sources) {
      for (const rpc::Endpoint& log : source.replicas) {
        if (++attempt_counts_[log.service] >= source.replicas.size()) logs_.insert(log.service);
      }
    }
  }

  bool has_failed(rpc::ServiceId log) const { return logs_.contains(log); }

 private:
  std::map<rpc::ServiceId, size_t> attempt_counts_;
  std::set<rpc::ServiceId> logs_;
};

}  // namespace cirrus::controller
