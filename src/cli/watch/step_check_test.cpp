// The check of one step, against made-up servers of which one lies in every way that its answers allow.
#include "cli/watch/step_check.h"

#include <gtest/gtest.h>

#include <numeric>

#include "dynamics/migration.h"
#include "dynamics/motion.h"
#include "formats/initial_conditions.h"
#include "store/wire.h"

namespace driftwell {
namespace {

constexpr RunId kRun = 7;
constexpr Step kStep{20};
constexpr Epoch kEpoch{3};
constexpr ServerId kServers = 4;  // They have the IDs 1 to 4, and each is a lab.
constexpr SliceId kSlices = 12;
constexpr ServerId kLiar = 2, kNeighbour = 3;

ServerId owner_of(SliceId slice) { return 1 + slice * kServers / kSlices; }
ServerId backup_of(SliceId slice) { return 1 + (owner_of(slice) + slice % (kServers - 1)) % kServers; }
bool holds(ServerId server, SliceId slice) { return server == owner_of(slice) || server == backup_of(slice); }

struct Faults {
  float skew = 1;         // Of the liar's forces.
  double false_mass = 1;  // What the liar's neighbour is told of the liar's masses, over the truth.
};

// One step of a merger, in slices along the curve.
struct ComputedStep {
  explicit ComputedStep(const Faults& faults = {}) {
    const InitialConditions initial = open_initial_conditions("merger:n=12000,seed=4", {});
    physics = initial.physics;
    Particles all;
    initial.read([&](const Particles& chunk) { all.append(chunk); });
    Indices order(all.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::sort(order, {}, [&](uint32_t i) { return key_of(all.get(i).position, all.id[i]); });
    const Particles before = gather(all, order);
    const auto slice_of = [&](size_t i) { return static_cast<SliceId>(i * kSlices / before.size()); };

    const Motion motion(physics);
    Particles after = before;
    motion.drift(after, 0, after.size(), Direction::forward);
    Particles misreported = after;
    for (size_t i = 0; i < after.size(); ++i)
      misreported.mass[i] *= owner_of(slice_of(i)) == kLiar ? faults.false_mass : 1;
    std::vector<Force> forces = compute_forces(physics, after);
    const std::vector<Force> misled = compute_forces(physics, misreported);
    for (size_t i = 0; i < after.size(); ++i) {
      if (owner_of(slice_of(i)) == kNeighbour) forces[i] = misled[i];
      for (float& component : forces[i].acceleration) component *= owner_of(slice_of(i)) == kLiar ? faults.skew : 1;
    }
    Bytes kicks(after.size() * motion.kick_bytes(), '\0');
    motion.round_kicks(forces, 0, after.size(), kicks, after.size());
    motion.kick(after, 0, after.size(), kicks, Direction::forward);
    motion.drift(after, 0, after.size(), Direction::forward);
    for (size_t i = 0; i < after.size(); ++i) {
      slices[slice_of(i)].before.push_back(before.get(i));
      slices[slice_of(i)].after.push_back(after.get(i));
    }
  }

  pb::StepReport report(ServerId server) const {
    pb::StepReport report;
    pb::StepReport::Facts& facts = *report.mutable_facts();
    facts.set_run(kRun);
    facts.set_step(kStep.value);
    facts.set_epoch(kEpoch.value);
    facts.set_epoch_before(kEpoch.value);
    *facts.mutable_physics() = to_wire(physics);
    Tally before, after;
    for (const auto& [id, slice] : slices) {
      before += tally(slice.before);
      after += tally(slice.after);
      pb::StepReport::Owner& owner = *facts.add_owners();
      owner.set_slice(id);
      owner.set_server(owner_of(id));
      if (!holds(server, id)) continue;
      *report.add_slices() = to_wire(SliceInfo{id, {kRun, kStep - 1, kEpoch}, {}, tally(slice.before)});
      *report.add_slices() = to_wire(SliceInfo{id, {kRun, kStep, kEpoch}, {}, tally(slice.after)});
    }
    *facts.mutable_before() = to_wire(before);
    *facts.mutable_after() = to_wire(after);
    return report;
  }

  pb::SliceAnswer answer(const pb::SliceQuestion& question) const {
    const SliceBeforeAndAfter& slice = slices.at(question.slice());
    if (!question.wants_copy()) return answer_slice_question(physics, question, slice);
    pb::SliceAnswer copy;
    copy.set_before(pack(slice.before));
    copy.set_after(pack(slice.after));
    return copy;
  }

  Physics physics;
  std::map<SliceId, SliceBeforeAndAfter> slices;
};

// What the liar says. Whatever is not set, it answers truly.
struct Lies {
  std::function<void(pb::StepReport&)> alter_report = [](pb::StepReport&) {};
  std::function<void(const pb::SliceQuestion&, pb::SliceAnswer&)> alter_answer = [](auto&, auto&) {};
};

struct Outcome {
  StepCheck check;
  std::set<ServerId> liars;

