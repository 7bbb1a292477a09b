#include "api/authenticator.h"

#include <boost/algorithm/string/predicate.hpp>

#include "platform/trust/command_authorizer.h"
#include "platform/trust/signed_request.h"
#include "query/watch.h"

namespace driftwell {

Authenticator::Authenticator(const AccessList& access, const Clock& clock, ViewSource view)
    : access_(access), clock_(clock), view_(std::move(view)) {}

Authenticated Authenticator::authenticate(const RequestHead& head) {
  // This is read first, since the records may change while they are searched.
  const bool knows_all_tokens = view_()->has_heard_within(kSureOfTokensFor, clock_.now());
  try {
    return is_signed(head.authorization) ? by_signature(head) : by_token(head);
  } catch (const DataError& error) {
    if (knows_all_tokens) throw HttpError(401, "{}", error.what());
    throw HttpError(503, "this server has not caught up with the pool, and so far {}", error.what());
  }
}

Authenticated Authenticator::by_token(const RequestHead& head) const {
  constexpr std::string_view kScheme = "Bearer ";
  if (!boost::istarts_with(head.authorization, kScheme)) {
    throw HttpError(401, "send the token as 'Authorization: Bearer TOKEN'");
  }
  const std::string secret = head.authorization.substr(kScheme.size());
  const std::shared_ptr<const PoolView> view = view_();
  const std::optional<pb::AccessRecord> token = access_.find_token(secret);
  if (!token && access_.is_revoked_token(secret)) throw HttpError(401, "the token has been revoked");
  if (!token) throw DataError("the token is wrong, or has been revoked");
  const bool needs_pool = head.target.substr(0, head.target.find('?')) != kMetricsPath;
  if (needs_pool && !view->is_in_touch(clock_.now())) throw out_of_touch(*view);
  return {.caller = {token->name(), token->reads_as_operator() ? Role::administrator : Role::researcher},
          .still_valid = [this, secret, needs_pool] {
            return (!needs_pool || is_in_touch()) && access_.find_token(secret);
          }};
}

Authenticated Authenticator::by_signature(const RequestHead& head) {
  const std::shared_ptr<const PoolView> view = view_();
  const WallTime now = std::chrono::system_clock::now();
  const VerifiedRequest request = verify_request(access_, head.authorization, head.method, head.target, now);
  used_signatures_.erase(used_signatures_.begin(), used_signatures_.lower_bound({now, 0}));
  if (!used_signatures_.emplace(request.expires, request.nonce).second) {
    throw DataError("the signature has been used before");
  }
  // A second operator's key can be revoked like a token. Its commands are checked by the leader.
  const bool needs_pool = request.signer != kPoolSigner && !head.target.starts_with(kCommandPath);
  if (needs_pool && !view->is_in_touch(clock_.now())) throw out_of_touch(*view);
  return {.caller = {request.signer, Role::key_holder, head.authorization},
          .still_valid = [this, request,
                          needs_pool] { return (!needs_pool || is_in_touch()) && request.signer_is_valid(access_); },
          .covers_body = [request](ByteView body) { return request.covers(body); }};
}

}  // namespace driftwell
