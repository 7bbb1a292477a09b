// Decides who has sent an HTTP request, from its bearer token or its signature. Used on the HTTP server's thread.
#pragma once

#include <set>

#include "platform/http/http_server.h"
#include "platform/trust/access_list.h"

namespace driftwell {

class Authenticator {
 public:
  // `caught_up` says whether this server has the pool's newest records. Until it has, an unknown token is a 503.
  Authenticator(const AccessList& access, std::function<bool()> caught_up);

  // Throws HttpError. A signature is accepted only once, so that another server cannot repeat what it was sent.
  Authenticated authenticate(const RequestHead& head);

 private:
  Authenticated by_token(const RequestHead& head) const;
  Authenticated by_signature(const RequestHead& head);

  const AccessList& access_;
  const std::function<bool()> caught_up_;
  std::set<std::pair<WallTime, uint64_t>> used_signatures_;  // The expiry and nonce of each, until it expires.
};

}  // namespace driftwell
