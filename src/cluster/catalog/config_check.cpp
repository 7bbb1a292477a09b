#include "cluster/catalog/config_check.h"

#include <google/protobuf/util/message_differencer.h>

#include <algorithm>
#include <set>
#include <unordered_map>

#include "balance/balancer.h"
#include "cluster/catalog/accuracy_marks.h"
#include "cluster/catalog/config_size.h"
#include "cluster/catalog/deletions.h"
#include "cluster/catalog/runs.h"
#include "cluster/catalog/standing.h"
#include "cluster/catalog/submitters.h"
#include "cluster/consensus/quorum.h"
#include "cluster/consensus/revocations.h"
#include "dynamics/model.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using Config = pb::ClusterConfig;
using Request = pb::Command::SignedRequest;

// For a server's description and for a lab's certificate, which take a few hundred bytes.
constexpr size_t kMaxEnrolmentBytes = 4096;

template <class... Args>
void require(bool holds, fmt::format_string<Args...> why_not, Args&&... args) {
  if (!holds) throw DataError(why_not, std::forward<Args>(args)...);
}

template <class Check>
std::string objection_of(Check check) try {
  check();
  return "";
} catch (const Error& error) {
  constexpr size_t kMaxLength = 300;  // It may quote a name that a peer has chosen.
  return std::string(error.what()).substr(0, kMaxLength);
}

// Unknown fields do not count, so that an honest leader can drop those that a hostile one has added.
template <class Message>
bool are_equal(const Message& a, const Message& b) {
  // The same bytes settle it quickly, but a map's entries may be written in any order.
  if (a.SerializeAsString() == b.SerializeAsString()) return true;
  std::array<Message, 2> known{a, b};
  for (Message& message : known) message.DiscardUnknownFields();
  return google::protobuf::util::MessageDifferencer::Equals(known[0], known[1]);
}

template <class Map, class Key>
const typename Map::mapped_type* find_in(const Map& map, const Key& key) {
  const auto found = map.find(key);
  return found == map.end() ? nullptr : &found->second;
}

// What decides a run's results and what is kept of them. None of it changes after the submission.
pb::Run settings_of(const pb::Run& run) {
  pb::Run settings;
  settings.set_id(run.id());
  settings.set_name(run.name());
  *settings.mutable_physics() = run.physics();
  settings.set_start_time(run.start_time());
  settings.set_start_time_step(run.start_time_step());
  settings.set_model(run.model());
  if (run.has_initial()) *settings.mutable_initial() = run.initial();
  settings.set_first_step(run.first_step());
  settings.set_copies(run.copies());
  settings.set_keep_every(run.keep_every());
  settings.set_keep_bytes(run.keep_bytes());
  settings.set_audit_share(run.audit_share());
  settings.set_balance_mode(run.balance_mode());
  settings.set_share(run.share());
  settings.set_suite(run.suite());
  settings.set_submitter(run.submitter());
  *settings.mutable_labels() = run.labels();
  settings.set_parent(run.parent());
  if (run.has_parent_tally()) *settings.mutable_parent_tally() = run.parent_tally();
  return settings;
}

// The settings that a leader chooses for a replay (repair/replay_list.cpp).
bool has_only_a_replays_settings(const pb::Run& run) {
  constexpr size_t kMaxSettingsBytes = 16 << 10;  // They take a few hundred.
  pb::Run rest = settings_of(run);
  if (rest.ByteSizeLong() > kMaxSettingsBytes || rest.copies() > 2) return false;
  if (rest.balance_mode() > static_cast<uint32_t>(BalanceMode::scrambled)) return false;
  if (rest.audit_share() > 0 && rest.audit_share() <= 1) rest.clear_audit_share();
  if (rest.share() > 0 && rest.share() <= 1) rest.clear_share();
  rest.clear_id();
  rest.clear_name();
  rest.clear_physics();
  rest.clear_model();
  rest.clear_initial();
  rest.clear_first_step();
  rest.clear_copies();
  rest.clear_balance_mode();
  return rest.ByteSizeLong() == 0;
}

