// A pool's own certificate authority, which only its operator holds, and the invitations that it issues to labs.
// docs/concepts/security.md explains the chain: pool, lab, server.
#pragma once

#include <chrono>
#include <filesystem>
#include <string>
#include <vector>

#include "platform/trust/certificates.h"
#include "proto/trust.pb.h"

namespace driftwell {

using Seed = pb::Invitation::Seed;

// Reads "[NAME=]HOST:PORT"; the name is the host's unless given. Throws InputError.
Seed parse_seed(const std::string& text);

// Throws InputError unless this can name a server, a lab or a token.
void check_name(const std::string& name);

class Authority {
 public:
  // Opens the authority in `folder`, making a new one if there is none.
  explicit Authority(std::filesystem::path folder);
  static bool exists(const std::filesystem::path& folder);

  // For Cluster configuration.pool.
  uint64_t pool() const;
  // What HTTPS clients should trust.
  std::filesystem::path certificate_file() const;

  // The pool's certificate and its private key.
  Signer signer() const;

  // Lets up to `max_servers` join as members of `lab` until `lifetime` has passed. They stay members after that.
  pb::Invitation invite(const std::string& lab, std::chrono::seconds lifetime, const std::vector<Seed>& seeds,
                        uint32_t max_servers = kAnyNumberOfServers, const LabHosts& hosts = std::nullopt,
                        std::optional<uint64_t> invited_us = std::nullopt) const;

 private:
  std::filesystem::path folder_;
};

// Whether the invitation was written without hosts, so that each of its servers needs a host certificate.
bool awaits_host_certificate(const pb::Invitation& invitation);
// Those of the hosts for which the invitation can sign. A server works on the others too, but without valid HTTPS.
// Throws InputError if the lab was invited for certain hosts, and one of these is not among them.
std::vector<std::string> valid_among(const std::vector<std::string>& hosts, const pb::Invitation& invitation);

void write_invitation(const std::filesystem::path& file, const pb::Invitation& invitation);
// Throws InputError.
pb::Invitation read_invitation(const std::filesystem::path& file);

}  // namespace driftwell
