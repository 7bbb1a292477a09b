#include "platform/trust/tls_session.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <array>
#include <chrono>

namespace driftwell {
namespace {

constexpr size_t kRecordBytes = SSL3_RT_MAX_PLAIN_LENGTH;

// The shortest of a few tries, since the thread may be interrupted.
std::chrono::nanoseconds time_one_record(const char* name) {
  constexpr int kTries = 8;
  const std::unique_ptr<EVP_CIPHER, decltype(&EVP_CIPHER_free)> cipher(EVP_CIPHER_fetch(nullptr, name, nullptr),
                                                                       EVP_CIPHER_free);
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context(EVP_CIPHER_CTX_new(),
                                                                                EVP_CIPHER_CTX_free);
  std::array<unsigned char, kRecordBytes> zeros{};
  auto best = std::chrono::nanoseconds::max();
  int size = 0;
  if (EVP_EncryptInit(context.get(), cipher.get(), zeros.data(), zeros.data()) != 1) return best;
  EVP_EncryptUpdate(context.get(), nullptr, &size, zeros.data(), SSL3_RT_HEADER_LENGTH);
  for (int i = 0; i < kTries; ++i) {
    const auto start = std::chrono::steady_clock::now();
    EVP_EncryptUpdate(context.get(), zeros.data(), &size, zeros.data(), zeros.size());
    best = std::min(best, std::chrono::steady_clock::now() - start);
  }
  return best;
}

// Either may be much the faster, depending on the CPU. The caller's order holds.
const char* ciphers_fastest_first() {
  static const bool chacha_wins = time_one_record("ChaCha20-Poly1305") < time_one_record("AES-128-GCM");
  return chacha_wins ? "TLS_CHACHA20_POLY1305_SHA256:TLS_AES_128_GCM_SHA256"
                     : "TLS_AES_128_GCM_SHA256:TLS_CHACHA20_POLY1305_SHA256";
}

std::string failure(const SSL* ssl) {
  const char* const reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  const long verdict = SSL_get_verify_result(ssl);
  if (verdict != X509_V_OK) return X509_verify_cert_error_string(verdict);
  return reason != nullptr ? reason : "it ended the session";
}

}  // namespace

void use_certificate(SSL_CTX& context, const std::string& chain, const std::filesystem::path& key_file) {
  const std::shared_ptr<BIO> text(BIO_new_mem_buf(chain.data(), static_cast<int>(chain.size())), BIO_free);
  const auto next = [&] {
    return std::shared_ptr<X509>(PEM_read_bio_X509(text.get(), nullptr, nullptr, nullptr), X509_free);
  };
  DW_CHECK(SSL_CTX_use_certificate(&context, next().get()) == 1);
  while (const std::shared_ptr<X509> issuer = next()) DW_CHECK(SSL_CTX_add1_chain_cert(&context, issuer.get()) == 1);
  ERR_clear_error();  // The end of the text counts as one.
  if (SSL_CTX_use_PrivateKey_file(&context, key_file.c_str(), SSL_FILETYPE_PEM) != 1) {
    throw DiskError("cannot read {}", key_file.string());
  }
}

std::shared_ptr<SSL_CTX> make_link_context(const std::string& chain, const std::filesystem::path& key_file,
                                           const std::filesystem::path& pool_file) {
  std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX_set_min_proto_version(context.get(), TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(context.get(), ciphers_fastest_first());
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, overlook_harmless_dates);
  SSL_CTX_set_num_tickets(context.get(), 0);  // No session is resumed, so every link checks the certificates anew.
  use_certificate(*context, chain, key_file);
  if (SSL_CTX_load_verify_file(context.get(), pool_file.c_str()) != 1) {
    throw DiskError("cannot read {}", pool_file.string());
  }
  return context;
}

TlsSession::TlsSession(SSL_CTX& context, Side side, uint64_t bytes_for_a_key)
    : ssl_(SSL_new(&context), SSL_free), bytes_for_a_key_(bytes_for_a_key) {
  BIO* const pipe = make_pipe();
  SSL_set_bio(ssl_.get(), pipe, pipe);
  side == Side::caller ? SSL_connect(ssl_.get()) : SSL_accept(ssl_.get());
}

// OpenSSL reads `input_` and writes `output_` through this.
BIO* TlsSession::make_pipe() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* const made = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "link");
    BIO_meth_set_write(made, [](BIO* pipe, const char* bytes, int size) {
      static_cast<TlsSession*>(BIO_get_data(pipe))->output_.append(bytes, size);
      return size;
    });
    BIO_meth_set_read(made, [](BIO* pipe, char* bytes, int room) {
      ByteView& input = static_cast<TlsSession*>(BIO_get_data(pipe))->input_;
      const size_t size = input.copy(bytes, room);
      input.remove_prefix(size);
      size > 0 ? BIO_clear_retry_flags(pipe) : BIO_set_retry_read(pipe);
      return size > 0 ? static_cast<int>(size) : -1;
    });
    BIO_meth_set_ctrl(made, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
    return made;
  }();
  BIO* const pipe = BIO_new(method);
  BIO_set_data(pipe, this);
  return pipe;
}

void TlsSession::decrypt(ByteView arrived, const std::function<void(ByteView)>& deliver) {
  input_ = arrived;
  std::array<char, kRecordBytes> record;
  ERR_clear_error();
  for (size_t size = 0; SSL_read_ex(ssl_.get(), record.data(), record.size(), &size) == 1;) {
    deliver({record.data(), size});
  }
  if (SSL_get_error(ssl_.get(), 0) != SSL_ERROR_WANT_READ) {
    throw DataError("it belongs to another pool, a certificate has expired, or it does not use TLS ({})",
                    failure(ssl_.get()));
  }
}

bool TlsSession::established() const { return SSL_is_init_finished(ssl_.get()) == 1; }

Identity TlsSession::peer() const { return identify_server(SSL_get0_verified_chain(ssl_.get())); }

void TlsSession::save_memory() { SSL_set_mode(ssl_.get(), SSL_MODE_RELEASE_BUFFERS); }

// With room to spare for the 22 bytes that TLS adds to each record.
void TlsSession::expect(size_t bytes) { output_.reserve(output_.size() + bytes + bytes / 64 + 256); }

bool TlsSession::encrypt(ByteView bytes) {
  bytes_under_key_ += bytes.size();
  if (bytes_under_key_ > bytes_for_a_key_ && SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1) {
    bytes_under_key_ = bytes.size();
  }
  size_t written = 0;
  return SSL_write_ex(ssl_.get(), bytes.data(), bytes.size(), &written) == 1;
}

}  // namespace driftwell
