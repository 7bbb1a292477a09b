#include "cli/local/enrolment.h"

#include <algorithm>

#include "cli/local/recipients.h"
#include "cli/new_run.h"
#include "platform/trust/authority.h"
#include "platform/trust/tokens.h"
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

// Labs may have changed, so every server gets new credentials.
void issue_credentials(const RunFolder& folder, const std::vector<pb::Server>& members, pb::Charter& charter) {
  const Authority authority(folder.keys());
  charter.set_pool(authority.pool());
  fs::remove_all(folder.credentials());
  std::vector<Seed> seeds;
  std::set<std::string> labs;
  for (const pb::Server& member : members) {
    seeds.push_back(parse_seed(member.name() + "=" + member.address()));
    labs.insert(member.lab());
  }
  for (const std::string& lab : labs) {
    write_invitation(folder.invitation(lab), authority.invite(lab, kInvitationLifetime, seeds));
  }
  if (check_token(charter, folder.read_token())) return;
  const NewToken token = make_token("run", Role::administrator);
  (*charter.mutable_notes())[token.note_key] = token.note_value;
  write_secret(folder.token_file(), token.secret + "\n");
}

// Opens an epoch later than any before, with these members and no council.
void enrol(StoppedPool& pool, const RunFolder& folder, const std::vector<pb::Server>& members, Testimony& testimony) {
  pb::Charter& charter = testimony.charter;
  issue_credentials(folder, members, charter);
  testimony.promised = std::max(testimony.promised, Epoch{charter.epoch()}) + kNextEpoch;
  charter.set_epoch(testimony.promised.value);
  charter.clear_council();
  charter.clear_next_council();
  charter.clear_pins();
  charter.clear_members();
  for (const pb::Server& member : members) *charter.add_members()->mutable_server() = member;
  for (const pb::Server& member : members) write_testimony(pool.open(folder.server_dir(member.name())).disk, testimony);
}

bool is_whole(const StoppedPool& pool, const Testimony& testimony, Step step) {
  const pb::Commit* commit = testimony.history.find(step);
  const std::vector<HeldVersion> held = pool.versions(testimony.charter.run().id(), step);
  return commit != nullptr && !held.empty() && held[0].tally == from_wire(commit->tally());
}

// With the anchor, or a model to make step 0 from, the pool can compute the newest commit again.
void check_resumable(const StoppedPool& pool, const Testimony& testimony) {
  const pb::Charter& charter = testimony.charter;
  if (testimony.history.empty()) return;
  const pb::Commit& newest = testimony.history.newest();
  if (is_whole(pool, testimony, Step{newest.step()}) || is_whole(pool, testimony, Step{charter.anchor()})) return;
  if (charter.anchor() == 0 && !charter.run().model().empty()) return;
  throw DataError("cannot resume: {}, and there is no whole anchor to compute it from",
                  pool.describe_loss(charter, Step{newest.step()}, newest.tally().count()));
}

void gather_needed_steps(const StoppedPool& pool, const Testimony& testimony, std::vector<Recipient>& recipients) {
  const pb::Charter& charter = testimony.charter;
  const uint32_t copies = copies_of(charter.run());
  const Step newest{testimony.history.empty() ? 0 : testimony.history.newest().step()};
  gather_step(pool, charter.run(), newest, copies, recipients);
  gather_step(pool, charter.run(), Step{charter.anchor()}, std::max(copies, kAnchorCopies), recipients);
  if (charter.has_next_anchor()) gather_step(pool, charter.run(), Step{charter.next_anchor()}, copies, recipients);
  for (const uint64_t step : charter.kept()) gather_step(pool, charter.run(), Step{step}, copies, recipients);
}

}  // namespace

Testimony found_pool(const RunFolder& folder, const std::vector<pb::Server>& members, const InitialConditions& ic,
                     const pb::Run& settings, const std::function<void()>& poll) {
  Testimony testimony;
  pb::Run& run = *testimony.charter.mutable_run() = describe_run(ic, settings);

  StoppedPool pool(folder, {});
  std::vector<Recipient> recipients = open_recipients(pool, folder, members);
  if (!ic.model) {
    PosixDisk scratch(folder.founding());
    *run.mutable_initial() = to_wire(store_initial_conditions(ic, run.id(), copies_of(run), scratch, recipients, poll));
  }
  enrol(pool, folder, members, testimony);
  return testimony;
}

Testimony enrol_again(const RunFolder& folder, const std::vector<pb::Server>& members,
                      const std::function<void(pb::Run&, const History&)>& revise) {
  // A server that was started by hand may have outlived its run.
  std::vector<Descriptor> locks;
  std::vector<fs::path> surplus = folder.server_dirs();
  locks.reserve(surplus.size());
  for (const fs::path& dir : surplus) locks.push_back(lock_folder(dir));
  for (const pb::Server& member : members) std::erase(surplus, folder.server_dir(member.name()));

  StoppedPool pool(folder, {});
  Testimony testimony = pool.testimony();
  pool.check_not_rolled_back(testimony.history);
  check_resumable(pool, testimony);
  revise(*testimony.charter.mutable_run(), testimony.history);

  std::vector<Recipient> recipients = open_recipients(pool, folder, members);
  gather_needed_steps(pool, testimony, recipients);
  enrol(pool, folder, members, testimony);
  for (const fs::path& dir : surplus) {
    std::error_code still_mounted;
    if (fs::exists(store_folder(dir)) || fs::is_empty(dir)) fs::remove_all(dir, still_mounted);
  }
  return testimony;
}

}  // namespace driftwell
