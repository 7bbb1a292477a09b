#include "tests/sim/autopsy.h"

#include "proto/cluster.pb.h"
#include "store/journal.h"

namespace driftwell::sim {
namespace {

// Replaying a long journal is slow, and the commit is nearly always in its last record.
bool ends_with_commit(Disk& disk, RunId run, Step step) {
  const Journal::Contents journal = Journal::read(disk, "witness");
  pb::MetadataRecord last;
  if (journal.damaged || journal.records.empty() || !last.ParseFromString(journal.records.back())) return false;
  const auto is_it = [&](const pb::Commit& commit) { return commit.run() == run && commit.step() == step.value; };
  return !last.has_config() && std::ranges::any_of(last.commits(), is_it);
}

}  // namespace

Autopsy::Remains::Remains(const Host& of) : host(of), disk(of.disk.durable()), store(disk, {.read_only = true}) {
  if (!of.up()) return;
  for (const pb::Run& run : of.view()->config->runs()) {
    for (const Version& version : store.versions(run.id())) {
      for (const SliceInfo& info : store.slices(version)) {
        if (!of.store()->holds(info.slice, version)) deleted.emplace(version, info.slice);
      }
    }
  }
}

Autopsy::Autopsy(const World& world, const HostSet& ignored) {
  for (const Host& host : world.hosts) {
    if (!ignored.contains(host.id) && !host.removed) remains_.emplace_back(host);
  }
}

size_t Autopsy::copies(RunRecord& run, uint64_t step) {
  return copies(run.job.physics, run.id(), step, run.expected(step).tally);
}

size_t Autopsy::copies(const Physics& physics, RunId run, uint64_t step, const Tally& whole) {
  std::set<Version> versions;
  for (const Remains& each : remains_) {
    for (const Version& version : each.store.versions(run)) {
      if (version.step.value == step) versions.insert(version);
    }
  }
  size_t best = 0;
  for (const Version& version : versions) {
    best = std::max(best, copies(physics, version, whole));
  }
  return best;
}

size_t Autopsy::copies(const Physics& physics, const Version& version, const Tally& whole) {
  std::map<SliceId, std::set<std::string>> machines;
  Tally sum;
  for (Remains& each : remains_) {
    for (const SliceInfo& info : each.store.slices(version)) {
      if (each.deleted.contains({version, info.slice})) continue;
      try {
        const Tally rebuilt = tally(each.store.load(physics, info.slice, version).particles);
        if (rebuilt.count == 0) continue;
        if (!machines.contains(info.slice)) sum += rebuilt;
        machines[info.slice].insert(each.host.server.machine());
      } catch (const DataError&) {
        // A damaged copy is no copy.
      }
    }
  }
  if (sum != whole) return 0;
  size_t fewest = SIZE_MAX;
  for (const auto& slice : machines) fewest = std::min(fewest, slice.second.size());
  return fewest;
}

HostSet Autopsy::holders_of_a_slice(RunId run, Step step) {
  std::map<SliceId, HostSet> holders;
  for (const Remains& each : remains_) {
    for (const Version& version : each.store.versions(run)) {
      if (version.step != step) continue;
      for (const SliceInfo& info : each.store.slices(version)) {
        if (info.tally.count > 0) holders[info.slice].insert(each.host.id);
      }
    }
  }
  return holders.empty() ? HostSet() : holders.begin()->second;
}

HostSet Autopsy::witnesses(RunId run, Step step, HostSet found, const std::function<bool(const HostSet&)>& suffice) {
  for (Remains& each : remains_) {
    if (suffice(found)) break;
    if (ends_with_commit(each.disk, run, step)) found.insert(each.host.id);
    if (found.contains(each.host.id)) continue;
    const std::optional<MetadataRecord> metadata_record = read_metadata_record(each.disk);
    if (metadata_record && history_of(metadata_record->histories, run).find(step)) found.insert(each.host.id);
  }
  return found;
}

}  // namespace driftwell::sim
