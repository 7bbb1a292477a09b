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
constexpr Duration kSeedsEvery = 1min;
constexpr size_t kSeeds = 8;

// From as many labs as possible. A guest goes without a removal, and would then look like a forgotten member.
std::vector<Seed> choose_seeds(const pb::ClusterConfig& config, const std::string& self) {
  std::multimap<size_t, const pb::Server*> by_rank_in_lab;
  std::map<std::string, size_t> seen;
  for (const pb::MemberEntry& member : config.members()) {
    if (has_vote(member) && member.server().name() != self)
      by_rank_in_lab.emplace(seen[member.server().lab()]++, &member.server());
  }
  std::vector<Seed> seeds;
  for (auto entry = by_rank_in_lab.begin(); entry != by_rank_in_lab.end() && seeds.size() < kSeeds; ++entry) {
    seeds.emplace_back().set_name(entry->second->name());
    seeds.back().set_address(entry->second->address());
  }
  return seeds;
}

}  // namespace

CertificateRenewer::CertificateRenewer(Clock& clock, Credentials& credentials,
                                       const std::optional<pb::Invitation>& given)
    : clock_(clock),
      credentials_(credentials),
      awaited_seeds_(credentials.invitation().seeds().begin(), credentials.invitation().seeds().end()),
      next_seeds_(clock.now()) {
  // Any other seed was noted as a member, so it is not still to come. Releases up to 0.6 noted guests too.
  const auto was_noted = [&](const Seed& seed) {
    return given && std::ranges::count(given->seeds(), seed.name(), &Seed::name) == 0;
  };
  std::erase_if(awaited_seeds_, was_noted);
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
  std::erase_if(awaited_seeds_, [&](const Seed& seed) { return is_listed_or_removed(*view.config, seed.name()); });
  if (!view.caught_up) return;
  if (std::exchange(config_, view.config) != view.config) note_membership(*config_);
  if (clock_.now() >= next_seeds_) {
    std::vector<Seed> seeds = choose_seeds(*view.config, credentials_.identity().name);
    if (!seeds.empty()) {
      next_seeds_ = clock_.now() + kSeedsEvery;
      seeds.insert(seeds.end(), awaited_seeds_.begin(), awaited_seeds_.end());
      in_background(File::seeds, [this, seeds] { credentials_.remember_seeds(seeds); });
    }
  }
}

CertificateRenewer::Seen CertificateRenewer::seen_config() const {
  Seen seen;
  std::ifstream(credentials_.config_version_file()) >> seen.version.first >> seen.version.second >> seen.founding;
  return seen;
}

void CertificateRenewer::note_membership(const pb::ClusterConfig& config) {
  std::vector<std::string> members;
  for (const pb::MemberEntry& member : config.members()) members.push_back(member.server().name());
  if (members == members_) return;
  // A revoked majority goes without a removal. As seeds, they would make this membership look old after a restart.
  const auto has_vanished = [&](const std::string& name) { return !is_listed_or_removed(config, name); };
  if (std::ranges::any_of(members_, has_vanished)) next_seeds_ = clock_.now();
  members_ = std::move(members);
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
