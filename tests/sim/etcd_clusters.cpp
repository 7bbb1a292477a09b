#include "tests/sim/etcd_clusters.h"

#include <algorithm>

namespace driftwell::sim {

void EtcdClusters::Seat::sit(const std::vector<EtcdCluster>& etcd_clusters) {
  for (const uint64_t id : std::set(sitting_)) {
    if (std::none_of(etcd_clusters.begin(), etcd_clusters.end(),
                     [id](const EtcdCluster& each) { return each.id == id; }))
      leave(id);
  }
  for (const EtcdCluster& etcd_cluster : etcd_clusters) {
    if (sitting_.contains(etcd_cluster.id) || left_.contains(etcd_cluster.id)) continue;
    const auto [entry, is_new] =
        etcd_clusters_.registers_.try_emplace(etcd_cluster.id, Register{.etcd_cluster = etcd_cluster});
    Register& shared = entry->second;
    if (is_new) shared.opens = etcd_clusters_.timeline_.now() + etcd_clusters_.timeline_.chance.between(50ms, 600ms);
    if (etcd_clusters_.strict) check_seat(etcd_cluster);
    shared.seats[self_] = this;
    sitting_.insert(etcd_cluster.id);
    if (etcd_clusters_.cannot_start.contains(self_)) leave(etcd_cluster.id);
  }
}

void EtcdClusters::Seat::check_seat(const EtcdCluster& etcd_cluster) const {
  const Register& shared = etcd_clusters_.registers_.at(etcd_cluster.id);
  require(shared.etcd_cluster == etcd_cluster, "two servers disagree about etcd cluster {:x}", etcd_cluster.id);
  require(!shared.seats.contains(self_), "a restarted voter came back to etcd cluster {:x}", etcd_cluster.id);
  for (const uint64_t other : sitting_) {
    require(etcd_clusters_.registers_.at(other).etcd_cluster.slot != etcd_cluster.slot,
            "a server has two voters on one port");
  }
}

void EtcdClusters::Seat::leave(uint64_t etcd_cluster) {
  etcd_clusters_.registers_.at(etcd_cluster).seats[self_] = nullptr;
  sitting_.erase(etcd_cluster);
  left_.insert(etcd_cluster);
}

void EtcdClusters::Seat::kill_voters() {
  while (!sitting_.empty()) leave(*sitting_.begin());
}

void EtcdClusters::Seat::write(uint64_t etcd_cluster, Epoch epoch, Bytes, std::function<void(Outcome)> done) {
  runtime_.after(etcd_clusters_.round_trip(), [this, etcd_cluster, epoch, done] {
    Timeline& timeline = etcd_clusters_.timeline_;
    const bool answered =
        etcd_clusters_.has_quorum(etcd_cluster, *this) && !timeline.chance.happens(etcd_clusters_.fabric_.weather.lost);
    if (answered) {
      const Outcome outcome = etcd_clusters_.store(etcd_cluster, epoch);
      return runtime_.after(etcd_clusters_.round_trip(), [done, outcome] { done(outcome); });
    }
    runtime_.after(etcd_clusters_.time_out(), [done] { done(Outcome::unavailable); });
    if (!sitting(etcd_cluster) || !timeline.chance.happens(0.3)) return;
    // The write reached a log, and may be committed long after its writer gave up.
    timeline.after(timeline.chance.skewed(1ms, 3s), [&etcd_clusters = etcd_clusters_, etcd_cluster, epoch] {
      etcd_clusters.timeline_.count("etcd_cluster", "(sim) a write that timed out took effect");
      etcd_clusters.store(etcd_cluster, epoch);
    });
  });
}

bool EtcdClusters::in_touch(const Register& shared, ServerId one, ServerId other) const {
  const auto is_awake = [&](ServerId voter) {
    const auto seat = shared.seats.find(voter);
    return seat != shared.seats.end() && seat->second && !seat->second->runtime_.paused();
  };
  if (one != other && (shut_out.contains(one) || shut_out.contains(other))) return false;
  return is_awake(one) && is_awake(other) && fabric_.passes(one, other) && fabric_.passes(other, one);
}

bool EtcdClusters::could_preside(const Register& shared, ServerId voter) const {
  const auto is_reached = [&](const auto& entry) { return in_touch(shared, voter, entry.first); };
  const size_t reached = std::count_if(shared.seats.begin(), shared.seats.end(), is_reached);
  return 2 * reached > shared.etcd_cluster.voters.size();
}

bool EtcdClusters::has_quorum(uint64_t etcd_cluster, const Seat& seat) {
  if (!seat.sitting(etcd_cluster)) return false;
  Register& shared = registers_.at(etcd_cluster);
  if (timeline_.now() < shared.opens) return false;
  if (!could_preside(shared, shared.chief)) {
    std::vector<ServerId> candidates;
    for (const auto& entry : shared.seats) {
      if (could_preside(shared, entry.first)) candidates.push_back(entry.first);
    }
    if (candidates.empty()) return false;
    shared.chief = timeline_.chance.among(candidates);
  }
  return in_touch(shared, seat.self_, shared.chief);
}

Consensus::Outcome EtcdClusters::store(uint64_t etcd_cluster, Epoch epoch) {
  Register& shared = registers_.at(etcd_cluster);
  if (epoch < shared.epoch) return Consensus::Outcome::fenced;
  shared.epoch = epoch;
  return Consensus::Outcome::done;
}

}  // namespace driftwell::sim
