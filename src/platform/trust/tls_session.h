// Mutual TLS 1.3 between two servers, as a filter: bytes go in and bytes come out, and it never touches a socket. So a
// whole frame is encrypted and then sent with one system call, where OpenSSL by itself makes one for each 16 KiB.
#pragma once

#include <openssl/types.h>

#include <filesystem>
#include <functional>
#include <memory>

#include "platform/trust/certificates.h"

namespace driftwell {

// Makes the context present this chain, which is in PEM form. Throws DiskError.
void use_certificate(SSL_CTX& context, const std::string& chain, const std::filesystem::path& key_file);

// For both ends of a link. Throws DiskError.
std::shared_ptr<SSL_CTX> make_link_context(const std::string& chain, const std::filesystem::path& key_file,
                                           const std::filesystem::path& pool_file);

class TlsSession {
 public:
  enum class Side { caller, callee };

  // RFC 8446, section 5.5, allows one key of AES-GCM about 390 GB, which a link carries in a few days.
  static constexpr uint64_t kBytesForAKey = uint64_t{64} << 30;

  // A caller has output at once.
  TlsSession(SSL_CTX& context, Side side, uint64_t bytes_for_a_key = kBytesForAKey);
  TlsSession(const TlsSession&) = delete;

  // Takes what has arrived, split anywhere. Throws DataError, after which the output may hold a last alert.
  void decrypt(ByteView arrived, const std::function<void(ByteView)>& deliver);

  bool established() const;
  // Needs an established session. Throws DataError if the certificate is not a server's.
  Identity peer() const;
  // Returns false if the other side has spoilt the session.
  [[nodiscard]] bool encrypt(ByteView bytes);

  // From now on the session keeps no buffers between two records, which saves 34 kB.
  void save_memory();
  // Makes room for the encryption of that many bytes.
  void expect(size_t bytes);
  // What must now be sent.
  Bytes take_output() { return std::exchange(output_, {}); }

 private:
  BIO* make_pipe();

  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
  const uint64_t bytes_for_a_key_;
  uint64_t bytes_under_key_ = 0;
  ByteView input_;
  Bytes output_;
};

}  // namespace driftwell
