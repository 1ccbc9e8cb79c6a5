#pragma once

#include <atomic>

#include "protocol/identifiers.h"

namespace cirrus::client {

// The versions that an application has seen through one database handle, on any network thread.
class SeenVersions {
 public:
  void record_version(Version committed_version) {
    Version highest = highest_version_;
    while (highest < committed_version &&
           !highest_version_.compare_exchange_weak(highest, committed_version)) {
    }
  }
  Version get_highest_version() const { return highest_version_; }

  void record_loss(Version lost_version) { lost_version_ = lost_version; }
  // A seen version that the cluster has lost, or 0.
  Version get_lost_version() const { return lost_version_; }

 private:
  std::atomic<Version> highest_version_ = 0;
  std::atomic<Version> lost_version_ = 0;
};

}  // namespace cirrus::client
