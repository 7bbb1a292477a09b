#include "platform/trust/credentials.h"

#include <fmt/format.h>
#include <openssl/ssl.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "platform/files.h"
#include "platform/proto_json.h"
#include "platform/trust/tls_session.h"
#include "store/wire.h"

namespace driftwell {
namespace {

bool holds(const std::filesystem::path& file, const std::string& text) {
  return std::filesystem::exists(file) && read_file(file) == text;
}

// It lists the checksums of the kept invitation and of the one before it, since the two files cannot change at once.
// Releases up to 0.6 wrote none.
std::filesystem::path checksums_beside(const std::filesystem::path& kept_file) {
  return std::filesystem::path(kept_file).replace_extension(".sums");
}

std::string checksum_text(const std::string& text) { return fmt::format("{:016x}", checksum(text)); }
// It comes twice, so that one flaw in that file condemns no sound invitation.
std::string checksum_line(const std::string& text) { return fmt::format("{0} {0}\n", checksum_text(text)); }

bool is_intact(const std::filesystem::path& kept_file) {
  const std::filesystem::path sums = checksums_beside(kept_file);
  return !std::filesystem::exists(sums) || holds(sums, "") ||
         read_file(sums).find(checksum_text(read_file(kept_file))) != std::string::npos;
}

void keep_invitation(const std::filesystem::path& kept_file, const pb::Invitation& invitation) {
  const std::string text = to_json(invitation);
  const bool replaces = std::filesystem::exists(kept_file) && is_intact(kept_file);
  if (replaces && holds(kept_file, text) && std::filesystem::exists(checksums_beside(kept_file))) return;
  write_secret(checksums_beside(kept_file),
               checksum_line(text) + (replaces ? checksum_line(read_file(kept_file)) : ""));
  write_secret(kept_file, text);
}

// A new invitation replaces the one that was kept, and so does any of the same pool if that one is damaged.
pb::Invitation combine(const std::optional<pb::Invitation>& given, const std::filesystem::path& kept_file,
                       const std::filesystem::path& pool_file) {
  if (!std::filesystem::exists(kept_file)) {
    if (!given) throw InputError("this server has not joined a pool yet, so it needs --invitation");
    return *given;
  }
  if (!is_intact(kept_file)) {
    if (!given || !holds(pool_file, given->pool_certificate()))
      throw InputError("{} is damaged, so this server needs an --invitation to its pool", kept_file.string());
    spdlog::warn("{} is damaged, so the given invitation replaces it", kept_file.string());
    return *given;
  }
  pb::Invitation kept = read_invitation(kept_file);
  if (!given || given->lab_certificate() == kept.lab_certificate()) return kept;
  if (given->pool_certificate() != kept.pool_certificate()) {
    throw InputError("the invitation is to another pool than the one in {}", kept_file.parent_path().string());
  }
  return *given;
}

std::shared_ptr<SSL_CTX> make_https_context(const std::string& chain, const std::filesystem::path& key_file) {
  std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  use_certificate(*context, chain, key_file);
  return context;
}

// Servers that share a folder hold its lock for one write.
Descriptor wait_for_lock(const std::filesystem::path& folder) {
  for (const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(10);;) {
    try {
      return lock_folder(folder);
    } catch (const InputError&) {
      if (!std::filesystem::is_directory(folder) || std::chrono::steady_clock::now() > deadline) throw;
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
}

}  // namespace

Credentials::Credentials(std::filesystem::path folder, const std::optional<pb::Invitation>& invitation,
                         std::string name, std::vector<std::string> hosts, std::chrono::seconds lifetime)
    : folder_(std::filesystem::absolute(folder)),
      invitation_(combine(invitation, invitation_file(folder_), pool_file())),
      name_(std::move(name)),
      hosts_(std::move(hosts)),
      lifetime_(lifetime) {
  check_name(name_);
  const Descriptor lock = lock_folder(folder_);
  // The pool's certificate is the first file that a server replaces here, so it marks the folder as a server's.
  const bool is_own = exist(folder_) || holds(pool_file(), invitation_.pool_certificate());
  for (const auto& file : {pool_file(), chain_file(), access_file(), references_file()}) {
    if (is_own || !std::filesystem::exists(file)) continue;
    throw InputError("{} is not of this pool, and would be replaced: choose another --credentials", file.string());
  }
  if (!std::filesystem::exists(key_file())) write_secret(key_file(), make_key());
  key_ = read_file(key_file());
  try {
    sign_ = make_server_signer(key_);
  } catch (const DataError& error) {
    throw InputError("{} is damaged: {}. Delete it, and start the server with an invitation that is in force",
                     key_file().string(), error.what());
  }
  try {
    identity_ = verify_chain(invitation_.pool_certificate(), make_chain(invitation_, key_));
    pool_ = pool_id(invitation_.pool_certificate());
  } catch (const DataError& error) {
    throw InputError("the invitation cannot be used: {}", error.what());
  }
  if (!holds(pool_file(), invitation_.pool_certificate())) write_secret(pool_file(), invitation_.pool_certificate());
  load_access();
  load_host_certificate();
  use_new_chain();
  // The members give new ones if the file is damaged.
  if (std::filesystem::exists(references_file()) && !references_.ParseFromString(read_file(references_file()))) {
    references_.Clear();
  }
  // A server that has joined must start on a full disk too, since the pool may wait for it. These are saved again
  // later.
  try {
    write_secret(chain_file(), chain_);
    save_access();
    keep_invitation(invitation_file(folder_), invitation_);
  } catch (const DiskError& error) {
    if (!exist(folder_)) throw;
    spdlog::warn("cannot update the credentials: {}", error.what());
  }
}

std::shared_ptr<SSL_CTX> Credentials::link_context() const {
  const std::lock_guard lock(mutex_);
  return link_;
}

std::shared_ptr<SSL_CTX> Credentials::https_context() const {
  const std::lock_guard lock(mutex_);
  if (kept_https_) return kept_https_;
  if (!https_) https_ = make_https_context(make_chain(https_signer_, key_), key_file());
  return https_;
}

void Credentials::keep_https_certificate_in(std::filesystem::path folder) {
  {
    const std::lock_guard lock(https_mutex_);
    https_folder_ = std::move(folder);
  }
  update_https();
}

// Null if the file is missing, is damaged or is due to be replaced.
std::shared_ptr<SSL_CTX> Credentials::read_https(const std::filesystem::path& file, const std::string& heading,
                                                 const pb::Invitation& signer) const try {
  const std::string text = read_file(file);
  const Identity shown = verify_chain(invitation_.pool_certificate(), text);
  const auto left = shown.expires - std::chrono::system_clock::now();
  const bool is_in_force = shown.name == name_ ? text.ends_with(signer.lab_certificate())
                                               : https_folder_ != own_https_folder() &&
                                                     !access_->is_revoked(pb::AccessRecord::SERVER, shown.name) &&
                                                     !access_->is_revoked(pb::AccessRecord::LAB, shown.lab);
  if (!text.starts_with(heading) || !is_in_force || left < lifetime_ / 3.0 || left > lifetime_) return nullptr;
  return make_https_context(text, file);
} catch (const Error&) {
  return nullptr;
}

void Credentials::update_https() {
  const std::lock_guard updating(https_mutex_);
  if (https_folder_.empty()) return;
  // A revoked server must neither pass for another nor give the others its own certificate.
  const bool is_revoked =
      access_->is_revoked(pb::AccessRecord::SERVER, name_) || access_->is_revoked(pb::AccessRecord::LAB, identity_.lab);
  const pb::Invitation signer = [this] {
    const std::lock_guard lock(mutex_);
    return https_signer_;
  }();
  std::shared_ptr<SSL_CTX> kept;
  try {
    if (!is_revoked) {
      const Descriptor lock = wait_for_lock(https_folder_);
      const std::filesystem::path file = https_folder_ / "https.pem";
      const std::string heading = fmt::format("For {}\n", fmt::join(valid_among(hosts_, signer), " "));
      kept = read_https(file, heading, signer);
      if (!kept) {
        const std::string key = make_key(), chain = make_chain(signer, key);
        write_secret(file, heading + key + chain);
        kept = make_https_context(chain, file);
      }
    }
  } catch (const std::runtime_error& error) {
    spdlog::warn("cannot keep the certificate for HTTPS, so browsers will ask again: {}", error.what());
  }
  const std::lock_guard lock(mutex_);
  kept_https_ = std::move(kept);
}

std::vector<std::string> Credentials::uncertified_hosts() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> hosts = hosts_;
  for (const std::string& valid : valid_among(hosts_, https_signer_)) std::erase(hosts, valid);
  return hosts;
}

pb::Invitation Credentials::invitation_with(const std::string& host_certificate) const {
  pb::Invitation signer = invitation_;
  signer.set_lab_certificate(host_certificate);
  if (valid_among(hosts_, signer).empty()) throw InputError("the certificate is not for this server");
  return signer;
}

// One that is damaged, or is for an earlier invitation, is replaced by the operator's next command.
void Credentials::load_host_certificate() try {
  if (std::filesystem::exists(host_certificate_file()))
    https_signer_ = invitation_with(read_file(host_certificate_file()));
} catch (const InputError& error) {
  spdlog::info("{} is not used: {}", host_certificate_file().string(), error.what());
}

void Credentials::take_host_certificate(const std::string& certificate) {
  const std::lock_guard saving(saving_mutex_);
  pb::Invitation signer = invitation_with(certificate);
  {
    const std::lock_guard lock(mutex_);
    https_signer_ = std::move(signer);
    https_ = nullptr;
  }
  update_https();
  write_secret(host_certificate_file(), certificate);
}

std::string Credentials::make_chain(const pb::Invitation& signer, const std::string& key) const {
  return make_server_chain({signer.lab_certificate(), signer.lab_key()}, key, name_, valid_among(hosts_, signer),
                           std::chrono::system_clock::now() + lifetime_);
}

std::string Credentials::use_new_chain() {
  std::string chain = make_chain(invitation_, key_);
  std::shared_ptr<SSL_CTX> link = make_link_context(chain, key_file(), pool_file());
  const std::lock_guard lock(mutex_);
  link_ = std::move(link);
  https_ = nullptr;
  chain_ = chain;
  return chain;
}

void Credentials::renew() {
  const std::string chain = use_new_chain();
  update_https();
  write_secret(chain_file(), chain);
}

// A damaged file does not stop the server, since the cluster configuration has the records too.
void Credentials::load_access() {
  access_.emplace(invitation_.pool_certificate());
  if (!std::filesystem::exists(access_file())) return;
  try {
    access_->restore(parse<pb::SavedAccess>(read_file(access_file())));
  } catch (const DataError& error) {
    spdlog::warn("{} is damaged: {}", access_file().string(), error.what());
  }
}

void Credentials::save_access() {
  const std::lock_guard lock(saving_mutex_);
  const uint64_t version = access_->version();
  if (saved_access_version_ == version) return;
  update_https();
  write_secret(access_file(), access_->save().SerializeAsString());
  saved_access_version_ = version;
}

pb::References Credentials::references() const {
  const std::lock_guard lock(mutex_);
  return references_;
}

void Credentials::add_reference(const pb::Reference& reference) {
  pb::References updated;
  *updated.add_list() = reference;
  const pb::References earlier = references();
  for (const pb::Reference& other : earlier.list()) {
    if (other.referee() != reference.referee() && updated.list_size() < kMaxReferences) *updated.add_list() = other;
  }
  *updated.mutable_chain() = earlier.chain();
  store_references(std::move(updated));
}

void Credentials::set_chain_of_references(const std::vector<pb::Reference>& chain) {
  pb::References updated = references();
  updated.mutable_chain()->Assign(chain.begin(), chain.end());
  store_references(std::move(updated));
}

void Credentials::store_references(pb::References references) {
  constexpr size_t kMostBytes = 3072;  // A greeting has 4,096, and also holds names, an address and a refusal.
  while (!references.chain().empty() && references.ByteSizeLong() > kMostBytes)
    references.mutable_chain()->RemoveLast();
  {
    const std::lock_guard lock(mutex_);
    references_ = references;
  }
  write_secret(references_file(), references.SerializeAsString());
}

void Credentials::remember_seeds(const std::vector<Seed>& seeds) const {
  pb::Invitation updated = invitation_;
  updated.mutable_seeds()->Assign(seeds.begin(), seeds.end());
  keep_invitation(invitation_file(folder_), updated);
}

}  // namespace driftwell