// A signed command that names no run was meant for the default one, which could have been any.
bool is_about(const pb::Command& command, RunId run) { return command.run() == 0 || command.run() == run; }

bool is_replacement_of(const pb::Command& command, RunId run) {
  return command.submit().replace() && command.run() == run;
}

// The rules. Each method throws DataError.
class Rules {
 public:
  Rules(const Config& committed, Signatures& signatures)
      : old_(committed),
        signatures_(signatures),
        old_records_(records_in(committed, signatures)),
        old_runs_(ends_of_use(committed)),
        old_deletions_(committed, signatures),
        allows_unsigned_(committed.members().empty() ? signatures.has_unsigned_past() : !committed.is_checked()) {}

  void check_identity(const Config& next) const {
    require(old_.founding() == 0 || next.founding() == old_.founding(), "it has another founding number");
    require(next.is_checked() || allows_unsigned_, "it claims to come from a version without signatures");
  }

  // A server that was absent at `trust-disks` may have a later epoch, but must not undo what was committed since.
  void check_trust(const Config& next) const {
    const pb::TrustOrder& trust = next.disks_trusted();
    require(trust.signed_at() >= old_.disks_trusted().signed_at(), "it is from before the last `trust-disks`");
    if (are_equal(trust, old_.disks_trusted())) return;
    const Order order = signatures_.read_order(trust.order());
    require(order.command.has_trust_disks() && order.serial == trust.signed_at(),
            "no operator has vouched for the disks");
  }

  void check_records(const AccessRecords& records) const {
    for (const auto& [key, old] : old_records_) {
      const pb::AccessRecord* record = find_in(records, key);
      require(record && record->serial() >= old.serial(), "it takes back the operator's record about {:?}", old.name());
    }
  }

  // Version 0.1 did not sign its revocations, so a new server may believe an unsigned one.
  void check_unsigned_revocations(const Config& next) const {
    if (allows_unsigned_ || old_.members().empty()) return;
    for (const auto& note : next.notes()) {
      const std::string* old = find_in(old_.notes(), note.first);
      require(!note.first.starts_with("revoked/") || (old && *old == note.second) ||
                  signatures_.read_note(note.first, note.second),
              "no operator has signed the note {:?}", note.first);
    }
  }

  void check_runs(const Config& next) const {
    const std::map<RunId, Step> in_use = ends_of_use(next);
    const Deletions deletions(next, signatures_);
    std::set<RunId> earlier;
    std::set<uint64_t> numbers;
    for (const pb::Run& run : next.runs()) {
      require(run.id() != 0 && !run.has_block() && !earlier.contains(run.id()), "run {:?} has no ID of its own",
              run.name());
      const bool is_as_committed = !allows_unsigned_ && !run.hidden() && find_run(old_, run.id()) == &run;
      if (!is_as_committed) check_run(run, in_use.contains(run.id()));
      if (!in_use.contains(run.id())) check_unused_run(run, next);
      // The leader ends a replay whose run has gone.
      const pb::Run* replayed = run.has_replay() ? find_run(next, run.replay().run()) : nullptr;
      if (replayed) check_replay(run, *replayed);
      if (in_use.contains(run.id()) && run.parent() != 0) {
        require(earlier.contains(run.parent()), "the parent of run {:?} is missing", run.name());
      }
      const bool was_deleted = next.deletions().contains(run.id()) || deletions.include(run);
      require(run.hidden() || !was_deleted, "the deleted run {:?} is back", run.name());
      require(!run.has_submission() || run.number() == 0 || numbers.insert(run.number()).second,
              "run {:?} has no number of its own", run.name());
      require(!run.has_submission() || !may_be_forgotten(run, run.submission()), "run {:?} {}", run.name(),
              kSubmittedBeforeADeletion);
      earlier.insert(run.id());
    }
    check_order(next);
    require(deletions.follow(old_deletions_), "it forgets that some runs are deleted");
    check_deletions(next, deletions);
    check_recoverable_runs(next, deletions);
  }