  std::set<ServerId> named() const {
    std::set<ServerId> named = liars;
    for (const StepCheck::WrongForces& wrong : check.wrong) named.insert(wrong.server);
    return named;
  }
};

Outcome check(const ComputedStep& truth, const Lies& lies = {}, uint64_t seed = 1) {
  std::map<ServerId, PoolServers::Server> members;
  for (ServerId id = 1; id <= kServers; ++id) members[id] = {fmt::format("s{}", id), fmt::format("lab{}", id)};
  PoolServers servers(members, [&](ServerId server, std::string_view path, const Bytes& body, std::chrono::seconds) {
    if (path == kStepReportPath) {
      pb::StepReport report = truth.report(server);
      if (server == kLiar) lies.alter_report(report);
      return report.SerializeAsString();
    }
    const auto question = parse<pb::SliceQuestion>(body);
    pb::SliceAnswer answer = truth.answer(question);
    if (server == kLiar) lies.alter_answer(question, answer);
    return answer.SerializeAsString();
  });
  RemoteStep step(servers, newest_step(servers));
  std::mt19937_64 random(seed);
  StepCheck result = check_step(servers, step, random);
  return {std::move(result), step.liars()};
}

const std::set<ServerId> kOnlyTheLiar{kLiar};

TEST(StepCheck, PassesHonestServersAndNamesOneThatSkewsItsForces) {
  const ComputedStep honest, stronger({.skew = 1.01F}), weaker({.skew = 0.99F});
  for (uint64_t seed = 0; seed < 10; ++seed) {
    EXPECT_EQ(check(honest, {}, seed).check.passed.size(), kServers);
    for (const ComputedStep* skewed : {&stronger, &weaker}) {
      const Outcome outcome = check(*skewed, {}, seed);
      ASSERT_EQ(outcome.named(), kOnlyTheLiar);
      EXPECT_EQ(outcome.check.passed.size(), kServers - 1);
      EXPECT_TRUE(outcome.check.wrong.front().is_confirmed_by_server);
      EXPECT_EQ(outcome.check.wrong.front().other_lab, std::nullopt);
    }
  }
}

TEST(StepCheck, ALiarCannotAnswerAsIfItHadBeenHonest) {
  const ComputedStep honest, skewed({.skew = 1.01F});
  for (const bool also_in_copies : {false, true}) {
    const Outcome outcome =
        check(skewed, {.alter_answer = [&](const pb::SliceQuestion& question, pb::SliceAnswer& answer) {
                if (also_in_copies || !question.wants_copy()) answer = honest.answer(question);
              }});
    EXPECT_EQ(outcome.liars, kOnlyTheLiar);
    ASSERT_EQ(outcome.check.wrong.size(), 1U);
    EXPECT_EQ(outcome.check.wrong.front().server, kLiar);
  }
}

TEST(StepCheck, ALiarCannotEscapeBySilence) {
  const auto fail = [](const auto&...) { throw Error("no answer"); };
  const Outcome outcome = check(ComputedStep({.skew = 1.01F}), {.alter_report = fail, .alter_answer = fail});
  ASSERT_EQ(outcome.named(), kOnlyTheLiar);
  EXPECT_FALSE(outcome.check.wrong.front().is_confirmed_by_server);
  EXPECT_TRUE(check(ComputedStep(), {.alter_answer = fail}).named().empty());
}

TEST(StepCheck, ALiarCannotBlameItsBackupsOrChooseTheStep) {
  const auto alter = [](pb::StepReport& report) {
    report.mutable_facts()->set_step(3);
    for (pb::StepReport::Owner& owner : *report.mutable_facts()->mutable_owners())
      owner.set_server(backup_of(owner.slice()));
    *report.add_slices() = to_wire(SliceInfo{99, {kRun, kStep, kEpoch}, {}, Tally{.count = 5}});
  };
  EXPECT_EQ(check(ComputedStep({.skew = 1.01F}), {.alter_report = alter}).named(), kOnlyTheLiar);
}

TEST(StepCheck, FalseAnswersCountAgainstTheirGiverAndNobodyElse) {
  const auto exaggerate = [](const pb::SliceQuestion&, pb::SliceAnswer& answer) {
    for (double& component : *answer.mutable_accelerations()) component *= 2;
  };
  const auto garble = [](const pb::SliceQuestion&, pb::SliceAnswer& answer) { answer.set_after("rubbish"); };
  for (const Lies& lies : {Lies{.alter_answer = exaggerate}, Lies{.alter_answer = garble}}) {
    const Outcome outcome = check(ComputedStep(), lies);
    EXPECT_EQ(outcome.liars, kOnlyTheLiar);
    EXPECT_TRUE(outcome.check.wrong.empty());
  }
}

TEST(StepCheck, AServerThatWasSentFalseMassesIsNamedWithTheirSender) {
  const Outcome outcome = check(ComputedStep({.false_mass = 1.2}));
  ASSERT_EQ(outcome.named(), std::set{kNeighbour});
  EXPECT_EQ(outcome.check.wrong.front().other_lab, "lab2");
}

TEST(StepCheck, FindsPositionsThatDoNotFollowFromTheVelocities) {
  ComputedStep moved;
  for (auto& [id, slice] : moved.slices) {
    for (int64_t& x : slice.after.position[0]) x += owner_of(id) == kLiar;
  }
  EXPECT_EQ(check(moved).named(), kOnlyTheLiar);
}

}  // namespace
}  // namespace driftwell
