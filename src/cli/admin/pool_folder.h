// What `driftwell found` makes, and only the operator holds: the pool's authority, its first token, and its seeds.
// The first two lie where they do in the folder of a `driftwell run`, so the operator's commands work on either.
#pragma once

#include <filesystem>
#include <vector>

#include <set>

#include "platform/files.h"
#include "platform/trust/authority.h"

namespace driftwell {

class PoolFolder {
 public:
  // Throws InputError if the folder holds a pool already.
  static PoolFolder found(const std::filesystem::path& root, const std::vector<Seed>& seeds);
  static bool was_founded(const std::filesystem::path& root);
  // Throws InputError if it holds none.
  explicit PoolFolder(std::filesystem::path root);

  Authority authority() const;
  // The pool's own key, for signing requests.
  pb::OperatorKey key() const;
  std::filesystem::path token_file() const;
  // Where the seeds serve HTTP, unless their owners chose otherwise.
  std::vector<std::string> urls() const;

  std::vector<Seed> seeds() const;
  static std::string url_of(const Seed& seed);
  // Waits until no other command holds it.
  Descriptor lock_seeds() const;
  // Does nothing to the folder of a `driftwell run`, whose servers are all on this machine.
  void set_seeds(const std::vector<Seed>& seeds) const;
  // Tells HTTPS clients that trust this folder's certificate. `kind` is "lab" or "server".
  void note_revocation(const std::string& kind, const std::string& name, bool is_revoked) const;
  // Adds where a revoked server was, since its thief can sign any other name. `note_revocation` withdraws these too.
  void note_revoked_hosts(const std::string& server, const std::string& lab, const std::set<std::string>& hosts) const;

  // The date for a revocation that ends invitations, in microseconds since 1970. Whatever the clock has said or will
  // say, it is after that of each invitation so far, and not after that of a later one.
  uint64_t date_a_revocation() const;

  // The lab for which the host has been certified (host_certifier.h), unless it is revoked. Empty if there is none.
  std::string owner_of_host(const std::string& host) const;
  // Makes the lab the owner unless there is one, and returns the owner.
  std::string assign_host(const std::string& host, const std::string& lab) const;
  // The labs that have had an invitation without hosts.
  std::set<std::string> labs_without_hosts() const;

  // `more_seeds` come before the pool's own. Without `hosts`, the invitation is valid for none.
  pb::Invitation invite(const std::string& lab, std::chrono::seconds lifetime, std::vector<Seed> more_seeds,
                        uint32_t max_servers, const std::vector<std::string>& hosts) const;

 private:
  // What all invitations have in common.
  pb::Invitation pattern() const;
  std::filesystem::path hosts_file() const;
  enum class Dated { invitation, revocation };
  uint64_t next_date(Dated kind) const;

  std::filesystem::path root_;
};

}  // namespace driftwell
