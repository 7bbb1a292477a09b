// One server's own key and certificates, and its list of the pool's tokens and revocations. They lie in a folder apart
// from its data, because the data may be wiped or restored from a backup.
#pragma once

#include <openssl/types.h>

#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "platform/trust/access_list.h"
#include "platform/trust/authority.h"
#include "platform/trust/certificates.h"

namespace driftwell {

// Methods may be called from any thread.
class Credentials {
 public:
  static constexpr auto kUsualLifetime = std::chrono::days(30);
  static constexpr int kMaxReferences = 8;

  // Makes a key if the folder has none, and a fresh certificate for `name` at those `hosts` for which it can sign. The
  // invitation is kept there, so it is needed only once. Throws InputError.
  Credentials(std::filesystem::path folder, const std::optional<pb::Invitation>& invitation, std::string name,
              std::vector<std::string> hosts, std::chrono::seconds lifetime = kUsualLifetime);
  static std::filesystem::path invitation_file(const std::filesystem::path& folder) {
    return folder / "invitation.json";
  }
  static std::filesystem::path access_file(const std::filesystem::path& folder) { return folder / "access"; }
  static bool exist(const std::filesystem::path& folder) { return std::filesystem::exists(invitation_file(folder)); }

  const pb::Invitation& invitation() const { return invitation_; }
  const Identity& identity() const { return identity_; }
  uint64_t pool() const { return pool_; }
  std::chrono::seconds lifetime() const { return lifetime_; }
  AccessList& access() { return *access_; }
  const AccessList& access() const { return *access_; }
  // In the form that `is_signed_by_server` checks.
  Bytes sign(ByteView message) const { return sign_(message); }

  std::filesystem::path key_file() const { return folder_ / "server.key"; }
  std::filesystem::path chain_file() const { return folder_ / "server.pem"; }
  std::filesystem::path pool_file() const { return folder_ / "pool.pem"; }
  std::filesystem::path own_https_folder() const { return folder_ / "https"; }
  // These lie here so that they outlive the data.
  std::filesystem::path config_version_file() const { return folder_ / "charter-edition"; }
  std::filesystem::path founded_file() const { return folder_ / "founded"; }

  // It has the newest certificate.
  std::shared_ptr<SSL_CTX> link_context() const;
  // A browser's exception is for one certificate. So HTTPS has a key and a certificate of its own in `folder`, which
  // serve for two thirds of their lifetime. Servers behind one URL may share it. This blocks.
  void keep_https_certificate_in(std::filesystem::path folder);
  // It has that certificate, or the newest if none can be kept.
  std::shared_ptr<SSL_CTX> https_context() const;
  // The hosts at which HTTPS clients refuse this server.
  std::vector<std::string> uncertified_hosts() const;

  // What other members have said of this server's key (references.h).
  pb::References references() const;

  // These block, and throw DiskError.
  void renew();
  // HTTPS uses this host certificate from now on. Throws InputError unless it is for this invitation and these hosts.
  void take_host_certificate(const std::string& certificate);
  // Stores the access list if it has changed.
  void save_access();
  // Replaces the invitation's seeds for the next start, as they may all be gone by then.
  void remember_seeds(const std::vector<Seed>& seeds) const;
  // Replaces the same referee's earlier one, or else the oldest if there are too many. Only one thread may call it.
  void add_reference(const pb::Reference& reference);
  // Keeps as much of its beginning as fits in a greeting. The same thread must call it.
  void set_chain_of_references(const std::vector<pb::Reference>& chain);

 private:
  std::filesystem::path access_file() const { return access_file(folder_); }
  std::filesystem::path references_file() const { return folder_ / "references"; }
  std::filesystem::path host_certificate_file() const { return folder_ / "host-certificate.pem"; }
  pb::Invitation invitation_with(const std::string& host_certificate) const;
  void load_host_certificate();
  std::string make_chain(const pb::Invitation& signer, const std::string& key) const;
  // It takes effect from memory, so a full disk lets no certificate expire.
  std::string use_new_chain();
  void load_access();
  void store_references(pb::References references);
  void update_https();
  std::shared_ptr<SSL_CTX> read_https(const std::filesystem::path& file, const std::string& heading,
                                      const pb::Invitation& signer) const;

  std::filesystem::path folder_;
  pb::Invitation invitation_;
  std::string name_;
  std::vector<std::string> hosts_;
  std::chrono::seconds lifetime_;
  std::string key_;
  std::function<Bytes(ByteView)> sign_;
  Identity identity_;
  uint64_t pool_ = 0;
  std::optional<AccessList> access_;  // Set by the constructor.

  std::mutex saving_mutex_;
  std::optional<uint64_t> saved_access_version_;

  std::mutex https_mutex_;
  std::filesystem::path https_folder_;  // Empty without HTTPS.

  mutable std::mutex mutex_;
  pb::References references_;
  std::string chain_;
  pb::Invitation https_signer_ = invitation_;  // With the host certificate in place of the lab's, if there is one.
  std::shared_ptr<SSL_CTX> link_;
  std::shared_ptr<SSL_CTX> kept_https_;
  mutable std::shared_ptr<SSL_CTX> https_;  // Made when first needed.
};

}  // namespace driftwell
