#pragma once

// The node that handles an administrative change logs `audit_request` before it acts, and `audit`
// with the outcome before it replies.
//
// Invariant: no change applies before its `audit_request`. One without `audit` has an unknown
// outcome.

#include <functional>
#include <memory>
#include <vector>

#include "rpc/service.h"

namespace cirrus {

// One phrase for each change of a request, such as "create tenant 'shop'". Empty for a mere read.
using ChangeDescriptions = std::vector<std::string>;

class AuditedRequest {
 public:
  AuditedRequest(Runtime& runtime, const rpc::ReplyHandle& caller, ChangeDescriptions changes);

  void log_outcome(const Status& status) const;

 private:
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
      const Result<Reply> reply = co_await apply(std::move(request));
      audit.log_outcome(reply.to_status());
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
