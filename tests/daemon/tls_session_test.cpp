#include "runtime/tls/tls_session.h"

#include <gtest/gtest.h>

#include <fstream>

#include "support/temporary_directory.h"

namespace twinrender {
namespace {

TlsFiles write_tls_files(const std::filesystem::path& directory) {
  const ClusterCertificates certificates = generate_certificates();
  const TlsFiles files{directory / "authority.pem", directory / "certificate.pem", directory / "key.pem"};
  std::ofstream(files.authority_certificate) << certificates.authority.certificate_pem;
  std::ofstream(files.certificate) << certificates.logic.certificate_pem;
  std::ofstream(files.private_key) << certificates.logic.private_key_pem;
  return files;
}

/// Passes the sender's output in pieces of 7 bytes, and returns its size.
std::size_t transfer_ciphertext(TlsSession& sender, TlsSession& receiver, Bytes& plaintext) {
  Bytes ciphertext;
  sender.take_ciphertext(ciphertext);
  for (std::size_t offset = 0; offset < ciphertext.size(); offset += 7) {
    receiver.decrypt(ByteView(ciphertext).subspan(offset, std::min<std::size_t>(7, ciphertext.size() - offset)),
                     plaintext);
  }
  return ciphertext.size();
}

TEST(TlsSession, replaces_its_key_at_the_record_limit_without_losing_data) {
  // A header, the content type and the tag.
  constexpr std::size_t record_overhead_size = 5 + 1 + 16;
  const TemporaryDirectory directory;
  const TlsContext context(write_tls_files(directory.get_path()));
  TlsSession client(context, true, 4);
  TlsSession server(context, false, 4);
  Bytes plaintext;
  client.decrypt({}, plaintext);
  for (int round = 0; round < 2; ++round) {
    transfer_ciphertext(client, server, plaintext);
    transfer_ciphertext(server, client, plaintext);
  }
  for (std::uint8_t round = 0; round < 200; ++round) {
    // It takes two records, so each key lasts for two rounds.
    const Bytes message(SSL3_RT_MAX_PLAIN_LENGTH + 1, round);
    ASSERT_TRUE(client.encrypt(message) && server.encrypt(message));
    for (const auto& [sender, receiver] : {std::pair(&client, &server), std::pair(&server, &client)}) {
      plaintext.clear();
      const bool has_key_update =
          transfer_ciphertext(*sender, *receiver, plaintext) > message.size() + 2 * record_overhead_size;
      ASSERT_EQ(has_key_update, round > 0 && round % 2 == 0);
      ASSERT_EQ(plaintext, message);
    }
  }
}

TEST(TlsSession, encrypts_while_the_peers_key_update_is_incomplete) {
  const TemporaryDirectory directory;
  const TlsContext context(write_tls_files(directory.get_path()));
  TlsSession client(context, true, 1);
  TlsSession server(context, false, 1);
  Bytes client_plaintext;
  Bytes server_plaintext;
  client.decrypt({}, client_plaintext);
  for (int round = 0; round < 2; ++round) {
    transfer_ciphertext(client, server, server_plaintext);
    transfer_ciphertext(server, client, client_plaintext);
  }
  ASSERT_TRUE(client.encrypt(Bytes{1}) && client.encrypt(Bytes{1}));
  Bytes ciphertext;
  client.take_ciphertext(ciphertext);
  for (const std::uint8_t byte : ciphertext) {
    server.decrypt(Bytes{byte}, server_plaintext);
    ASSERT_TRUE(server.encrypt(Bytes{byte}));
  }
  transfer_ciphertext(server, client, client_plaintext);
  EXPECT_EQ(server_plaintext, (Bytes{1, 1}));
  EXPECT_EQ(client_plaintext, ciphertext);
}

}  // namespace
}  // namespace twinrender