  // `is_in_use` is false for a replay, and for what is left of a run or a replay that has gone.
  void check_run(const pb::Run& run, bool is_in_use) const {
    from_wire(run.physics());
    require(!run.has_replay() || (!is_in_use && !run.has_submission()), "run {:?} passes for a replay", run.name());
    require(!run.hidden() || run.replaces() == 0, "the hidden run {:?} would replace another", run.name());
    const pb::Run* old = check_unchanged(run);
    if (!is_in_use) return;
    if (run.has_submission()) return check_later_orders(run, submitted_as(run), old);
    if (allows_unsigned_) return;
    require(old != nullptr, "no operator has submitted run {:?}", run.name());
    check_later_orders(run, *old, old);
  }

  // Nothing signed may be left of a replay's run. But an honest leader must be able to work on it and to remove it.
  void check_unused_run(const pb::Run& run, const Config& next) const {
    if (run.has_submission()) return void(submitted_as(run));
    // It may also be what is left of a run that an older version began.
    const pb::Run* old = find_run(old_, run.id());
    require(
        has_only_a_replays_settings(run) || allows_unsigned_ || (old && are_equal(settings_of(run), settings_of(*old))),
        "the hidden run {:?} is neither a replay nor a deleted run", run.name());
    const auto is_like_it = [&](const pb::Run& other) {
      return (!other.hidden() || other.has_submission()) && other.physics().version() == run.physics().version() &&
             (run.model().empty() || other.model() == run.model());
    };
    if (std::ranges::any_of(next.runs(), is_like_it) || std::ranges::any_of(old_.runs(), is_like_it)) return;
    require(run.physics().version() >= kOldestPhysicsVersion && run.physics().version() <= kPhysicsVersion,
            "the hidden run {:?} has unknown physics", run.name());
    if (!run.model().empty()) Model::parse(run.model());
  }

  // Only the settings matter for computing. A signed run may be newer than anything that this server has heard of.
  void check_planned_run(const pb::Run& run) const {
    if (run.has_submission()) return void(submitted_as(run));
    require(check_unchanged(run) || run.hidden() || allows_unsigned_, "no operator has submitted run {:?}", run.name());
  }

  static void check_replay(const pb::Run& replay, const pb::Run& replayed) {
    pb::Physics backward = replayed.physics();
    backward.set_dt(-backward.dt());
    const bool has_its_physics = are_equal(replay.physics(), replayed.physics()) ||
                                 (replay.model().empty() && are_equal(replay.physics(), backward));
    const bool has_its_source = replay.model().empty() || (replay.model() == replayed.model());
    require(replayed.id() == replay.replay().run() && !replayed.has_replay() && has_its_physics && has_its_source,
            "the replay {:?} does not follow from its run", replay.name());
  }

  void check_members(const Config& next, const AccessRecords& records) const {
    std::unordered_map<ServerId, const pb::MemberEntry*> members;
    std::unordered_map<std::string_view, uint32_t> listed_of_lab;
    for (const pb::MemberEntry& member : next.members()) {
      const pb::Server& server = member.server();
      require(members.emplace(server_id(server.name()), &member).second, "{:?} is listed twice", server.name());
      const uint32_t earlier = listed_of_lab[server.lab()]++;
      if (!member.has_enrolment()) {
        const auto is_it = [&](const pb::MemberEntry& old) {
          return old.server().name() == server.name() && !old.has_enrolment() && are_equal(old.server(), server);
        };
        require(allows_unsigned_ || std::ranges::any_of(old_.members(), is_it), "no lab has signed for {:?}",
                server.name());
        continue;
      }
      const uint32_t index = member.enrolment().certificate_index();
      require(std::cmp_less(index, next.lab_certificates_size()), "{:?} has no certificate", server.name());
      check_enrolment(server, member.enrolment(), next.lab_certificates(static_cast<int>(index)), earlier);
      if (member.state() == pb::MemberEntry::LEAVING) {
        check_still_leaving(next, server.name());
      } else {
        check_not_removed(next, server, member.enrolment());
      }
    }

    check_removals(next, records);
    for (const pb::MemberEntry& old : old_.members()) {
      const auto* found = find_in(members, server_id(old.server().name()));
      require((found && goes_on(old, **found)) || allows_unsigned_ || may_go(old, next, records),
              "no operator has removed {:?}", old.server().name());
    }
  }

