// Decides who has sent an HTTP request, from its bearer token or its signature. Used on the HTTP server's thread.
//
// A server that is cut off misses new tokens and revocations. So it accepts no token once kViewLasts has passed without
// a leader, and calls no unknown token wrong once kSureOfTokensFor has. The commands that issue and revoke tokens wait
// until that holds for every server that has not been told, so what they have confirmed holds on all.
#pragma once

#include <atomic>
#include <set>

#include "cluster/catalog/view.h"
#include "platform/http/http_server.h"
#include "platform/trust/access_list.h"
#include "platform/trust/signed_request.h"

namespace driftwell {

constexpr std::chrono::seconds kSureOfTokensFor(4);
// It shows no step on a server that is out of touch, and must still say that the server is.
constexpr const char* kMetricsPath = "/metrics";

class Authenticator {
 public:
  using ViewSource = std::function<std::shared_ptr<const PoolView>()>;

  Authenticator(const AccessList& access, const Clock& clock, ViewSource view);

  // Throws HttpError. A signature is accepted only once, so that another server cannot repeat what it was sent.
  Authenticated authenticate(const RequestHead& head);

  // What most members say that the date is now, and Node::date_reached, in seconds since 1970. Any thread may call
  // this.
  void note_dates(int64_t median, std::optional<int64_t> reached);

 private:
  std::optional<WallTime> date_reached() const;
  VerifiedRequest verify(const RequestHead& head, WallTime now) const;
  int64_t seconds_since_start() const { return (clock_.now() - started_) / std::chrono::seconds(1); }
  Authenticated by_token(const RequestHead& head) const;
  Authenticated by_signature(const RequestHead& head);
  bool is_in_touch() const { return view_()->is_in_touch(clock_.now()); }

  const AccessList& access_;
  const Clock& clock_;
  const ViewSource view_;
  const Instant started_ = clock_.now();
  std::atomic<int64_t> median_date_at_start_ = 0;
  std::atomic<int64_t> date_reached_at_start_ = 0;
  std::set<std::pair<WallTime, uint64_t>> used_signatures_;  // The expiry and nonce of each, until it expires.
};

}  // namespace driftwell
