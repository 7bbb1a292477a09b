#include "cli/watch/remote_step.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cli/admin/in_parallel.h"
#include "env/http.h"
#include "store/wire.h"
#include "world/packed_blocks.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

constexpr auto kTimeToReport = 4s;
constexpr auto kTimeForSlices = 40s;  // For all that one server holds.
// Direct sums take 1.7 ns a pair on a whole core. A slow or busy server has only a tenth of one for them.
constexpr double kSecondsForAPair = 17e-9;

std::map<ServerId, pb::StepReport> collect_reports(PoolServers& servers, const pb::StepReportRequest& request) {
  std::map<ServerId, std::vector<Bytes>> bodies;
  for (const auto& entry : servers.all()) bodies[entry.first] = {request.SerializeAsString()};
  std::map<ServerId, pb::StepReport> reports;
  for (const auto& [server, answers] : servers.ask(kStepReportPath, bodies, kTimeToReport)) {
    if (!answers.empty() && !reports[server].ParseFromString(answers.at(0))) reports.erase(server);
  }
  return reports;
}

// The statement that more labs make than any other. One lab's word is never enough.
template <class Statement>
Statement said_by_most_labs(const PoolServers& servers, const std::map<ServerId, Statement>& statements,
                            const std::string& subject) {
  std::map<Statement, std::set<std::string>> labs;
  for (const auto& [server, statement] : statements) labs[statement].insert(servers.get(server).lab);

  const auto support = [](const auto& entry) { return entry.second.size(); };
  const auto best = std::ranges::max_element(labs, {}, support);
  if (best == labs.end() || support(*best) < 2 || std::ranges::count(labs, support(*best), support) > 1) {
    throw Inconclusive("too few labs agree on {}", subject);
  }
  return best->first;
}

std::vector<Listing> listings_of(const std::map<ServerId, pb::StepReport>& reports, const Version& version) {
  std::vector<Listing> listings;
  for (const auto& [server, report] : reports) {
    for (const pb::SliceInfo& wire : report.slices()) {
      try {
        const SliceInfo info = from_wire(wire);
        if (info.version == version && info.tally.count > 0) listings.push_back({server, info});
      } catch (const DataError&) {
        break;
      }
    }
  }
  return listings;
}

// A lab could list slices that it has invented, so that the true ones no longer add up. So if they do not, each lab's
// word is left out in turn.
HeldSlices find_slices(const PoolServers& servers, const std::vector<Listing>& listings, const Tally& whole,
                       Step step) {
  if (std::optional<HeldSlices> slices = whole_slices(listings, whole)) return *slices;
  std::set<std::string> labs;
  for (const Listing& listing : listings) labs.insert(servers.get(listing.holder).lab);
  for (const std::string& lab : labs) {
    std::vector<Listing> others = listings;
    std::erase_if(others, [&](const Listing& listing) { return servers.get(listing.holder).lab == lab; });
    if (std::optional<HeldSlices> slices = whole_slices(others, whole)) return *slices;
  }
  throw Inconclusive("the slices that the servers list do not add up to step {}", step.value);
}

}  // namespace

PoolServers::Server PoolServers::get(ServerId id) const {
  const auto found = servers_.find(id);
  if (found != servers_.end()) return found->second;
  return {fmt::format("{:08x}", id), fmt::format("unknown-{:08x}", id)};
}

std::string PoolServers::describe(ServerId id) const {
  return fmt::format("{} of the lab {}", get(id).name, get(id).lab);
}

PoolServers::Answers PoolServers::ask(const char* path, const std::map<ServerId, std::vector<Bytes>>& bodies,
                                      std::chrono::seconds timeout) {
  struct Conversation {
    ServerId server;
    std::map<size_t, Bytes> answers;
    bool is_silent = false;
  };
  std::vector<Conversation> conversations;
  for (const auto& entry : bodies) {
    if (!silent_.contains(entry.first)) conversations.push_back({entry.first});
  }
  in_parallel(conversations.size(), [&](size_t index) {
    Conversation& conversation = conversations[index];
    const std::vector<Bytes>& its_bodies = bodies.at(conversation.server);
    const auto deadline = std::chrono::steady_clock::now() + timeout;
    for (size_t i = 0; i < its_bodies.size() && !conversation.is_silent; ++i) {
      try {
        const auto left = std::chrono::ceil<std::chrono::seconds>(deadline - std::chrono::steady_clock::now());
        if (left <= 0s) throw Error("it is too slow");
        conversation.answers.emplace(i, post_(conversation.server, path, its_bodies[i], left));
      } catch (const Error& error) {
        conversation.is_silent = dynamic_cast<const HttpError*>(&error) == nullptr;
        spdlog::debug("{} does not answer: {}", describe(conversation.server), error.what());
      }
    }
  });
  Answers answers;
  for (Conversation& conversation : conversations) {
    if (conversation.is_silent) silent_.insert(conversation.server);
    answers[conversation.server] = std::move(conversation.answers);
  }
  return answers;
}