  // A leaving member still counts in one majority, so one that has gone must not come back as leaving.
  void check_still_leaving(const Config& next, const std::string& name) const {
    const auto is_it = [&](const pb::MemberEntry& old) { return old.server().name() == name; };
    const Request* removal = find_in(next.removals(), name);
    require(
        allows_unsigned_ || std::ranges::any_of(old_.members(), is_it) || (removal && is_new_removal(name, *removal)),
        "{:?} has left already", name);
  }

  // `earlier` is how many servers of the same lab are listed before this one.
  void check_enrolment(const pb::Server& server, const pb::Enrolment& enrolment, const std::string& lab_certificate,
                       uint32_t earlier) const {
    require(
        std::max({server.ByteSizeLong(), lab_certificate.size(), enrolment.signature().size()}) <= kMaxEnrolmentBytes,
        "the description or the certificate of {:?} is too long", server.name());
    const uint32_t allowed = signatures_.read_enrolment(server, enrolment, lab_certificate);
    require(earlier < allowed, "the lab {} already has the {} servers that its invitation allows", server.lab(),
            allowed);
  }

  void check_not_removed(const Config& config, const pb::Server& server, const pb::Enrolment& enrolment) const {
    const Request* removal = find_in(config.removals(), server.name());
    require(!removal || enrolment.signed_at() >= signatures_.read_order(*removal).serial,
            "{:?} was removed after it had started; if it is to join again, start it anew", server.name());
  }

  // Whether the order is later than the last one that removed this server, and so has not been used before.
  bool is_new_removal(const std::string& name, const Request& request) const {
    const Order order = read_order(request);
    require(order.command.has_remove() && order.command.remove() == name, "no operator has removed {:?}", name);
    const pb::MemberEntry* member = order.lab.empty() ? nullptr : find_member(old_, server_id(name));
    require(!member || !has_vote(*member) || member->server().lab() == order.lab, "another lab has removed {:?}", name);
    const Request* last = find_in(old_.removals(), name);
    return !last || order.serial > signatures_.read_order(*last).serial;
  }

 private:
  // A second operator's orders stay valid when its key is revoked, but it can give no more.
  Order read_order(const Request& request) const {
    Order order = signatures_.read_order(request);
    if (!order.signer) return order;
    const pb::AccessRecord* record = find_in(old_records_, std::pair(pb::AccessRecord::TOKEN, order.signer->name()));
    const bool is_revoked = record && record->serial() > order.signer->serial();
    require(!is_revoked || is_committed(request), "the key of the operator {} has been revoked", order.signer->name());
    return order;
  }

  pb::Command read_order_about(const pb::Run* run, const Request& request) const {
    Order order = read_order(request);
    require(!run || may_change(order.submitter(), *run), "a submitter has changed another's run");
    return std::move(order.command);
  }

  bool is_committed(const Request& request) const {
    const auto is_it = [&](const Request& known) { return known.authorization() == request.authorization(); };
    const auto is_in_entry = [&](const auto& entry) { return is_it(entry.second); };
    const auto is_in_run = [&](const pb::Run& run) {
      return is_it(run.submission()) || is_it(run.state_order()) || is_it(run.last_step_order());
    };
    return std::ranges::any_of(old_.runs(), is_in_run) ||
           std::any_of(old_.deletions().begin(), old_.deletions().end(), is_in_entry) ||
           std::any_of(old_.removals().begin(), old_.removals().end(), is_in_entry);
  }

  // Returns the run as it was committed, or null if there is nothing to compare it with.
  const pb::Run* check_unchanged(const pb::Run& run) const {
    const pb::Run* old = old_runs_.contains(run.id()) && !allows_unsigned_ ? find_run(old_, run.id()) : nullptr;
    require(!old || (!run.has_replay() && are_equal(settings_of(run), settings_of(*old)) &&
                     are_equal(run.submission(), old->submission()) && run.number() == old->number()),
            "the settings of run {:?} have changed", run.name());
    return old;
  }

