#include <gtest/gtest.h>

#include <fstream>
#include <thread>

#include "rpc/socket_writes.h"
#include "simulator/world.h"
#include "support/temporary_directory.h"
#include "unit/rpc/echo_server.h"
#include "unit/security/test_authority.h"

namespace cirrus::rpc {
namespace {

using simulator::Process;
using simulator::World;

// Small buffers and frequent short writes split the records at arbitrary bytes.
simulator::WorldOptions make_fragmenting_options() {
  return {.network = {.short_write_probability = 0.3, .socket_buffer_bytes = 20'000}};
}

class Tls : public testing::Test {
 protected:
  void start_server(std::shared_ptr<TlsContext> tls) {
    server_transport_ = &server_process_.emplace<Transport>(
        server_process_.get_runtime(), TransportOptions{.cluster_id = "test", .tls = tls});
    ASSERT_TRUE(server_transport_->listen(endpoint_.address).is_ok());
    server_ = &server_process_.emplace<EchoServer>(*server_transport_);
  }

  Transport& add_client(std::shared_ptr<TlsContext> tls) {
    return client_process_.emplace<Transport>(client_process_.get_runtime(),
                                              TransportOptions{.cluster_id = "test", .tls = tls});
  }

  Result<Bytes> echo(Transport& client, Bytes text = "text") {
    return world_.run(client_process_,
                      make_task<Result<Bytes>>(client.call(endpoint_, EchoRequest{text})));
  }

  void expect_refusal(Transport& client, ErrorCode code, std::string_view cause) {
    server_->last_principal.reset();
    const Result<Bytes> reply = echo(client);
    ASSERT_FALSE(reply.is_ok());
    EXPECT_EQ(reply.get_error().code, code) << reply.get_error().to_string();
    EXPECT_NE(reply.get_error().message.find(cause), std::string::npos)
        << reply.get_error().to_string();
    EXPECT_FALSE(server_->last_principal.has_value());
  }

  TestAuthority authority_;
  World world_{1, make_fragmenting_options()};
  Process& server_process_ = world_.add_process("server");
  Process& client_process_ = world_.add_process("client");
  Endpoint endpoint_{server_process_.get_address(), kEchoService};
  Transport* server_transport_ = nullptr;
  EchoServer* server_ = nullptr;
};

TEST_F(Tls, CarriesMessagesOfEverySizeAndThePrincipal) {
  start_server(authority_.issue({Access::node}));
  Transport& client = add_client(authority_.issue({Access::tenant, 0x8000000000000001, true}));
  for (const size_t size : {0UL, 1UL, 16'384UL, 16'385UL, 300'000UL, 5 * kMebibyte, 10UL}) {
    const Bytes text = world_.get_random().draw_bytes(size);
    EXPECT_TRUE(*echo(client, text) == text) << size;
  }
  EXPECT_EQ(server_->last_principal->access, Access::tenant);
  EXPECT_EQ(server_->last_principal->tenant, 0x8000000000000001);
  EXPECT_TRUE(server_->last_principal->is_read_only);
}

// Imitates another authority: both certificates of `pem` get `key`, and are signed with it.
std::shared_ptr<TlsContext> replace_keys(const std::string& pem, Owned<EVP_PKEY> key,
                                         std::chrono::seconds authority_lifetime = 1h) {
  const std::vector<Owned<X509>> certificates = parse_certificates(pem);
  X509_gmtime_adj(X509_getm_notAfter(certificates.back().get()), authority_lifetime.count());
  std::string content = encode_private_key(*key);
  for (const Owned<X509>& certificate : certificates) {
    X509_set_pubkey(certificate.get(), key.get());
    X509_sign(certificate.get(), key.get(), nullptr);
    content += encode_certificate(*certificate);
  }
  return *TlsContext::load({.certificate = {.content = content}});
}

TEST_F(Tls, AcceptsEachKeyType) {
  for (EVP_PKEY* key : {EVP_RSA_gen(2048), EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-384"),
                        EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519")}) {
    SCOPED_TRACE(EVP_PKEY_get0_type_name(key));
    const auto tls = replace_keys(authority_.issue_pem({Access::node}), Owned<EVP_PKEY>(key));
    server_process_.restart();
    start_server(tls);
    EXPECT_TRUE(echo(add_client(tls)).is_ok());
  }
}

TEST_F(Tls, ExpiryOfTheAuthorityEndsOpenStreams) {
  Owned<EVP_PKEY> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"));
  const auto tls = replace_keys(authority_.issue_pem({Access::node}), std::move(key), 3s);
  start_server(tls);
  Transport& client = add_client(tls);
  Stream<Empty> stream = client.open_stream(endpoint_, OpenStreamRequest{});
  ASSERT_TRUE(echo(client).is_ok());

  std::this_thread::sleep_for(3s);
  world_.run_for(4s);
  EXPECT_TRUE(stream.is_ready());
}

TEST_F(Tls, ServerRefusesAPlaintextClient) {
  start_server(authority_.issue({Access::node}));
  expect_refusal(add_client(nullptr), ErrorCode::permission_denied, "requires TLS");
}

TEST_F(Tls, ClientRefusesAPlaintextServer) {
  start_server(nullptr);
  expect_refusal(add_client(authority_.issue({Access::node})), ErrorCode::permission_denied,
                 "does not use TLS");
}

TEST_F(Tls, ClientRefusesAServerOfAnotherAuthority) {
  start_server(TestAuthority().issue({Access::node}));
  expect_refusal(add_client(authority_.issue({Access::node})), ErrorCode::permission_denied,
                 "does not trust");
}

TEST_F(Tls, ServerRefusesAClientOfAnotherAuthority) {
  start_server(authority_.issue({Access::node}));
  const auto tls =
      TlsContext::load({.certificate = {.content = TestAuthority().issue_pem({Access::node})},
                        .authority = {.content = authority_.issue_pem({Access::tenant})}});
  expect_refusal(add_client(*tls), ErrorCode::permission_denied, "rejected");
}

Task<> answer_with_internal_error(std::unique_ptr<Listener> listener) {
  const std::unique_ptr<Connection> connection = co_await listener->accept();
  const BytesView alert_record("\x15\x03\x03\x00\x02\x02\x50", 7);
  static_cast<void>(co_await write_all(*connection, Bytes(alert_record)));
  co_await sleep_forever();
}

TEST_F(Tls, AlertThatDoesNotConcernTheCredentialIsRetryable) {
  Runtime& runtime = server_process_.get_runtime();
  server_process_.emplace<TaskGroup>(runtime.get_scheduler())
      .spawn(answer_with_internal_error(*runtime.get_network().listen(endpoint_.address)));
  const Result<Bytes> reply = echo(add_client(authority_.issue({Access::tenant})));
  ASSERT_TRUE(reply.has_error(ErrorCode::request_not_sent)) << reply.get_error().to_string();
  EXPECT_NE(reply.get_error().message.find("internal error"), std::string::npos)
      << reply.get_error().to_string();
}

TEST_F(Tls, OnlyANodeCredentialCanServe) {
  start_server(authority_.issue({Access::administrator}));
  expect_refusal(add_client(authority_.issue({Access::tenant})), ErrorCode::request_not_sent,
                 "is invalid");
}

TEST_F(Tls, CredentialCannotIssueCredentials) {
  EXPECT_FALSE(issue_credential(authority_.issue_pem({Access::administrator}), {}).is_ok());
}

TEST_F(Tls, RevocationEndsOpenStreamsAndSparesOtherCredentials) {
  start_server(authority_.issue({Access::node}));
  const std::shared_ptr<TlsContext> tls = authority_.issue({Access::tenant});
  Transport& revoked = add_client(tls);
  Transport& other = add_client(authority_.issue({Access::tenant}));
  Stream<Empty> revoked_stream = revoked.open_stream(endpoint_, OpenStreamRequest{});
  Stream<Empty> other_stream = other.open_stream(endpoint_, OpenStreamRequest{});
  ASSERT_TRUE(echo(revoked).is_ok());

  server_transport_->set_revoked_credentials({tls->get_credential().id});
  world_.run_for(10ms);
  EXPECT_TRUE(revoked_stream.is_ready());
  EXPECT_FALSE(other_stream.is_ready());
  expect_refusal(revoked, ErrorCode::permission_denied, "revoked");
}

TEST_F(Tls, NodeDoesNotConnectToARevokedNode) {
  const std::shared_ptr<TlsContext> server_tls = authority_.issue({Access::node});
  start_server(server_tls);
  Transport& client = add_client(authority_.issue({Access::node}));
  client.set_revoked_credentials({server_tls->get_credential().id});
  expect_refusal(client, ErrorCode::request_not_sent, "no valid node credential");
}

TEST_F(Tls, RemovalOfAnAuthorityClosesOnlyItsConnections) {
  const TestAuthority old_authority;
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() + "/node.pem";
  const std::string node_pem = authority_.issue_pem({Access::node});
  std::ofstream(path) << node_pem << old_authority.get_certificate_pem();
  const std::shared_ptr<TlsContext> server_tls = *TlsContext::load({.certificate = {.path = path}});
  start_server(server_tls);
  const std::string old_pem =
      old_authority.issue_pem({Access::tenant}) + authority_.get_certificate_pem();
  Transport& removed = add_client(*TlsContext::load({.certificate = {.content = old_pem}}));
  Transport& other = add_client(authority_.issue({Access::tenant}));
  Stream<Empty> removed_stream = removed.open_stream(endpoint_, OpenStreamRequest{});
  Stream<Empty> other_stream = other.open_stream(endpoint_, OpenStreamRequest{});
  ASSERT_TRUE(echo(removed).is_ok());

  std::ofstream(path) << node_pem;
  // As another transport that shares the context would.
  ASSERT_TRUE(*server_tls->reload());
  world_.run_for(1100ms);
  EXPECT_TRUE(removed_stream.is_ready());
  EXPECT_FALSE(other_stream.is_ready());
  expect_refusal(removed, ErrorCode::permission_denied, "rejected");
}

// Certificates expire by the wall clock, which the simulator does not control.
TEST_F(Tls, ExpiryEndsOpenStreams) {
  start_server(authority_.issue({Access::node}));
  const std::shared_ptr<TlsContext> tls = authority_.issue({Access::tenant}, 3s);
  Transport& client = add_client(tls);
  Stream<Empty> stream = client.open_stream(endpoint_, OpenStreamRequest{});
  ASSERT_TRUE(echo(client).is_ok());

  std::this_thread::sleep_until(tls->get_credential().expiry_time + 1s);
  world_.run_for(4s);
  EXPECT_TRUE(stream.is_ready());
  expect_refusal(client, ErrorCode::permission_denied, "expired");
}

}  // namespace
}  // namespace cirrus::rpc
