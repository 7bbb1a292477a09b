#include "platform/trust/wide_gcm.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>
#include <openssl/provider.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <memory>
#include <optional>
#include <random>
#include <vector>

namespace driftwell {
namespace {

using Octets = std::vector<uint8_t>;
constexpr int kTagBytes = 16;

struct Record {
  Octets nonce;
  Octets header;
  Octets text;
  Octets tag = Octets(kTagBytes);

  bool operator==(const Record&) const = default;
};

// Uses a cipher as OpenSSL's TLS 1.3 does: one key for many records, each changed in place.
class Direction {
 public:
  Direction(const char* query, const Octets& key, bool encrypting) : encrypting_(encrypting) {
    EVP_CIPHER* const cipher = EVP_CIPHER_fetch(library_with_wide_gcm(), "AES-128-GCM", query);
    EXPECT_EQ(EVP_CipherInit_ex(context(), cipher, nullptr, key.data(), nullptr, encrypting), 1);
    EVP_CIPHER_free(cipher);
  }

  EVP_CIPHER_CTX* context() const { return context_.get(); }

  // An empty nonce or tag is not given to the cipher.
  std::optional<Record> apply(Record record) const {
    const auto update = [this](uint8_t* out, const Octets& in) {
      int written = 0;
      return EVP_CipherUpdate(context(), out, &written, in.data(), static_cast<int>(in.size())) == 1;
    };
    const auto pass_tag = [&](int command) {
      return record.tag.empty() || EVP_CIPHER_CTX_ctrl(context(), command, kTagBytes, record.tag.data()) == 1;
    };
    if (!record.nonce.empty()) EVP_CipherInit_ex(context(), nullptr, nullptr, nullptr, record.nonce.data(), -1);
    int written = 0;
    const bool done = (encrypting_ || pass_tag(EVP_CTRL_AEAD_SET_TAG)) && update(nullptr, record.header) &&
                      update(record.text.data(), record.text) &&
                      EVP_CipherFinal_ex(context(), record.text.data(), &written) == 1 &&
                      (!encrypting_ || pass_tag(EVP_CTRL_AEAD_GET_TAG));
    return done ? std::optional(std::move(record)) : std::nullopt;
  }

 private:
  std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> context_{EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free};
  bool encrypting_;
};

class WideGcm : public testing::Test {
 protected:
  void SetUp() override {
#ifdef __x86_64__
    if (!__builtin_cpu_supports("aes")) GTEST_SKIP() << "this CPU has no AES instructions";
#else
    GTEST_SKIP() << "the cipher is for x86-64";
#endif
    const OSSL_PROVIDER* provider = EVP_CIPHER_get0_provider(EVP_CIPHER_CTX_get0_cipher(sealer.context()));
    ASSERT_STREQ(OSSL_PROVIDER_get0_name(provider), "wide_gcm");
  }

  Octets draw(size_t size) {
    Octets octets(size);
    std::generate(octets.begin(), octets.end(), std::ref(random));
    return octets;
  }
  Record draw_record(size_t size) { return {draw(12), draw(SSL3_RT_HEADER_LENGTH), draw(size)}; }

  std::minstd_rand random{1};
  const Octets key = draw(16);
  const Direction sealer{kPreferWideGcm, key, true}, opener{kPreferWideGcm, key, false};
};

TEST_F(WideGcm, AgreesWithOpenSslAtEveryLengthOfARecord) {
  const Direction reference("provider=default", key, true);
  for (size_t size = 1; size <= SSL3_RT_MAX_TLS13_ENCRYPTED_LENGTH; ++size) {
    const Record plain = draw_record(size);
    const Record sealed = reference.apply(plain).value();
    ASSERT_TRUE(sealer.apply(plain) == sealed) << size;
    ASSERT_TRUE(opener.apply(sealed).value().text == plain.text) << size;
  }
}

TEST_F(WideGcm, RefusesARecordWithAnyBitChanged) {
  Record sealed = sealer.apply(draw_record(1000)).value();
  for (Octets* part : {&sealed.nonce, &sealed.header, &sealed.text, &sealed.tag}) {
    for (size_t bit = 0; bit < 8 * part->size(); ++bit) {
      (*part)[bit / 8] ^= 1 << bit % 8;
      ASSERT_FALSE(opener.apply(sealed));
      (*part)[bit / 8] ^= 1 << bit % 8;
    }
  }
  EXPECT_TRUE(opener.apply(sealed));
}

TEST_F(WideGcm, NeverFallsBackOnTheLastRecordsNonceOrTag) {
  Record plain = draw_record(100);
  Record sealed = sealer.apply(plain).value();
  plain.nonce.clear();
  EXPECT_FALSE(sealer.apply(plain));

  ASSERT_TRUE(opener.apply(sealed));
  sealed.tag.clear();
  EXPECT_FALSE(opener.apply(sealed));
}

}  // namespace
}  // namespace driftwell
