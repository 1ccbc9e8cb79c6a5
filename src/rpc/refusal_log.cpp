#include "rpc/refusal_log.h"

namespace cirrus::rpc {

void RefusalLog::record_refusal(const Address& peer, const Error& error) {
  Budget& budget = budgets_[error.code];
  if (budget.bucket.get_balance(runtime_.get_time()) < 1) {
    ++budget.omitted_count;
    return;
  }
  budget.bucket.take_tokens(1, runtime_.get_time());
  const uint64_t omitted_count = std::exchange(budget.omitted_count, 0);
  runtime_.log(Severity::warning, "connection_refused", "peer {}: {}{}", peer.to_string(),
               error.to_string(),
               omitted_count == 0
                   ? std::string()
                   : fmt::format("; {} refusals with this error were not logged", omitted_count));
}

}  // namespace cirrus::rpc
