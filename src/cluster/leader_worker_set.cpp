// The leader's handling of servers that come and go.
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "cluster/catalog/config_check.h"
#include "cluster/catalog/config_rebuild.h"
#include "cluster/catalog/run_list.h"
#include "cluster/consensus/cold_starts.h"
#include "cluster/consensus/log_text.h"
#include "cluster/consensus/params.h"
#include "cluster/consensus/vote.h"
#include "cluster/leader.h"
#include "cluster/repair/store_worker.h"

namespace driftwell {
namespace {

// A server that an epoch has left out waits one suspicion timeout for a plan, and then for its turn to ask.
constexpr int kTimeoutsToAskToJoin = 3;

double median_or_one(std::vector<double> values) {
  std::erase_if(values, [](double value) { return !(std::isnormal(value) && value > 0); });
  if (values.empty()) return 1;
  std::sort(values.begin(), values.end());
  return values[values.size() / 2];
}

// What a thread with a whole core would state as its force speed. A server that has done no force work yet is assumed
// to reach its share of that.
double speed_of_a_whole_core(const Participants& participants) {
  std::vector<double> speeds;
  for (const auto& [id, node_status] : participants) {
    if (!has_whole_core(node_status)) continue;
    speeds.push_back(node_status.force_speed() / static_cast<double>(std::max(node_status.server().threads(), 1U)));
  }
  return median_or_one(std::move(speeds));
}

}  // namespace

const pb::ClusterConfig& Leader::config() const {
  return leader_epoch_ && leader_epoch_->replicator ? leader_epoch_->replicator->config() : *parts_.metadata.config();
}

std::set<ServerId> Leader::barred_servers() const {
  std::set<ServerId> barred;
  // A newcomer gets work before it is enrolled.
  for (const auto& note : config().notes()) {
    if (!note.first.starts_with(kBarNote)) continue;
    const ServerId id = server_id(note.first.substr(std::string_view(kBarNote).size()));
    if (!find_member(config(), id)) barred.insert(id);
  }
  if (are_bars_ignored(config())) return barred;
  for (const pb::MemberEntry& member : config().members()) {
    if (!member.barred().empty()) barred.insert(id_of(member.server()));
  }
  return barred;
}

std::set<ServerId> Leader::faulty_servers() const {
  std::set<ServerId> faulty = barred_servers();
  for (const pb::MemberEntry& member : config().members()) {
    if (!member.failed_audit().empty()) faulty.insert(id_of(member.server()));
  }
  return faulty;
}

// Those that are to own no particles. If that would be all, the sound servers must work, even if they are leaving.
std::set<ServerId> Leader::draining_among(const Participants& participants) const {
  const std::set<ServerId> faulty = faulty_servers();
  std::set<ServerId> draining = ids_of(participants);
  std::erase_if(draining, [&](ServerId id) {
    return !is_leaving(participants.at(id)) && !faulty.contains(id) && !disks_.is_relieved(id);
  });
  return draining.size() == participants.size() ? faulty : draining;
}

bool Leader::lacks_memory() const {
  const Participants& participants = leader_epoch_->participants;
  return !lack_of_memory(leader_epoch_->recovery_point.particles, participants, draining_among(participants)).empty();
}

bool Leader::shunned(ServerId server) const { return departing_.contains(server) || barred_servers().contains(server); }

// The order for the last leader's departure reaches this one only after the first plan. If that plan gave it slices,
// its removal would have to wait once more for the recent steps to expire.
bool Leader::is_leaving(const pb::NodeStatus& node_status) const {
  const ServerId server = id_of(node_status.server());
  const Duration time_for_order = election::kRetirementTimeouts * context_.suspicion_timeout;
  const bool is_early = !leader_epoch_ || context_.now() - leader_epoch_->opened < time_for_order;
  return departing_.contains(server) || (server != context_.self && node_status.has_handed_over() && is_early);
}

// Voters are the first to stand for election, and every round of a step waits for the leader.
void Leader::review_succession() {
  leader_epoch_->next_succession_review = context_.now() + context_.options.timing.suspicion / 2;
  LogReplicator& replicator = *leader_epoch_->replicator;
  if (replicator.config().runs().empty()) return;
  const StepCoordinator* coordinator = leader_epoch_->coordinator.get();
  // A newcomer gets no append until a step with it has been committed, so it would not know of its turn.
  const auto is_fit = [&](ServerId id) {
    return !shunned(id) && replicator.reaches(id) && !(coordinator && coordinator->latest().very_slow.contains(id));
  };
  if (auto revised = revise_succession(replicator.config(), context_.self, leader_epoch_->participants, is_fit)) {
    context_.event("voters named");
    *replicator.amend().mutable_succession() = std::move(*revised);
  }
}

// Its own account must agree with the balancer's, to which a leader's other duties look like slowness. By now it may
// have no work left to judge itself by, so it measures its share of a core.
void Leader::review_own_speed() {
  if (!stepping() || context_.now() < next_cpu_probe_ ||
      !leader_epoch_->coordinator->latest().very_slow.contains(context_.self)) {
    return;
  }
  next_cpu_probe_ = context_.now() + kCpuProbeRest * context_.suspicion_timeout;
  context_.probe_cpu(leader_epoch_->lifetime.guard([this] {
    if (!in_epoch()) return;
    leader_epoch_->participants.at(context_.self).set_cpu_share(static_cast<float>(context_.cpu_share));
    if (yield_if_slow(leader_epoch_->participants, epoch_)) return resign({}, true);
    if (!context_.straggler_detector.has_slowed()) return;
    spdlog::warn("This server has turned very slow, and lets another lead");
    context_.event("slow leader stepped down");
    resign({}, true);
  }));
}

// Asks a server with a whole core to lead, if this one has less. In a small pool the leader has little to do, and so
// has one without a run, which may still be taking its servers in.
bool Leader::yield_if_slow(const Participants& participants, Epoch epoch) {
  constexpr size_t kMinPoolForAFastLeader = 16;
  const auto own = participants.find(context_.self);
  if (participants.size() < kMinPoolForAFastLeader || own == participants.end() || has_whole_core(own->second)) {
    return false;
  }
  if (config().runs().empty()) return false;
  Participants fast = participants;
  std::erase_if(fast, [](const auto& entry) { return !has_whole_core(entry.second); });
  pb::Relief relief;
  relief.set_reason(
      fmt::format("{} gets only {:.0f}% of a core", context_.options.self.name(), 100 * context_.cpu_share));
  if (!transfer_leadership(relief, fast, epoch)) return false;
  context_.event("slow leader stepped down");
  return true;
}

// While the run waits for lost slices, even a relieved server is asked once what it holds.
bool Leader::may_join(ServerId server) const {
  const auto departure = departing_.find(server);
  if (departure != departing_.end() && (departure->second.copied || departure->second.force)) return false;
  const Eligibility::Entry* obstacle = health_.eligibility().obstacle(server);
  if (!obstacle) return true;
  return obstacle->state != Eligibility::State::unfit && leader_epoch_ &&
         !leader_epoch_->recovery_point.blocked_reason.why.empty() && !leader_epoch_->answered.contains(server);
}

bool Leader::lacks_commits(const pb::NodeStatus& node_status, uint64_t pieces) const {
  return count_lacking(parts_.metadata, node_status.history_ends()) > pieces * context_.options.commits_in_a_piece;
}

// Null unless the epoch depends on this server.
const pb::NodeStatus* Leader::participant(ServerId server) const {
  if (const auto found = leader_epoch_->participants.find(server); found != leader_epoch_->participants.end())
    return &found->second;
  const auto released = leader_epoch_->released.find(server);
  if (released == leader_epoch_->released.end()) return nullptr;
  const std::optional<Version>& committed = leader_epoch_->replicator->committed_version();
  return committed && committed->step > released->second.second ? nullptr : &released->second.first;
}

WorkerSet Leader::worker_set() const {
  WorkerSet worker_set{.leader = context_.self, .copies = copies_of(active_run(config()))};
  std::set<std::string> machines;
  const std::set<ServerId> faulty = faulty_servers();
  const double step_s = parts_.metadata.history().typical_step_s();
  const std::map<ServerId, uint64_t> memory = usable_memory(leader_epoch_->participants);
  const double core_speed = speed_of_a_whole_core(leader_epoch_->participants);
  for (const auto& [id, node_status] : leader_epoch_->participants) {
    const pb::Server& server = node_status.server();
    const uint32_t threads = std::max(server.threads(), 1U);
    const double speed =
        node_status.force_speed() > 0 ? node_status.force_speed() : node_status.cpu_share() * threads * core_speed;
    const pb::DiskReport* disk = disks_.report_of(id);
    worker_set.servers.push_back({id, server.lab(), server.machine(), threads, memory.at(id),
                                  disk ? disk->usable_bytes() : server.disk_bytes(), is_voter(config(), id),
                                  is_leaving(node_status) || faulty.contains(id) || disks_.is_relieved(id), speed});
    worker_set.servers.back().store_limit_bytes = disks_.store_limit_bytes(id, step_s);
    if (!worker_set.servers.back().draining) machines.insert(server.machine());
  }
  // If all are draining, the balancer gives work to all. The sound servers must then do it, even if they are leaving.
  // So they must if the others lack the memory, for the moment until the epoch ends.
  const bool needs_their_memory = leader_epoch_->recovery_point.steps && lacks_memory();
  if ((machines.empty() && !faulty.empty()) || needs_their_memory) {
    for (ServerTraits& server : worker_set.servers) server.draining = faulty.contains(server.id);
  }
  // If one that is draining must take copies, a server that leaves comes before one that is out of room.
  const auto is_relieved = [&](const ServerTraits& server) { return disks_.is_relieved(server.id); };
  if (machines.size() < 2 && !std::ranges::all_of(worker_set.servers, is_relieved)) {
    for (ServerTraits& server : worker_set.servers) {
      if (is_relieved(server) && (server.draining || machines.empty())) server.disk_bytes = 1;
    }
  }
  // The balancer takes slices from a server at once only if it is draining and others are not. So if none is left,
  // those that leave stand in for the full ones, which would refuse to write their slices in epoch after epoch.
  const auto can_stand_in = [&](const ServerTraits& server) {
    return !is_relieved(server) && !faulty.contains(server.id);
  };
  if (machines.empty() && !needs_their_memory && std::ranges::any_of(worker_set.servers, is_relieved) &&
      std::ranges::any_of(worker_set.servers, can_stand_in)) {
    for (ServerTraits& server : worker_set.servers) server.draining = !can_stand_in(server);
  }
  // Otherwise a departing server would be kept for ever, for the sake of a third copy.
  worker_set.copies = std::clamp<uint32_t>(machines.size(), 2, worker_set.copies);
  spare_slow_links(worker_set);
  return worker_set;
}

// That is only for the sake of speed, so it must cost no copy, no second lab, and no room that the run needs.
void Leader::spare_slow_links(WorkerSet& worker_set) const {
  const std::set<ServerId> spared = slow_links_.spared(context_.now());
  if (spared.empty() || disks_.outlook().tight) return;
  Participants rest;
  std::set<std::string> machines;
  std::set<std::string> labs;
  std::set<std::string> all_labs;
  for (const ServerTraits& server : worker_set.servers) {
    if (server.draining) continue;
    all_labs.insert(server.lab);
    if (spared.contains(server.id)) continue;
    *rest[server.id].mutable_server() = leader_epoch_->participants.at(server.id).server();
    machines.insert(server.machine);
    labs.insert(server.lab);
  }
  if (machines.size() < worker_set.copies || labs.size() < std::min<size_t>(all_labs.size(), 2)) return;
  if (active_run(config()).id() == 0 || !lack_of_memory(leader_epoch_->recovery_point.particles, rest, {}).empty())
    return;
  for (ServerTraits& server : worker_set.servers) server.draining |= spared.contains(server.id);
}

bool Leader::can_spare(const Participants& participants, ServerId server) const {
  return can_spare_all(participants, {server});
}

bool Leader::can_spare_all(const Participants& participants, const std::set<ServerId>& servers) const {
  return are_enough(config(), participants, servers);
}

// Whether the participants are a majority without these, and on two machines if there is a run.
bool Leader::are_enough(const pb::ClusterConfig& config, const Participants& participants,
                        const std::set<ServerId>& without) {
  std::set<ServerId> rest;
  std::set<std::string> machines;
  for (const auto& [id, node_status] : participants) {
    if (without.contains(id)) continue;
    rest.insert(id);
    machines.insert(node_status.server().machine());
  }
  return is_majority(config, rest) && (machines.size() >= 2 || config.runs().empty());
}

// A departing server leaves the worker set once it has held nothing for a step, and is no voter.
WorkerSet Leader::next_worker_set(const Plan& current) {
  for (const auto& entry : departing_) {
    const ServerId id = entry.first;
    const auto is_held = [&](const SlicePlan& slice) { return holds(slice, id); };
    const bool relieved = entry.second.copied && std::none_of(current.slices.begin(), current.slices.end(), is_held) &&
                          !is_voter(config(), id);
    if (relieved && id != context_.self && leader_epoch_->participants.contains(id) &&
        can_spare(leader_epoch_->participants, id) && leader_epoch_->replicator->has_caught_up(id)) {
      leader_epoch_->released[id] = {std::move(leader_epoch_->participants.extract(id).mapped()),
                                     leader_epoch_->coordinator->planned()};
    }
  }
  return worker_set();
}

void Leader::take(const net::Path& path, const pb::JoinRequest& join_request) {
  const ServerId from = path.origin;
  const pb::NodeStatus& node_status = join_request.node_status();
  const std::string& name = node_status.server().name();
  if (node_status.enrolment().signed_at() < last_removal_of(config(), name, context_.signatures)) {
    tell_of_removal(node_status);
    if (!find_member(config(), from)) return;
  }
  if (const std::string why = refusal(context_, config(), node_status); !why.empty()) {
    context_.event("server refused");
    return turn_away(from, node_status.incarnation(), why);
  }
  // A restarted process has not caught up, so this is one that the participant has replaced.
  if (in_epoch() && participant(from) && participant(from)->incarnation() != node_status.incarnation() &&
      node_status.caught_up()) {
    return context_.event("replaced process ignored");
  }
  if (!join_request.asked_to_leave()) cancel_unwanted_drain(from);
  if (const auto gone = dismissed_.find(from); gone != dismissed_.end()) {
    if (gone->second.incarnation == node_status.incarnation()) return dismiss(from, gone->second);  // It has not heard.
    dismissed_.erase(gone);
  }
  if (stage_ == Stage::running) note_missing_changes(node_status);
  if (!can_outbid({node_status.promised()}, parts_.metadata.epoch_ceiling())) return climb_toward(path, node_status);
  highest_promise_ = std::max(highest_promise_, Epoch{node_status.promised()});
  health_.take_join_request(node_status, [this](ServerId id) { return leader_epoch_ && participant(id); });

  pb::Datagram datagram;
  *datagram.mutable_redirect()->mutable_leader() = context_.contact();
  datagram.mutable_redirect()->set_epoch(epoch_.value);
  datagram.mutable_redirect()->set_suspicion_timeout_ms(context_.suspicion_timeout_ms());
  const Eligibility::Entry* obstacle = health_.eligibility().obstacle(from);
  datagram.mutable_redirect()->set_on_probation(obstacle && obstacle->state == Eligibility::State::probation);
  // Otherwise its full share would drive it out again, before its link could be judged.
  if (obstacle && join_request.link_was_slow()) slow_links_.spare(from, config().members().size(), context_.now());
  const bool is_far_behind = node_status.unfit().empty() && lacks_commits(node_status, 1);
  datagram.mutable_redirect()->set_lacks_many_commits(is_far_behind);
  if (is_far_behind && join_request.wants_commits()) {
    pb::Datagram piece;
    *piece.mutable_backlog_piece() =
        next_piece(parts_.metadata.histories(), node_status.history_ends(), context_.options.commits_in_a_piece);
    context_.notify(from, piece, Lane::background);
  }
  if (!node_status.unfit().empty() && stage_ == Stage::running && leader_epoch_->replicator->idle()) {
    pb::ClusterConfig& committed = *datagram.mutable_redirect()->mutable_config() = *parts_.metadata.config();
    committed.clear_members();
    committed.clear_notes();
    committed.clear_removals();
    committed.clear_lab_certificates();
  }
  context_.notify(from, datagram);

  const auto departure = departing_.find(from);
  if (departure != departing_.end()) {
    departure->second.newest_stored.emplace(node_status.newest_stored().begin(), node_status.newest_stored().end());
    note_process(node_status);
  }

  if (in_epoch() && participant(from)) {
    const bool restarted = participant(from)->incarnation() != node_status.incarnation();
    const Epoch promised{node_status.promised()};
    if (restarted || promised > epoch_ || (promised == epoch_ && join_request.orphaned())) {
      reopen(fmt::format("{} has dropped out, says {}", node_status.server().name(), describe(config(), path)));
    }
  } else if (may_join(from) && !is_far_behind) {
    pending_joins_.insert(from);
  }
}

// A drain is meant for the process that ran when it was ordered. One that has started since has not caught up.
void Leader::note_process(const pb::NodeStatus& node_status) {
  const auto departure = departing_.find(id_of(node_status.server()));
  if (departure == departing_.end()) return;
  const uint64_t known = std::exchange(departure->second.incarnation, node_status.incarnation());
  const bool has_restarted = known == 0 ? !node_status.caught_up() : known != node_status.incarnation();
  if (has_restarted && !departure->second.for_good) departing_.erase(departure);
}

// A drain that no operator has signed is the server's own wish, but a forwarder can make that up.
void Leader::cancel_unwanted_drain(ServerId server) {
  const auto is_unwanted = [&](const auto& entry) {
    return entry.first == server && context_.options.is_signed && !entry.second.order.has_signed_request();
  };
  if (std::erase_if(departing_, is_unwanted) + std::erase_if(dismissed_, is_unwanted) == 0) return;
  spdlog::warn("{} did not ask to be drained, and returns", name_and_lab(config(), server));
  context_.event("drain cancelled");
  for (const auto& [id, request] : std::map(requests_)) {
    if (request.command().has_drain() && server_id(request.command().drain()) == server) {
      respond(request, refuse("the server does not want to leave"));
    }
  }
}

// No epoch that this leader may open now could take the server in. The pool's ceiling rises only while part of its
// allowance is spent (EpochLimiter), so the leader spends half. If the promise is beyond reach, that costs one epoch
// every few hours.
void Leader::climb_toward(const net::Path& path, const pb::NodeStatus& node_status) {
  context_.event("epoch too far ahead");
  if (!in_epoch() || !find_member(config(), path.origin)) return;
  if (!participant(path.origin)) {
    pb::NodeStatus waiting = node_status;  // So that the pool's status says why it is left out.
    waiting.set_unfit("it was led to promise an epoch that is far ahead of the pool's");
    health_.take_join_request(waiting, [](ServerId) { return false; });
  }
  constexpr uint64_t kHalfBurst = static_cast<uint64_t>(election::kEpochBurst / 2) << kEpochRandomBits;
  if (parts_.metadata.epoch_ceiling().value - epoch_.value < kHalfBurst * 3 / 2) return;
  highest_promise_ = std::max(highest_promise_, Epoch{epoch_.value + kHalfBurst});
  reopen(fmt::format("the far later epoch {:x} was promised by {}", node_status.promised(), describe(config(), path)));
}

// The alert outlasts the server's return, since the changes do not come back with it.
void Leader::note_missing_changes(const pb::NodeStatus& node_status) {
  if (!has_changes_missing_from(config(), node_status)) return;
  const std::string& name = node_status.server().name();
  const std::string text = fmt::format(
      "{0} has returned with commits that the pool lacks, as the two went on apart after an outage. Check the runs, "
      "commands and pins of that time. If {0} stays out, keep its folder: it may hold their only copy",
      name);
  if (leader_epoch_->replicator->set_alert("missing changes " + name, text)) context_.event("missing changes found");
}

// Takes servers into the running epoch, with a prepare round of their own. The next plan gives them a place.
void Leader::welcome() {
  LeaderEpoch& leader_epoch = *leader_epoch_;
  std::erase_if(pending_joins_, [&](ServerId id) { return leader_epoch.participants.contains(id) || !may_join(id); });
  if (leader_epoch.welcoming || pending_joins_.empty() || !stepping()) return;
  for (const ServerId id : pending_joins_) {
    leader_epoch.winding_down |= leader_epoch.seen.contains(id);  // Its links are used up.
    leader_epoch.winding_down |= has_failed_audit(config(), id);
  }
  if (leader_epoch.winding_down) return;

  leader_epoch.welcoming = true;
  const pb::Poll::Question question = question_from(context_, parts_.metadata, pb::Poll::PREPARE, epoch_);
  const auto done = leader_epoch.lifetime.guard(
      [this, asked = pending_joins_](const pb::Answers& answers) { take_in(asked, answers); });
  PollTargets targets;
  for (const ServerId id : pending_joins_) targets[id].contact = parts_.polls.target_for(id).contact;
  parts_.polls.ask(question, targets, done);
}

void Leader::take_in(const std::set<ServerId>& asked, const pb::Answers& answers) {
  LeaderEpoch& leader_epoch = *leader_epoch_;
  leader_epoch.welcoming = false;
  for (const ServerId id : asked) pending_joins_.erase(id);
  for (const pb::NodeStatus& node_status : answers.servers()) {
    // It has promised this epoch or a later one before, so only a new epoch can take it.
    if (node_status.willing() || Epoch{node_status.promised()} < epoch_) continue;
    if (!can_outbid({node_status.promised()}, parts_.metadata.epoch_ceiling())) continue;
    highest_promise_ = std::max(highest_promise_, Epoch{node_status.promised()});
    pending_joins_.insert(id_of(node_status.server()));
    leader_epoch.winding_down = true;
  }
  for (auto& [id, node_status] : willing_servers(context_, config(), answers)) {
    if (lacks_commits(node_status, kPiecesInAnAppend)) continue;
    if (!asked.contains(id) || !leader_epoch.seen.insert(id).second) continue;
    spdlog::info("{} joins the running epoch", node_status.server().name());
    context_.event("server joined without a pause");
    health_.add(node_status.server());
    leader_epoch.participants[id] = std::move(node_status);
  }
  note_newcomers();
}

void Leader::note_newcomers() {
  std::set<ServerId> newcomers = ids_of(leader_epoch_->participants);
  for (const pb::MemberEntry& member : config().members()) newcomers.erase(id_of(member.server()));
  for (const ServerId id : newcomers)
    note_newcomer(leader_epoch_->replicator->amend(), parts_.metadata.histories(), id);
}

// A server that is outside the epoch may well be running. It counts as down only once it has had time to ask to join.
StorageManager::Leaving Leader::observe(ServerId server, Departure& departure) {
  using Presence = StorageManager::Leaving::Presence;
  StorageManager::Leaving state{.for_good = departure.for_good,
                                .has_work = steps_under_way() && parts_.session->has_slices_for(server)};
  if (participant(server)) {
    departure.outside_since.reset();
    departure.newest_stored.reset();
    state.presence = Presence::takes_part;
  } else if (departure.force) {
    state.presence = Presence::down;
  } else if (departure.newest_stored) {
    state.presence = Presence::left_out;
    if (departure.for_good) state.newest_stored = *departure.newest_stored;
  } else {
    if (!departure.outside_since) departure.outside_since = context_.now();
    // The requests of a server that was relieved for its links may not get through.
    const Eligibility::Entry* obstacle = health_.eligibility().obstacle(server);
    const bool may_be_unheard =
        departure.for_good && obstacle &&
        (obstacle->state == Eligibility::State::relieved || obstacle->state == Eligibility::State::probation);
    const Duration patience = std::max(kTimeoutsToAskToJoin * context_.suspicion_timeout,
                                       may_be_unheard ? context_.options.timing.retention : Duration{});
    state.presence = context_.now() < *departure.outside_since + patience ? Presence::unknown : Presence::down;
  }
  return state;
}

// A departing server stays in the epoch until others have copies of all that it stores.
void Leader::review_departures() {
  for (auto next = departing_.begin(); next != departing_.end();) {
    const auto& [id, departure] = *next++;
    if (const std::string why = why_spent(departure.order); !why.empty()) refuse_departure(id, why);
  }
  StorageManager& storage = *leader_epoch_->storage;
  std::map<ServerId, StorageManager::Leaving> leaving;
  for (auto& [id, departure] : departing_) {
    leaving[id] = observe(id, departure);
    departure.copied &= !leaving[id].has_work;
  }
  storage.set_leaving(leaving);
  const auto lacks_room_for_two_copies = [&] {
    const std::set<ServerId> faulty = faulty_servers();
    std::set<std::string_view> machines;
    for (const auto& [id, node_status] : leader_epoch_->participants) {
      if (departing_.contains(id) || faulty.contains(id) || disks_.is_relieved(id)) continue;
      machines.insert(node_status.server().machine());
    }
    return machines.size() < 2;
  };

  for (const auto& [id, state] : leaving) {
    using Kind = StorageManager::Verdict::Kind;
    Departure& departure = departing_.at(id);
    // It would go on getting the second copies of new steps, so no inventory could ever judge it.
    const bool is_second_machine = state.for_good && state.has_work && !departure.force && lacks_room_for_two_copies();
    const StorageManager::Verdict verdict =
        is_second_machine ? StorageManager::Verdict{.kind = Kind::needed,
                                                    .why_needed = "no second machine has room for new steps",
                                                    .lacks_only_room = true}
                          : storage.verdict_on(id);
    const bool is_gone_for_now = !state.for_good && state.presence == StorageManager::Leaving::Presence::down;
    if (verdict.is_being_copied) departure.lacks_room_since.reset();
    if (departure.copied || (verdict.kind == Kind::wait && !is_gone_for_now)) continue;
    // A server that will return takes nothing away for good.
    if (verdict.kind == Kind::needed && state.for_good && !departure.force) {
      // Logs and promised steps fill the disks for a while, so a removal waits for room as long as a run would.
      if (verdict.lacks_only_room) {
        const Instant since = departure.lacks_room_since.value_or(context_.now());
        departure.lacks_room_since = since;
        if (context_.now() < since + 2 * context_.options.timing.retention) continue;
      }
      refuse_departure(id, fmt::format("the server's copies may still be needed, since {}. Bring absent servers back, "
                                       "free some disk space, or give up its copies with --force",
                                       verdict.why_needed));
      continue;
    }
    departure.copied = true;
    departure.given_up = state.for_good ? verdict.why_needed : "";
  }
}

void Leader::dismiss_departed() {
  LeaderEpoch& leader_epoch = *leader_epoch_;
  const Plan* plan = leader_epoch.replicator->committed_plan();
  // Its copies are not needed once a step has been stored without it.
  if (!in_epoch() || !plan || (leader_epoch.coordinator && !leader_epoch.replicator->committed_version())) return;
  if (const auto own = departing_.find(context_.self); own != departing_.end() && own->second.copied) {
    // A successor would give slices to the others who are being removed, and their wait would begin again.
    const auto is_removal = [](const auto& entry) { return entry.second.for_good; };
    const bool goes_last =
        own->second.for_good && !own->second.force && std::ranges::count_if(departing_, is_removal) > 1;
    if (!goes_last) return hand_over();
  }

  std::erase_if(departing_, [&](const auto& entry) {
    const ServerId id = entry.first;
    const Departure& departure = entry.second;
    if (participant(id) || plan->parents.contains(id) || !departure.copied) return false;
    // While the newest step is being recomputed, an absent server may have one of its two copies.
    const bool is_recomputing = leader_epoch.coordinator && leader_epoch.coordinator->replaying();
    if (departure.for_good && is_recomputing && !departure.force) return false;
    if (departure.for_good && find_member(*parts_.metadata.config(), id)) {
      leader_epoch.replicator->strike(departure.order);
      return false;
    }
    if (!leader_epoch.replicator->idle() && departure.for_good) return false;
    context_.event("server dismissed");
    dismiss(id, dismissed_[id] = departure);
    return true;
  });
  for (const auto& entry : std::map(requests_)) {
    if (entry.second.command().has_drain() || entry.second.command().has_remove()) confirm(entry.second);
  }
}

// A departing leader gives its slices away like any server, and waits for the copies of what it stores, since the next
// leader may take it for absent. Then it lets the steps under way settle, and steps down.
void Leader::hand_over() {
  LeaderEpoch& leader_epoch = *leader_epoch_;
  if (StepCoordinator* coordinator = leader_epoch.coordinator.get()) {
    const std::vector<SlicePlan>& slices = coordinator->latest().plan->slices;
    const auto is_mine = [&](const SlicePlan& slice) { return holds(slice, context_.self); };
    if (stepping() && std::any_of(slices.begin(), slices.end(), is_mine)) return;
    if (!coordinator->held()) context_.event("leader began to hand over");
    coordinator->hold();
    leader_epoch.winding_down = true;  // If the handover is put off after all, only a new epoch takes steps again.
    if (!coordinator->quiet()) return;
  }
  if (!leader_epoch.replicator->idle()) return;
  context_.event("leader handed over");
  resign({.leaves = true}, true);
}

void Leader::dismiss(ServerId server, const Departure& departure) {
  pb::Datagram datagram;
  pb::Decommission& order = *datagram.mutable_decommission();
  order.set_incarnation(departure.incarnation);
  order.set_why(departure.for_good ? "it was removed" : "its work is handed over");
  *order.mutable_command() = departure.order;
  context_.notify(server, datagram);
}

// Only the server can tell whether the removal was meant for it, or for an earlier process of the same name.
void Leader::tell_of_removal(const pb::NodeStatus& node_status) {
  const auto removal = config().removals().find(node_status.server().name());
  if (removal == config().removals().end()) return;
  pb::Datagram datagram;
  pb::Decommission& order = *datagram.mutable_decommission();
  order.set_incarnation(node_status.incarnation());
  order.set_why("it was removed");
  order.set_is_carried_out(true);
  *order.mutable_command() = context_.signatures.read_order(removal->second).command;
  *order.mutable_command()->mutable_signed_request() = removal->second;
  context_.notify(id_of(node_status.server()), datagram);
}

void Leader::turn_away(ServerId server, uint64_t incarnation, const std::string& why) {
  pb::Datagram datagram;
  pb::Decommission& order = *datagram.mutable_decommission();
  order.set_incarnation(incarnation);
  order.set_refused(true);
  order.set_why(why);
  context_.notify(server, datagram);
}

}  // namespace driftwell
