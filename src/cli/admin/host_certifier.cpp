#include "cli/admin/host_certifier.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>

#include "api/access_routes.h"
#include "api/admin_routes.h"
#include "cli/admin/in_parallel.h"
#include "cli/admin/remote_pool.h"
#include "platform/proto_json.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

constexpr auto kTimeToConnect = 2s;  // Enough for one lost packet.
constexpr auto kTimeToAnswer = 5s;

std::vector<pb::AccessReport::Member> members_in(const HttpResponse& answer) {
  const auto report = from_json<pb::AccessReport>(expect_success(answer).body);
  return {report.members().begin(), report.members().end()};
}

std::set<std::string> hosts_claimed_by(const pb::AccessReport::Member& member) {
  std::set<std::string> hosts;
  try {
    hosts.insert(canonical_host(Address::parse(member.address()).host));
    hosts.insert(canonical_host(ServerUrl::parse(member.url()).address.host));
  } catch (const InputError& error) {
    spdlog::debug("{}: {}", member.name(), error.what());
  }
  return hosts;
}

std::set<std::string> labs_enrolled_without_hosts(const HttpClient& server, const pb::OperatorKey& key) try {
  const auto config =
      from_json<pb::ClusterConfig>(expect_success(server.get(http_target(kConfigPath, {{"run", "none"}}))).body);
  const Bytes pool_key = public_key_in_certificate(key.pool_certificate());
  std::set<std::string> labs;
  for (const std::string& certificate : config.lab_certificates()) {
    if (const LabIdentity lab = verify_lab_certificate(pool_key, certificate); lab.has_no_hosts) labs.insert(lab.name);
  }
  return labs;
} catch (const Error& error) {
  spdlog::debug("the labs' certificates are not known: {}", error.what());
  return {};
}

}  // namespace

HttpClient HostCertifier::client(const std::string& url) const {
  HttpClientConfig config = signing_config(url, folder_.key());
  config.total_timeout = kTimeToAnswer;  // Or any member could hold up `status` for good.
  config.connect_timeout = kTimeToConnect;
  config.checks_host = false;
  return HttpClient(config);
}

bool HostCertifier::is_distrusted(const Identity& server) const {
  Member member;
  member.set_name(server.name);
  member.set_lab(server.lab);
  return is_distrusted_ && is_distrusted_(member);
}

std::vector<HostCertifier::Member> HostCertifier::claims_listed_at(const std::string& url) const {
  if (is_distrusted_ && ServerUrl::parse(url).secure &&
      is_distrusted(verify_chain(folder_.key().pool_certificate(), client(url).shown_chain())))
    return {};
  std::vector<Member> members = members_in(client(url).get(kAccessPath));
  if (is_distrusted_) std::erase_if(members, is_distrusted_);
  return members;
}

std::vector<HostCertifier::Member> HostCertifier::claimants(const std::string& url) {
  const std::lock_guard lock(mutex_);
  if (std::chrono::steady_clock::now() < claimants_until_) return claimants_;
  const std::vector<std::string> seeds = folder_.urls();
  std::vector<std::vector<Member>> lists(seeds.size());
  in_parallel(seeds.size(), [&](size_t i) {
    try {
      lists[i] = claims_listed_at(seeds[i]);
    } catch (const Error& error) {
      spdlog::debug("{}", error.what());
    }
  });
  claimants_.clear();
  for (const std::vector<Member>& list : lists) claimants_.insert(claimants_.end(), list.begin(), list.end());
  if (claimants_.empty()) return claims_listed_at(url);
  claimants_until_ = std::chrono::steady_clock::now() + kTimeToAnswer;  // Hundreds may have joined at once.
  return claimants_;
}

