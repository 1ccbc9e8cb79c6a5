#pragma once

#include "cluster/clock_measurement.h"
#include "roles/controller/controller_context.h"

namespace cirrus::controller {

// Anchors the boot clocks of the coordinators in the register, and accepts a step of their wall
// clocks once it has lasted.
//
// Invariant: no change of the ClockState advances the cluster's time.
class ClockReconciler {
 public:
  // A disagreement is accepted after this many comparisons, which are a second apart. They are
  // counted instead of timed, because the controller's own clock may be the wrong one.
  static constexpr int kLastingComparisonCount = 60;
  // After this many without the answer of an anchored node, the wall clocks give the time.
  static constexpr int kMaxAwaitingComparisonCount = 30;

  explicit ClockReconciler(const ControllerContext& context);

  // How far the wall clocks are ahead of the elapsed time, until that is accepted.
  std::optional<Duration> get_disagreement() const { return disagreement_; }

 private:
  Task<> reconcile_periodically();
  // Returns whether the disagreement of `measurement` has lasted.
  bool track_disagreement(const ClockMeasurement& measurement);

  ControllerContext context_;
  std::optional<Duration> disagreement_;
  int comparison_count_ = 0;  // Of consecutive ones with `disagreement_`.
  int awaiting_comparison_count_ = 0;
  TaskGroup tasks_;
};

}  // namespace cirrus::controller
