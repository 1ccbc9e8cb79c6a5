#include "cluster/audit/audit_log.h"

namespace cirrus {

AuditedRequest::AuditedRequest(Runtime& runtime, const rpc::ReplyHandle& caller,
                               ChangeDescriptions changes)
    : runtime_(runtime), caller_(caller.describe_caller()), changes_(std::move(changes)) {
  for (const std::string& change : changes_) {
    runtime_.log(Severity::info, "audit_request", "{}; by {}", change, caller_);
  }
}

void AuditedRequest::log_outcome(const Status& status) const {
  const std::string outcome =
      status.is_ok() ? "succeeded"
                     : fmt::format("{}: {}",
                                   status.get_error().get_class() == ErrorClass::unknown_outcome
                                       ? "outcome unknown"
                                       : "failed",
                                   status.get_error().to_string());
  for (const std::string& change : changes_) {
    runtime_.log(Severity::info, "audit", "{}; by {}; {}", change, caller_, outcome);
  }
}

}  // namespace cirrus
