#include "cli/admin/pool_folder.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "cli/local/run_folder.h"
#include "platform/address.h"
#include "platform/files.h"
#include "platform/http/http_client.h"
#include "platform/trust/signed_request.h"

namespace driftwell {
namespace {

constexpr const char* kPatternFile = "pool.json";
constexpr uint64_t kSecondUs = 1'000'000;
constexpr const char* kNoHost = "*";  // In the file of hosts, it marks a lab that was invited without any.

using WordPairs = std::vector<std::pair<std::string, std::string>>;

// The first two words of each line.
WordPairs read_word_pairs(const std::filesystem::path& file) {
  WordPairs pairs;
  std::istringstream lines(std::filesystem::exists(file) ? read_file(file) : "");
  for (std::string line; std::getline(lines, line);) {
    auto& [first, second] = pairs.emplace_back();
    std::istringstream(line) >> first >> second;
  }
  return pairs;
}

void add_word_pair(const std::filesystem::path& file, const std::string& first, const std::string& second) {
  write_secret(file, fmt::format("{} {}\n{}", first, second, std::filesystem::exists(file) ? read_file(file) : ""));
}

// Waits until no other command holds it.
Descriptor lock_path(const std::filesystem::path& path) {
  Descriptor lock(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (lock) ::flock(lock.get(), LOCK_EX);
  return lock;
}

}  // namespace

PoolFolder PoolFolder::found(const std::filesystem::path& root, const std::vector<Seed>& seeds) {
  const Descriptor lock = lock_folder(root);
  if (!std::filesystem::is_empty(root)) throw InputError("{} is not empty", root.string());
  const Authority authority(RunFolder(root).keys());
  const NewToken token = make_token("founder", /*reads_as_operator=*/true);
  pb::Invitation pattern;
  pattern.mutable_seeds()->Assign(seeds.begin(), seeds.end());
  (*pattern.mutable_founding_notes())[note_key(token.record.kind(), token.record.name())] =
      sign_record(authority.signer(), token.record);
  write_secret(RunFolder(root).token_file(), token.secret + "\n");
  write_invitation(root / kPatternFile, pattern);
  return PoolFolder(root);
}

bool PoolFolder::was_founded(const std::filesystem::path& root) { return std::filesystem::exists(root / kPatternFile); }

PoolFolder::PoolFolder(std::filesystem::path root) : root_(std::move(root)) {
  if (!Authority::exists(RunFolder(root_).keys())) {
    throw InputError("{} is not a folder that `driftwell found` or `driftwell run` made", root_.string());
  }
}

Authority PoolFolder::authority() const { return Authority(RunFolder(root_).keys()); }

pb::OperatorKey PoolFolder::key() const {
  const Signer pool = authority().signer();
  pb::OperatorKey key;
  key.set_name(kPoolSigner);
  key.set_pool_certificate(pool.certificate);
  key.set_key(pool.key);
  return key;
}

std::filesystem::path PoolFolder::token_file() const { return RunFolder(root_).token_file(); }

pb::Invitation PoolFolder::pattern() const {
  if (was_founded(root_)) return read_invitation(root_ / kPatternFile);
  const RunFolder run(root_);
  const std::vector<LocalServer> servers = run.read_servers();
  if (servers.empty()) throw InputError("{} names no servers", root_.string());
  pb::Invitation seeds_only;
  *seeds_only.mutable_seeds() = read_invitation(run.invitation(servers[0].lab)).seeds();
  return seeds_only;
}

std::vector<std::string> PoolFolder::urls() const {
  std::vector<std::string> urls;
  for (const Seed& seed : seeds()) urls.push_back(url_of(seed));
  return urls;
}

std::vector<Seed> PoolFolder::seeds() const {
  const pb::Invitation common = pattern();
  return {common.seeds().begin(), common.seeds().end()};
}

std::string PoolFolder::url_of(const Seed& seed) {
  if (!seed.url().empty()) return seed.url();
  const Address http = Address::parse(seed.address()).plus(kHttpPortOffset);
  return (http.loopback() ? "http://" : "https://") + http.text();
}

Descriptor PoolFolder::lock_seeds() const { return lock_path(RunFolder(root_).keys()); }

void PoolFolder::set_seeds(const std::vector<Seed>& seeds) const {
  if (!was_founded(root_)) return;
  pb::Invitation common = pattern();
  common.mutable_seeds()->Assign(seeds.begin(), seeds.end());
  write_invitation(root_ / kPatternFile, common);
}

void PoolFolder::note_revocation(const std::string& kind, const std::string& name, bool is_revoked) const {
  const std::string file = revocations_beside(authority().certificate_file());
  const std::string entry = kind + " " + name;
  std::string text = is_revoked ? entry + "\n" : "";
  std::ifstream lines(file);
  for (std::string line; std::getline(lines, line);) {
    const bool is_its_host = !is_revoked && line.starts_with("host ") && line.ends_with(" " + entry);
    if (line != entry && !is_its_host) text += line + "\n";
  }
  write_secret(file, text);
}

void PoolFolder::note_revoked_hosts(const std::string& server, const std::string& lab,
                                    const std::set<std::string>& hosts) const {
  const std::string file = revocations_beside(authority().certificate_file());
  std::string text = read_file(file);
  if (text.find(fmt::format(" server {}\n", server)) != std::string::npos) return;  // The first date is the true one.
  for (const std::string& host : hosts) {
    const auto is_blank = [](unsigned char c) { return c <= ' '; };
    if (std::ranges::any_of(host + lab, is_blank)) continue;  // A member must not write lines of its own.
    text += fmt::format("host {} {} {} server {}\n", host, lab, date_a_revocation() / kSecondUs, server);
  }
  write_secret(file, text);
}

uint64_t PoolFolder::next_date(Dated kind) const {
  const Descriptor lock = lock_path(authority().certificate_file());
  const std::filesystem::path file = RunFolder(root_).keys() / "dates";
  uint64_t invited_us = 0;
  uint64_t revoked_us = 0;
  std::ifstream(file) >> invited_us >> revoked_us;
  uint64_t date_us = std::max(microseconds_since_1970(std::chrono::system_clock::now()), revoked_us);
  if (kind == Dated::invitation) {
    invited_us = std::max(invited_us, date_us);
  } else {
    if (date_us <= invited_us) date_us = (invited_us / kSecondUs + 1) * kSecondUs;  // Clients compare whole seconds.
    revoked_us = date_us;
  }
  write_secret(file, fmt::format("{} {}\n", invited_us, revoked_us));
  return date_us;
}

uint64_t PoolFolder::date_a_revocation() const { return next_date(Dated::revocation); }

std::filesystem::path PoolFolder::hosts_file() const { return RunFolder(root_).keys() / "hosts"; }

std::string PoolFolder::owner_of_host(const std::string& host) const {
  const WordPairs revoked = read_word_pairs(revocations_beside(authority().certificate_file()));
  for (const auto& [listed, lab] : read_word_pairs(hosts_file())) {
    if (listed == host && std::ranges::count(revoked, WordPairs::value_type("lab", lab)) == 0) return lab;
  }
  return "";
}

std::string PoolFolder::assign_host(const std::string& host, const std::string& lab) const {
  const Descriptor lock = lock_path(authority().certificate_file());  // This command may hold the seeds' lock.
  if (std::string owner = owner_of_host(host); !owner.empty()) return owner;
  add_word_pair(hosts_file(), host, lab);
  return lab;
}

std::set<std::string> PoolFolder::labs_without_hosts() const {
  std::set<std::string> labs;
  for (const auto& [host, lab] : read_word_pairs(hosts_file())) {
    if (host == kNoHost) labs.insert(lab);
  }
  return labs;
}

pb::Invitation PoolFolder::invite(const std::string& lab, std::chrono::seconds lifetime, std::vector<Seed> more_seeds,
                                  uint32_t max_servers, const std::vector<std::string>& hosts) const {
  const pb::Invitation common = pattern();
  more_seeds.insert(more_seeds.end(), common.seeds().begin(), common.seeds().end());
  for (Seed& seed : more_seeds) seed.clear_url();
  pb::Invitation invitation =
      authority().invite(lab, lifetime, more_seeds, max_servers, hosts, next_date(Dated::invitation));
  if (hosts.empty()) {
    const Descriptor lock = lock_path(authority().certificate_file());
    if (!labs_without_hosts().contains(lab)) add_word_pair(hosts_file(), kNoHost, lab);
  }
  *invitation.mutable_founding_notes() = common.founding_notes();
  return invitation;
}

}  // namespace driftwell
