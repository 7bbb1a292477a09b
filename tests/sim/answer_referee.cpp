#include "tests/sim/answer_referee.h"

#include <algorithm>

#include "query/json.h"
#include "query/run_routes.h"

namespace driftwell::sim {
namespace {

constexpr std::chrono::seconds kPromisedTime(30);

std::optional<uint64_t> number_of(const std::string& step) {
  return step == "latest" || step == "newest" ? std::nullopt : std::optional(std::stoull(step));
}

bool is_stored_or_being_replayed(const pb::ClusterConfig& config, RunId run, uint64_t step) {
  const auto brings_it_back = [&](const pb::Run& other) {
    if (!other.has_replay() || other.replay().run() != run || other.last_step() != step) return false;
    return other.replay().stage() == pb::Replay::COMPUTING ? !other.replay().awaited_pins().empty()
                                                           : is_held(config, other.id(), {step});
  };
  return is_held(config, run, {step}) || std::ranges::any_of(config.runs(), brings_it_back);
}

bool may_be_default(const RunRecord& run) { return run.job.run.submitter().empty(); }

}  // namespace

AnswerReferee::AnswerReferee(World& world, Referee& referee)
    : world_(world), referee_(referee), runs_(referee.runs()), configs_{std::make_shared<pb::ClusterConfig>()} {
  world_.on_view = [this, observe = world_.on_view](Host& host, const PoolView& view) {
    observe(host, view);
    if (view.caught_up && config_version(*view.config) > config_version(*configs_.back()))
      configs_.push_back(view.config);
  };
}

void AnswerReferee::note_asked(Question& question) const {
  question.asked = world_.timeline.now();
  question.first_config = configs_.size() - 1;
  question.shown_ends.clear();
  for (const RunRecord& run : runs_) {
    if (run.is_listed) question.shown_ends[run.id()] = run.has_started() ? run.end() : 0;
  }
}

RunRecord& AnswerReferee::source_of(RunRecord& run, uint64_t step) {
  return step >= run.first() ? run : source_of(*runs_.find(run.job.run.parent()), step);
}

void AnswerReferee::check(const Host& host, const Question& question, const HttpResponse& response) {
  const int status = response.status;
  if (status == 202 || status == 429 || status == 503) return;
  RunRecord* run = question.run_text.empty() ? nullptr : question.run;
  if (response.headers.contains(kRunIdHeader)) {
    RunRecord* named = runs_.find(std::stoull(response.headers.at(kRunIdHeader), nullptr, 16));
    require(named && (!run || named == run), "{} answers about another run than it was asked about", host.name());
    require(run || may_be_default(*named), "{} takes a submitter's run for the default", host.name());
    run = named;
  }
  require(status == 404 || (run && (status == 200 || status == 410)), "{} answers a sound request with {}: {}",
          host.name(), status, response.body);
  if (status == 200) return check_success(host, question, *run, response);
  if (!referee_.promises_apply()) return;
  const bool knows_the_run = response.headers.contains(kRunIdHeader);
  require(knows_the_run || !run || !runs_.is_wanted(*run) || !question.shown_ends.contains(run->id()),
          "{} gives a 404 for a run that exists: {}", host.name(), question.run_text);
  status == 404 ? check_not_found(host, question, run) : check_gone(host, question, *run);
}

void AnswerReferee::check_success(const Host& host, const Question& question, RunRecord& run,
                                  const HttpResponse& response) {
  require(response.headers.contains(kStepHeader), "{} gives an answer that names no step", host.name());
  const uint64_t step = std::stoull(response.headers.at(kStepHeader));
  RunRecord& source = source_of(run, step);
  require(step == number_of(question.step).value_or(step) && step < source.end(),
          "{} answers about step {} of {} when it is asked about {}", host.name(), step, run.name(), question.step);
  const Tally right = source.expected(step).tally;
  const Json body = Json::parse(response.body);
  bool is_right = false;
  if (question.route == "/sums") {
    is_right = body.at("count") == right.count && body.at("step") == step;
  } else if (question.route == "/particles") {
    is_right = body.at("ids").get<std::set<uint64_t>>().size() == right.count && body.at("ids").size() == right.count;
  } else {
    is_right = body.at("digest") == right.state.hex();
  }
  require(is_right, "{} gives a wrong answer about step {} of {}", host.name(), step, run.name());

  // Counted from the request, since the answer may have been delayed, and by the fastest clock.
  const std::chrono::seconds promised = question.route == "/pin" ? kPinTime : kPromisedTime;
  Instant& until = promised_until_[{source.id(), step}];
  until = std::max(until, question.asked + std::chrono::duration_cast<Duration>(promised / kFastestClock));
}

void AnswerReferee::check_not_found(const Host& host, const Question& question, RunRecord* run) {
  if (!run) {
    for (const auto& [id, end] : question.shown_ends) {
      const RunRecord& shown = *runs_.find(id);
      require(!runs_.is_wanted(shown) || !may_be_default(shown), "{} gives a 404 as if the pool had no run",
              host.name());
    }
    return;
  }
  if (!runs_.is_wanted(*run) || !question.shown_ends.contains(run->id())) return;
  const uint64_t step = number_of(question.step).value_or(run->first());
  require(step >= run->first() && step >= question.shown_ends.at(run->id()),
          "{} gives a 404 for a committed step: {} of {}", host.name(), question.step, run->name());
}

void AnswerReferee::check_gone(const Host& host, const Question& question, RunRecord& run) {
  if (!runs_.is_wanted(run)) return;
  const std::optional<uint64_t> step = number_of(question.step);
  require(step.has_value(), "{} gives a 410 for the {} step of {}", host.name(), question.step, run.name());
  const RunRecord& source = source_of(run, *step);
  require(*step < source.end(), "{} gives a 410 for a step that is not committed: {} of {}", host.name(), *step,
          run.name());
  const auto has_it = [&](const auto& config) { return is_stored_or_being_replayed(*config, source.id(), *step); };
  require(!std::all_of(configs_.begin() + static_cast<ptrdiff_t>(question.first_config), configs_.end(), has_it),
          "{} gives a 410 for a step that is held: {} of {}", host.name(), *step, run.name());
  const auto promise = promised_until_.find({source.id(), *step});
  require(promise == promised_until_.end() || promise->second < world_.timeline.now(),
          "{} gives a 410 for a step that was promised: {} of {}", host.name(), *step, run.name());
}

}  // namespace driftwell::sim
