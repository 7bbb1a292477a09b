#include "cluster/retention/admission.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "cluster/retention/room.h"

namespace driftwell {
namespace {

using Hold = pb::Hold;

// Pins are never taken back. But they must not keep a run out for ever, so its room is closed to their renewal.
std::string refuse_for_pins(pb::Retention& retention, const RetentionInputs& inputs, double needed, double pinned) {
  uint64_t last_expiry = inputs.clock_ms;
  for (const Hold& hold : retention.holds()) {
    if (is_clients_pin(hold)) last_expiry = std::max(last_expiry, hold.expires_ms() + retention.lease_ms());
  }
  pb::Retention::Reservation& reservation = *retention.mutable_for_refused_run();
  reservation.set_bytes(std::max(reservation.bytes(), static_cast<uint64_t>(needed)));
  reservation.set_expires_ms(last_expiry + milliseconds_in(kTimeToSubmitAgain));
  return fmt::format(
      "the run needs {:.0f} MB of disk space, and does not fit beside the {:.0f} MB that researchers have pinned; the "
      "pins that are in its way can no longer be renewed, and end within {} min; submit it again then, or delete the "
      "pinned run",
      std::ceil(needed / 1e6), std::ceil(pinned / 1e6),
      std::chrono::ceil<std::chrono::minutes>(std::chrono::milliseconds(last_expiry - inputs.clock_ms)).count());
}

std::string describe_lack(const RoomForRun& room) {
  return fmt::format(
      "the run needs at least {:.0f} MB of disk space, and the pool has {:.0f} MB for it; add servers, raise their "
      "--disk, or delete a run",
      std::ceil(room.needed / 1e6), std::floor(std::max(room.left, 0.0) / 1e6));
}

void leave_out(pb::Retention& retention, const pb::Run& run) {
  erase_holds(retention, [&](const Hold& hold) { return hold.run() == run.id(); });
  slots_of(retention, run).set_end(0);
}

// `resume` then checks their room anew.
void end_claims_of_stopped_runs(pb::Retention& retention, const RetentionInputs& inputs, RunId about_to_stop = 0) {
  for (pb::Slots& slots : *retention.mutable_slots()) {
    const pb::Run* run = find_run(inputs.config, slots.run());
    if (run && (run->id() == about_to_stop || !may_advance(*run, history_of(inputs.histories, run->id()))))
      slots.clear_claim();
  }
}

}  // namespace

std::string admit_run(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run, uint64_t particles,
                      RunId stopped) {
  if (inputs.disks.usable_bytes == 0) return "";  // No disk has been reported yet.
  const auto& runs = inputs.config.runs();
  // A submission names the run that it `replaces` if its sender will delete the runs which that one replaced.
  pb::Retention then = retention;
  for (const pb::Run& old : runs) {
    const bool is_superseded = is_recoverable(old) && old.replaced_by() == run.replaces();
    if (is_superseded && std::ranges::count(runs, old.id(), &pb::Run::parent) == 0) leave_out(then, old);
  }
  const RoomForRun room = room_for_run(then, inputs, run, particles, {.stopped = stopped});
  if (room.needed > room.left) {
    const auto replaced = std::ranges::find_if(runs, [&](const pb::Run& old) {
      return is_recoverable(old) && old.model().empty() && std::ranges::distance(wanted(then, old)) > 0;
    });
    if (replaced == runs.end()) return describe_lack(room);
    return fmt::format("{}. `driftwell delete {}` frees what is left of the replaced run {}", describe_lack(room),
                       run_id_text(replaced->id()), replaced->name());
  }
  const double pinned = PoolRoom(retention, inputs).taken_by_pins();
  const double spare = room.left - room.needed - room.kept - pinned;
  if (pinned > 0 && spare < 0) return refuse_for_pins(retention, inputs, room.needed + room.kept, pinned);

  if (const RoomForRun beside = room_for_run(then, inputs, run, particles, {.with_stopped_runs = true});
      beside.needed > beside.left) {
    end_claims_of_stopped_runs(retention, inputs, stopped);
  }

  // The uploads whose clients have been silent for longest go first.
  while (room_for_run(retention, inputs, run, particles).uploads > std::max(spare, 0.0)) {
    const auto silent_since = [&](const Hold& hold) {
      return is_upload(hold) && hold.run() != run.id() ? hold.expires_ms() : UINT64_MAX;
    };
    retention.mutable_holds()->erase(std::ranges::min_element(retention.holds(), {}, silent_since));
  }
  return "";
}

std::string admit_resumed_run(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run,
                              std::optional<uint64_t> last_step) {
  const pb::ClusterConfig& config = inputs.config;
  pb::Run resumed = run;
  resumed.set_state(pb::Run::RUNNING);
  if (last_step) resumed.set_last_step(*last_step);
  if (inputs.disks.usable_bytes == 0 || !may_advance(resumed, history_of(inputs.histories, run.id()))) return "";
  const uint64_t particles = particles_of(config, inputs.histories, run);

  pb::Retention then = retention;
  const std::map<RunId, Step> shared = needed_ends(config);
  for (const pb::Run& other : config.runs()) {
    if (is_deleted(other) && !shared.contains(other.id())) leave_out(then, other);
  }
  const uint64_t kept = count_kept_steps(kept_ranges(retention, run), history_of(inputs.histories, run.id()).end());
  const auto room_for = [&](const pb::Run& settings, bool with_stopped_runs) {
    RoomForRun room = room_for_run(then, inputs, settings, particles, {.with_stopped_runs = with_stopped_runs});
    room.needed -= room.for_latest;  // An older release may have accepted the run without that.
    room.left -= static_cast<double>((kept - std::min<uint64_t>(kept, 1)) * bytes_of_a_step(particles, copies_of(run)));
    return room;
  };
  const RoomForRun room = room_for(resumed, false);
  // A branch that has taken the place and the name of its parent may go as far as that one was admitted to.
  const pb::Run* parent = find_run(config, run.parent());
  const bool has_room_of_parent =
      parent && parent->name() == run.name() &&
      (!parent->has_last_step() || (resumed.has_last_step() && resumed.last_step() <= parent->last_step()));
  // Resuming a run calls off its replacement, and so saves it from being deleted.
  const bool is_being_replaced = std::ranges::count(config.runs(), run.id(), &pb::Run::replaces) > 0;
  const bool has_its_room =
      (holds_claim(retention, inputs, run) || is_being_replaced) && room.needed <= room_for(run, false).needed;
  if (!has_its_room && !has_room_of_parent) {
    if (room.needed > room.left) return describe_lack(room);
    if (const RoomForRun beside = room_for(resumed, true); beside.needed > beside.left)
      end_claims_of_stopped_runs(retention, inputs);
  }
  *slots_of(retention, run).mutable_claim() = claim_of(resumed, particles, inputs.timing);
  return "";
}

std::string expect_upload(pb::Retention& retention, const RetentionInputs& inputs, const pb::Command& announcement) {
  pb::Run run = announcement.expected_settings();
  run.set_id(announcement.expect_run());
  if (holds_of(retention, run.id(), Hold::UPLOAD).empty()) {
    // A new hold would pass the slices that are left for the whole step.
    if (announcement.renews_upload()) {
      return "the pool has deleted this upload, since it had stalled or another run needed its room; submit again";
    }
    const auto is_own = [&](const Hold& hold) { return is_upload(hold) && hold.charged_to() == run.submitter(); };
    const auto is_abandoned = [&](const Hold& hold) {
      return hold.expires_ms() <
             inputs.clock_ms + milliseconds_in(kLongestSilenceOfAnUpload - kSilenceOfAnAbandonedUpload);
    };
    auto surplus = std::ranges::count_if(retention.holds(), is_own) + 1 - kMaxUploads;
    erase_holds(retention, [&](const Hold& hold) { return is_own(hold) && is_abandoned(hold) && surplus-- > 0; });
    if (surplus > 0) return fmt::format("{} {}", kMaxUploads, kOtherUploadsGoFirst);
    // Only the submission says whether the run replaces the active one.
    const RunId stopped = active_run(inputs.config).id();
    if (std::string why = admit_run(retention, inputs, run, announcement.particles(), stopped); !why.empty())
      return why;
    Hold& hold = *retention.add_holds();
    hold.set_reason(Hold::UPLOAD);
    hold.set_run(run.id());
    hold.set_charged_to(run.submitter());
    hold.set_particles(announcement.particles());
  }
  holds_of(retention, run.id(), Hold::UPLOAD).front()->set_expires_ms(expiry_after(kLongestSilenceOfAnUpload, inputs));
  return "";
}

}  // namespace driftwell
