#include "api/authenticator.h"

#include <boost/algorithm/string/predicate.hpp>

#include "api/admin_routes.h"
#include "platform/trust/command_authorizer.h"
#include "platform/trust/signed_request.h"
#include "query/watch.h"

namespace driftwell {
namespace {

Authenticated refuse_out_of_touch(const Caller& caller, const PoolView& view) {
  return {.caller = caller, .refusal = std::make_exception_ptr(out_of_touch(view))};
}

// An invitation may have expired long ago, so it reads no particles.
bool is_open_to_labs(const std::string& target) {
  const std::string path = target.substr(0, target.find('?'));
  return path == kCommandPath || path == kConfigPath || path == kDialBackPath || path == "/v1/status";
}

}  // namespace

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
  const Caller caller{token->name(), token->reads_as_operator() ? Role::administrator : Role::researcher};
  if (needs_pool && !view->is_in_touch(clock_.now())) return refuse_out_of_touch(caller, *view);
  return {.caller = caller, .still_valid = [this, secret, needs_pool] {
            return (!needs_pool || is_in_touch()) && access_.find_token(secret);
          }};
}

void Authenticator::note_dates(int64_t median, std::optional<int64_t> reached) {
  median_date_at_start_ = median - seconds_since_start();
  if (reached) date_reached_at_start_ = *reached - seconds_since_start();
}

std::optional<WallTime> Authenticator::date_reached() const {
  const int64_t at_start = date_reached_at_start_;
  if (at_start == 0) return std::nullopt;
  return std::chrono::system_clock::from_time_t(at_start + seconds_since_start());
}

// A signature that most members would take is no fault of its sender's. It is still not accepted, since their date is
// only the leader's word, and a hostile leader could otherwise bring old signatures back to life. An upload
// cannot go to another server instead, so it is also taken by the date that no leader can put back.
VerifiedRequest Authenticator::verify(const RequestHead& head, WallTime now) const try {
  return verify_request(access_, head.authorization, head.method, head.target, now);
} catch (const DataError&) {
  const VerifiedRequest request = verify_request(access_, head.authorization, head.method, head.target, std::nullopt);
  const std::optional<WallTime> reached = date_reached();
  if (head.target == kSlicePath && reached && request.is_recent(*reached))
    return verify_request(access_, head.authorization, head.method, head.target, *reached);
  const int64_t median_date = median_date_at_start_ + seconds_since_start();
  if (request.is_recent(now) || !request.is_recent(std::chrono::system_clock::from_time_t(median_date))) throw;
  const int64_t lead_s = std::chrono::system_clock::to_time_t(now) - median_date;
  throw HttpError(
      503, "this server's clock is {} s {} the pool's, so it cannot check a signature; set it, or ask another server",
      std::abs(lead_s), lead_s > 0 ? "ahead of" : "behind");
}

Authenticated Authenticator::by_signature(const RequestHead& head) {
  const std::shared_ptr<const PoolView> view = view_();
  const WallTime now = std::chrono::system_clock::now();
  const VerifiedRequest request = verify(head, now);
  if (!request.server_key.empty() && request.server_key != head.server_key)
    throw HttpError(401, "the signature is for another server");
  const WallTime passed = std::min(now, date_reached().value_or(now));
  used_signatures_.erase(used_signatures_.begin(), used_signatures_.lower_bound({passed, 0}));
  if (!used_signatures_.emplace(request.expires, request.nonce).second) {
    throw DataError("the signature has been used before");
  }
  // A second operator's key can be revoked like a token. Its commands are checked by the leader.
  const bool needs_pool = request.signer != kPoolSigner && !head.target.starts_with(kCommandPath);
  const bool is_lab = !request.lab.empty();
  if (is_lab && !is_open_to_labs(head.target)) throw HttpError(403, "this needs a token, and not a lab's invitation");
  const Caller caller{request.signer, request.is_submitter || is_lab ? Role::submitter : Role::key_holder,
                      head.authorization};
  if (needs_pool && !view->is_in_touch(clock_.now())) return refuse_out_of_touch(caller, *view);
  return {.caller = caller,
          .still_valid = [this, request,
                          needs_pool] { return (!needs_pool || is_in_touch()) && request.signer_is_valid(access_); },
          .covers_body = [request](ByteView body) { return request.covers(body); }};
}

}  // namespace driftwell
