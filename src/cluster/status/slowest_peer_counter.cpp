#include "cluster/status/slowest_peer_counter.h"

namespace cirrus {

void SlowestPeerCounter::record_wait(const PeerWait& wait) {
  Totals& totals = totals_by_peer_[*wait.slowest_peer_];
  ++totals.wait_count;
  totals.duration += wait.end_time_ - wait.start_time_;
}

void SlowestPeerCounter::append_metrics(std::vector<Metric>& metrics) const {
  for (const auto& [peer, totals] : totals_by_peer_) {
    const std::string label = fmt::format(R"({{peer="{}"}})", peer.to_string());
    metrics.push_back(make_metric("slowest_peer_waits_total" + label, totals.wait_count));
    metrics.push_back(
        make_metric("slowest_peer_wait_seconds_total" + label, to_seconds(totals.duration)));
  }
}

}  // namespace cirrus