void HostCertifier::grant(const std::string& host, const Identity& server, const std::vector<Member>& members) const {
  bool is_expected = std::ranges::any_of(folder_.seeds(), [&](const Seed& seed) {
    return seed.name() == server.name && boost::iequals(Address::parse(seed.address()).host, host);
  });
  std::string rival;
  for (const Member& member : members) {
    if (!hosts_claimed_by(member).contains(host)) continue;
    if (member.lab() != server.lab) rival = member.lab();
    is_expected |= member.lab() == server.lab && member.name() == server.name;
  }
  if (!is_expected) throw InputError("the pool has no server {:?} of the lab {} at {}", server.name, server.lab, host);
  const std::string owner = rival.empty() ? folder_.assign_host(host, server.lab) : folder_.owner_of_host(host);
  if (owner == server.lab) return;
  throw InputError("the labs {} and {:?} both claim {}. If it is a host of {}, invite that lab again with --hosts",
                   server.lab, owner.empty() ? rival : owner, host, server.lab);
}

void HostCertifier::certify_if_needed(const std::string& url) {
  const Address place = ServerUrl::parse(url).address;
  const std::string chain = client(url).shown_chain();
  if (names_host(chain, place.host)) return;
  const Signer pool = folder_.authority().signer();
  const Identity server = verify_chain(pool.certificate, chain);
  if (!awaits_host_certificate(chain)) throw InputError("its lab was not invited for that host");
  const std::vector<Member> members = claimants(url);
  std::vector<std::string> hosts{canonical_host(place.host)};
  grant(hosts.front(), server, members);

  std::set<std::string> others;  // The host in its address may differ from that in its URL.
  for (const Member& member : members) {
    if (member.name() == server.name && member.lab() == server.lab && others.empty()) others = hosts_claimed_by(member);
  }
  // The certificate excludes all names below each of its hosts, so it cannot have one that lies below another.
  std::erase_if(others, [&](const std::string& other) {
    return ("." + other).ends_with("." + hosts.front()) || hosts.front().ends_with("." + other);
  });
  for (const std::string& host : others) {
    try {
      const std::string shown = client(ServerUrl{true, {host, place.port}}.text()).shown_chain();
      if (verify_chain(pool.certificate, shown).fingerprint != server.fingerprint) continue;
      grant(host, server, members);
      hosts.push_back(host);
    } catch (const Error& error) {
      spdlog::debug("{}", error.what());
      if (folder_.owner_of_host(host) == server.lab) hosts.push_back(host);  // It was found there on another port.
    }
  }
  expect_success(client(url).request("POST", kHostCertificatePath, make_host_certificate(pool, chain, hosts)));
  if (!names_host(client(url).shown_chain(), place.host))
    throw InputError("it does not show its new certificate there");
  spdlog::info("HTTPS clients now accept the server {:?} of the lab {} at {}", server.name, server.lab, url);
}

void HostCertifier::certify(const std::string& url) try { certify_if_needed(url); } catch (const ConnectionError&) {
  throw;
} catch (const Error& error) {
  throw ConnectionError("the server at {} has no certificate for that host: {}", url, error.what());
}

void HostCertifier::certify_newcomers(const std::string& listed_at) try {
  std::vector<Member> members = members_in(client(listed_at).get(kAccessPath));
  std::erase_if(members, [](const Member& each) { return !each.url().starts_with("https://"); });
  std::set<std::string> labs = folder_.labs_without_hosts();
  const auto has_hosts = [&](const Member& each) { return !labs.contains(each.lab()); };
  // The folder may be a copy from before an invitation.
  if (std::ranges::any_of(members, has_hosts))
    labs.merge(labs_enrolled_without_hosts(client(listed_at), folder_.key()));
  std::erase_if(members, has_hosts);
  in_parallel(members.size(), [&](size_t i) {
    const std::string& url = members[i].url();
    try {
      certify_if_needed(url);
    } catch (const InputError& error) {
      spdlog::warn("HTTPS clients refuse the server at {:?}: {}", url, error.what());
    } catch (const Error& error) {
      spdlog::debug("{}", error.what());
    }
  });
} catch (const Error& error) {
  spdlog::debug("the pool's members are not known: {}", error.what());
}

}  // namespace driftwell
