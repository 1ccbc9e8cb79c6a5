#include "runtime/real/tcp_network.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/resource.h>

#include <algorithm>

#include "runtime/real/socket_address.h"
#include "runtime/tcp_timeouts.h"

namespace cirrus {
namespace {

constexpr int kKeepaliveIdleSeconds = 30;
constexpr int kKeepaliveIntervalSeconds = 10;
constexpr int kListenBacklog = 65'535;  // The kernel lowers it to net.core.somaxconn.
constexpr Duration kAcceptRetryDelay = 100ms;
constexpr uint32_t kMaxAcceptsPerTurn = 256;
constexpr uint32_t kOneWayReadCount = 32;

void set_socket_option(const FileDescriptor& socket, int level, int name, int value) {
  setsockopt(socket.get(), level, name, &value, sizeof(value));
}

FileDescriptor create_socket(const SocketAddress& address) {
  FileDescriptor socket(
      ::socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  // Also on outgoing sockets, whose ephemeral port may be one that a restarting node listens on.
  if (socket.is_valid()) set_socket_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  return socket;
}

Error make_socket_error(std::string_view operation, const Address& address, int error_number) {
  return make_error(ErrorCode::connection_failed, "cannot {} {}: {}", operation,
                    address.to_string(), describe_errno(error_number));
}

// The kernel assigns the lowest free descriptor. Refusing connections in the top quarter of
// RLIMIT_NOFILE keeps it for files, because a failed open() on a write path ends the process.
bool is_reserved_descriptor(const FileDescriptor& socket) {
  rlimit limit{};
  return getrlimit(RLIMIT_NOFILE, &limit) == 0 &&
         static_cast<rlim_t>(socket.get()) >= limit.rlim_cur - limit.rlim_cur / 4;
}

class TcpConnection final : public Connection, EventPoller::Watcher {
 public:
  TcpConnection(EventPoller& poller, FileDescriptor socket, Address peer_address,
                bool has_low_priority)
      : poller_(poller), socket_(std::move(socket)), peer_address_(std::move(peer_address)) {
    set_socket_option(socket_, IPPROTO_TCP, TCP_NODELAY, 1);
    // Keepalive frees the state of a peer that vanished while its connection was idle.
    set_socket_option(socket_, SOL_SOCKET, SO_KEEPALIVE, 1);
    set_socket_option(socket_, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
    set_socket_option(socket_, IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
    set_socket_option(socket_, IPPROTO_TCP, TCP_USER_TIMEOUT, kAcknowledgmentTimeout / 1ms);
    has_low_priority_ = has_low_priority;
    if (poller_.watch(socket_.get(), *this)) return;
    // No event will ever arrive, so the connection fails as if the peer had closed it.
    shutdown(socket_.get(), SHUT_RDWR);
    handle_events(EPOLLHUP);
  }
  TcpConnection(const TcpConnection&) = delete;
  TcpConnection& operator=(const TcpConnection&) = delete;
  ~TcpConnection() override { poller_.unwatch(socket_.get()); }

  Task<Status> wait_until_connected() {
    while (!is_writable_) co_await writable.wait();
    int error_number = 0;
    socklen_t size = sizeof(error_number);
    getsockopt(socket_.get(), SOL_SOCKET, SO_ERROR, &error_number, &size);
    if (error_number != 0) co_return make_socket_error("connect to", peer_address_, error_number);
    co_return Status();
  }

  Result<size_t> read_some(std::span<char> buffer) override {
    if (!is_readable_ && !has_hung_up_) return size_t{0};
    const ssize_t count = TEMP_FAILURE_RETRY(recv(socket_.get(), buffer.data(), buffer.size(), 0));
    if (count == 0) {
      return make_error(ErrorCode::connection_failed, "{} closed the connection",
                        peer_address_.to_string());
    }
    if (count < 0 && errno != EAGAIN) return make_socket_error("read from", peer_address_, errno);
    // A short read empties the socket, which saves the system call that would find it empty.
    is_readable_ = count == std::ssize(buffer);
    delay_one_way_acknowledgments();
    return static_cast<size_t>(std::max<ssize_t>(count, 0));
  }

  Result<size_t> write_some(BytesView bytes) override {
    reads_since_write_ = 0;
    const ssize_t count =
        TEMP_FAILURE_RETRY(send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL));
    if (count < 0 && errno != EAGAIN) return make_socket_error("write to", peer_address_, errno);
    return static_cast<size_t>(std::max<ssize_t>(count, 0));
  }

  Address get_peer_address() const override { return peer_address_; }

  bool is_link_working() const override {
    tcp_info info{};
    socklen_t size = sizeof(info);
    return getsockopt(socket_.get(), IPPROTO_TCP, TCP_INFO, &info, &size) == 0 &&
           info.tcpi_state == TCP_ESTABLISHED && info.tcpi_retransmits == 0 &&
           info.tcpi_backoff == 0;
  }

  void raise_priority() override {
    if (has_low_priority_) poller_.raise_priority(socket_.get(), *this);
  }

 private:
  // On a connection that only receives, Linux sends an ACK for each message, or for every second
  // one with TCP_QUICKACK off. It turns the option on again after a pause in the traffic.
  void delay_one_way_acknowledgments() {
    if (++reads_since_write_ % kOneWayReadCount != 0) return;
    set_socket_option(socket_, IPPROTO_TCP, TCP_QUICKACK, 0);
  }

  void handle_events(uint32_t events) override {
    has_hung_up_ |= (events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
    is_readable_ |= (events & EPOLLIN) != 0;
    is_writable_ |= (events & EPOLLOUT) != 0 || has_hung_up_;
    if (is_readable_ || has_hung_up_) readable.notify_all();
    if ((events & EPOLLOUT) != 0 || has_hung_up_) writable.notify_all();
  }

  EventPoller& poller_;
  FileDescriptor socket_;
  Address peer_address_;
  uint32_t reads_since_write_ = 0;
  bool is_readable_ = false;
  bool is_writable_ = false;
  bool has_hung_up_ = false;
};

class TcpListener final : public Listener, EventPoller::Watcher {
 public:
  TcpListener(EventPoller& poller, FileDescriptor socket)
      : poller_(poller), socket_(std::move(socket)) {
    const bool is_watched = poller_.watch(socket_.get(), *this);
    CIRRUS_ASSERT(is_watched, "epoll_ctl: {}", describe_errno());
  }
  TcpListener(const TcpListener&) = delete;
  TcpListener& operator=(const TcpListener&) = delete;
  ~TcpListener() override { poller_.unwatch(socket_.get()); }

  Task<std::unique_ptr<Connection>> accept() override {
    while (true) {
      if (++accept_count_ % kMaxAcceptsPerTurn == 0) co_await wait_for_phase(TurnPhase::next_turn);
      SocketAddress peer;
      FileDescriptor socket(
          accept4(socket_.get(), peer.get(), &peer.size, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (socket.is_valid()) {
        if (is_reserved_descriptor(socket)) continue;
        co_return std::make_unique<TcpConnection>(poller_, std::move(socket), peer.to_address(),
                                                  /*has_low_priority=*/true);
      }
      // Other errors, such as the descriptor limit, leave the backlog without a new edge.
      co_await has_backlog_.wait(errno == EAGAIN ? kNoTimeout : kAcceptRetryDelay);
    }
  }

 private:
  void handle_events(uint32_t /*events*/) override { has_backlog_.notify_all(); }

  EventPoller& poller_;
  FileDescriptor socket_;
  uint32_t accept_count_ = 0;
  Condition has_backlog_;
};

}  // namespace

TcpNetwork::TcpNetwork(Scheduler& scheduler, EventPoller& poller)
    : poller_(poller), resolver_(scheduler, [this](Address address) {
        return resolve(std::move(address), lookup_threads_, poller_.get_mailbox());
      }) {}

Task<Result<std::unique_ptr<Connection>>> TcpNetwork::connect(Address address) {
  const auto candidates = co_await resolver_.resolve_address(address);
  CIRRUS_CO_RETURN_IF_ERROR(candidates);
  Status status;
  for (const Address& numeric_address : *candidates) {
    const Result<SocketAddress> parsed = parse_numeric_address(numeric_address);
    CIRRUS_CO_RETURN_IF_ERROR(parsed);
    const SocketAddress& candidate = *parsed;
    HostResolver::Attempt attempt(resolver_, address, numeric_address);
    FileDescriptor socket = create_socket(candidate);
    if (!socket.is_valid() ||
        (::connect(socket.get(), candidate.get(), candidate.size) != 0 && errno != EINPROGRESS)) {
      status = make_socket_error("connect to", address, errno);
      continue;
    }
    auto connection = std::make_unique<TcpConnection>(poller_, std::move(socket), address,
                                                      /*has_low_priority=*/!is_server_);
    status = co_await connection->wait_until_connected();
    if (!status.is_ok()) continue;
    attempt.record_success();
    connection->resolved_address = numeric_address;
    co_return std::move(connection);
  }
  co_return status.get_error();
}

Result<std::unique_ptr<Listener>> TcpNetwork::listen(const Address& address) {
  const auto candidates = resolve_blocking(address);
  CIRRUS_RETURN_IF_ERROR(candidates);
  const SocketAddress& local = candidates->front();
  FileDescriptor socket = create_socket(local);
  if (!socket.is_valid() || bind(socket.get(), local.get(), local.size) != 0 ||
      ::listen(socket.get(), kListenBacklog) != 0) {
    return make_socket_error("listen on", address, errno);
  }
  is_server_ = true;
  return std::make_unique<TcpListener>(poller_, std::move(socket));
}

bool is_loopback_address(const Address& address) {
  const auto candidates = resolve_blocking(address);
  return candidates.is_ok() && std::ranges::all_of(*candidates, &SocketAddress::is_loopback);
}

}  // namespace cirrus
