#include "platform/trust/certificate_renewer.h"

#include <spdlog/spdlog.h>

#include <fstream>

#include "cluster/consensus/quorum.h"
#include "platform/files.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

// Far more often than needed, so that a few failures or a jump of the clock do no harm.
constexpr Duration kRenewEvery = 6h;
constexpr int kMinRenewalsInALifetime = 4;
constexpr Duration kReadDateEvery = 500ms;

// Any other seed was noted as a member, so it is not still to come. Releases up to 0.6 noted guests too.
std::vector<pb::Server> awaited_seeds(const pb::Invitation& saved, const std::optional<pb::Invitation>& given) {
  std::vector<pb::Server> awaited;
  for (const Seed& seed : saved.seeds()) {
    if (given && std::ranges::count(given->seeds(), seed.name(), &Seed::name) == 0) continue;
    awaited.emplace_back().set_name(seed.name());
    awaited.back().set_address(seed.address());
  }
  return awaited;
}

std::vector<Seed> as_seeds(const std::vector<pb::Server>& servers) {
  std::vector<Seed> seeds;
  for (const pb::Server& server : servers) {
    seeds.emplace_back().set_name(server.name());
    seeds.back().set_address(server.address());
  }
  return seeds;
}

}  // namespace

CertificateRenewer::CertificateRenewer(Clock& clock, Credentials& credentials,
                                       const std::optional<pb::Invitation>& given)
    : clock_(clock), credentials_(credentials), member_notes_(awaited_seeds(credentials.invitation(), given)) {
  schedule_renewal();
}

// Certificates go by the wall clock, so it alone says when one is due. It may be set either way at any time.
void CertificateRenewer::schedule_renewal() {
  clock_.after(kReadDateEvery, [this] {
    const Duration period = std::min(kRenewEvery, Duration(credentials_.lifetime()) / kMinRenewalsInALifetime);
    if (const WallTime now = std::chrono::system_clock::now(); std::chrono::abs(now - renewed_) >= period) {
      renewed_ = now;
      in_background(File::certificate, [this] { credentials_.renew(); });
    }
    if (must_try_again_.exchange(false)) thread_.submit([this] { write_unsaved(); });
    schedule_renewal();
  });
}

void CertificateRenewer::update(const PoolView& view) {
  const uint64_t access_version = credentials_.access().version();
  if (std::exchange(access_version_, access_version) != access_version) {
    in_background(File::access, [this] { credentials_.save_access(); });
  }
  const MemberNotes::Changes changes = member_notes_.update(view, clock_.now());
  if (changes.has_new_members) note_membership(*view.config);
  if (changes.seeds) {
    in_background(File::seeds, [this, seeds = as_seeds(*changes.seeds)] { credentials_.remember_seeds(seeds); });
  }
}

CertificateRenewer::Seen CertificateRenewer::seen_config() const {
  Seen seen;
  std::ifstream(credentials_.config_version_file()) >> seen.version.first >> seen.version.second >> seen.founding;
  return seen;
}

void CertificateRenewer::note_membership(const pb::ClusterConfig& config) {
  in_background(File::membership,
                [this, note = fmt::format("{} {} {}\n", config.epoch(), config.revision(), config.founding())] {
                  write_secret(credentials_.config_version_file(), note);
                });
}

void CertificateRenewer::in_background(File file, Task job) {
  thread_.submit([this, file, job = std::move(job)] {
    unsaved_[file] = job;
    write_unsaved();
  });
}

void CertificateRenewer::write_unsaved() {
  for (auto job = unsaved_.begin(); job != unsaved_.end();) {
    try {
      job->second();
      job = unsaved_.erase(job);
    } catch (const Error& error) {
      if (!std::exchange(is_failing_, true)) spdlog::warn("cannot update the credentials: {}", error.what());
      ++job;
    }
  }
  must_try_again_ = is_failing_ = !unsaved_.empty();
}

}  // namespace driftwell