  // Checks the run against its submission, and returns the run that was submitted.
  pb::Run submitted_as(const pb::Run& run) const {
    const Order order = read_order(run.submission());
    const pb::Command& command = order.command;
    pb::Run submitted = command.submit().run();
    // The leader fills these in.
    assign_to(order.submitter(), submitted);
    if (submitted.name().empty() && flaw_of_name(run.name()).empty()) submitted.set_name(run.name());
    if (submitted.model().empty() && !submitted.has_initial()) *submitted.mutable_initial() = run.initial();
    submitted.set_replaces(command.submit().replace() ? command.run() : 0);
    // A stored run may be from a release that ignored the grid's basis and the first digest. So these two are checked
    // only in a run that is known to be new.
    const pb::Run* old = find_run(old_, run.id());
    const bool is_settled = !old_.is_checked() || (old && are_equal(settings_of(run), settings_of(*old)));
    if (is_settled && run.physics().grid_basis().empty()) submitted.mutable_physics()->clear_grid_basis();
    require(command.has_submit() && are_equal(settings_of(run), settings_of(submitted)),
            "run {:?} is not the one that was submitted", run.name());
    const std::string& first_digest = command.submit().first_digest();
    require(is_settled || first_digest.empty() || first_digest == from_wire(run.initial()).state.hex(),
            "the first step of run {:?} is not the one that the operator has seen", run.name());
    return submitted;
  }

  // `first` is the run before any of the orders that it now has. `old` may be null.
  void check_later_orders(const pb::Run& run, pb::Run first, const pb::Run* old) const {
    if (run.hidden() && !is_recoverable(run)) return;
    if (run.has_state_order()) {
      const pb::Command command = read_order_about(&run, run.state_order());
      const bool is_replaced = is_replacement_of(command, run.id());
      require(is_replaced || (command.has_set_state() && is_about(command, run.id())),
              "no operator has set the state of run {:?}", run.name());
      first.set_state(is_replaced ? pb::Run::STOPPED : command.set_state());
    }
    if (first.state() == pb::Run::RUNNING && may_be_paused_by_recheck(run)) first.set_state(pb::Run::PAUSED);
    if (run.has_last_step_order()) {
      const pb::Command command = read_order_about(&run, run.last_step_order());
      require(command.has_set_last_step() && is_about(command, run.id()),
              "no operator has set the last step of run {:?}", run.name());
      first.set_last_step(command.set_last_step());
    }
    const bool is_leaders_word =
        run.state() == pb::Run::FAILED || (first.state() == pb::Run::RUNNING && is_paused_for_dt(run));
    require(run.state() == first.state() || is_leaders_word, "no operator has set the state of run {:?}", run.name());
    require(run.has_last_step() == first.has_last_step() && run.last_step() == first.last_step(),
            "no operator has set the last step of run {:?}", run.name());
    require(run.replaces() == 0 || run.replaces() == first.replaces(), "run {:?} was not submitted to replace another",
            run.name());
    if (!old) return;
    require(serial_of(run.state_order()) >= serial_of(old->state_order()) &&
                serial_of(run.last_step_order()) >= serial_of(old->last_step_order()),
            "run {:?} follows an order that was signed later than this one", run.name());
  }

  // An order that was never given counts as the earliest.
  int64_t serial_of(const Request& request) const {
    return request.authorization().empty() ? INT64_MIN : signatures_.read_order(request).serial;
  }

  // The order decides which run is meant by a query or a command that names none.
  void check_order(const Config& next) const {
    if (allows_unsigned_) return;
    std::unordered_map<RunId, int> places;
    for (int place = 0; place < old_.runs_size(); ++place) places[old_.runs(place).id()] = place;
    int last_place = 0;
    for (const pb::Run& run : next.runs()) {
      if (run.hidden()) continue;
      const int place = places.contains(run.id()) ? places.at(run.id()) : old_.runs_size();
      const pb::Run* old = place < old_.runs_size() ? &old_.runs(place) : nullptr;
      const bool is_new = !old || (old->hidden() && !is_recoverable(*old));
      require(is_new || place >= last_place, "run {:?} is out of order", run.name());
      last_place = is_new ? old_.runs_size() : place;
    }
  }