RunStep newest_step(PoolServers& servers) {
  const std::map<ServerId, pb::StepReport> reports = collect_reports(servers, {});
  std::map<ServerId, RunId> runs;
  for (const auto& [server, report] : reports) runs[server] = report.facts().run();
  const RunId run = said_by_most_labs(servers, runs, "the run that the pool works on");

  // The median over the labs, so that no lab can choose the step.
  std::map<std::string, uint64_t> by_lab;
  for (const auto& [server, report] : reports) {
    if (report.facts().run() != run) continue;
    uint64_t& newest = by_lab[servers.get(server).lab];
    newest = std::max(newest, report.facts().step());
  }
  std::vector<uint64_t> steps;
  for (const auto& entry : by_lab) steps.push_back(entry.second);
  std::ranges::sort(steps);
  return {run, {steps[steps.size() / 2]}};
}

RemoteStep::RemoteStep(PoolServers& servers, RunStep step) : servers_(servers) {
  pb::StepReportRequest request;
  request.set_run(step.run);
  request.set_step(step.step.value);
  const std::map<ServerId, pb::StepReport> reports = collect_reports(servers, request);
  std::map<ServerId, Bytes> statements;
  for (const auto& [server, report] : reports) {
    if (report.has_facts()) statements[server] = report.facts().SerializeAsString();
  }
  const auto facts = parse<pb::StepReport::Facts>(
      said_by_most_labs(servers, statements, fmt::format("who computed step {}", step.step.value)));
  version_ = {step.run, step.step, {facts.epoch()}};
  epoch_before_ = {facts.epoch_before()};
  physics_ = from_wire(facts.physics());

  std::map<SliceId, ServerId> owners;
  for (const pb::StepReport::Owner& owner : facts.owners()) owners[owner.slice()] = owner.server();
  const std::vector<Listing> listings = listings_of(reports, version_);
  const Version previous{step.run, step.step - 1, epoch_before_};
  before_ = find_slices(servers, listings_of(reports, previous), from_wire(facts.before()), previous.step);
  for (const auto& [id, held] : find_slices(servers, listings, from_wire(facts.after()), step.step)) {
    if (!owners.contains(id)) throw Inconclusive("step {} has a slice that its plan did not have", step.step.value);
    Slice& slice = slices_[id] = {.owner = owners.at(id), .after = held.info.tally};
    const std::set<ServerId> holders(held.holders.begin(), held.holders.end());
    slice.holders.assign(holders.begin(), holders.end());
    if (before_.contains(id)) slice.before = before_.at(id).info.tally;
  }
  for (const Listing& listing : listings) {
    const auto slice = slices_.find(listing.info.slice);
    if (slice == slices_.end() || slice->second.owner != listing.holder) continue;
    slice->second.is_held_by_owner |= listing.info.tally == slice->second.after && listing.info.copied_in == Epoch{};
  }
}

std::map<SliceId, pb::SliceAnswer> RemoteStep::ask(std::map<SliceId, pb::SliceQuestion> questions) {
  for (auto& [id, question] : questions) {
    *question.mutable_version() = to_wire(version_);
    question.set_slice(id);
    if (question.has_draw()) question.mutable_draw()->set_epoch_before(epoch_before_.value);
  }
  std::map<SliceId, pb::SliceAnswer> results;
  for (const auto& [id, answers] : ask_holders(questions)) {
    const std::optional<Bytes> agreed = agreed_answer(answers);
    results[id] = parse<pb::SliceAnswer>(agreed ? *agreed : settle(questions.at(id), answers));
  }
  return results;
}

