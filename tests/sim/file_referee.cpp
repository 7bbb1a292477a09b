#include "tests/sim/file_referee.h"

#include <sstream>

#include "cluster/catalog/snapshot_schedule.h"
#include "cluster/consensus/quorum.h"
#include "query/answers/snapshot_notes.h"
#include "query/answers/snapshot_sets.h"
#include "query/digests/digest_file.h"
#include "query/shortage.h"
#include "store/wire.h"

namespace driftwell::sim {
namespace {

namespace fs = std::filesystem;

struct Part {
  Tally tally;
  std::set<std::string> places;
};
using Writing = std::map<uint32_t, Part>;      // By the file's number.
using Writings = std::map<uint64_t, Writing>;  // By their layouts.

std::vector<const Host*> members_of(const World& world, const Referee& referee) {
  std::vector<const Host*> members;
  for (const Host& host : world.hosts) {
    if (host.wanted && referee.is_member(host)) members.push_back(&host);
  }
  return members;
}

std::map<uint64_t, Writings> snapshots_of(RunId run, const std::vector<const Host*>& members) {
  std::set<std::string> labs;
  for (const Host* host : members) labs.insert(host->server.lab());
  std::map<uint64_t, Writings> steps;
  for (const Host* host : members) {
    std::error_code missing;
    const fs::path folder = host->folder / kSnapshotFolder / fmt::format("run-{:016x}", run);
    for (const fs::directory_entry& file : fs::directory_iterator(folder, missing)) {
      const std::string name = file.path().filename();
      const auto receipt = is_snapshot_name(name) ? read_receipt(file) : std::nullopt;
      if (!receipt || !has_checksum_of(OpenFile(file), *receipt)) continue;
      Part& part = steps[step_of_snapshot(name).value][receipt->layout()][receipt->number()];
      part.tally = from_wire(receipt->tally());
      part.places.insert(labs.size() > 1 ? host->server.lab() : host->server.machine());
    }
  }
  return steps;
}

size_t copies_of(const Writings& writings, const Tally& whole) {
  size_t most = 0;
  for (const auto& [layout, writing] : writings) {
    Tally sum;
    size_t fewest = SIZE_MAX;
    for (const auto& [number, part] : writing) {
      sum += part.tally;
      fewest = std::min(fewest, part.places.size());
    }
    if (sum == whole) most = std::max(most, fewest);
  }
  return most;
}

// The pool may skip a snapshot if an alert says so. Only disks that were really full are accepted as a reason.
std::set<Step> skipped_for_lack_of_room(Referee& referee, RunId id) {
  const pb::ClusterConfig& config = referee.config();
  const std::string alert = alerts_by_run(config, kSkippedSnapshotsNote)[id];
  if (!referee.storage().were_disks_filled({}) || alert.find("no room") == std::string::npos) return {};
  std::set<Step> skipped;
  std::istringstream lines(config.notes().at(kSkippedStepsNote));
  for (uint64_t of = 0, first = 0, last = 0; lines >> of >> first >> last;) {
    for (; of == id && first <= last; ++first) skipped.insert({first});
  }
  return skipped;
}

}  // namespace

std::string lack_of_snapshots(World& world, Referee& referee) {
  for (RunRecord& run : referee.runs()) {
    const uint64_t period = snapshot_period(run.job.run);
    if (period == 0 || (!referee.runs().is_wanted(run) && referee.was_ever_damaged())) continue;
    std::map<uint64_t, Writings> snapshots = snapshots_of(run.id(), members_of(world, referee));
    const uint64_t end = std::min(run.end(), run.end_at_deletion);
    const std::set<Step> skipped = skipped_for_lack_of_room(referee, run.id());
    // A branch shares its first step with its parent.
    for (uint64_t step = run.first() + (run.job.run.parent() != 0 ? 1 : 0); step < end; ++step) {
      if (step % period != 0 || skipped.contains({step})) continue;
      if (const size_t copies = copies_of(snapshots[step], run.expected(step).tally); copies < 2)
        return fmt::format("the snapshot of step {} of {} has {} of 2 copies", step, run.name(), copies);
    }
  }
  return "";
}

CountReferee::CountReferee(World& world, Referee& referee)
    : world_(world), referee_(referee), epoch_(referee.config().epoch()) {
  for (RunRecord& run : referee.runs()) {
    for (const auto& [step, writings] : snapshots_of(run.id(), members_of(world, referee))) {
      if (step < run.end() && copies_of(writings, run.expected(step).tally) >= 2) snapshots_.push_back({&run, step});
    }
  }
}

std::vector<size_t> CountReferee::count_copies() const {
  std::map<RunId, std::map<uint64_t, Writings>> on_disks;
  std::vector<size_t> copies;
  for (const auto& [run, step] : snapshots_) {
    if (!on_disks.contains(run->id())) on_disks[run->id()] = snapshots_of(run->id(), members_of(world_, referee_));
    copies.push_back(copies_of(on_disks[run->id()][step], run->expected(step).tally));
  }
  return copies;
}

void CountReferee::check_status(const HostSet& emptied, const std::string& lack_of_rows) {
  const std::vector<size_t> copies = count_copies();
  const uint64_t unreadable = std::ranges::count(copies, 0), with_one = std::ranges::count(copies, 1);
  for (const Host* host : members_of(world_, referee_)) {
    const auto view = host->view();
    const auto is_back = [&](ServerId server) {
      const pb::MemberEntry* member = find_member(*view->config, server);
      return member != nullptr && member->taken_in_epoch() > epoch_;
    };
    if (!view || !view->caught_up || !std::ranges::all_of(emptied, is_back)) continue;
    const Shortage said = shortage_of(*view);
    if (said.unchecked_servers > 0) continue;
    if (with_one > 0) world_.timeline.count("referee", "(referee) checks the count of snapshots with one copy");
    require(
        said.unreadable_snapshots >= unreadable && said.unreadable_snapshots + said.snapshots >= unreadable + with_one,
        "{} counts {} snapshots as unreadable and {} as short of copies, but the disks have {} and {}", host->name(),
        said.unreadable_snapshots, said.snapshots, unreadable, with_one);
    require(said.series > 0 || lack_of_rows.empty(), "{} counts no series, but {}", host->name(), lack_of_rows);
  }
}

std::string CountReferee::unmended() {
  const pb::ClusterConfig& config = referee_.config();
  const std::vector<std::string> alerts = snapshot_alerts(config, 0);
  const auto tells_of_a_loss = [](const std::string& alert) { return alert.find(" has lost ") != std::string::npos; };
  const std::vector<size_t> copies = count_copies();
  for (size_t i = 0; i < copies.size(); ++i) {
    const auto& [run, step] = snapshots_[i];
    if (copies[i] >= 2) continue;
    const std::string what = fmt::format("the snapshot of step {} of {}", step, run->name());
    const bool can_be_written = referee_.runs().is_wanted(*run, step) && !is_blocked(config, run->id());
    if (copies[i] == 1 || can_be_written) return fmt::format("{} has {} of 2 copies", what, copies[i]);
    if (std::ranges::none_of(alerts, tells_of_a_loss)) return what + " is lost, and no alert says so";
    const pb::Run* listed = find_run(config, run->id());
    world_.timeline.count("referee", listed == nullptr            ? "(sim) a deleted run's snapshot is lost"
                                     : listed->replaced_by() != 0 ? "(sim) a replaced run's snapshot is lost"
                                                                  : "(sim) a listed run's snapshot is lost");
  }
  return "";
}

std::string lack_of_digests(World& world, Referee& referee) {
  for (RunRecord& run : referee.runs()) {
    if (!referee.runs().is_wanted(run)) continue;
    for (const Host* host : members_of(world, referee)) {
      uint64_t step = run.first();
      for (const auto& digest : DigestFile(host->folder / kDigestFolder, run.id()).read({step}, run.end() - step)) {
        if (!digest) return fmt::format("{} lacks the digest of step {} of {}", host->name(), step, run.name());
        require(*digest == run.expected(step).tally.state, "{} has stored a wrong digest of step {} of {}",
                host->name(), step, run.name());
        ++step;
      }
    }
  }
  return "";
}

}  // namespace driftwell::sim
