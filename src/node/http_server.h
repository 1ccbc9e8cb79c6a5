#pragma once

#include <functional>
#include <memory>
#include <string>

#include "runtime/runtime.h"
#include "runtime/task_group.h"

namespace cirrus::node {

struct HttpResponse {
  std::string_view status = "200 OK";
  std::string body;  // Plain text.
};

// Answers one GET or HEAD request per connection. That is all that a metrics scraper or a health
// check needs.
class HttpServer {
 public:
  using Handler = std::function<Task<HttpResponse>(std::string path)>;

  HttpServer(Runtime& runtime, std::unique_ptr<Listener> listener, Handler handler);

 private:
  Task<> accept_connections(std::unique_ptr<Listener> listener);
  Task<> serve_connection(std::unique_ptr<Connection> connection);
  Task<> answer_request(Connection& connection);

  Handler handler_;
  TaskGroup connections_;
  TaskGroup tasks_;
};

}  // namespace cirrus::node
