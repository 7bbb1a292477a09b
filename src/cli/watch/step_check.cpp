#include "cli/watch/step_check.h"

#include <algorithm>
#include <cmath>

#include "cli/watch/recomputed_step.h"
#include "dynamics/black_holes.h"
#include "world/packed_blocks.h"

namespace driftwell {
namespace {

// Every particle in a sample costs each server a direct sum over all that it stores.
constexpr size_t kFirstSampleInAll = 160;
constexpr size_t kMinFirstSample = 2;
constexpr size_t kMaxFirstSample = 32;
constexpr size_t kSecondSample = 64;
constexpr size_t kMaxSuspects = 8;  // The others wait for the next check.

// A server with fewer particles than this in its slices has too few for a verdict, and can do little harm.
constexpr uint64_t kMinParticlesToCheck = 100;

using Draws = std::map<SliceId, uint32_t>;  // How many particles to draw from each slice.
using KicksByServer = std::map<ServerId, std::vector<CheckedKick>>;

class Checker {
 public:
  Checker(const PoolServers& servers, RemoteStep& step, std::mt19937_64& random)
      : servers_(servers), step_(step), random_(random) {
    for (const auto& [id, slice] : step.slices()) {
      Domain& domain = domains_[slice.owner];
      domain.particles += slice.after.count;
      domain.is_held_by_owner &= slice.is_held_by_owner;
      if (!slice.before) continue;
      domain.slices.push_back(id);
      domain.weights.push_back(static_cast<double>(slice.after.count));
    }
    std::erase_if(domains_, [](const auto& entry) { return entry.second.particles < kMinParticlesToCheck; });
  }

  StepCheck run() {
    if (step_.physics().has_hole_substeps()) find_black_holes();
    StepCheck check;
    for (const auto& entry : domains_) check.undecided.insert(entry.first);
    std::vector<ServerId> suspects = screen(check);
    check.suspects = suspects.size();
    std::ranges::shuffle(suspects, random_);
    suspects.resize(std::min(suspects.size(), kMaxSuspects));
    decide(suspects, check);
    for (const ServerId server : check.passed) check.undecided.erase(server);
    for (const StepCheck::WrongForces& wrong : check.wrong) check.undecided.erase(wrong.server);
    return check;
  }

 private:
  struct Domain {
    uint64_t particles = 0;
    bool is_held_by_owner = true;
    std::vector<SliceId> slices;  // Those that the step before had too,
    std::vector<double> weights;  // and their particles.
  };

  void find_black_holes() {
    std::map<SliceId, pb::SliceQuestion> questions;
    for (const auto& entry : step_.slices()) questions[entry.first].set_black_holes(true);
    for (const auto& [slice, answer] : step_.ask(std::move(questions)))
      holes_.append(unpack_at_most(answer.after(), kMaxBlackHoles));
  }

  // Loading a slice costs more than a few direct sums, so each server's first sample comes from just one.
  std::vector<ServerId> screen(StepCheck& check) {
    const size_t each =
        std::clamp(kFirstSampleInAll / std::max<size_t>(domains_.size(), 1), kMinFirstSample, kMaxFirstSample);
    Draws draws;
    for (const auto& [server, domain] : domains_) {
      if (!domain.slices.empty()) draws[random_slice(domain)] = each;
    }
    std::vector<ServerId> suspects;
    std::vector<CheckedKick> all;
    for (const auto& [server, kicks] : sample(draws)) {
      all.insert(all.end(), kicks.begin(), kicks.end());
      const KickErrors errors = measure_errors(step_.physics(), kicks);
      if (errors.is_suspicious()) {
        suspects.push_back(server);
      } else if (errors.count >= kMinFirstSample) {
        check.passed.insert(server);
      }
    }
    check.first_sample = measure_errors(step_.physics(), all);
    return suspects;
  }

  void decide(const std::vector<ServerId>& suspects, StepCheck& check) {
    Draws draws;
    for (const ServerId server : suspects) {
      for (size_t i = 0; i < kSecondSample; ++i) ++draws[random_slice(domains_.at(server))];
    }
    for (const auto& [server, kicks] : sample(draws)) {
      const KickErrors errors = measure_errors(step_.physics(), kicks);
      if (errors.is_conclusive()) {
        check.wrong.push_back({server, errors, domains_.at(server).is_held_by_owner,
                               lab_that_explains(step_.physics(), kicks, servers_.get(server).lab)});
      } else if (!errors.is_suspicious()) {
        check.passed.insert(server);
      }
    }
  }

  SliceId random_slice(const Domain& domain) {
    return domain.slices[std::discrete_distribution<size_t>(domain.weights.begin(), domain.weights.end())(random_)];
  }

  // A particle that came from another slice is never drawn, because its sender could have altered it on the way.
  KicksByServer sample(const Draws& draws) {
    std::map<SliceId, pb::SliceQuestion> questions;
    for (const auto& [slice, count] : draws) {
      questions[slice].mutable_draw()->set_seed(random_());
      questions[slice].mutable_draw()->set_count(count);
    }
    std::vector<CheckedKick> kicks;
    std::vector<ServerId> owners;
    for (const auto& [slice, answer] : step_.ask(std::move(questions))) {
      const Particles before = unpack_at_most(answer.before(), draws.at(slice));
      const Particles after = unpack_at_most(answer.after(), draws.at(slice));
      if (before.id != after.id) throw Inconclusive("two labs have given the same senseless answer");
      for (size_t i = 0; i < after.size(); ++i) {
        if (gets_one_kick(step_.physics(), before.get(i), holes_)) kicks.push_back({before.get(i), after.get(i)});
      }
      owners.resize(kicks.size(), step_.slices().at(slice).owner);
    }
    if (!kicks.empty()) add_pulls(kicks);
    KicksByServer by_server;
    for (size_t i = 0; i < kicks.size(); ++i) by_server[owners[i]].push_back(std::move(kicks[i]));
    return by_server;
  }

  void add_pulls(std::vector<CheckedKick>& kicks) {
    Particles probes;
    for (const CheckedKick& kick : kicks) probes.push_back(kick.after);
    pb::SliceQuestion question;
    question.set_probes(pack(at_last_kick(step_.physics(), std::move(probes))));
    std::map<SliceId, pb::SliceQuestion> questions;
    for (const auto& entry : step_.slices()) questions[entry.first] = question;

    for (const auto& [slice, answer] : step_.ask(std::move(questions))) {
      if (static_cast<size_t>(answer.accelerations_size()) != 3 * kicks.size())
        throw Inconclusive("two labs have given the same senseless answer");
      const std::string lab = servers_.get(step_.slices().at(slice).owner).lab;
      for (size_t i = 0; i < kicks.size(); ++i) {
        const double* pull = answer.accelerations().data() + 3 * i;
        Vector& sum = kicks[i].pull_by_lab[lab];
        for (int axis = 0; axis < 3; ++axis) sum[axis] += pull[axis];
        kicks[i].sum_of_pulls += std::hypot(pull[0], pull[1], pull[2]);
      }
    }
  }

  const PoolServers& servers_;
  RemoteStep& step_;
  std::mt19937_64& random_;
  std::map<ServerId, Domain> domains_;
  Particles holes_;  // Those that take substeps.
};

}  // namespace

StepCheck check_step(const PoolServers& servers, RemoteStep& step, std::mt19937_64& random) {
  if (step.physics().substeps > 1) return check_by_recomputing(servers, step);
  return Checker(servers, step, random).run();
}

}  // namespace driftwell