std::map<SliceId, RemoteStep::Answers> RemoteStep::ask_holders(const std::map<SliceId, pb::SliceQuestion>& questions) {
  std::map<SliceId, Answers> answers;
  std::map<ServerId, std::vector<Bytes>> bodies;
  std::map<ServerId, std::vector<SliceId>> asked;
  std::map<ServerId, uint64_t> particles;
  uint64_t most_particles = 0;
  for (const auto& [id, question] : questions) {
    answers[id] = {};
    for (const ServerId holder : slices_.at(id).holders) {
      if (liars_.contains(holder)) continue;
      bodies[holder].push_back(question.SerializeAsString());
      asked[holder].push_back(id);
      most_particles = std::max(most_particles, particles[holder] += slices_.at(id).after.count);
    }
  }
  // The probes are the same for all slices. There are two for each server, so the sums grow with the pool.
  const bool has_probes = !questions.empty() && questions.begin()->second.has_probes();
  const uint64_t pairs = has_probes ? most_particles * unpack(questions.begin()->second.probes()).size() : 0;
  const std::chrono::seconds time_for_sums(static_cast<int64_t>(kSecondsForAPair * static_cast<double>(pairs)));
  for (auto& [holder, given] : servers_.ask(kSliceQuestionPath, bodies, kTimeForSlices + time_for_sums)) {
    for (auto& [index, answer] : given) answers[asked[holder][index]][holder] = std::move(answer);
  }
  return answers;
}

Particles RemoteStep::fetch_step_before() {
  Particles all;
  for (const auto& [id, held] : before_) all.append(fetch(held.info.version, id, held.info.tally, held.holders));
  return all;
}

Particles RemoteStep::fetch(const Version& version, SliceId slice, const Tally& expected,
                            std::span<const ServerId> holders) {
  pb::SliceQuestion request;
  *request.mutable_version() = to_wire(version);
  request.set_slice(slice);
  request.set_wants_copy(true);
  for (const ServerId holder : holders) {
    if (liars_.contains(holder)) continue;
    const auto copy =
        servers_.ask(kSliceQuestionPath, {{holder, {request.SerializeAsString()}}}, kTimeForSlices)[holder];
    if (copy.empty()) continue;
    try {
      Particles particles = unpack_at_most(parse<pb::SliceAnswer>(copy.at(0)).after(), expected.count);
      if (tally(particles) == expected) return particles;
    } catch (const DataError& error) {
      spdlog::debug("{} has sent no slice: {}", servers_.describe(holder), error.what());
    }
    liars_.insert(holder);
  }
  throw Inconclusive("the holders of a slice of step {} give no sound copy", version.step.value);
}

std::optional<Bytes> RemoteStep::agreed_answer(const Answers& answers) const {
  std::map<Bytes, std::set<std::string>> labs;
  for (const auto& [holder, answer] : answers) labs[answer].insert(servers_.get(holder).lab);
  for (const auto& [answer, givers] : labs) {
    if (givers.size() >= 2) return answer;
  }
  return std::nullopt;
}

// A holder is judged only by its own copy. So even a lab that has forged a digest cannot make another seem to lie.
Bytes RemoteStep::settle(const pb::SliceQuestion& question, const Answers& answers) {
  pb::SliceQuestion request = question;
  request.set_wants_copy(true);
  std::map<ServerId, std::vector<Bytes>> bodies;
  // A holder of an older release may not know the question, but can still give its copy.
  for (const ServerId holder : slices_.at(question.slice()).holders) {
    if (!liars_.contains(holder)) bodies[holder] = {request.SerializeAsString()};
  }
  std::set<Bytes> results;
  for (const auto& [holder, copy] : servers_.ask(kSliceQuestionPath, bodies, kTimeForSlices)) {
    if (copy.empty()) continue;
    const std::optional<Bytes> result = answer_from_copy(question, copy.at(0));
    if (result) results.insert(*result);
    if (answers.contains(holder) && result != answers.at(holder)) liars_.insert(holder);
  }
  if (results.size() == 1) return *results.begin();

  std::vector<std::string> holders;
  for (const ServerId holder : slices_.at(question.slice()).holders) holders.push_back(servers_.describe(holder));
  throw Inconclusive("the holders of a slice of step {} ({}) give {}", version_.step.value, fmt::join(holders, " and "),
                     results.empty() ? "no sound copy" : "different particles with the same digest");
}

// Nothing if the copy is not the slice.
std::optional<Bytes> RemoteStep::answer_from_copy(const pb::SliceQuestion& question, const Bytes& copy) const try {
  const auto packed = parse<pb::SliceAnswer>(copy);
  const Slice& slice = slices_.at(question.slice());
  SliceBeforeAndAfter particles{
      question.has_draw() ? unpack_at_most(packed.before(), slice.before.value_or(Tally{}).count) : Particles(),
      unpack_at_most(packed.after(), slice.after.count)};
  if (tally(particles.after) != slice.after || (question.has_draw() && tally(particles.before) != slice.before))
    return std::nullopt;
  return answer_slice_question(physics_, question, std::move(particles)).SerializeAsString();
} catch (const DataError&) {
  return std::nullopt;
}

}  // namespace driftwell
