#include "platform/trust/wide_gcm.h"

#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/params.h>
#include <openssl/provider.h>

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

#include "base/errors.h"

#ifdef __x86_64__
#include <intel-ipsec-mb.h>

namespace driftwell {
namespace {

constexpr const char* kProvider = "wide_gcm";
constexpr size_t kKeyBytes = 16, kNonceBytes = 12, kTagBytes = 16;  // RFC 5116, section 5.1.

// The library's table of the best functions for this CPU, or null.
IMB_MGR* functions() {
  static IMB_MGR* const table = []() -> IMB_MGR* {
    constexpr uint64_t kNeeded = IMB_FEATURE_AESNI | IMB_FEATURE_PCLMULQDQ;
    if ((imb_get_feature_flags() & kNeeded) != kNeeded) return nullptr;
    IMB_MGR* const made = alloc_mb_mgr(0);
    if (made != nullptr) init_mb_mgr_auto(made, nullptr);
    return imb_get_errno(made) == 0 ? made : nullptr;
  }();
  return table;
}

// One direction of one session. Each record takes `prepare` with a nonce, `update` with its header and then with its
// text, and `finish`. Anything out of that order fails.
class Cipher {
 public:
  ~Cipher() {
    OPENSSL_cleanse(&key_, sizeof key_);
    OPENSSL_cleanse(&record_, sizeof record_);
  }

  // The key and the nonce may each be null.
  bool prepare(bool encrypting, const uint8_t* key, size_t key_bytes, const uint8_t* nonce, size_t nonce_bytes) {
    encrypting_ = encrypting;
    begun_ = false;
    nonce_.reset();
    tag_.reset();
    if ((key != nullptr && key_bytes != kKeyBytes) || (nonce != nullptr && nonce_bytes != kNonceBytes)) return false;
    if (key != nullptr) IMB_AES128_GCM_PRE(functions(), key, &key_.emplace());
    if (nonce != nullptr) std::copy_n(nonce, kNonceBytes, nonce_.emplace().begin());
    return true;
  }

  // Without `out`, the bytes are the header, which is authenticated but not encrypted.
  bool update(uint8_t* out, const uint8_t* in, size_t size) {
    if (!key_) return false;
    if (out == nullptr) {
      if (!nonce_) return false;
      IMB_AES128_GCM_INIT(functions(), &*key_, &record_, nonce_->data(), in, size);
      nonce_.reset();  // None may be used twice.
      begun_ = true;
    } else if (begun_) {
      (encrypting_ ? functions()->gcm128_enc_update : functions()->gcm128_dec_update)(&*key_, &record_, out, in, size);
    }
    return begun_;
  }

  // In decrypting, returns whether the record is genuine.
  bool finish() {
    if (!key_ || !std::exchange(begun_, false)) return false;
    if (encrypting_) {
      IMB_AES128_GCM_ENC_FINALIZE(functions(), &*key_, &record_, tag_.emplace().data(), kTagBytes);
      return true;
    }
    Tag due{};
    IMB_AES128_GCM_DEC_FINALIZE(functions(), &*key_, &record_, due.data(), kTagBytes);
    return tag_ && CRYPTO_memcmp(tag_->data(), due.data(), kTagBytes) == 0;
  }

  bool set(const OSSL_PARAM* parameters) {
    size_t size = 0;
    const OSSL_PARAM* nonce_bytes = OSSL_PARAM_locate_const(parameters, OSSL_CIPHER_PARAM_AEAD_IVLEN);
    if (nonce_bytes != nullptr && (OSSL_PARAM_get_size_t(nonce_bytes, &size) != 1 || size != kNonceBytes)) return false;
    const OSSL_PARAM* tag = OSSL_PARAM_locate_const(parameters, OSSL_CIPHER_PARAM_AEAD_TAG);
    if (tag == nullptr) return true;
    if (encrypting_ || tag->data == nullptr || tag->data_size != kTagBytes) return false;
    std::copy_n(static_cast<const uint8_t*>(tag->data), kTagBytes, tag_.emplace().begin());
    return true;
  }

  bool get(OSSL_PARAM* parameters) const {
    OSSL_PARAM* tag = OSSL_PARAM_locate(parameters, OSSL_CIPHER_PARAM_AEAD_TAG);
    if (tag == nullptr) return describe(parameters) == 1;
    return encrypting_ && tag_ && OSSL_PARAM_set_octet_string(tag, tag_->data(), kTagBytes) == 1;
  }