  bool may_be_forgotten(const pb::Run& run, const Request& submission) const {
    return !find_run(old_, run.id()) && serial_of(submission) <= old_deletions_.submitted_until(run.submitter());
  }

  // A replacement deletes its run once it has computed a step. Nobody signs that step, but the operator's orders show
  // whether there may have been one, and whether the operator has thought better of it since.
  bool may_have_replaced(const Request& submission, const Config& next) const {
    const Order order = read_order(submission);
    pb::Run submitted = order.command.submit().run();
    assign_to(order.submitter(), submitted);
    const pb::Run* replaced = find_run(old_, order.command.run());
    if (replaced && serial_of(replaced->state_order()) > order.serial) return false;
    if (old_.deletions().contains(submitted.id()) || may_be_forgotten(submitted, submission)) return false;
    if (const Request* deletion = find_in(next.deletions(), submitted.id())) {
      return may_change(signatures_.read_order(*deletion).submitter(), submitted);
    }
    const pb::Run* run = find_run(next, submitted.id());
    if (!run || run->hidden()) return false;
    if (!run->has_last_step() || run->last_step() > run->first_step()) return true;
    // An earlier order may have allowed a step, unless this server has seen the pool commit this one first.
    const pb::Run* known = find_run(old_, run->id());
    return run->has_last_step_order() && !(known && are_equal(known->last_step_order(), run->last_step_order()));
  }

  // The run that an entry of the deletions submits, if it leaves the old one recoverable. Otherwise 0.
  RunId reversible_replacement(const Request* deletion) const {
    if (!deletion || deletion->authorization().empty()) return 0;
    const pb::Command command = signatures_.read_order(*deletion).command;
    return command.submit().is_reversible() ? command.submit().run().id() : 0;
  }

  static bool is_recoverable_in(const Config& config, RunId id) {
    const pb::Run* run = find_run(config, id);
    return run && is_recoverable(*run);
  }

  // Nothing that cannot be undone happens to a run on a leader's word, and only the operator undoes a replacement.
  void check_recoverable_runs(const Config& next, const Deletions& deletions) const {
    for (const auto& [id, deletion] : old_.deletions()) {
      const Request* now = find_in(next.deletions(), id);
      const pb::Run* run = find_run(next, id);
      const pb::Run* old = find_run(old_, id);
      if (!run && !now && (deletions.sum_up(old_deletions_, id) || (old && deletions.include(*old)))) continue;
      const bool is_withdrawn = run && !run->hidden() && serial_of(run->state_order()) > serial_of(deletion);
      require(is_recoverable_in(old_, id) ? now || is_withdrawn : now && !is_recoverable_in(next, id),
              "it forgets that run {} is deleted", run_id_text(id));
    }
    for (const auto& [id, deletion] : next.deletions()) {
      // A server without a past cannot tell whether a release that made every replacement final has stored this one.
      const bool may_be_final = reversible_replacement(&deletion) == 0 ||
                                (old_.deletions().contains(id) ? !is_recoverable_in(old_, id) : !old_.is_checked());
      require(may_be_final || is_recoverable_in(next, id), "no operator has deleted run {} for good", run_id_text(id));
    }
    for (const pb::Run& run : next.runs()) {
      require(
          run.replaced_by() == 0 || run.replaced_by() == reversible_replacement(find_in(next.deletions(), run.id())),
          "run {:?} does not name the run that has replaced it", run.name());
    }
  }

