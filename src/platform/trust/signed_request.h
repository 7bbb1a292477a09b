// An operator signs each HTTP request, so that no secret reaches a server. The signature covers the pool, the time, the
// method, the target and the body, so whoever sees it can at most repeat that one request for a few minutes. If
// it names a server's key too, no other server accepts it.
// docs/internals/trust.md specifies the header.
#pragma once

#include <optional>
#include <string>

#include "platform/trust/access_list.h"

namespace driftwell {

// The signer's name when the key is the pool's own. No token can have this name.
constexpr const char* kPoolSigner = "@pool";
// A lab signs with the key in its invitation. In the header, this is followed by the lab's certificate in hexadecimal.
constexpr std::string_view kLabSigner = "@lab:";
pb::OperatorKey key_of_lab(const pb::Invitation& invitation);
// A signature is accepted this long before and after its time, which must cover the error of both clocks.
constexpr auto kSignatureLifetime = std::chrono::minutes(5);

// The value of the request's Authorization header. All attempts at one command have the same random `order`.
std::string sign_request(const pb::OperatorKey& key, std::string_view method, std::string_view target, ByteView body,
                         WallTime now = std::chrono::system_clock::now(), uint64_t order = 0,
                         std::string_view server_key = {});

bool is_signed(std::string_view authorization);

struct VerifiedRequest {
  std::string signer;
  uint64_t signer_serial = 0;  // Of the record that gave the signer's key. It is 0 for the pool's own key.
  uint64_t nonce = 0;          // Random, and different for every signature.
  uint64_t order = 0;          // The same only for one signer's attempts at one command. 0 if it names none.
  bool is_submitter = false;
  std::string lab;          // Set only if a lab has signed.
  uint64_t invited_us = 0;  // See LabIdentity.
  std::time_t signed_at = 0;
  WallTime expires;
  std::string body_hash;
  std::string server_key;  // The hash of the HTTPS key of the server for which it is meant. Empty if it is for any.

  bool covers(ByteView body) const { return to_hex(sha256(body)) == body_hash; }
  bool is_recent(WallTime now) const;
  bool signer_is_valid(const AccessList& access) const;
};

// Throws DataError, with the reason, unless an operator or a submitter of this pool has signed the request lately. The
// caller must still check the body, that the nonce is new, and that a submitter may ask for it.
// Without `now`, the age of the signature is not checked.
VerifiedRequest verify_request(const AccessList& access, std::string_view authorization, std::string_view method,
                               std::string_view target, std::optional<WallTime> now = std::chrono::system_clock::now());

}  // namespace driftwell
