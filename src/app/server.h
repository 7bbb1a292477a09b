// One member of a pool: the protocol, the store and the query service, on the real clock, disk and network.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "platform/address.h"
#include "platform/trust/credentials.h"

namespace driftwell {

struct ServerConfig {
  std::filesystem::path dir;
  std::filesystem::path credentials_dir;
  std::filesystem::path https_dir;  // Empty unless it shares its certificate for HTTPS.
  std::filesystem::path snapshot_dir;
  std::optional<pb::Invitation> invitation;
  std::vector<Seed> seeds;  // Besides the invitation's.
  bool found = false;       // Become the pool's first member, unless the pool exists.
  bool is_guest = false;

  std::string name;
  std::string machine;
  std::string software;
  Address address;  // As others reach it,
  Address bind;     // and as it is bound.
  std::vector<Address> http;
  std::string url;
  bool tls = true;
  std::chrono::seconds certificate_lifetime = Credentials::kUsualLifetime;

  unsigned threads = 1;
  uint64_t memory_bytes = 0;  // The owner's limits; 0 for none.
  uint64_t disk_bytes = 0;
  uint64_t bytes_per_second = 0;
  std::optional<double> query_share;  // Of the threads.

  // The one that was given, or else the one kept from an earlier start. Throws InputError if there is neither.
  pb::Invitation invitation_in_force() const;
  // What a certificate from that invitation would prove. Throws DataError if it would not be valid.
  Identity invited_identity() const;
  uint64_t pool() const;
  // Those for which its certificate should be valid.
  std::vector<std::string> hosts() const;
  bool https(const Address& listener) const { return tls && !listener.loopback(); }
};

// What a server's owner should know if it has no certificate for these hosts. Empty if that does not matter.
std::string describe_uncertified(const ServerConfig& config, const std::vector<std::string>& hosts);

// Throws InputError if a guest is among the seeds, or its folder is in memory.
void check_fitness_as_guest(const ServerConfig& config);

// The file that names the process of a running server.
inline std::filesystem::path pid_file(const std::filesystem::path& server_dir) { return server_dir / "pid"; }

// Throws if the server cannot start. Otherwise it serves until it is stopped or dismissed, and then ends the process.
// SIGTERM hands its work over first. SIGINT does not.
[[noreturn]] void serve(const ServerConfig& config);

}  // namespace driftwell