  void check_deletions(const Config& next, const Deletions& deletions) const {
    for (const auto& [id, request] : next.deletions()) {
      if (const Request* old = find_in(old_.deletions(), id); old && are_equal(*old, request)) continue;
      const pb::Command command = read_order_about(find_run(find_run(old_, id) ? old_ : next, id), request);
      const bool is_replaced = is_replacement_of(command, id) && may_have_replaced(request, next);
      require(is_replaced || (command.has_delete_run() && command.run() == id), "no operator has deleted run {}",
              run_id_text(id));
    }
    for (const pb::Run& old : old_.runs()) {
      const pb::Run* run = find_run(next, old.id());
      if (old.hidden() || (run && !run->hidden()) || next.deletions().contains(old.id()) || allows_unsigned_) continue;
      if (!run && deletions.include(old)) continue;
      const auto is_unsigned_replacement = [&](const pb::Run& other) {
        return !other.hidden() && !other.has_submission() && other.replaces() == old.id();
      };
      require(std::ranges::any_of(old_.runs(), is_unsigned_replacement), "no operator has deleted run {:?}",
              old.name());
    }
  }

  // A hostile lab can sign any number of removals, so they may be dropped once it has been revoked.
  void check_removals(const Config& next, const AccessRecords& records) const {
    for (const auto& old : old_.removals()) {
      if (next.removals().contains(old.first)) continue;
      require(records.contains({pb::AccessRecord::LAB, signatures_.read_order(old.second).lab}),
              "it forgets that {:?} was removed", old.first);
    }
    for (const auto& [name, request] : next.removals()) {
      const Request* old = find_in(old_.removals(), name);
      require((old && are_equal(*old, request)) || is_new_removal(name, request), "it has an old removal of {:?}",
              name);
    }
  }

  // A member that is joining or leaving counts in only one of the two majorities, so that is as good as removing it.
  static bool goes_on(const pb::MemberEntry& old, const pb::MemberEntry& member) {
    return member.server().name() == old.server().name() && member.server().lab() == old.server().lab() &&
           has_vote(member) && (member.state() == pb::MemberEntry::ENROLLED || member.state() == old.state());
  }

  bool may_go(const pb::MemberEntry& old, const Config& next, const AccessRecords& records) const {
    const std::string& name = old.server().name();
    const Request* removal = find_in(next.removals(), name);
    // A record that has been replaced may have been a revocation that was withdrawn since.
    const auto revokes_it = [&](const AccessRecords::key_type& key) {
      const pb::AccessRecord* record = find_in(records, key);
      const pb::AccessRecord* old_record = find_in(old_records_, key);
      return record && (record->revoked() || !old_record || record->serial() > old_record->serial());
    };
    return !has_vote(old) || old.state() == pb::MemberEntry::LEAVING || (removal && is_new_removal(name, *removal)) ||
           std::ranges::any_of(record_keys_of(old.server()), revokes_it);
  }

  const Config& old_;
  Signatures& signatures_;
  const AccessRecords old_records_;
  const std::map<RunId, Step> old_runs_;  // Those that are in use.
  const Deletions old_deletions_;
  // A version without signatures may have changed anything since the committed configuration.
  const bool allows_unsigned_;
};

uint64_t reenrolled_in(const Config& config, Signatures& signatures) {
  return config.has_reenrolment() ? signatures.read_order(config.reenrolment()).command.reenrol() : 0;
}

// What came before the operator last rewrote the servers' folders no longer binds.
const Config& binding_part(const Config& committed, const Config& next, Signatures& signatures) {
  const uint64_t epoch = reenrolled_in(next, signatures);
  const uint64_t old_epoch = reenrolled_in(committed, signatures);
  require(epoch >= old_epoch, "it is from before the pool was last enrolled");
  if (epoch == old_epoch) return committed;
  require(!signatures.read_order(next.reenrolment()).signer, "only the pool's own key can enrol the pool again");
  return Config::default_instance();
}

// Whether the configuration lists the server with this key.
bool has_key_of(const Config& config, const pb::Server& server) {
  return std::ranges::any_of(config.members(), [&](const pb::MemberEntry& member) {
    return member.server().credential() == server.credential() && member.server().name() == server.name();
  });
}

}  // namespace

