// AES-128-GCM from Intel's IPsec library, as a provider for OpenSSL. OpenSSL 3.0 encrypts one block at a time, where
// newer CPUs can do four. The protocol, the keys and the bytes on the wire stay OpenSSL's.
#pragma once

#include <openssl/types.h>

namespace driftwell {

// The property query that prefers this cipher, and takes all else from OpenSSL.
constexpr const char* kPreferWideGcm = "?provider=wide_gcm";

// OpenSSL's own algorithms, and this one if the CPU has AES instructions. It does only what TLS 1.3 asks of a cipher,
// so it is kept out of the default library, which HTTPS and gRPC use.
OSSL_LIB_CTX* library_with_wide_gcm();

}  // namespace driftwell
