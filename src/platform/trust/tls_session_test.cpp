#include "platform/trust/tls_session.h"

#include <openssl/ssl.h>

#include "platform/test_bed.h"

namespace driftwell {
namespace {

constexpr size_t kBytesForAKey = 50'000;

class Sessions : public testing::TestWithParam<const char*> {
 protected:
  void SetUp() override {
    ASSERT_EQ(SSL_CTX_set_ciphersuites(context.get(), GetParam()), 1);
    caller.emplace(*context, TlsSession::Side::caller, kBytesForAKey);
    callee.emplace(*context, TlsSession::Side::callee, kBytesForAKey);
    carry(*caller, *callee);
    carry(*callee, *caller);
    carry(*caller, *callee);
    ASSERT_TRUE(caller->established() && callee->established());
  }

  static Bytes carry(TlsSession& from, TlsSession& to) {
    Bytes delivered;
    to.decrypt(from.take_output(), [&](ByteView bytes) { delivered.append(bytes); });
    return delivered;
  }

  TestBed bed;
  const std::shared_ptr<SSL_CTX> context = bed.enrol("a")->link_context();
  std::optional<TlsSession> caller, callee;
};

TEST_P(Sessions, ChangeTheirKeysAndLoseNothing) {
  constexpr size_t kKeyUpdateBytes = 27;
  const Bytes text(kBytesForAKey / 2, 'x');
  size_t sent = 0;
  for (int i = 0; i < 10; ++i) {
    ASSERT_TRUE(caller->encrypt(text) && callee->encrypt(text));
    const Bytes records = caller->take_output();
    if (i == 0) sent = records.size();
    EXPECT_EQ(records.size(), sent + (i > 0 && i % 2 == 0 ? kKeyUpdateBytes : 0)) << i;
    Bytes delivered;
    callee->decrypt(records, [&](ByteView bytes) { delivered.append(bytes); });
    EXPECT_EQ(delivered, text);
    EXPECT_EQ(carry(*callee, *caller), text);
  }
}

TEST_P(Sessions, DeliverNothingOfAnAlteredRecord) {
  ASSERT_TRUE(caller->encrypt(Bytes(1000, 'x')));
  Bytes records = caller->take_output();
  records[500] ^= 1;
  EXPECT_THROW(callee->decrypt(records, [](ByteView) { ADD_FAILURE(); }), DataError);
}

INSTANTIATE_TEST_SUITE_P(Ciphers, Sessions, testing::Values("TLS_AES_128_GCM_SHA256", "TLS_CHACHA20_POLY1305_SHA256"));

}  // namespace
}  // namespace driftwell
