#include "cluster/retention/admission.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "cluster/retention/room.h"
#include "cluster/retention/storage_params.h"

namespace driftwell {
namespace {

using Hold = pb::Hold;

// Pins are never taken back. But they must not keep a run out for ever, so its room is closed to their renewal.
std::string refuse_for_pins(pb::Retention& retention, const RetentionInputs& inputs, double needed, double pinned) {
  uint64_t last_expiry = inputs.clock_ms;
  for (const Hold& hold : retention.holds()) {
    if (is_clients_pin(hold)) last_expiry = std::max(last_expiry, hold.expires_ms() + hold.notice_ms());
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

// A run that exists is not ended for want of waypoints, since an older release may have accepted it.
RoomForRun room_to_go_on(const RetentionInputs& inputs, const pb::Run& run) {
  RoomForRun room =
      room_for_run(inputs.config.retention(), inputs, run, particles_of(inputs.config, inputs.histories, run));
  room.needed -= room.for_waypoints;
  return room;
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
    if (!is_superseded || std::ranges::count(runs, old.id(), &pb::Run::parent) > 0) continue;
    erase_holds(then, [&](const Hold& hold) { return hold.run() == old.id(); });
    slots_of(then, old).set_end(0);
  }
  const RoomForRun room = room_for_run(then, inputs, run, particles, stopped);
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

  // The uploads whose clients have been silent for longest go first.
  while (room_for_run(retention, inputs, run, particles).uploads > std::max(spare, 0.0)) {
    const auto silent_since = [&](const Hold& hold) {
      return is_upload(hold) && hold.run() != run.id() ? hold.expires_ms() : UINT64_MAX;
    };
    retention.mutable_holds()->erase(std::ranges::min_element(retention.holds(), {}, silent_since));
  }
  return "";
}

std::string admit_longer_run(const RetentionInputs& inputs, const pb::Run& run, uint64_t last_step) {
  if (inputs.disks.usable_bytes == 0 || !run.has_last_step() || last_step <= run.last_step()) return "";
  // A branch that has taken the place and the name of its parent may go as far as that one was admitted to.
  const pb::Run* parent = find_run(inputs.config, run.parent());
  const bool has_taken_over = parent && parent->name() == run.name();
  if (has_taken_over && (!parent->has_last_step() || last_step <= parent->last_step())) return "";
  pb::Run longer = run;
  longer.set_last_step(last_step);
  const RoomForRun room = room_to_go_on(inputs, longer);
  // Other runs may have been given the room of one that has ended.
  const bool has_ended = history_of(inputs.histories, run.id()).end().value > run.last_step();
  const bool has_its_room = !has_ended && room.needed <= room_to_go_on(inputs, run).needed;
  return has_its_room || room.needed <= room.left ? "" : describe_lack(room);
}

std::string admit_resumed_run(const RetentionInputs& inputs, const pb::Run& run) {
  const bool has_ended = run.has_last_step() && history_of(inputs.histories, run.id()).end().value > run.last_step();
  if (inputs.disks.usable_bytes == 0 || has_ended) return "";
  const RoomForRun room = room_to_go_on(inputs, run);
  return room.needed <= room.left ? "" : "other runs have been given its room: " + describe_lack(room);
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
