// An invitation without `--hosts` is valid for no host, since nobody has said which are the lab's. The operator's
// commands find that out: a host is a lab's if one of its servers answers there, and no other lab claims it or has had
// it. They then give that server a host certificate (platform/trust/certificates.h), which any HTTPS client accepts.
// So this trusts the way from the operator's machine to a host, once.
#pragma once

#include <functional>
#include <mutex>
#include <string>
#include <vector>

#include "cli/admin/pool_folder.h"
#include "platform/http/http_client.h"

namespace driftwell {

// Any thread may use it, apart from `distrust`, which comes first.
class HostCertifier {
 public:
  using Member = pb::AccessReport::Member;

  explicit HostCertifier(PoolFolder folder) : folder_(std::move(folder)) {}

  // Makes the certificate of the server at this URL valid there. Throws ConnectionError, with the reason.
  void certify(const std::string& url);
  // Does so for each member that the server at `listed_at` knows, if it needs that and answers soon. It throws nothing,
  // and warns of each that is refused.
  void certify_newcomers(const std::string& listed_at);
  // From now on, what these servers claim counts for nothing, so that they cannot keep their revocation from the
  // others.
  void distrust(std::function<bool(const Member&)> is_distrusted) { is_distrusted_ = std::move(is_distrusted); }

 private:
  HttpClient client(const std::string& url) const;
  bool is_distrusted(const Identity& server) const;
  std::vector<Member> claims_listed_at(const std::string& url) const;
  // The members that any seed lists. The server at `url` is asked only if no seed answers.
  std::vector<Member> claimants(const std::string& url);
  // These two throw InputError to refuse.
  void certify_if_needed(const std::string& url);
  void grant(const std::string& host, const Identity& server, const std::vector<Member>& members) const;

  const PoolFolder folder_;
  std::function<bool(const Member&)> is_distrusted_;
  std::mutex mutex_;
  std::vector<Member> claimants_;
  std::chrono::steady_clock::time_point claimants_until_;
};

}  // namespace driftwell
