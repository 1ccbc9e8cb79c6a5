#include "cluster/audit/audit_log.h"

#include "protocol/controller_messages.h"

namespace cirrus {
namespace {

Task<> ignore_status(Task<Status> task) { static_cast<void>(co_await task); }

}  // namespace

bool is_urgent_request(const ConfigureRequest& request) {
  ConfigureRequest revocation{.credentials_to_revoke = request.credentials_to_revoke,
                              .configuration_version = request.configuration_version};
  revocation.request_id = request.request_id;
  revocation.expiry = request.expiry;
  return request == revocation;
}

AuditedRequest::AuditedRequest(Runtime& runtime, const rpc::ReplyHandle& caller,
                               ChangeDescriptions changes)
    : runtime_(runtime), caller_(caller.describe_caller()), changes_(std::move(changes)) {}

Task<Status> AuditedRequest::log_request() const { return log_events("audit_request", ""); }

Task<> AuditedRequest::log_urgent_request() const { return ignore_status(log_request()); }

Task<> AuditedRequest::log_outcome(const Status& status) const {
  const std::string outcome =
      status.is_ok() ? "succeeded"
                     : fmt::format("{}: {}",
                                   status.get_error().get_class() == ErrorClass::unknown_outcome
                                       ? "outcome unknown"
                                       : "failed",
                                   status.get_error().to_string());
  return ignore_status(log_events("audit", "; " + outcome));
}

Task<Status> AuditedRequest::log_events(std::string_view event, std::string_view suffix) const {
  std::vector<std::string> messages;
  for (const std::string& change : changes_) {
    messages.push_back(fmt::format("{}; by {}{}", change, caller_, suffix));
  }
  return runtime_.log_reliably(event, std::move(messages));
}

}  // namespace cirrus
