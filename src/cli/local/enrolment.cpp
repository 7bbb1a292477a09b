#include "cli/local/enrolment.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <fstream>

#include "app/handover_note.h"
#include "app/server.h"
#include "app/server_folder.h"
#include "cli/admin/pool_folder.h"
#include "cli/local/recipients.h"
#include "cli/local/step_log.h"
#include "cli/new_run.h"
#include "cluster/catalog/bars.h"
#include "cluster/catalog/enrolments.h"
#include "cluster/catalog/former_members.h"
#include "cluster/catalog/run_list.h"
#include "cluster/repair/config_rebuild.h"
#include "cluster/repair/holdings.h"
#include "env/own_files.h"
#include "platform/trust/authority.h"
#include "platform/trust/command_authorizer.h"
#include "platform/trust/credentials.h"
#include "platform/trust/pool_signatures.h"
#include "platform/trust/signed_request.h"
#include "query/digests/digest_file.h"
#include "query/series/merger.h"
#include "store/wire.h"

namespace driftwell {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kNextEpoch = uint64_t{1} << kEpochRandomBits;
// A run's invitations never leave its folder, and a server's `command` must work for as long as the run does.
constexpr auto kInvitationLifetime = std::chrono::hours(24 * 3650);

std::vector<Recipient> open_recipients(StoppedPool& pool, const RunFolder& folder,
                                       const std::vector<pb::Server>& members) {
  std::vector<Recipient> recipients;
  for (const pb::Server& member : members) {
    const fs::path dir = folder.server_dir(member.name());
    recipients.push_back({member.lab(), &pool.open(dir).store});
    sync_folder(dir);
  }
  sync_folder(folder.server_dir(""));
  return recipients;
}

// The servers of a run's folder have fixed names, and the operator starts them anew.
void withdraw_revocation(const RunFolder& folder, const AccessList& access, pb::AccessRecord::Kind kind,
                         const std::string& name, pb::ClusterConfig& config) {
  std::optional<pb::AccessRecord> record = access.find(kind, name);
  if (record ? !record->revoked() : !config.notes().contains(note_key(kind, name))) return;
  if (!record) record.emplace();
  record->set_kind(kind);
  record->set_name(name);
  record->set_revoked(false);
  (*config.mutable_notes())[note_key(kind, name)] = sign_record(Authority(folder.keys()).signer(), *record);
  PoolFolder(folder.root()).note_revocation(kind == pb::AccessRecord::LAB ? "lab" : "server", name, false);
  spdlog::warn("{} was revoked, and takes part again with new credentials", name);
}

// A revocation may be in force on some servers, though no leader has stored it yet.
void keep_revocations(const RunFolder& folder, const Authority& authority, pb::ClusterConfig& config) {
  AccessList known(authority.signer().certificate);
  known.add_notes(config);
  for (const fs::path& dir : entries_named(folder.credentials(), ".*")) {
    if (!fs::exists(Credentials::access_file(dir))) continue;
    try {
      known.restore(parse<pb::SavedAccess>(read_file(Credentials::access_file(dir))));
    } catch (const Error& error) {
      spdlog::warn("{} is damaged: {}", Credentials::access_file(dir).string(), error.what());
    }
  }
  for (const pb::Command::Note& note : known.missing_from(config)) {
    if (known.verify(note.value()).revoked()) (*config.mutable_notes())[note.key()] = note.value();
  }
}

// Labs may have changed, so every server gets new credentials.
void issue_credentials(const RunFolder& folder, const std::vector<pb::Server>& members, pb::ClusterConfig& config) {
  const Authority authority(folder.keys());
  config.set_pool(authority.pool());
  keep_revocations(folder, authority, config);
  fs::remove_all(folder.credentials());
  std::vector<Seed> seeds;
  std::set<std::string> labs;
  for (const pb::Server& member : members) {
    seeds.push_back(parse_seed(member.name() + "=" + member.address()));
    labs.insert(member.lab());
  }
  // All labs are the user's own, and a stated number lets each have any share of the votes.
  for (const std::string& lab : labs) {
    write_invitation(folder.invitation(lab),
                     authority.invite(lab, kInvitationLifetime, seeds, kAnyNumberOfServers - 1));
  }
  AccessList access(authority.signer().certificate);
  access.add_notes(config);
  for (const std::string& lab : labs) withdraw_revocation(folder, access, pb::AccessRecord::LAB, lab, config);
  for (const pb::Server& member : members) {
    withdraw_revocation(folder, access, pb::AccessRecord::SERVER, member.name(), config);
  }
  if (access.find_token(folder.read_token())) return;
  NewToken token = make_token("run", /*reads_as_operator=*/true);
  if (const auto earlier = access.find(token.record.kind(), token.record.name())) {
    token.record.set_serial(earlier->serial());
  }
  (*config.mutable_notes())[note_key(token.record.kind(), token.record.name())] =
      sign_record(authority.signer(), token.record);
  write_secret(folder.token_file(), token.secret + "\n");
}

// The pool's clock stands still while it is stopped, so a client's pin has the rest of its time after a restart. The
// same goes for the checkpoints that a revocation holds. The pool's own brief holds were for requests that are over.
bool is_dropped_on_restart(const pb::Hold& hold) {
  return hold.has_expires_ms() && !is_clients_pin(hold) && hold.reason() != pb::Hold::TRUSTED;
}

// Leaves the orders that a live pool would have about the runs that have been replaced, or are about to be, so that
// they can still be brought back. No other deletion is needed any more.
void sign_replacements(const pb::OperatorKey& key, pb::ClusterConfig& config) {
  config.clear_deletions();
  for (pb::Run& run : *config.mutable_runs()) {
    pb::Run* old = find_run(config, run.replaces());
    if (old && old->state() == pb::Run::STOPPED) *old->mutable_state_order() = run.submission();
    if (!is_recoverable(run)) continue;
    pb::Command replacement;
    replacement.set_run(run.id());
    replacement.mutable_submit()->mutable_run()->set_id(run.replaced_by());
    replacement.mutable_submit()->set_replace(true);
    replacement.mutable_submit()->set_is_reversible(true);
    if (run.state() != pb::Run::FAILED) run.set_state(pb::Run::STOPPED);
    (*config.mutable_deletions())[run.id()] = *run.mutable_state_order() = sign_command(key, replacement);

    const pb::Run* successor = find_run(config, run.replaced_by());
    if (successor && (!successor->hidden() || is_recoverable(*successor))) continue;
    pb::Command deletion;
    deletion.set_run(run.replaced_by());
    deletion.set_delete_run(true);
    (*config.mutable_deletions())[run.replaced_by()] = sign_command(key, deletion);
  }
}

// A revocation marks the steps of whoever has been a member, so every name that has gone keeps a signed removal.
void sign_removals(const pb::OperatorKey& key, const pb::ClusterConfig& earlier, pb::ClusterConfig& config) {
  const auto sign_unless_member = [&](const std::string& name) {
    if (find_member(config, server_id(name))) return;
    pb::Command command;
    command.set_remove(name);
    (*config.mutable_removals())[name] = sign_command(key, command);
  };
  config.clear_removals();
  for (const auto& removal : earlier.removals()) sign_unless_member(removal.first);
  for (const pb::MemberEntry& member : earlier.members()) {
    if (find_member(config, server_id(member.server().name()))) continue;
    note_former_member(config, member.server());
    if (!member.server().is_guest()) sign_unless_member(member.server().name());
  }
}

// The runs' settings may have changed, and an older version did not sign them. So each is submitted as it now stands.
void sign_as_operator(const Signer& pool, const pb::ClusterConfig& earlier, pb::ClusterConfig& config) {
  pb::OperatorKey key;
  key.set_name(kPoolSigner);
  key.set_pool_certificate(pool.certificate);
  key.set_key(pool.key);
  for (pb::Run& run : *config.mutable_runs()) {
    if (is_replacement_withdrawn(config, run)) run.clear_replaces();  // The order that shows it is about to go.
  }
  for (pb::Run& run : *config.mutable_runs()) {
    run.clear_submission();
    run.clear_state_order();
    run.clear_last_step_order();
    if (run.has_replay()) continue;
    pb::Command command;
    *command.mutable_submit()->mutable_run() = run;
    command.mutable_submit()->set_replace(run.replaces() != 0);
    command.mutable_submit()->set_is_reversible(run.replaces() != 0);
    command.set_run(run.replaces());
    *run.mutable_submission() = sign_command(key, command);
  }
  sign_replacements(key, config);
  pb::Command command;
  command.set_reenrol(config.epoch());
  *config.mutable_reenrolment() = sign_command(key, command);
  sign_removals(key, earlier, config);
  config.set_is_checked(true);
}

// Resuming is no pardon. As after a removal, the run waits for those whose bars would be too many to count.
void keep_bars(const pb::ClusterConfig& earlier, pb::ClusterConfig& config) {
  for (pb::MemberEntry& member : *config.mutable_members()) {
    const pb::MemberEntry* before = find_member(earlier, server_id(member.server().name()));
    if (before && !before->barred().empty() && !are_bars_ignored(earlier))
      (*config.mutable_notes())[kBarNote + member.server().name()] = before->barred();
    if (before) member.set_failed_audit(before->failed_audit());
    restore_bar(config, member);
  }
}

// Opens an epoch later than any before, with these members and no voters.
void enrol(StoppedPool& pool, const RunFolder& folder, const std::vector<pb::Server>& members,
           MetadataRecord& metadata_record) {
  pb::ClusterConfig& config = metadata_record.config;
  const pb::ClusterConfig earlier = config;
  issue_credentials(folder, members, config);
  metadata_record.promised = std::max(metadata_record.promised, Epoch{config.epoch()}) + kNextEpoch;
  config.set_epoch(metadata_record.promised.value);
  config.clear_succession();
  config.mutable_retention()->clear_owed();
  auto& holds = *config.mutable_retention()->mutable_holds();
  holds.erase(std::remove_if(holds.begin(), holds.end(), is_dropped_on_restart), holds.end());
  config.clear_members();
  config.clear_lab_certificates();
  for (const pb::Server& member : members) {
    driftwell::enrol(config, member, sign_enrolment(read_invitation(folder.invitation(member.lab())), member));
  }
  keep_bars(earlier, config);
  sign_as_operator(Authority(folder.keys()).signer(), earlier, config);
  note_enrolment(folder, config, earlier);
  for (const pb::Server& member : members)
    write_metadata_record(pool.open(folder.server_dir(member.name())).disk, metadata_record);
  note_enrolment(folder, config, config);
  for (const pb::Run* run : visible_runs(metadata_record.config)) {
    forget_logged_steps(step_log_file(folder, *run), history_of(metadata_record.histories, run->id()).end());
  }
  fs::remove(folder.last_run_file());
  fs::remove(folder.accept_loss_file());
}

bool is_whole(const StoppedPool& pool, const MetadataRecord& metadata_record, RunId run, Step step) {
  const pb::Commit* commit = history_of(metadata_record.histories, run).find(step);
  const std::vector<HeldVersion> held = pool.versions(run, step, commit);
  return !held.empty() && held[0].is_whole;
}

// With the checkpoint, or a model to make step 0 from, the pool can compute the newest commit again.
void check_resumable(const StoppedPool& pool, const MetadataRecord& metadata_record, const pb::Run& run) {
  const History& history = history_of(metadata_record.histories, run.id());
  const pb::ClusterConfig& config = metadata_record.config;
  if (history.empty()) return;
  const pb::Commit& newest = history.newest();
  std::set<Step> sources = fallback_steps(config, run, history, history.end()).steps;
  sources.insert({newest.step()});
  const auto is_stored = [&](Step step) { return is_whole(pool, metadata_record, run.id(), step); };
  if (!run.model().empty() || std::ranges::any_of(sources, is_stored)) return;
  throw DataError("cannot resume: {}, and there is no whole checkpoint to compute it from",
                  pool.describe_loss(config, run.id(), Step{newest.step()}, newest.tally().count()));
}

// Returns whether the recipients have all of them whole.
bool gather_needed_steps(const StoppedPool& pool, const MetadataRecord& metadata_record,
                         std::vector<Recipient>& recipients) {
  const pb::ClusterConfig& config = metadata_record.config;
  bool are_all_whole = true;
  for (const pb::Hold& hold : wanted(config)) {
    const pb::Run* run = find_run(config, hold.run());
    if (!run || is_dropped_on_restart(hold)) continue;
    const History& history = history_of(metadata_record.histories, run->id());
    const Step newest = newest_or_first(*run, history);
    const uint32_t copies = std::max(copies_of(*run), hold.copies());
    // A checkpoint that a revocation holds may have been gone before, and is then recomputed.
    const bool is_older_checkpoint = hold.reason() == pb::Hold::TRUSTED && hold.copies() == 0;
    if (is_older_checkpoint && !is_whole(pool, metadata_record, run->id(), {hold.first()})) continue;
    const bool has_own_steps = hold.copies() > 0 || is_older_checkpoint;
    for (const Step step : has_own_steps ? steps_of(hold, newest + 1) : std::vector{newest}) {
      are_all_whole &= gather_step(pool, *run, step, history.find(step), copies, recipients);
    }
  }
  return are_all_whole;
}

void gather_digests(const RunFolder& folder, const std::vector<pb::Server>& members,
                    const MetadataRecord& metadata_record) {
  std::vector<fs::path> sources;
  std::ranges::transform(folder.server_dirs(), std::back_inserter(sources), digests_folder);
  for (const pb::Run& run : metadata_record.config.runs()) {
    if (run.has_replay()) continue;
    const Step end = history_of(metadata_record.histories, run.id()).end();
    for (const pb::Server& member : members) {
      DigestFile(digests_folder(folder.server_dir(member.name())), run.id())
          .fill_from(sources, {run.first_step()}, end);
    }
  }
}

// An order needs only a majority, and those who stay may be none of it. Returns the folders that could not be read.
std::set<fs::path> gather_series(const RunFolder& folder, const std::vector<pb::Server>& members) {
  SeriesMerger merger;
  std::set<fs::path> unread;
  for (const fs::path& dir : folder.server_dirs()) {
    if (!merger.read(series_folder(dir))) unread.insert(dir);
  }
  for (const pb::Server& member : members) merger.write(series_folder(folder.server_dir(member.name())));
  return unread;
}

// To all other readers, a digest that cannot be read is merely unknown.
bool can_read_digests(const fs::path& dir) try {
  if (!fs::exists(fs::symlink_status(digests_folder(dir)))) return true;
  for (const fs::directory_entry& entry : fs::directory_iterator(digests_folder(dir))) {
    std::ifstream file(entry.path(), std::ios::binary);
    if (!file || file.ignore(std::numeric_limits<std::streamsize>::max()).bad()) return false;
  }
  return true;
} catch (const fs::filesystem_error&) {
  return false;
}

// Whatever else is in it stays, and then so does the folder.
void remove_server_folder(const fs::path& dir) {
  std::error_code ignored;
  if (!fs::is_symlink(dir) && fs::exists(store_folder(dir), ignored)) {
    remove_etcd_data(dir);
    for (const auto part : {digests_folder, series_folder, scratch_folder, pid_file, handover_file, store_folder}) {
      fs::remove_all(part(dir), ignored);
    }
  }
  if (fs::is_directory(dir)) fs::remove(dir, ignored);
}

}  // namespace

