#include "cluster/repair/config_rebuild.h"

#include <algorithm>

#include "cluster/catalog/accuracy_marks.h"
#include "cluster/catalog/alert_text.h"
#include "cluster/catalog/bars.h"
#include "cluster/catalog/config_size.h"
#include "cluster/catalog/former_members.h"
#include "cluster/catalog/replays.h"
#include "cluster/catalog/standing.h"
#include "cluster/consensus/cold_starts.h"
#include "cluster/consensus/context.h"
#include "cluster/consensus/log_text.h"
#include "cluster/consensus/quorum.h"
#include "cluster/consensus/revocations.h"
#include "cluster/repair/recheck.h"
#include "cluster/repair/replay_requests.h"
#include "cluster/retention/hold_restoration.h"
#include "cluster/retention/storage_params.h"

namespace driftwell {
namespace {

using Config = pb::ClusterConfig;

// Each of these is several times what honest leaders need.
constexpr size_t kMaxHoldBytes = 512;
constexpr size_t kMaxUnsignedNoteBytes = 256 << 10;  // For all of them together.
constexpr size_t kMaxUsedSignatures = 1 << 14;
constexpr size_t kMaxBytesOfOutcomes = 1 << 20;
constexpr int kMaxRangesOfARun = 64;  // Holds on more than one step.

Config signed_part(const Config& old, Signatures& signatures) {
  Config config;
  config.set_pool(old.pool());
  config.set_founding(old.founding());
  config.set_epoch(old.epoch());
  config.set_revision(old.revision());
  config.set_is_checked(old.is_checked());
  config.set_runs_submitted(old.runs_submitted());
  *config.mutable_deletions() = old.deletions();
  const AccessRecords records = records_in(old, signatures);
  size_t by_revoked_labs = 0;
  for (const auto& removal : old.removals()) {
    constexpr size_t kMaxByRevokedLabs = 256;  // They may have signed them only to fill the configuration.
    const bool is_doubtful = records.contains({pb::AccessRecord::LAB, signatures.read_order(removal.second).lab});
    if (!is_doubtful || ++by_revoked_labs <= kMaxByRevokedLabs) config.mutable_removals()->insert(removal);
  }
  if (old.has_disks_trusted()) *config.mutable_disks_trusted() = old.disks_trusted();
  if (old.has_reenrolment()) *config.mutable_reenrolment() = old.reenrolment();
  for (const auto& note : old.notes()) {
    if (signatures.read_note(note.first, note.second)) config.mutable_notes()->insert(note);
  }
  return config;
}

// An honest leader writes these notes only as it removes a server, which takes a signed order. A bar is moved back to
// the member's entry if the server returns. Returns the names of the removed servers that are still barred.
std::vector<std::string> copy_notes_about_former_members(const Config& old, Config& config) {
  const auto copy = [&](const std::string& key, size_t most_bytes) {
    const auto note = old.notes().find(key);
    if (note != old.notes().end() && note->second.size() <= most_bytes) config.mutable_notes()->insert(*note);
  };
  copy(kUnconfirmedNote, kMaxUnconfirmedNoteBytes);
  std::vector<std::string> barred;
  for (const auto& removal : old.removals()) {
    const std::string& name = removal.first;
    copy(kFormerMemberNote + name, kMaxFormerMemberNoteBytes);
    if (find_member(old, server_id(name))) continue;
    const auto bar = old.notes().find(kBarNote + name);
    if (bar == old.notes().end()) continue;
    (*config.mutable_notes())[bar->first] = bar->second.substr(0, kMaxFormerMemberNoteBytes);
    barred.push_back(name);
  }
  std::ranges::sort(barred);
  return barred;
}

// The leader's own notes are short, and so were the revocations of version 0.1. The shortest are kept.
void copy_unsigned_notes(const Config& old, Config& config) {
  std::vector<std::pair<size_t, std::string>> keys_by_size;
  for (const auto& note : old.notes()) {
    if (config.notes().contains(note.first)) continue;
    if (note.first.starts_with(kBarNote) || note.first.starts_with(kFormerMemberNote)) continue;
    keys_by_size.emplace_back(note.first.size() + note.second.size(), note.first);
  }
  std::ranges::sort(keys_by_size);
  size_t bytes = 0;
  for (const auto& [size, key] : keys_by_size) {
    if ((bytes += size) > kMaxUnsignedNoteBytes) return;
    (*config.mutable_notes())[key] = old.notes().at(key);
  }
}

// A true bar keeps faulty hardware out of work, so bars stay unless no honest leader can have made them. Returns the
// names of those who are still barred.
std::vector<std::string> copy_members(const Config& old, Config& config) {
  *config.mutable_members() = old.members();
  *config.mutable_lab_certificates() = old.lab_certificates();
  drop_unused_certificates(config);
  const bool are_false = are_bars_ignored(old);
  std::vector<std::string> barred;
  for (pb::MemberEntry& member : *config.mutable_members()) {
    member.clear_departure();  // The leader writes back those that it has verified.
    member.set_barred(are_false ? "" : shortened(member.barred()));
    member.set_failed_audit(shortened(member.failed_audit()));
    if (!member.barred().empty() || !member.failed_audit().empty()) barred.push_back(member.server().name());
  }
  // The limit on bars is there for the hostile members that have now been revoked, so the run need not wait any more.
  if (std::cmp_greater_equal(2 * barred.size(), config.members_size())) return barred;
  for (pb::MemberEntry& member : *config.mutable_members()) {
    if (member.barred().empty()) member.set_barred(member.failed_audit());
    member.clear_failed_audit();
  }
  return barred;
}

// Any member can report that a step has failed. If that is true, the step fails again.
bool may_try_again(const Config& config, const Histories& histories, const pb::Run& run) {
  const auto replaces_it = [&](const pb::Run& other) { return other.replaces() == run.id(); };
  const bool has_a_start = run.parent() == 0 || !history_of(histories, run.id()).empty();
  return run.state() == pb::Run::FAILED && !run.hidden() && run.has_submission() && has_a_start &&
         std::ranges::none_of(config.runs(), replaces_it);
}

// A leader may pause a run because of its time step, but then a commit shows why.
bool is_paused_without_cause(const Histories& histories, const pb::Run& run) {
  if (!is_paused_for_dt(run)) return false;
  const pb::Commit* cause = history_of(histories, run.id()).find({run.accuracy_marks().paused_by().step()});
  return !cause || !is_too_coarse(run.physics().dt(), *cause);
}

pb::Run::State signed_state(const pb::Run& run, Signatures& signatures) {
  if (!run.has_state_order()) return signatures.read_order(run.submission()).command.submit().run().state();
  const pb::Command order = signatures.read_order(run.state_order()).command;
  return order.has_set_state() ? order.set_state() : pb::Run::STOPPED;  // The other kind of order is a replacement.
}

// Returns the names of the failed runs that try again.
std::vector<std::string> copy_runs(const Config& old, Config& config, const Histories& histories,
                                   Signatures& signatures) {
  std::set<ServerId> known;
  for (const pb::MemberEntry& member : old.members()) known.insert(id_of(member.server()));
  for (const auto& removal : old.removals()) known.insert(server_id(removal.first));

  const std::map<RunId, Step> in_use = ends_of_use(old);
  std::vector<std::string> retried;
  for (const pb::Run& old_run : old.runs()) {
    pb::Run& run = *config.add_runs() = old_run;
    if (may_try_again(old, histories, run)) {
      run.set_state(signed_state(run, signatures));
      retried.push_back(run.name());
    }
    if (run.has_submission() && is_paused_without_cause(histories, run)) {
      run.set_state(signed_state(run, signatures));
      run.mutable_accuracy_marks()->clear_paused_by();
    }
    // A verdict may be invented too, so the recheck is repeated. If the verdict is true, the run is paused again.
    if (may_be_paused_by_recheck(run) && !run.hidden() && run.has_submission()) {
      run.set_state(signed_state(run, signatures));
    }
    run.set_failure(run.state() == pb::Run::FAILED ? shortened(run.failure()) : "");
    run.set_parent_name(shortened(run.parent_name()));
    // The pool turns to another run only when the steps under way have ended, and those of an invented run may not.
    const bool may_be_active = is_side_run(run) || (run.id() == active_run(old).id() && in_use.contains(run.id()));
    if (!run.has_suspended_at() && !may_be_active) run.set_suspended_at(history_of(histories, run.id()).end().value);
    // A server that is not listed counts as one that may have worked on every step.
    for (const auto& joined : old_run.joined_after()) {
      if (!known.contains(joined.first)) run.mutable_joined_after()->erase(joined.first);
    }
    if (!run.hidden() || is_recoverable(run)) continue;
    run.clear_state_order();
    run.clear_last_step_order();
  }
  restart_rechecks(config);
  return retried;
}

// The next leader cannot tell a true alert from a false one, and a true one must not get lost.
void copy_alerts(const Config& old, Config& config) {
  for (int i = std::max(0, old.alerts_size() - kMaxAlerts); i < old.alerts_size(); ++i) {
    const pb::Alert& old_alert = old.alerts(i);
    const pb::Run* run = find_run(config, old_alert.run());
    if (run && old_alert.key() == failure_alert(run->id()) && run->state() != pb::Run::FAILED) continue;
    pb::Alert& alert = *config.add_alerts();
    alert.set_key(shortened(old_alert.key()));
    alert.set_text(shortened(old_alert.text()));
    alert.set_run(old_alert.run());
  }
}

// Only `driftwell run` can have changed a schedule before that was signed.
std::map<RunId, pb::Slots> plausible_slots(const Config& config, Signatures& signatures) {
  const bool is_local = config.has_reenrolment() && signatures.read_order(config.reenrolment()).command.reenrol() != 0;
  std::map<RunId, pb::Slots> all;
  size_t bytes = 0;
  for (pb::Slots slots : config.retention().slots()) {
    const pb::Run* run = find_run(config, slots.run());
    if (!run) continue;
    if ((bytes += slots.ByteSizeLong()) > kMaxRetentionBytes / 8) slots.clear_thinning();
    if (bytes > kMaxRetentionBytes / 8 || (run->has_submission() && !is_local)) slots.clear_unsigned_schedules();
    all.emplace(run->id(), std::move(slots));
  }
  return all;
}

// Leaves out the holds that repeat a range so often that a leader would do nothing but count steps.
std::vector<const pb::Hold*> plausible_holds(const Config& config) {
  std::map<RunId, int> ranges;
  const auto is_plausible = [&](const pb::Hold& hold) {
    return range_of(hold).last == Step{hold.first()} || ++ranges[hold.run()] <= kMaxRangesOfARun;
  };
  std::vector<const pb::Hold*> holds;
  for (const pb::Hold& hold : config.retention().holds()) {
    if (is_plausible(hold)) holds.push_back(&hold);
  }
  return holds;
}

// Moves the times from the clock of the last leader to that of this one, which may have been restarted. What lay ahead
// keeps its term, and nothing that has happened lies ahead any more.
void set_times_right(Config& config, uint64_t now_ms) {
  pb::Retention& retention = *config.mutable_retention();
  const uint64_t setback_ms = retention.clock_ms() - std::min(retention.clock_ms(), now_ms);
  retention.set_clock_ms(retention.clock_ms() - setback_ms);
  // The number of a true pin can be a little ahead of the clock, and must stay.
  const auto past = [&](uint64_t time_ms) {
    return time_ms > now_ms + milliseconds_in(kLongestWaitForCopies) ? now_ms : time_ms;
  };
  for (auto* holds : {retention.mutable_holds(), retention.mutable_owed()}) {
    for (pb::Hold& hold : *holds) {
      if (hold.has_expires_ms()) hold.set_expires_ms(hold.expires_ms() - std::min(hold.expires_ms(), setback_ms));
      hold.set_asked_ms(past(hold.asked_ms()));
      hold.set_copies_seen_ms(past(hold.copies_seen_ms()));
    }
  }
  if (retention.losses().has_since_ms()) retention.mutable_losses()->set_since_ms(past(retention.losses().since_ms()));
  for (pb::Slots& slots : *retention.mutable_slots()) {
    if (slots.allowance().has_fewer_since_ms())
      slots.mutable_allowance()->set_fewer_since_ms(past(slots.allowance().fewer_since_ms()));
  }
  for (pb::Run& run : *config.mutable_runs()) {
    limit_wait_for_recheck(run, now_ms);
    if (!run.has_replay()) continue;
    run.mutable_replay()->set_stage_began_ms(past(run.replay().stage_began_ms()));
    for (auto& pin : *run.mutable_replay()->mutable_awaited_pins()) pin.set_asked_ms(past(pin.asked_ms()));
  }
}

// Leaves room for the holds that `restore_holds` adds.
void copy_retention(const Config& old_config, Signatures& signatures, pb::Retention& retention) {
  const pb::Retention& old = old_config.retention();
  for (auto& entry : plausible_slots(old_config, signatures)) *retention.add_slots() = std::move(entry.second);
  retention.set_notice_ms(old.notice_ms());
  retention.set_clock_ms(old.clock_ms());
  retention.set_lacks_recent_steps(old.lacks_recent_steps());
  *retention.mutable_shortfall() = old.shortfall();
  if (old.losses().ByteSizeLong() <= kMaxTextBytes) *retention.mutable_losses() = old.losses();
  for (const pb::Hold& owed : old.owed()) {
    constexpr std::chrono::milliseconds kLongestOwed = kLongestPin + std::chrono::minutes(1);  // As after a release.
    if (owed.ByteSizeLong() > kMaxHoldBytes || std::cmp_greater(retention.owed_size(), kMaxOwedSteps)) continue;
    (*retention.add_owed() = owed).set_expires_ms(std::min(owed.expires_ms(), old.clock_ms() + kLongestOwed.count()));
  }
  uint64_t kept_again = 0;
  for (const pb::Retention::KeptAgain& of_run : old.kept_again()) {
    if ((kept_again += 1 + of_run.steps_size()) > kMaxKeptSteps) break;
    (*retention.add_kept_again() = of_run).DiscardUnknownFields();
  }
  size_t bytes = retention.ByteSizeLong();
  std::set<RunId> branches;  // Each has one source.
  for (const pb::Hold* hold : plausible_holds(old_config)) {
    if (hold->ByteSizeLong() > kMaxHoldBytes) continue;
    if (hold->reason() == pb::Hold::BRANCH && !branches.insert(hold->branch()).second) continue;
    if ((bytes += hold->ByteSizeLong()) > kMaxRetentionBytes / 3 ||
        retention.holds_size() >= kMaxHolds / 3 + kHoldsOfARun * old_config.runs_size())
      return;
    *retention.add_holds() = *hold;
  }
}

// A hostile leader may have kept a token's record out of the configuration, so what this server has been told counts
// too.
std::set<std::string> possible_owners_of_pins(const Config& config, Signatures& signatures) {
  std::set<std::string> owners{"", "@pool"};  // The pool's own pins, and those for requests that its key has signed.
  const auto consider = [&](const std::string& key, const std::string& value) {
    const auto record = signatures.read_note(key, value);
    if (record && record->kind() == pb::AccessRecord::TOKEN && !record->revoked()) owners.insert(record->name());
  };
  for (const auto& note : config.notes()) consider(note.first, note.second);
  for (const pb::Command::Note& note : signatures.notes_missing_from(config)) consider(note.key(), note.value());
  return owners;
}

// Pins use up the pool's number of pins and its room. Nobody could release one whose owner has no token, and none that
// an honest leader makes lasts longer than a client may ask for. But version 0.1 signed no tokens, and allowed a day.
void end_impossible_pins(Config& config, const RetentionInputs& inputs, Signatures& signatures) {
  if (signatures.has_unsigned_past()) return;
  const std::set<std::string> owners = possible_owners_of_pins(config, signatures);
  for (pb::Hold& hold : *config.mutable_retention()->mutable_holds()) {
    if (hold.reason() != pb::Hold::PIN && hold.reason() != pb::Hold::UNPINNED) continue;
    Duration longest = kLongestPin + kLongestWaitForCopies;
    if (!owners.contains(hold.owner())) {
      hold.set_reason(pb::Hold::UNPINNED);
      hold.clear_owner();
      longest = inputs.timing.retention;
    }
    hold.set_expires_ms(std::min(hold.expires_ms(), expiry_after(longest, inputs)));
  }
  for (pb::Run& run : *config.mutable_runs()) {
    if (!run.has_replay()) continue;
    erase_awaited_pins(*run.mutable_replay(), [&](const auto& pin) { return !owners.contains(pin.owner()); });
  }
}

// The leader forgets old cold starts and expired signatures. The voters are left out, since it soon names new ones.
void copy_what_mends_itself(const Config& old, Config& config) {
  for (const pb::ColdStart& start : old.cold_starts()) add_cold_start(config, start);
  if (old.usage().ByteSizeLong() <= kMaxUnsignedNoteBytes) *config.mutable_usage() = old.usage();
  if (old.used_signatures().size() <= kMaxUsedSignatures) *config.mutable_used_signatures() = old.used_signatures();
  if (old.order_outcomes().SpaceUsedExcludingSelfLong() <= kMaxBytesOfOutcomes)
    *config.mutable_order_outcomes() = old.order_outcomes();
}

}  // namespace

bool needs_rebuilding(const Config& config, Signatures& signatures) {
  const auto& slots = config.retention().slots();
  const std::map<RunId, pb::Slots> plausible = plausible_slots(config, signatures);
  const auto is_forged = [&](const pb::Slots& of_run) {
    return plausible.contains(of_run.run()) && plausible.at(of_run.run()).ByteSizeLong() != of_run.ByteSizeLong();
  };
  return is_half_full(config, signatures) || std::ranges::any_of(slots, is_forged) ||
         std::ranges::adjacent_find(slots, std::greater_equal(), &pb::Slots::run) != slots.end() ||
         std::cmp_less(plausible_holds(config).size(), config.retention().holds_size());
}

std::string rebuild_config(Config& config, const RetentionInputs& inputs, const pb::Floor& floor,
                           Signatures& signatures) {
  Config old = config;
  old.DiscardUnknownFields();
  set_times_right(old, inputs.clock_ms);
  config = signed_part(old, signatures);
  const std::vector<std::string> barred_and_removed = copy_notes_about_former_members(old, config);
  copy_unsigned_notes(old, config);
  const std::vector<std::string> barred = copy_members(old, config);
  const std::vector<std::string> retried = copy_runs(old, config, inputs.histories, signatures);
  copy_alerts(old, config);
  copy_retention(old, signatures, *config.mutable_retention());
  copy_what_mends_itself(old, config);

  std::string message = restore_holds(*config.mutable_retention(), inputs, floor);
  end_impossible_pins(config, inputs, signatures);
  restart_replays(config, inputs);

  const auto add_sentence = [&](std::string_view start, const std::vector<std::string>& names) {
    if (!names.empty()) message += fmt::format("{}{}: {}.", message.empty() ? "" : " ", start, list_some(names));
  };
  add_sentence("These runs had failed, and try again", retried);
  add_sentence("These servers stay barred until you pardon them", barred);
  add_sentence("These removed servers are barred if they return, until you pardon them", barred_and_removed);
  return message;
}

}  // namespace driftwell
