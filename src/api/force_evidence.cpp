#include "api/force_evidence.h"

#include <algorithm>
#include <unordered_map>

#include "dynamics/black_holes.h"
#include "dynamics/migration.h"
#include "dynamics/motion.h"
#include "gravity/direct.h"
#include "query/answers/step_reader.h"
#include "store/wire.h"
#include "world/packed_blocks.h"

namespace driftwell {
namespace {

constexpr size_t kMaxStretches = 256;
constexpr size_t kMaxQuestionBytes = 1 << 20;
constexpr size_t kMaxProbes = kMaxQuestionBytes / 16;  // A true particle takes more bytes than that.

pb::SliceAnswer draw_particles(const pb::SliceQuestion::Draw& draw, const SliceBeforeAndAfter& copy) {
  std::unordered_map<uint64_t, uint32_t> index_before(copy.before.size());
  for (uint32_t i = 0; i < copy.before.size(); ++i) index_before[copy.before.id[i]] = i;

  // The standard library's distributions may differ between machines, so a hash puts the particles in a random order.
  std::vector<std::pair<uint64_t, uint32_t>> ranked;
  for (uint32_t i = 0; i < copy.after.size(); ++i) {
    if (!index_before.contains(copy.after.id[i])) continue;
    const uint64_t words[] = {draw.seed(), copy.after.id[i]};
    ranked.emplace_back(checksum({reinterpret_cast<const char*>(words), sizeof(words)}), i);
  }
  const size_t count = std::min<size_t>(draw.count(), ranked.size());
  std::partial_sort(ranked.begin(), ranked.begin() + static_cast<ptrdiff_t>(count), ranked.end());

  Indices before, after;
  for (size_t k = 0; k < count; ++k) {
    after.push_back(ranked[k].second);
    before.push_back(index_before.at(copy.after.id[after.back()]));
  }
  pb::SliceAnswer answer;
  answer.set_before(pack(gather(copy.before, before)));
  answer.set_after(pack(gather(copy.after, after)));
  return answer;
}

pb::SliceAnswer pull_on_probes(const Physics& physics, const Particles& targets, Particles slice) {
  std::vector<Probe> probes;
  for (size_t i = 0; i < targets.size(); ++i) probes.push_back(probe_of(physics, targets.get(i)));
  pb::SliceAnswer answer;
  for (const Field& field : direct_field(physics, at_last_kick(physics, std::move(slice)), probes))
    answer.mutable_accelerations()->Add(field.acceleration.begin(), field.acceleration.end());
  return answer;
}

HttpResponse binary_response(const google::protobuf::Message& message) {
  return {.content_type = "application/x-protobuf", .body = message.SerializeAsString()};
}

const pb::Run& known_run(const PoolView& view, RunId id) {
  const pb::Run* run = find_run(*view.config, id);
  if (!view.caught_up || run == nullptr) throw HttpError(503, "this server does not know that run");
  return *run;
}

pb::StepReport report_newest_step(const PoolView& view) {
  if (!view.caught_up) throw HttpError(503, "this server has not caught up with the pool");
  pb::StepReport report;
  // A replay needs no check, because its result is compared with a digest.
  const pb::Run* run = &active_run(*view.config);
  for (const pb::Run& other : view.config->runs()) {
    const bool is_at_work = !other.has_suspended_at() && !other.hidden();
    if (is_at_work && !wants_steps(*run, history_of(view.histories, run->id()))) run = &other;
  }
  const History& history = history_of(view.histories, run->id());
  if (history.empty() || history.newest().step() <= run->first_step()) return report;
  report.mutable_facts()->set_run(run->id());
  report.mutable_facts()->set_step(history.newest().step());
  return report;
}

pb::StepReport report_step(const PoolView& view, const Store& store, const OwnerLog& log, RunId run, Step step) {
  const History& history = history_of(view.histories, known_run(view, run).id());
  const pb::Commit* before = step.value > 0 ? history.find(step - 1) : nullptr;
  const pb::Commit* after = history.find(step);
  if (before == nullptr || after == nullptr) throw HttpError(503, "this server does not know step {}", step.value);

  pb::StepReport report;
  const Epoch epoch{after->epoch()};
  for (const pb::Commit* commit : {before, after}) {
    for (const SliceInfo& info : store.slices({run, {commit->step()}, {commit->epoch()}}))
      *report.add_slices() = to_wire(info);
  }
  const std::optional<OwnerLog::Owners> owners = log.find({run, step, epoch});
  if (!owners) return report;
  pb::StepReport::Facts& facts = *report.mutable_facts();
  facts.set_run(run);
  facts.set_step(step.value);
  facts.set_epoch(epoch.value);
  facts.set_epoch_before(before->epoch());
  *facts.mutable_physics() = known_run(view, run).physics();
  *facts.mutable_before() = before->tally();
  *facts.mutable_after() = after->tally();
  for (const auto& [slice, server] : *owners) {
    pb::StepReport::Owner& owner = *facts.add_owners();
    owner.set_slice(slice);
    owner.set_server(server);
  }
  return report;
}

pb::SliceAnswer answer_from_store(const PoolView& view, Store& store, const pb::SliceQuestion& question) {
  const Version version = from_wire(question.version());
  const Physics physics = from_wire(known_run(view, version.run).physics());
  SliceBeforeAndAfter copy;
  std::optional<SliceState> before;
  if (question.has_draw()) {
    if (version.step.value == 0) throw DataError("no step comes before step 0");
    before = store.load(physics, question.slice(), {version.run, version.step - 1, {question.draw().epoch_before()}});
    copy.before = before->particles;
  }
  copy.after = store.load(physics, question.slice(), version, std::move(before)).particles;
  if (!question.wants_copy()) return answer_slice_question(physics, question, std::move(copy));
  pb::SliceAnswer answer;
  answer.set_before(pack(copy.before));
  answer.set_after(pack(copy.after));
  return answer;
}

}  // namespace

void OwnerLog::add(const Version& version, const Plan& plan) {
  Owners owners;
  for (const SlicePlan& slice : plan.slices) owners.emplace_back(slice.id, slice.owner);
  const std::lock_guard lock(mutex_);
  const auto is_of_run = [&](const Stretch& stretch) { return stretch.first.run == version.run; };
  if (const auto found = std::find_if(stretches_.rbegin(), stretches_.rend(), is_of_run); found != stretches_.rend()) {
    Stretch& newest = *found;
    if (version == Version{newest.first.run, newest.last + 1, newest.first.epoch} && owners == newest.owners) {
      newest.last = version.step;
      return;
    }
  }
  stretches_.push_back({version, version.step, std::move(owners)});
  if (stretches_.size() > kMaxStretches) stretches_.pop_front();
}

std::optional<OwnerLog::Owners> OwnerLog::find(const Version& version) const {
  const std::lock_guard lock(mutex_);
  // A mended plan comes after the one that it replaces.
  for (auto next = stretches_.rbegin(); next != stretches_.rend(); ++next) {
    const Stretch& stretch = *next;
    if (stretch.first.run == version.run && stretch.first.epoch == version.epoch &&
        stretch.first.step <= version.step && version.step <= stretch.last) {
      return stretch.owners;
    }
  }
  return std::nullopt;
}

Particles at_last_kick(const Physics& physics, Particles particles) {
  if (Motion(physics).drift(particles, 0, particles.size(), Direction::backward))
    throw DataError("a particle has come from outside the grid");
  return particles;
}

pb::SliceAnswer answer_slice_question(const Physics& physics, const pb::SliceQuestion& question,
                                      SliceBeforeAndAfter copy) {
  if (question.has_draw()) return draw_particles(question.draw(), copy);
  if (question.has_black_holes()) {
    pb::SliceAnswer answer;
    answer.set_after(pack(sorted_by_id(black_holes_among(copy.after))));
    return answer;
  }
  return pull_on_probes(physics, unpack_at_most(question.probes(), kMaxProbes), std::move(copy.after));
}

std::vector<Route> force_evidence_routes(const Node& node, Store& store, const OwnerLog& owners) {
  const auto report = [&node, &store, &owners](const HttpRequest& request) {
    pb::StepReportRequest asked;
    if (!asked.ParseFromString(request.body)) throw InputError("the body is not a StepReportRequest");
    const auto view = node.view();
    return binary_response(asked.run() == 0 ? report_newest_step(*view)
                                            : report_step(*view, store, owners, asked.run(), {asked.step()}));
  };
  const auto answer = [&node, &store](const HttpRequest& request) {
    try {
      return binary_response(answer_from_store(*node.view(), store, parse<pb::SliceQuestion>(request.body)));
    } catch (const DataError& error) {
      throw HttpError(409, "{}", error.what());
    }
  };
  return {{"POST", kStepReportPath, Role::administrator, report, kMaxQuestionBytes},
          {"POST", kSliceQuestionPath, Role::administrator, answer, kMaxQuestionBytes}};
}

}  // namespace driftwell
