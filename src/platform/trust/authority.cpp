#include "platform/trust/authority.h"

#include <algorithm>

#include "platform/address.h"
#include "platform/files.h"
#include "platform/proto_json.h"
#include "platform/trust/certificates.h"

namespace driftwell {
namespace {

constexpr const char* kCertificateFile = "pool.pem";
constexpr const char* kKeyFile = "pool.key";
constexpr size_t kLongestName = 64;  // What a certificate's common name can hold.

std::string trial_chain(const pb::Invitation& invitation, const std::vector<std::string>& hosts) {
  const Signer lab{invitation.lab_certificate(), invitation.lab_key()};
  return make_server_chain(lab, lab.key, "trial", hosts, std::chrono::system_clock::now() + std::chrono::hours(1));
}

}  // namespace

Seed parse_seed(const std::string& text) {
  const size_t equals = text.find('=');
  const Address address = Address::parse(equals == std::string::npos ? text : text.substr(equals + 1));
  Seed seed;
  seed.set_name(equals == std::string::npos ? address.host : text.substr(0, equals));
  seed.set_address(address.text());
  check_name(seed.name());
  return seed;
}

void check_name(const std::string& name) {
  const auto allowed = [](unsigned char c) { return std::isalnum(c) || c == '.' || c == '-' || c == '_'; };
  if (name.empty() || name.size() > kLongestName || !std::all_of(name.begin(), name.end(), allowed)) {
    throw InputError("'{}' is not a valid name: use up to {} letters, digits, dots, dashes and underscores", name,
                     kLongestName);
  }
}

Authority::Authority(std::filesystem::path folder) : folder_(std::move(folder)) {
  if (exists(folder_)) return;
  const Descriptor lock = lock_folder(folder_);
  if (!std::filesystem::exists(folder_ / kKeyFile)) write_secret(folder_ / kKeyFile, make_key());
  write_secret(certificate_file(), make_pool_certificate(read_file(folder_ / kKeyFile)));
}

bool Authority::exists(const std::filesystem::path& folder) {
  return std::filesystem::exists(folder / kCertificateFile);
}

uint64_t Authority::pool() const { return pool_id(read_file(certificate_file())); }

std::filesystem::path Authority::certificate_file() const { return folder_ / kCertificateFile; }

Signer Authority::signer() const { return {read_file(certificate_file()), read_file(folder_ / kKeyFile)}; }

pb::Invitation Authority::invite(const std::string& lab, std::chrono::seconds lifetime, const std::vector<Seed>& seeds,
                                 uint32_t max_servers, const LabHosts& hosts,
                                 std::optional<uint64_t> invited_us) const {
  check_name(lab);
  const Signer pool = signer();
  pb::Invitation invitation;
  invitation.set_lab(lab);
  invitation.mutable_seeds()->Assign(seeds.begin(), seeds.end());
  invitation.set_pool_certificate(pool.certificate);
  invitation.set_lab_key(make_key());
  invitation.set_lab_certificate(make_lab_certificate(
      pool, invitation.lab_key(), lab, std::chrono::system_clock::now() + lifetime, max_servers, hosts, invited_us));
  return invitation;
}

bool awaits_host_certificate(const pb::Invitation& invitation) try {
  return awaits_host_certificate(trial_chain(invitation, {}));
} catch (const DataError& error) {
  throw InputError("the invitation cannot be used: {}", error.what());
}

std::vector<std::string> valid_among(const std::vector<std::string>& hosts, const pb::Invitation& invitation) {
  std::vector<std::string> valid;
  for (const std::string& host : hosts) {
    try {
      verify_chain(invitation.pool_certificate(), trial_chain(invitation, {host}));
      valid.push_back(host);
    } catch (const ReservedHostError&) {
      continue;  // Release 0.6 excluded the hosts of other labs.
    } catch (const DataError& error) {
      if (!awaits_host_certificate(invitation)) throw InputError("the invitation cannot be used: {}", error.what());
    }
  }
  return valid;
}

void write_invitation(const std::filesystem::path& file, const pb::Invitation& invitation) {
  write_secret(file, to_json(invitation));
}

pb::Invitation read_invitation(const std::filesystem::path& file) {
  const std::string text = read_file(file);
  try {
    return from_json<pb::Invitation>(text);
  } catch (const InputError&) {
    throw InputError("{} is not an invitation", file.string());  // The parser's own message could quote the key.
  }
}

}  // namespace driftwell
