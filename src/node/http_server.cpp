#include "node/http_server.h"

#include "rpc/socket_writes.h"
#include "runtime/combinators.h"

namespace cirrus::node {
namespace {

constexpr size_t kMaxHeaderBytes = 8 * kKibibyte;
constexpr size_t kMaxConnectionCount = 64;
constexpr Duration kRequestTimeout = 10s;

// Yields nothing if the connection fails or the header exceeds kMaxHeaderBytes.
Task<std::optional<std::string>> read_header(Connection& connection) {
  std::string buffer(kMaxHeaderBytes, '\0');
  for (size_t size = 0; size < buffer.size();) {
    const Result<size_t> received = connection.read_some(std::span(buffer).subspan(size));
    if (!received.is_ok()) break;
    if (*received == 0) co_await connection.readable.wait();
    size += *received;
    const std::string_view header(buffer.data(), size);
    if (header.find("\r\n\r\n") != std::string::npos) co_return std::string(header);
  }
  co_return std::nullopt;
}

}  // namespace

HttpServer::HttpServer(Runtime& runtime, std::unique_ptr<Listener> listener, Handler handler)
    : handler_(std::move(handler)),
      connections_(runtime.get_scheduler()),
      tasks_(runtime.get_scheduler()) {
  tasks_.spawn(accept_connections(std::move(listener)));
}

Task<> HttpServer::accept_connections(std::unique_ptr<Listener> listener) {
  while (true) {
    co_await connections_.wait_until_at_most(kMaxConnectionCount - 1);
    connections_.spawn(serve_connection(co_await listener->accept()));
  }
}

Task<> HttpServer::serve_connection(std::unique_ptr<Connection> connection) {
  co_await race(answer_request(*connection), run_timer(kRequestTimeout));
}

Task<> HttpServer::answer_request(Connection& connection) {
  const std::optional<std::string> header = co_await read_header(connection);
  if (!header.has_value()) co_return;
  const bool is_head = header->starts_with("HEAD ");
  HttpResponse response{"405 Method Not Allowed", "use GET\n"};
  if (is_head || header->starts_with("GET ")) {
    const size_t begin = header->find(' ') + 1;
    response =
        co_await handler_(header->substr(begin, header->find_first_of(" ?\r", begin) - begin));
  }
  const Bytes text = fmt::format(
      "HTTP/1.1 {}\r\nContent-Type: text/plain; version=0.0.4; charset=utf-8\r\n"
      "Content-Length: {}\r\nConnection: close\r\n\r\n{}",
      response.status, response.body.size(), is_head ? "" : response.body);
  static_cast<void>(co_await rpc::write_all(connection, text));
}

}  // namespace cirrus::node