std::string check_deadlines(const Config& committed, const Config& accepted, const Config& next, Duration age,
                            Signatures& signatures) {
  return objection_of([&] {
    // An honest leader may give up a removal or a new key that was only accepted.
    std::set<std::pair<std::string_view, std::string_view>> keys;
    for (const Config* known : {&committed, &accepted}) {
      for (const pb::MemberEntry& member : known->members()) {
        keys.emplace(member.server().name(), member.server().credential());
      }
    }
    for (const pb::MemberEntry& member : next.members()) {
      const pb::Server& server = member.server();
      const uint32_t index = member.enrolment().certificate_index();
      if (keys.contains({server.name(), server.credential()}) || !member.has_enrolment()) continue;
      require(std::cmp_less(index, next.lab_certificates_size()) &&
                  !signatures.had_expired(next.lab_certificates(static_cast<int>(index)), age),
              "the invitation of {:?} had expired before it was enrolled, by this server's clock", server.name());
    }
  });
}

std::string check_config(const Config& committed, const Config& next, Signatures& signatures) {
  return objection_of([&] {
    require(!is_oversized(next, signatures), "it is too large");
    const Rules rules(binding_part(committed, next, signatures), signatures);
    const AccessRecords records = records_in(next, signatures);
    rules.check_identity(next);
    rules.check_trust(next);
    rules.check_records(records);
    rules.check_unsigned_revocations(next);
    rules.check_runs(next);
    rules.check_members(next, records);
  });
}

std::string check_runs(const Config& committed, const Config& next, Signatures& signatures) {
  return objection_of([&] { Rules(binding_part(committed, next, signatures), signatures).check_runs(next); });
}

std::string check_planned_run(const Config& committed, const pb::Run& run, const pb::Run& replayed,
                              Signatures& signatures) {
  return objection_of([&] {
    const Rules rules(committed, signatures);
    rules.check_planned_run(run);
    if (replayed.id() == 0) return;
    rules.check_planned_run(replayed);
    Rules::check_replay(run, replayed);
  });
}

std::string check_enrolment(const Config& config, const pb::Server& server, const pb::Enrolment& enrolment,
                            Signatures& signatures) {
  return objection_of([&] {
    uint32_t earlier = 0;
    for (const pb::MemberEntry& member : config.members()) {
      if (member.server().name() == server.name()) break;
      if (member.server().lab() == server.lab()) ++earlier;
    }
    const Rules rules(Config::default_instance(), signatures);
    rules.check_enrolment(server, enrolment, enrolment.lab_certificate(), earlier);
    rules.check_not_removed(config, server, enrolment);
    require(has_key_of(config, server) || !signatures.had_expired(enrolment.lab_certificate(), {}), "{}",
            kInvitationExpired);
    require(has_key_of(config, server) || !signatures.was_ended(enrolment.lab_certificate()), "{}", kInvitationEnded);
  });
}

pb::MemberEntry& enrol(Config& config, const pb::Server& server, const pb::Enrolment& enrolment) {
  auto& members = *config.mutable_members();
  const auto listed = std::ranges::find(members, server.name(), [](auto& member) { return member.server().name(); });
  pb::MemberEntry& member = listed != members.end() ? *listed : *members.Add();
  *member.mutable_server() = server;
  const auto& certificates = config.lab_certificates();
  const auto index = std::ranges::find(certificates, enrolment.lab_certificate()) - certificates.begin();
  if (index == certificates.size()) config.add_lab_certificates(enrolment.lab_certificate());
  (*member.mutable_enrolment() = enrolment).set_certificate_index(static_cast<uint32_t>(index));
  return member;
}

bool is_enrolled_as(const Config& config, const pb::Server& server) {
  return std::ranges::any_of(config.members(), [&](const pb::MemberEntry& member) {
    return member.server().name() == server.name() && member.has_enrolment() &&
           member.state() != pb::MemberEntry::LEAVING && are_equal(member.server(), server);
  });
}

int64_t last_removal_of(const Config& config, const std::string& name, Signatures& signatures) {
  const Request* removal = find_in(config.removals(), name);
  return removal ? signatures.read_order(*removal).serial : 0;
}

std::string check_removal(const Config& config, const std::string& name, const Request& order, Signatures& signatures) {
  return objection_of([&] {
    require(Rules(config, signatures).is_new_removal(name, order), "that order has removed {} once already", name);
  });
}

}  // namespace driftwell
