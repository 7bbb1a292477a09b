#include "tests/sim/etcd_clusters.h"

#include <algorithm>

namespace driftwell::sim {
namespace {

// These follow src/platform/etcd and what was measured on it.
constexpr Duration kTick = 50ms;
constexpr Duration kCallTimeout = 1s;
constexpr Duration kShortestStart = 100ms, kLongestStart = 400ms;
constexpr Duration kShortestElection = 400ms, kLongestElection = 800ms;
constexpr Duration kJoinTimeout = 5s;

Bytes head_of(const Consensus::Keys& keys) {
  const auto head = keys.find(Consensus::kHeadKey);
  return head == keys.end() ? Bytes() : head->second;
}

}  // namespace

// ---- A process's member ----

void EtcdClusters::Seat::found(uint64_t generation, const std::string& address) {
  stop();
  require(!etcd_.strict || !etcd_.generations_.contains(generation), "generation {:x} is founded twice", generation);
  Cluster& cluster = etcd_.clusters_.emplace_back(Cluster{.generation = generation});
  etcd_.generations_[generation] = &cluster;
  Member& member = etcd_.add(cluster, address);
  member.listed.is_learner = false;
  member.stage = Stage::caught_up;
  take(cluster, member);
  cluster.chief = &member;
}

void EtcdClusters::Seat::join(uint64_t generation, const std::string& address, const std::vector<EtcdMember>& members) {
  stop();
  const auto cluster = etcd_.generations_.find(generation);
  const auto own = std::ranges::find(members, address, &EtcdMember::address);
  Member* member = nullptr;
  if (cluster != etcd_.generations_.end() && own != members.end()) member = find(*cluster->second, own->id);
  const bool exists = member != nullptr && member->listed.address == address;
  if (etcd_.strict) {
    require(exists, "{} joins generation {:x}, which never added it", address, generation);
    require(member->stage == Stage::added, "{} takes its member of generation {:x} twice", address, generation);
    require(process_ <= member->newest_process, "{} takes a member of generation {:x} that was added before it started",
            address, generation);
  }
  if (!exists || member->stage != Stage::added) return;
  member->stage = Stage::joining;
  member->gives_up = etcd_.timeline_.now() + kJoinTimeout;
  take(*cluster->second, *member);
}

void EtcdClusters::Seat::take(Cluster& cluster, Member& member) {
  cluster_ = &cluster;
  member_ = &member;
  member.seat = this;
  member.starts = etcd_.timeline_.now() + etcd_.timeline_.chance.skewed(kShortestStart, kLongestStart);
  if (!std::exchange(cluster.is_ticking, true))
    etcd_.timeline_.after(kTick, [&etcd = etcd_, &cluster] { etcd.tick(cluster); });
}

void EtcdClusters::Seat::kill_voters() {
  if (member_) member_->seat = nullptr;
  member_ = nullptr;
  cluster_ = nullptr;
}

template <class Result>
void EtcdClusters::Seat::call(std::function<std::optional<Result>(Cluster&)> effect,
                              std::function<void(std::optional<Result>)> done) {
  if (!member_) return runtime_.after({}, [done] { done(std::nullopt); });
  const auto result = std::make_shared<std::optional<Result>>();
  const auto finish = [lifetime = std::weak_ptr(lifetime_), result, done](Duration delay, bool is_answered) {
    const auto runtime = lifetime.lock();
    if (!runtime) return;
    (*runtime)->after(delay, [result, done, is_answered] { done(is_answered ? std::move(*result) : std::nullopt); });
  };
  etcd_.send({.cluster = cluster_,
              .caller = member_,
              .deadline = etcd_.timeline_.now() + kCallTimeout,
              .take_effect = [result, effect, cluster = cluster_] { *result = effect(*cluster); },
              .finish = finish});
}

void EtcdClusters::Seat::swap(const Bytes& expected, const Bytes& head, const Keys& changes,
                              std::function<void(std::optional<Bytes>)> done) {
  const auto effect = [&etcd = etcd_, self = self_, expected, head, changes](Cluster& cluster) {
    if (head_of(cluster.keys) == expected) etcd.write(cluster, self, head, changes);
    return head_of(cluster.keys);
  };
  call<Bytes>(effect, std::move(done));
}

void EtcdClusters::Seat::read_all(std::function<void(std::optional<Keys>)> done) {
  call<Keys>([](Cluster& cluster) { return cluster.keys; }, std::move(done));
}

void EtcdClusters::Seat::list_members(MembersCallback done) { call<std::vector<EtcdMember>>(list, std::move(done)); }

void EtcdClusters::Seat::change_members(std::function<bool(Cluster&)> change, MembersCallback done) {
  const auto effect = [&etcd = etcd_, change = std::move(change)](Cluster& cluster) {
    const bool is_made = !etcd.timeline_.chance.happens(etcd.refused_changes) && change(cluster);
    return is_made ? std::optional(list(cluster)) : std::nullopt;
  };
  call<std::vector<EtcdMember>>(effect, std::move(done));
}

void EtcdClusters::Seat::add_learner(const std::string& address, MembersCallback done) {
  const auto change = [&etcd = etcd_, address](Cluster& cluster) {
    const auto is_in_the_way = [&](const EtcdMember& member) { return member.is_learner || member.address == address; };
    if (std::ranges::any_of(list(cluster), is_in_the_way)) return false;
    etcd.add(cluster, address);
    return true;
  };
  change_members(change, std::move(done));
}

void EtcdClusters::Seat::promote(uint64_t member, MembersCallback done) {
  change_members([&etcd = etcd_, member](Cluster& cluster) { return etcd.promote(cluster, member); }, std::move(done));
}

void EtcdClusters::Seat::remove(uint64_t member, MembersCallback done) {
  const auto change = [member](Cluster& cluster) {
    Member* removed = find(cluster, member);
    return removed != nullptr && !std::exchange(removed->is_removed, true);
  };
  change_members(change, std::move(done));
}

// ---- The keys and the lists of members ----

Consensus::Keys EtcdClusters::keys(uint64_t generation) const {
  return generations_.contains(generation) ? generations_.at(generation)->keys : Consensus::Keys();
}

std::vector<EtcdMember> EtcdClusters::members(uint64_t generation) const {
  return generations_.contains(generation) ? list(*generations_.at(generation)) : std::vector<EtcdMember>();
}

ServerId EtcdClusters::chief(uint64_t generation) const {
  const auto cluster = generations_.find(generation);
  return cluster != generations_.end() && has_chief(*cluster->second) ? cluster->second->chief->seat->self_ : 0;
}

bool EtcdClusters::write_as(ServerId writer, uint64_t generation, const Bytes& head, const Consensus::Keys& changes) {
  if (!generations_.contains(generation)) return false;
  Cluster& cluster = *generations_.at(generation);
  const auto lets_in = [&](const Member& member) {
    if (!serves(cluster, member)) return false;
    const Seat& seat = *member.seat;
    return seat.self_ == writer || (seat.admitted_.contains(writer) && fabric_.passes(writer, seat.self_));
  };
  if (std::ranges::none_of(cluster.members, lets_in)) return false;
  write(cluster, writer, head, changes);
  return true;
}

void EtcdClusters::write(Cluster& cluster, ServerId writer, const Bytes& head, const Consensus::Keys& changes) {
  for (const auto& [key, value] : changes) cluster.keys[key] = value;
  cluster.keys[Consensus::kHeadKey] = head;
  writes_.push_back({cluster.generation, writer, head, changes});
  if (on_write) on_write(writes_.back());
}

// In the order of their IDs, which are random, as in etcd.
std::vector<EtcdMember> EtcdClusters::list(const Cluster& cluster) {
  std::vector<EtcdMember> members;
  for (const Member& member : cluster.members) {
    if (!member.is_removed) members.push_back(member.listed);
  }
  std::ranges::sort(members, {}, &EtcdMember::id);
  return members;
}

EtcdClusters::Member* EtcdClusters::find(Cluster& cluster, uint64_t id) {
  const auto member = std::ranges::find(cluster.members, id, [](const Member& each) { return each.listed.id; });
  return member == cluster.members.end() ? nullptr : &*member;
}

EtcdClusters::Member& EtcdClusters::add(Cluster& cluster, const std::string& address) {
  const EtcdMember listed{.id = timeline_.chance.bits() | 1, .address = address, .is_learner = true};
  return cluster.members.emplace_back(Member{.listed = listed, .newest_process = processes_});
}

// etcd only compares the lengths of two logs, so it may promote a learner that caught up and then died.
bool EtcdClusters::promote(Cluster& cluster, uint64_t id) {
  Member* member = find(cluster, id);
  if (!member || member->is_removed || !member->listed.is_learner || member->stage != Stage::caught_up) return false;
  member->listed.is_learner = false;
  return true;
}

// ---- Who can reach whom ----

bool EtcdClusters::is_awake(const Member& member) const {
  return member.seat != nullptr && !member.seat->runtime_.paused() && timeline_.now() >= member.starts;
}

bool EtcdClusters::in_touch(const Member& one, const Member& other) const {
  const auto sends_to = [this](const Member& from, const Member& to) {
    const auto admitted = from.seat->admitted_.find(to.seat->self_);
    return admitted != from.seat->admitted_.end() && admitted->second == to.listed.address &&
           fabric_.passes(from.seat->self_, to.seat->self_);
  };
  return is_awake(one) && is_awake(other) && (&one == &other || (sends_to(one, other) && sends_to(other, one)));
}

bool EtcdClusters::reaches_any(const Cluster& cluster, const Member& member) const {
  return std::ranges::any_of(cluster.members, [&](const Member& other) {
    return &other != &member && other.is_voter() && in_touch(member, other);
  });
}

bool EtcdClusters::could_be_chief(const Cluster& cluster, const Member& member) const {
  if (!member.is_voter()) return false;
  const auto is_reached = [&](const Member& other) { return other.is_voter() && in_touch(member, other); };
  return 2 * std::ranges::count_if(cluster.members, is_reached) >
         std::ranges::count_if(cluster.members, &Member::is_voter);
}

bool EtcdClusters::has_chief(const Cluster& cluster) const {
  return cluster.chief != nullptr && could_be_chief(cluster, *cluster.chief);
}

bool EtcdClusters::serves(const Cluster& cluster, const Member& member) const {
  return member.is_voter() && has_chief(cluster) && in_touch(member, *cluster.chief);
}

// ---- What happens with time ----

void EtcdClusters::tick(Cluster& cluster) {
  elect(cluster);
  for (Member& member : cluster.members) {
    if (!member.seat) continue;
    advance_join(cluster, member);
    const bool hears_of_removal = member.seat && member.is_removed && reaches_any(cluster, member);
    if (hears_of_removal && timeline_.chance.happens(0.2)) member.seat->kill_voters();
  }
  cluster.is_ticking = std::ranges::any_of(cluster.members, &Member::seat);
  if (cluster.is_ticking) timeline_.after(kTick, [this, &cluster] { tick(cluster); });
}

// A chief that is out of touch for less than an election's time stays the chief.
void EtcdClusters::elect(Cluster& cluster) {
  const bool is_being_founded = timeline_.now() < cluster.members.front().starts;
  if (is_being_founded || has_chief(cluster)) return cluster.election_ends.reset();
  if (!cluster.election_ends) {
    cluster.election_ends = timeline_.now() + timeline_.chance.between(kShortestElection, kLongestElection - 2 * kTick);
  }
  if (timeline_.now() < *cluster.election_ends) return;
  cluster.election_ends.reset();
  std::vector<const Member*> candidates;
  for (const Member& member : cluster.members) {
    if (could_be_chief(cluster, member)) candidates.push_back(&member);
  }
  cluster.chief = candidates.empty() ? nullptr : timeline_.chance.among(candidates);
  if (cluster.chief) timeline_.count("etcd", "(sim) etcd elected a chief");
}

void EtcdClusters::advance_join(Cluster& cluster, Member& member) {
  if (member.stage == Stage::joining) {
    if (reaches_any(cluster, member) && !member.is_removed) {
      member.stage = Stage::joined;
    } else if (timeline_.now() >= member.gives_up) {
      timeline_.count("etcd", "(sim) a learner could not join");
      member.seat->kill_voters();
    }
  } else if (member.stage == Stage::joined && has_chief(cluster) && in_touch(member, *cluster.chief)) {
    if (timeline_.chance.happens(0.3)) member.stage = Stage::caught_up;
  }
}

// ---- Calls ----

void EtcdClusters::send(const Call& call) {
  Cluster& cluster = *call.cluster;
  const Member& caller = *call.caller;
  Chance& chance = timeline_.chance;
  if (!caller.seat || caller.listed.is_learner) return call.finish(chance.skewed(1ms, kCallTimeout), false);
  if (!serves(cluster, caller)) {
    // A call waits for a process that is starting and for an election, unless it was sent to a chief that is gone.
    const bool waits = timeline_.now() < caller.starts || chance.happens(0.9);
    if (!waits || timeline_.now() + kTick >= call.deadline) return time_out(call);
    return timeline_.after(kTick, [this, call] { send(call); });
  }
  if (chance.happens(fabric_.weather.lost)) return time_out(call);

  const ServerId chief = cluster.chief->seat->self_;
  std::vector<Duration> round_trips;
  for (const Member& voter : cluster.members) {
    if (!voter.is_voter() || !in_touch(voter, *cluster.chief)) continue;
    round_trips.push_back(2 * fabric_.latency(chief, voter.seat->self_));
  }
  std::ranges::sort(round_trips);
  const Duration to_majority = round_trips[std::ranges::count_if(cluster.members, &Member::is_voter) / 2];
  const Duration to_chief = fabric_.latency(caller.seat->self_, chief);
  timeline_.after(to_chief + to_majority + chance.skewed(1ms, 30ms), [this, call, to_chief] {
    if (!serves(*call.cluster, *call.caller)) return time_out(call);
    call.take_effect();
    call.finish(to_chief + timeline_.chance.skewed(1ms, 30ms), true);
  });
}

void EtcdClusters::time_out(const Call& call) {
  call.finish(std::max(call.deadline - timeline_.now(), Duration{}), false);
  if (call.caller->is_removed || !timeline_.chance.happens(0.3)) return;
  // The call reached a log, and may be committed long after its caller gave up.
  timeline_.after(timeline_.chance.skewed(1ms, 3s), [this, call] {
    if (!has_chief(*call.cluster)) return;
    timeline_.count("etcd", "(sim) a call that timed out took effect");
    call.take_effect();
  });
}

}  // namespace driftwell::sim
