#include "api/authenticator.h"

#include <boost/algorithm/string/predicate.hpp>

#include "platform/trust/signed_request.h"

namespace driftwell {

Authenticator::Authenticator(const AccessList& access, std::function<bool()> caught_up)
    : access_(access), caught_up_(std::move(caught_up)) {}

Authenticated Authenticator::authenticate(const RequestHead& head) {
  try {
    return is_signed(head.authorization) ? by_signature(head) : by_token(head);
  } catch (const DataError& error) {
    if (!caught_up_()) throw HttpError(503, "this server has not caught up with the pool, and so far {}", error.what());
    throw HttpError(401, "{}", error.what());
  }
}

Authenticated Authenticator::by_token(const RequestHead& head) const {
  constexpr std::string_view kScheme = "Bearer ";
  const bool is_bearer = boost::istarts_with(head.authorization, kScheme);
  const std::string secret = is_bearer ? head.authorization.substr(kScheme.size()) : "";
  const std::optional<pb::AccessRecord> token = access_.find_token(secret);
  if (!token) throw DataError("the token is wrong, or has been revoked");
  return {.caller = {token->name(), token->reads_as_operator() ? Role::administrator : Role::researcher},
          .still_valid = [&access = access_, secret] { return access.find_token(secret).has_value(); }};
}

Authenticated Authenticator::by_signature(const RequestHead& head) {
  const WallTime now = std::chrono::system_clock::now();
  const VerifiedRequest request = verify_request(access_, head.authorization, head.method, head.target, now);
  used_signatures_.erase(used_signatures_.begin(), used_signatures_.lower_bound({now, 0}));
  if (!used_signatures_.emplace(request.expires, request.nonce).second) {
    throw DataError("the signature has been used before");
  }
  return {.caller = {request.signer, Role::key_holder, head.authorization},
          .still_valid = [&access = access_, request] { return request.signer_is_valid(access); },
          .covers_body = [request](ByteView body) { return request.covers(body); }};
}

}  // namespace driftwell
