#include "cli/step_export.h"

#include <spdlog/spdlog.h>

#include "api/step_download.h"
#include "cli/local/stopped_pool.h"
#include "cli/scratch_folder.h"
#include "cli/step_printer.h"
#include "cluster/catalog/replays.h"
#include "formats/snapshot_writer.h"
#include "query/records.h"
#include "store/spilled_forces.h"
#include "store/wire.h"

namespace driftwell {
namespace {

// One attempt to write a step. Nothing is left behind unless it is finished.
class Export {
 public:
  Export(const ExportOptions& options, const pb::Run& run, const pb::Commit& commit, const pb::Standing& standing)
      : options_(options),
        count_(commit.tally().count()),
        snapshot_(describe(options, run, Step{commit.step()}, count_, standing)),
        writer_(options.out, snapshot_) {
    if (!options.forces) return;
    scratch_.emplace(std::filesystem::absolute(options.out).parent_path());  // Where there is room for a snapshot.
    forces_.emplace(snapshot_.physics, scratch_disk_.emplace(scratch_->path()), count_, options.force_batch);
  }

  void add(const Particles& slice) { forces_ ? forces_->add(slice) : writer_.append(slice); }

  void finish() {
    if (forces_) {
      const uint64_t doubtful = forces_->finish(
          [&](const Particles& particles, std::span<const Force> forces) { writer_.append(particles, forces); });
      warn_of_doubtful_forces(doubtful, snapshot_.step.value);
    }
    writer_.finish();
    const std::string where = options_.particles_per_file == 0
                                  ? options_.out
                                  : fmt::format("{} and any further parts", part_of_snapshot(options_.out, 0).string());
    writer_.advise_users_of_yt();
    spdlog::info("wrote step {} ({} particles) to {}", snapshot_.step.value, count_, where);
  }

 private:
  static SnapshotOptions describe(const ExportOptions& options, const pb::Run& run, Step step, uint64_t count,
                                  const pb::Standing& standing) {
    if (standing.kind() == pb::Standing::WRONG && !options.allow_wrong) {
      throw InputError("{} Only `driftwell export --allow-wrong` writes step {}", standing.why(), step.value);
    }
    if (!is_sound(standing)) spdlog::warn("{}", standing.why());
    return {.physics = from_wire(run.physics()),
            .units = units_of(run),
            .box_size = box_size_of(run),
            .last_galaxy = last_galaxy_of(run),
            .step = step,
            .time = time_of(run, step),
            .fields = {.acceleration = options.forces,
                       .potential = options.forces,
                       .smoothing_length = yt_needs_smoothing_lengths(options.out)},
            .run_size = count,
            .particles_per_file = options.particles_per_file,
            .doubt = snapshot_mark(standing)};
  }

  const ExportOptions& options_;
  uint64_t count_;
  SnapshotOptions snapshot_;
  SnapshotWriter writer_;
  std::optional<ScratchFolder> scratch_;
  std::optional<PosixDisk> scratch_disk_;
  std::optional<SpilledForces> forces_;
};

const pb::Commit& choose_commit(const ExportOptions& options, const StoppedPool& pool,
                                const MetadataRecord& metadata_record, const pb::Run& run) {
  const History& history = history_of(metadata_record.histories, run.id());
  const bool known = options.step && !history.empty() && *options.step <= history.newest().step();
  if (!known) pool.check_not_rolled_back(metadata_record, run);
  if (history.empty()) throw InputError("no step has been committed yet");
  if (!options.step) return history.newest();
  if (!known) throw InputError("step {} is not committed: the newest is {}", *options.step, history.newest().step());
  const pb::Commit* commit = history.find(Step{*options.step});
  if (commit == nullptr) throw InputError("step {} is no longer kept", *options.step);
  return *commit;
}

// `holder` is the run that stores this step of `run`.
bool export_if_whole(const ExportOptions& options, const StoppedPool& pool, const pb::Run& run, const pb::Run& holder,
                     const pb::Commit& commit, const pb::Standing& standing) {
  const Physics physics = from_wire(holder.physics());
  for (const HeldVersion& held : pool.versions(holder.id(), {commit.step()}, &commit)) {
    if (!held.is_whole) continue;
    try {
      Export out(options, run, commit, standing);
      for (const SliceInfo& info : held.slices) out.add(pool.load(physics, info).particles);
      out.finish();
      return true;
    } catch (const DataError& error) {
      spdlog::warn("{}", error.what());
    }
  }
  return false;
}

}  // namespace

pb::Commit export_live(const ExportOptions& options, RunRoutes& run, const HttpClient& client) {
  std::optional<Export> out;
  pb::Commit commit;
  download_step(
      client, run, options.step ? std::optional(Step{*options.step}) : std::nullopt,
      [&](const pb::StepHeader& header) {
        commit = header.commit();
        out.emplace(options, header.run(), commit, header.standing());
      },
      [&](const Particles& slice) { out->add(slice); });
  out->finish();
  return commit;
}

void export_stopped(const ExportOptions& options, const std::string& name_or_id, const RunFolder& folder) {
  const StoppedPool pool(folder, {.read_only = true});
  const MetadataRecord metadata_record = pool.metadata_record();
  const pb::ClusterConfig& config = metadata_record.config;
  const pb::Run& chosen = run_to_read(metadata_record, name_or_id);
  const pb::Run& run = options.step ? run_with_step(config, chosen, {*options.step}) : chosen;
  const Step newest = newest_or_first(chosen, history_of(metadata_record.histories, chosen.id()));
  const pb::Standing standing = standing_of(config, chosen, {options.step.value_or(newest.value)});
  // A step that has been replayed is stored by its replay.
  if (options.step) {
    const pb::Run& holder = run_storing(config, run, {*options.step});
    const pb::Commit* replayed = history_of(metadata_record.histories, holder.id()).find({*options.step});
    if (&holder != &run && replayed && export_if_whole(options, pool, run, holder, *replayed, standing)) return;
  }
  const pb::Commit& commit = choose_commit(options, pool, metadata_record, run);
  if (export_if_whole(options, pool, run, run, commit, standing)) return;
  const Step step{commit.step()};
  const std::string loss = pool.describe_loss(config, run.id(), step, commit.tally().count());
  const bool promised = (&run == &chosen && &commit == &history_of(metadata_record.histories, run.id()).newest()) ||
                        steps_held_for(config, run.id(), {pb::Hold::KEPT}, step + 1).contains(step);
  if (promised) throw DataError("{}", loss);
  throw InputError("step {} is no longer kept: {}", step.value, loss);
}

}  // namespace driftwell