  static int describe(OSSL_PARAM* parameters) {
    constexpr std::array<std::pair<const char*, size_t>, 6> kFacts{{{OSSL_CIPHER_PARAM_MODE, EVP_CIPH_GCM_MODE},
                                                                    {OSSL_CIPHER_PARAM_AEAD, 1},
                                                                    {OSSL_CIPHER_PARAM_CUSTOM_IV, 1},
                                                                    {OSSL_CIPHER_PARAM_BLOCK_SIZE, 1},
                                                                    {OSSL_CIPHER_PARAM_KEYLEN, kKeyBytes},
                                                                    {OSSL_CIPHER_PARAM_IVLEN, kNonceBytes}}};
    for (const auto& [name, value] : kFacts) {
      OSSL_PARAM* asked = OSSL_PARAM_locate(parameters, name);
      if (asked != nullptr && OSSL_PARAM_set_size_t(asked, value) != 1) return 0;
    }
    return 1;
  }

 private:
  using Tag = std::array<uint8_t, kTagBytes>;

  alignas(64) std::optional<gcm_key_data> key_;
  gcm_context_data record_{};
  std::optional<std::array<uint8_t, kNonceBytes>> nonce_;
  std::optional<Tag> tag_;  // The one that was made, or the one to expect.
  bool encrypting_ = false;
  bool begun_ = false;
};

// The rest presents `Cipher` as provider-cipher(7) describes.
Cipher& cipher(void* self) { return *static_cast<Cipher*>(self); }

template <bool kEncrypting>
int prepare(void* self, const uint8_t* key, size_t key_bytes, const uint8_t* nonce, size_t nonce_bytes,
            const OSSL_PARAM* parameters) {
  return cipher(self).prepare(kEncrypting, key, key_bytes, nonce, nonce_bytes) && cipher(self).set(parameters);
}

int update(void* self, uint8_t* out, size_t* written, size_t room, const uint8_t* in, size_t size) {
  *written = size;
  return size <= room && cipher(self).update(out, in, size);
}

int finish(void* self, uint8_t*, size_t* written, size_t) {
  *written = 0;
  return cipher(self).finish();
}

template <class Function>
OSSL_DISPATCH entry(int id, Function* function) {
  return {id, reinterpret_cast<void (*)()>(function)};
}

const OSSL_ALGORITHM* algorithms(void*, int operation, int* no_cache) {
  const auto create = [](void*) -> void* { return new (std::nothrow) Cipher; };
  const auto destroy = [](void* self) { delete static_cast<Cipher*>(self); };
  const auto set = [](void* self, const OSSL_PARAM* parameters) -> int { return cipher(self).set(parameters); };
  const auto get = [](void* self, OSSL_PARAM* parameters) -> int { return cipher(self).get(parameters); };
  static const std::array entries{entry(OSSL_FUNC_CIPHER_NEWCTX, +create),
                                  entry(OSSL_FUNC_CIPHER_FREECTX, +destroy),
                                  entry(OSSL_FUNC_CIPHER_ENCRYPT_INIT, prepare<true>),
                                  entry(OSSL_FUNC_CIPHER_DECRYPT_INIT, prepare<false>),
                                  entry(OSSL_FUNC_CIPHER_UPDATE, update),
                                  entry(OSSL_FUNC_CIPHER_FINAL, finish),
                                  entry(OSSL_FUNC_CIPHER_GET_PARAMS, Cipher::describe),
                                  entry(OSSL_FUNC_CIPHER_SET_CTX_PARAMS, +set),
                                  entry(OSSL_FUNC_CIPHER_GET_CTX_PARAMS, +get),
                                  OSSL_DISPATCH{}};
  static const std::array<OSSL_ALGORITHM, 2> ciphers{{{"AES-128-GCM", "provider=wide_gcm", entries.data(), nullptr}}};
  *no_cache = 0;
  return operation == OSSL_OP_CIPHER ? ciphers.data() : nullptr;
}

int start_provider(const OSSL_CORE_HANDLE*, const OSSL_DISPATCH*, const OSSL_DISPATCH** out, void**) {
  static const std::array entries{entry(OSSL_FUNC_PROVIDER_QUERY_OPERATION, algorithms), OSSL_DISPATCH{}};
  *out = entries.data();
  return 1;
}

}  // namespace

OSSL_LIB_CTX* library_with_wide_gcm() {
  static OSSL_LIB_CTX* const library = [] {
    OSSL_LIB_CTX* const made = OSSL_LIB_CTX_new();
    DW_CHECK(made != nullptr && OSSL_PROVIDER_load(made, "default") != nullptr);
    if (functions() != nullptr) {
      DW_CHECK(OSSL_PROVIDER_add_builtin(made, kProvider, start_provider) == 1);
      DW_CHECK(OSSL_PROVIDER_load(made, kProvider) != nullptr);
    }
    return made;
  }();
  return library;
}

}  // namespace driftwell
#else
OSSL_LIB_CTX* driftwell::library_with_wide_gcm() { return nullptr; }  // The default library.
#endif
