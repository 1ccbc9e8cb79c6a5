#include "runtime/real/socket_address.h"

#include <netdb.h>
#include <netinet/in.h>

#include <array>
#include <cstring>

#include "runtime/future.h"

namespace cirrus {
namespace {

using Resolution = Result<std::vector<SocketAddress>>;

Resolution call_getaddrinfo(const Address& address, int flags) {
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  const std::string port = std::to_string(address.port);
  if (const int error = getaddrinfo(address.host.c_str(), port.c_str(), &hints, &list)) {
    return make_error(ErrorCode::connection_failed, "cannot resolve host '{}': {}", address.host,
                      gai_strerror(error));
  }
  std::vector<SocketAddress> addresses;
  for (const addrinfo* entry = list; entry != nullptr; entry = entry->ai_next) {
    SocketAddress& resolved = addresses.emplace_back();
    resolved.size = entry->ai_addrlen;
    std::memcpy(&resolved.storage, entry->ai_addr, entry->ai_addrlen);
  }
  freeaddrinfo(list);
  return addresses;
}

}  // namespace

Address SocketAddress::to_address() const {
  std::array<char, NI_MAXHOST> host{};
  getnameinfo(get(), size, host.data(), host.size(), nullptr, 0, NI_NUMERICHOST);
  // The port has the same offset in IPv4 and IPv6 addresses.
  return {host.data(), ntohs(reinterpret_cast<const sockaddr_in&>(storage).sin_port)};
}

bool SocketAddress::is_loopback() const {
  const std::string host = to_address().host;
  return host.starts_with("127.") || host == "::1";
}

Resolution resolve_blocking(const Address& address) { return call_getaddrinfo(address, 0); }

Result<SocketAddress> parse_numeric_address(const Address& address) {
  const Resolution resolution = call_getaddrinfo(address, AI_NUMERICHOST);
  CIRRUS_RETURN_IF_ERROR(resolution);
  return resolution->front();
}

Task<HostResolver::Resolution> resolve(Address address, BlockingJobPool& threads,
                                       std::shared_ptr<Mailbox> mailbox) {
  if (parse_numeric_address(address).is_ok()) co_return std::vector{address};
  const Future<Resolution> future;
  const Status status = threads.submit_job([address, mailbox, future] {
    mailbox->post([future, addresses = resolve_blocking(address)] { future.set_value(addresses); });
  });
  if (!status.is_ok()) co_return Error{ErrorCode::connection_failed, status.get_error().message};
  const Resolution& resolution = co_await future;
  CIRRUS_CO_RETURN_IF_ERROR(resolution);
  std::vector<Address> addresses;
  for (const SocketAddress& resolved : *resolution) addresses.push_back(resolved.to_address());
  co_return addresses;
}

}  // namespace cirrus
