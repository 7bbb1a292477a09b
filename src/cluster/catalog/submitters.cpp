#include "cluster/catalog/submitters.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/errors.h"
#include "cluster/catalog/holds.h"
#include "cluster/catalog/runs.h"
#include "cluster/catalog/snapshot_schedule.h"
#include "cluster/catalog/useful_servers.h"
#include "dynamics/model.h"

namespace driftwell {
namespace {

constexpr uint64_t kMaxUnfinishedRuns = 1000;  // Of one submitter.
constexpr size_t kMaxOrderBytes = 16 << 10, kMaxConfigBytes = 16 << 20;
constexpr double kMaxAuditShare = 0.1;  // Audits do not count against the submitter's cores.
constexpr std::string_view kTokenNote = "token/";
// With a submitter's name, it has the bytes of the snapshots of those runs that are no longer listed.
constexpr const char* kSnapshotsLeftNote = "snapshots_left/";
constexpr double kStoredBytes = 41, kSnapshotBytes = 64;
// HDF5 takes 10.4 kB for a file with one type of particle, and about 3 kB for each of the five others.
constexpr double kBytesOfAnySnapshotFile = 8e3, kBytesOfATypeInAFile = 4e3;

// Each of the run's servers that has particles writes a file.
double bytes_of_a_snapshot(const pb::Run& run, uint64_t particles) {
  const uint64_t files = std::clamp<uint64_t>(particles, 1, useful_servers(particles));
  const double headers =
      kBytesOfAnySnapshotFile + static_cast<double>(most_types_in(run.model())) * kBytesOfATypeInAFile;
  return (static_cast<double>(particles) * kSnapshotBytes + static_cast<double>(files) * headers) * copies_of(run);
}

// The first step, the newest with its log, and those that are kept or written as snapshots. It follows from what was
// signed, so a run that has been accepted is never stopped by the limit.
double disk_bytes_of(const pb::Run& run, uint64_t particles) {
  constexpr double kStepsOfAnyRun = 3;
  const double copies = static_cast<double>(particles) * copies_of(run);
  const double steps = run.has_last_step() ? static_cast<double>(run.last_step() - run.first_step()) : HUGE_VAL;
  const auto every = [&](uint64_t period) { return period == 0 ? 0 : std::ceil(steps / static_cast<double>(period)); };
  const double for_kept_steps = run.keep_bytes() > 0 ? static_cast<double>(run.keep_bytes()) : HUGE_VAL;
  const auto period = static_cast<double>(shortest_snapshot_period(run));
  const double snapshots = period == 0 ? 0 : std::floor(steps / period) + 1;  // The first step may have one too.
  return std::max(copies, 1.0) * kStepsOfAnyRun * kStoredBytes + snapshots * bytes_of_a_snapshot(run, particles) +
         std::min(every(run.keep_every()) * std::max(copies, 1.0) * kStoredBytes, for_kept_steps);
}

double bytes_of_written_snapshots(const pb::ClusterConfig& config, const Histories& histories, const pb::Run& run) {
  const Step end = std::min(Step{noted_end(config, run)}, history_of(histories, run.id()).end());
  uint64_t snapshots = 0;
  for (const SnapshotSteps& steps : snapshot_periods(run)) {
    const Step first = first_due_from(run, steps.first.value), last = std::min(steps.end, end);
    if (first < last) snapshots += (last.value - first.value - 1) / steps.period + 1;
  }
  return static_cast<double>(snapshots) * bytes_of_a_snapshot(run, particles_of(config, histories, run));
}

double bytes_left_by(const pb::ClusterConfig& config, const std::string& submitter) {
  const auto note = config.notes().find(kSnapshotsLeftNote + submitter);
  return note == config.notes().end() ? 0 : static_cast<double>(std::strtoull(note->second.c_str(), nullptr, 10));
}

// The kept steps of an operator's deleted run count for each submitter whose branch keeps them, unless an operator's
// branch does so too.
void count_inherited_steps(const pb::ClusterConfig& config, const Histories& histories,
                           std::map<std::string, SubmittedRuns>& all) {
  std::map<RunId, Step> shared = shared_ends(config);
  std::map<RunId, std::set<std::string>> keepers;
  // From the end of the list, so that each run comes after all of its branches.
  for (auto run = config.runs().rbegin(); run != config.runs().rend(); ++run) {
    std::set<std::string>& own = keepers[run->id()];
    if (!run->hidden()) own.insert(run->submitter());
    if (run->parent() != 0) keepers[run->parent()].insert(own.begin(), own.end());
    if (!is_deleted(*run) || !run->submitter().empty() || own.empty() || own.contains("")) continue;
    const size_t steps = steps_held_for(config, run->id(), {pb::Hold::KEPT}, shared[run->id()]).size();
    const double bytes =
        static_cast<double>(steps * particles_of(config, histories, *run)) * copies_of(*run) * kStoredBytes;
    for (const std::string& submitter : own) all[submitter].disk_bytes += bytes;
  }
}

}  // namespace

void assign_to(const std::string& submitter, pb::Run& run) {
  if (submitter.empty()) return;
  run.set_submitter(submitter);
  if (run.share() == 0) run.set_share(1);
}

// Only the leader applies the limits, so the record's signature would prove nothing here.
std::optional<pb::Submitter> limits_of(const pb::ClusterConfig& config, const std::string& submitter) {
  const auto note = config.notes().find(std::string(kTokenNote) + submitter);
  pb::SignedRecord sealed;
  pb::AccessRecord record;
  if (note == config.notes().end() || !sealed.ParseFromString(note->second) || !record.ParseFromString(sealed.record()))
    return std::nullopt;
  return record.has_submitter() && !record.revoked() ? std::optional(record.submitter()) : std::nullopt;
}

std::map<std::string, SubmittedRuns> runs_by_submitter(const pb::ClusterConfig& config, const Histories& histories) {
  std::map<std::string, SubmittedRuns> all;
  for (const auto& note : config.notes()) {
    if (note.first.starts_with(kTokenNote) && limits_of(config, note.first.substr(kTokenNote.size())))
      all[note.first.substr(kTokenNote.size())].disk_bytes =
          bytes_left_by(config, note.first.substr(kTokenNote.size()));
  }
  for (const pb::Run& run : config.runs()) {
    if (run.submitter().empty()) continue;
    // A hidden run keeps steps if it can be brought back, or has branches.
    if (run.hidden() && !is_recoverable(run) && std::ranges::count(config.runs(), run.id(), &pb::Run::parent) == 0) {
      if (all.contains(run.submitter()))
        all[run.submitter()].disk_bytes += bytes_of_written_snapshots(config, histories, run);
      continue;
    }
    SubmittedRuns& own = all[run.submitter()];
    own.count += run.hidden() ? 0 : 1;
    own.unfinished += wants_steps(run, history_of(histories, run.id())) ? 1 : 0;
    own.disk_bytes += disk_bytes_of(run, particles_of(config, histories, run));
  }
  count_inherited_steps(config, histories, all);
  return all;
}

void note_snapshots_left(pb::ClusterConfig& config, const Histories& histories, const pb::Run& run) {
  const double bytes =
      run.submitter().empty() || run.has_replay() ? 0 : bytes_of_written_snapshots(config, histories, run);
  if (bytes == 0) return;
  const double sum = bytes_left_by(config, run.submitter()) + bytes;
  (*config.mutable_notes())[kSnapshotsLeftNote + run.submitter()] = fmt::format("{:.0f}", sum);
}

uint64_t particles_submitted(const pb::ClusterConfig& config, const Histories& histories, const pb::Command& command) {
  if (command.has_expect_run()) return command.particles();
  const pb::Run& run = command.submit().run();
  if (!run.model().empty()) return particles_of_model(run.model());
  const pb::Run* parent = run.has_initial() ? nullptr : find_run(config, run.parent());
  return particles_of(config, histories, parent ? *parent : run);
}

std::string objection_to_order(const pb::ClusterConfig& config, const Histories& histories,
                               const std::string& submitter, const pb::Command& command) {
  const bool adds = command.has_submit() || command.has_expect_run();
  const pb::Run* named = find_run(config, command.run());
  if (!adds && command.run() == 0) return "name one of your runs with --run";
  if (named && !may_change(submitter, *named)) {
    return fmt::format("run {} belongs to {}, and a submitter can change only its own runs", named->name(),
                       named->submitter().empty() ? "the operator" : named->submitter());
  }
  pb::Run run = command.has_expect_run() ? command.expected_settings() : command.submit().run();
  if (command.has_expect_run()) run.set_id(command.expect_run());
  // Every server keeps the order in memory, and a newcomer gets all orders in one message.
  if (!command.has_delete_run() && command.signed_request().body().size() > kMaxOrderBytes)
    return "the order is too long";
  if (!command.has_delete_run() && config.ByteSizeLong() > kMaxConfigBytes)
    return "the pool's list of runs is full until some are deleted";
  if (run.audit_share() > kMaxAuditShare)
    return fmt::format("a submitter's --audit-share is at most {}", kMaxAuditShare);
  if (adds ? find_run(config, run.id()) != nullptr : !named || !command.has_set_last_step()) return "";

  SubmittedRuns own = runs_by_submitter(config, histories)[submitter];
  const uint64_t particles =
      adds ? particles_submitted(config, histories, command) : particles_of(config, histories, *named);
  if (!adds) {
    own.disk_bytes -= disk_bytes_of(*named, particles);
    (run = *named).set_last_step(command.set_last_step());
    if (disk_bytes_of(run, particles) <= disk_bytes_of(*named, particles)) return "";
  } else if (run.has_initial() && run.initial().count() != particles) {
    return "the run does not have the number of particles that was announced";
  } else if (own.unfinished >= kMaxUnfinishedRuns) {
    return fmt::format("{} has {} unfinished runs, which is the most; wait, or delete some", submitter, own.unfinished);
  }
  if (run.has_last_step() && run.last_step() < run.first_step()) return "the last step lies before the first";
  const double needed = disk_bytes_of(run, particles);
  const auto limit = static_cast<double>(limits_of(config, submitter).value_or(pb::Submitter()).disk_bytes());
  if (std::isinf(needed))
    return "a submitter's run that keeps steps or snapshots needs an end: give --steps or --until";
  if (own.disk_bytes + needed <= limit) return "";
  return fmt::format(
      "the run needs {:.1f} MB of disk space, and the other runs of {} take {:.1f} MB of its limit of {:.1f} MB; keep "
      "fewer steps, delete a run, or ask the operator for more. The snapshots of a deleted run stay, and still count",
      needed / 1e6, submitter, own.disk_bytes / 1e6, limit / 1e6);
}

}  // namespace driftwell
