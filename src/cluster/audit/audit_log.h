#pragma once

// The node that handles an administrative change logs `audit_request` before it acts, and `audit`
// with the outcome before it replies.
//
// Invariant: no change applies before its `audit_request` is in stderr or on the node's disk,
// unless it is urgent. One without `audit` has an unknown outcome.

#include <functional>
#include <memory>
#include <vector>

#include "rpc/service.h"

namespace cirrus {

// One phrase for each change of a request, such as "create tenant 'shop'". Empty for a mere read.
using ChangeDescriptions = std::vector<std::string>;

struct AcceptRecoveryPlanRequest;
struct ConfigureRequest;

// Whether the request only revokes credentials or ends an outage, which no failure to log may
// block.
bool is_urgent_request(const ConfigureRequest& request);
inline bool is_urgent_request(const AcceptRecoveryPlanRequest& /*request*/) { return true; }
bool is_urgent_request(const auto& /*request*/) { return false; }

class AuditedRequest {
 public:
  AuditedRequest(Runtime& runtime, const rpc::ReplyHandle& caller, ChangeDescriptions changes);

  // Await one of these two before the change. After an error the change must not apply.
  Task<Status> log_request() const;
  Task<> log_urgent_request() const;

  Task<> log_outcome(const Status& status) const;

 private:
  Task<Status> log_events(std::string_view event, std::string_view suffix) const;

  Runtime& runtime_;
  std::string caller_;
  ChangeDescriptions changes_;
};

// Registers handlers whose requests are audited. It must outlive their service.
class AuditedHandlers {
 public:
  explicit AuditedHandlers(Runtime& runtime) : runtime_(runtime) {}

  // `describe(request)` returns ChangeDescriptions, which must have no secret.
  template <typename Owner, typename Request>
  void add_handler(rpc::Service& service, Owner* owner,
                   Task<Result<typename Request::Reply>> (Owner::*method)(Request), auto describe) {
    auto handler =
        std::make_shared<Handler<Request>>(runtime_, std::bind_front(method, owner), describe);
    service.add_handler(handler.get(), &Handler<Request>::handle_request);
    handlers_.push_back(std::move(handler));
  }

 private:
  template <typename Request>
  struct Handler {
    using Reply = typename Request::Reply;

    Task<> handle_request(Request request, rpc::Responder<Reply> responder) {
      const AuditedRequest audit(runtime, responder, describe(request));
      const Status logged = co_await audit.log_request();
      if (!logged.is_ok() && !is_urgent_request(request))
        co_return responder.fail(logged.get_error());
      const Result<Reply> reply = co_await apply(std::move(request));
      co_await audit.log_outcome(reply.to_status());
      responder.send_result(reply);
    }

    Runtime& runtime;
    std::function<Task<Result<Reply>>(Request)> apply;
    std::function<ChangeDescriptions(const Request&)> describe;
  };

  Runtime& runtime_;
  std::vector<std::shared_ptr<void>> handlers_;
};

}  // namespace cirrus
