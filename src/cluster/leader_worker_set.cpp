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
    return !departures_.contains(id) && !faulty.contains(id) && !disks_.is_relieved(id);
  });
  return draining.size() == participants.size() ? faulty : draining;
}

bool Leader::lacks_memory() const {
  const Participants& participants = leader_epoch_->participants;
  return !lack_of_memory(leader_epoch_->recovery_point.particles, participants, draining_among(participants)).empty();
}

bool Leader::shunned(ServerId server) const {
  return departures_.contains(server) || barred_servers().contains(server);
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
  if (departures_.is_free(server) || departures_.is_forced(server)) return false;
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
                                  departures_.contains(id) || faulty.contains(id) || disks_.is_relieved(id), speed});
    worker_set.servers.back().cpu_share = node_status.cpu_share();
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
  for (const auto& entry : departures_.all()) {
    const ServerId id = entry.first;
    if (id == context_.self || !leader_epoch_->participants.contains(id)) continue;
    const auto is_held = [&](const SlicePlan& slice) { return holds(slice, id); };
    const bool relieved = entry.second.is_free && std::none_of(current.slices.begin(), current.slices.end(), is_held) &&
                          !is_voter(config(), id);
    if (relieved && can_spare(leader_epoch_->participants, id) && leader_epoch_->replicator->may_release(id)) {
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
  departures_.note_join_request(node_status, context_.now());
  cancel_unwanted_drain(node_status);
  if (const DepartureList::Entry* gone = departures_.find(from); gone && gone->record.has_ended()) {
    return dismiss(from);  // It has not heard.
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