MetadataRecord found_pool(const RunFolder& folder, const std::vector<pb::Server>& members, const InitialConditions& ic,
                          const pb::Run& settings, const std::function<void()>& poll) {
  MetadataRecord metadata_record;
  pb::Run& run = *metadata_record.config.add_runs() = describe_run(ic, settings);
  if (run.name().empty()) run.set_name("run-1");
  run.set_number(1);
  metadata_record.config.set_runs_submitted(1);
  open_slots(metadata_record.config, run);

  StoppedPool pool(folder, {});
  std::vector<Recipient> recipients = open_recipients(pool, folder, members);
  if (!ic.model) {
    PosixDisk scratch(folder.founding());
    *run.mutable_initial() = to_wire(
        store_initial_conditions(ic, run.id(), std::max(copies_of(run), kCheckpointCopies), scratch, recipients, poll));
  }
  enrol(pool, folder, members, metadata_record);
  return metadata_record;
}

MetadataRecord enrol_again(const RunFolder& folder, const std::vector<pb::Server>& members,
                           const std::function<RunId(MetadataRecord&)>& revise) {
  folder.require_own_servers();
  // A server that was started by hand may have outlived its run.
  std::vector<Descriptor> locks;
  std::ranges::transform(folder.server_dirs(), std::back_inserter(locks), lock_folder);
  folder.unshare_files();
  // A folder with any other name, such as a backup, was not made by `run`.
  std::vector<fs::path> surplus = entries_named(folder.server_dir(""), "server-[0-9]+");
  for (const pb::Server& member : members) std::erase(surplus, folder.server_dir(member.name()));

  StoppedPool pool(folder, {});
  MetadataRecord metadata_record = pool.metadata_record();
  const RunId resumed = revise(metadata_record);
  for (const pb::Run& run : metadata_record.config.runs()) {
    if (!run.hidden()) pool.check_not_rolled_back(metadata_record, run);
    if (run.id() == resumed) check_resumable(pool, metadata_record, run);
  }
  pool.check_not_outdated(metadata_record);

  std::vector<Recipient> recipients = open_recipients(pool, folder, members);
  const bool are_all_whole = gather_needed_steps(pool, metadata_record, recipients);
  if (!surplus.empty()) gather_digests(folder, members, metadata_record);
  const std::set<fs::path> with_unread_series = gather_series(folder, members);
  enrol(pool, folder, members, metadata_record);
  for (const fs::path& dir : surplus) {
    std::error_code unknown;
    const bool has_no_store = fs::status(store_folder(dir), unknown).type() == fs::file_type::not_found;
    const bool is_read = pool.can_read(dir) && can_read_digests(dir) && !with_unread_series.contains(dir);
    if (has_no_store || (are_all_whole && is_read)) {
      remove_server_folder(dir);
    } else {
      spdlog::warn("{} is not removed, since {}. The next resume tries again", dir.string(),
                   are_all_whole ? "some of it cannot be read" : "the servers that stay lack parts of some steps");
    }
  }
  return metadata_record;
}

}  // namespace driftwell
