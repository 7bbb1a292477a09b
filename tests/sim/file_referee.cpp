#include "tests/sim/file_referee.h"

#include <sstream>

#include "cluster/catalog/snapshot_schedule.h"
#include "query/answers/snapshot_notes.h"
#include "query/answers/snapshot_sets.h"
#include "query/digests/digest_file.h"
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
