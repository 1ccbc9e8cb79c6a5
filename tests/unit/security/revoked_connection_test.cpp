#include <fstream>

#include "rpc/socket_writes.h"
#include "support/temporary_directory.h"
#include "unit/security/transport_fixture.h"

namespace cirrus::rpc {
namespace {

class RevokedConnection : public TransportFixture {
 protected:
  RevokedConnection() {
    options_.tls = server_tls_;
    server_transport_ = &add_transport(server_process_, std::nullopt);
    EXPECT_TRUE(server_transport_->listen(endpoint_.address).is_ok());
    server_ = &server_process_.emplace<EchoServer>(*server_transport_);
    options_.tls = client_tls_;
  }

  // Returns whether the server delivers a request that follows a delayed hello frame.
  bool send_delayed_hello(const std::vector<CredentialId>& revoked_ids) {
    PeerConnection peer{connect_socket()};
    Runtime& runtime = client_process_.get_runtime();
    EXPECT_TRUE(world_.run(client_process_, run_tls_handshake(runtime, *client_tls_, peer, nullptr))
                    .is_ok());
    run_for_a_second();
    server_transport_->set_revoked_credentials(revoked_ids);
    Bytes frames;
    const size_t hello_offset = begin_frame(frames);
    frames += serialize(Hello{.cluster_id = options_.cluster_id});
    end_frame(frames, hello_offset, FrameKind::hello, 0);
    const size_t frame_offset = begin_frame(frames);
    const RequestHeader header{kEchoService, kMessageType<EchoRequest>};
    frames.append(reinterpret_cast<const char*>(&header), sizeof(header));
    frames += serialize(EchoRequest{"text"});
    end_frame(frames, frame_offset, FrameKind::request, 1);
    EXPECT_TRUE(world_.run(client_process_, write_all(peer.get(), frames)).is_ok());
    run_for_a_second();
    return std::exchange(server_->last_principal, std::nullopt).has_value();
  }

  std::shared_ptr<TlsContext> server_tls_ = authority_.issue({Access::node});
  std::shared_ptr<TlsContext> client_tls_ = authority_.issue(kFirstTenant);
  Transport* server_transport_ = nullptr;
};

TEST_F(RevokedConnection, RevocationBeforeTheHelloFrameBlocksBufferedRequests) {
  EXPECT_TRUE(send_delayed_hello({}));
  EXPECT_FALSE(send_delayed_hello({client_tls_->get_credential().id}));
}

TEST_F(RevokedConnection, NewClientRefusesAServerThatAnotherProcessHasRecorded) {
  const TemporaryDirectory directory;
  const std::string cluster_file_path = directory.get_path() + "/cirruskv.cluster";
  std::ofstream(cluster_file_path + ".revoked") << "01234";  // An interrupted append.
  RevocationFile other_file;
  other_file.load_ids(cluster_file_path);
  ASSERT_TRUE(other_file.append_ids({server_tls_->get_credential().id}).is_ok());

  ASSERT_TRUE(call_echo(add_client()).is_ok());
  client_tls_->get_revocation_file().load_ids(cluster_file_path);
  expect_error(call_echo(add_client()), ErrorCode::request_not_sent, "no valid node credential");
}

Credential read_with_issuer(const std::string& issuer_name) {
  const std::vector<Owned<X509>> chain =
      parse_certificates(TestAuthority().issue_pem(kFirstTenant));
  X509_NAME* issuer = X509_NAME_new();
  X509_NAME_add_entry_by_NID(issuer, NID_commonName, MBSTRING_UTF8,
                             reinterpret_cast<const unsigned char*>(issuer_name.c_str()), -1, -1,
                             0);
  X509_set_issuer_name(chain[0].get(), issuer);
  X509_NAME_free(issuer);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(chain[0].get()), 0x1000);
  return *read_credential(*chain[0]);
}

TEST(CredentialIdentifier, DiffersBetweenIssuersOfOneSerialNumber) {
  EXPECT_NE(read_with_issuer("east").id, read_with_issuer("west").id);
  EXPECT_EQ(read_with_issuer("east").id, read_with_issuer("east").id);
  EXPECT_EQ(read_with_issuer("east").serial_id, 0x1000U);
}

}  // namespace
}  // namespace cirrus::rpc
