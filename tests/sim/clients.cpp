#include "tests/sim/clients.h"

#include "query/run_routes.h"

namespace driftwell::sim {
namespace {

constexpr size_t kMaxReplays = 2;  // Each interrupts the run, whose progress has a time limit.

}  // namespace

Clients::Clients(World& world, Referee& referee, uint64_t seed)
    : world_(world), runs_(referee.runs()), referee_(world, referee), chance_(seed) {
  world_.serves_requests = true;
  world_.on_query_command = [this](const pb::Command& command) {
    if (command.has_replay()) runs_.note_replay(command.replay().id());
  };
}

void Clients::start() {
  if (has_stopped_) return;
  world_.timeline.after(chance_.skewed(0ms, 1s), [this] { start(); });
  Host* host = choose_host();
  if (!host) return;
  const Question question = choose_question();
  ask(*host, question, [this, question](const HttpResponse& response) { follow_up(question, response); });
}

void Clients::ask_about(Host& host, RunRecord& run, uint64_t step, std::function<void(const HttpResponse&)> done) {
  ask(host, {&run, run_id_text(run.id()), std::to_string(step)}, std::move(done));
}

int Clients::await_sums(Host& host, RunRecord& run, uint64_t step, Duration limit) {
  const auto status = std::make_shared<int>(0);
  ask(host, {&run, run_id_text(run.id()), std::to_string(step), "/sums"},
      [status](const HttpResponse& response) { *status = response.status; });
  world_.timeline.run(limit, [status] { return *status != 0; });
  return *status;
}

HttpResponse Clients::await_answer(Host& host, RunRecord& run, uint64_t step) {
  const auto answer = std::make_shared<std::optional<HttpResponse>>();
  ask(host, {&run, run_id_text(run.id()), std::to_string(step)},
      [answer](const HttpResponse& response) { *answer = response; });
  require(world_.timeline.run(30s, [&] { return answer->has_value(); }), "{} does not answer", host.name());
  return **answer;
}

// Those that are behind are preferred, and above all one that still believes that it leads. A paused server gets
// requests too, and answers them from its old view when it wakes.
Host* Clients::choose_host() {
  std::vector<Host*> up;
  for (Host& host : world_.hosts) {
    if (host.up()) up.push_back(&host);
  }
  if (up.empty()) return nullptr;
  if (chance_.happens(0.5)) return chance_.among(up);
  const auto epoch_of = [](const Host* host) { return host->view()->last_append.first; };
  const uint64_t newest = epoch_of(*std::ranges::max_element(up, {}, epoch_of));
  std::vector<Host*> behind = up;
  std::erase_if(behind, [&](const Host* host) { return !host->view()->caught_up || epoch_of(host) == newest; });
  const auto deposed = std::ranges::find_if(behind, [](const Host* host) { return host->view()->leader == host->id; });
  return deposed != behind.end() ? *deposed : chance_.among(behind.empty() ? up : behind);
}

Question Clients::choose_question() {
  const auto runs = static_cast<uint64_t>(runs_.end() - runs_.begin());
  RunRecord& run = runs_.begin()[static_cast<ptrdiff_t>(chance_.happens(0.5) ? runs - 1 : chance_.below(runs))];
  Question question{.run = &run, .step = choose_step(run)};
  if (chance_.happens(0.8))
    question.run_text = run.name().empty() || chance_.happens(0.5) ? run_id_text(run.id()) : run.name();
  question.route = chance_.among<std::string>({"", "", "/sums", "/particles", "/pin"});
  return question;
}

std::string Clients::choose_step(const RunRecord& run) {
  if (chance_.happens(0.25)) return chance_.among<std::string>({"latest", "newest"});
  const uint64_t end = run.end() + 2;
  return std::to_string(end - 1 - chance_.below(chance_.happens(0.5) ? end : std::min<uint64_t>(end, 5)));
}

void Clients::ask(Host& host, Question question, std::function<void(const HttpResponse&)> done) {
  const std::string prefix = question.run_text.empty() ? "/v1" : "/v1/runs/" + question.run_text;
  HttpRequest request{
      .method = question.route == "/pin" || question.route == "/replay" ? "POST" : "GET",
      .path = fmt::format("{}/steps/{}{}", prefix, question.step, question.route),
      .caller = {world_.signatures.token_for(fmt::format("client {}", chance_.below(3))), Role::researcher}};
  if (request.method == "POST") request.parameters["seconds"] = std::to_string(kPinTime.count());
  if (question.route == "/particles") request.parameters = {{"fields", "ids"}, {"format", "json"}};
  const std::string what = fmt::format("{} {}", request.method, request.path);
  world_.timeline.trace("{}: is asked to {}", host.name(), what);
  referee_.note_asked(question);
  host.request(std::move(request), [=, this, &host, done = std::move(done)](const HttpResponse& response) {
    world_.timeline.count(host.name(), fmt::format("(request) answered with {}", response.status));
    world_.timeline.trace("{}: answers {} with {}", host.name(), what, response.body.substr(0, 200));
    referee_.check(host, question, response);
    done(response);
  });
}

// What one server has said must hold on the others: at once, and for as long as it was promised.
void Clients::follow_up(Question question, const HttpResponse& response) {
  if (!response.headers.contains(kRunIdHeader)) return;
  question.run_text = response.headers.at(kRunIdHeader);
  question.run = runs_.find(std::stoull(question.run_text, nullptr, 16));
  if (response.headers.contains(kStepHeader)) {
    question.step = response.headers.at(kStepHeader);
    question.route = "";
  } else if (response.status == 410 && !has_stopped_ && replays_ < kMaxReplays && chance_.happens(0.3)) {
    ++replays_;
    question.route = "/replay";
  } else if (response.status == 202) {
    question.route = "";
  } else {
    return;
  }
  world_.timeline.after(chance_.happens(0.5) ? 0s : chance_.skewed(0ms, 25s), [this, question] {
    Host* host = choose_host();
    if (!host || has_stopped_) return;
    ask(*host, question, [this, question](const HttpResponse& next) {
      if (next.status == 202 || chance_.happens(0.3)) follow_up(question, next);
    });
  });
}

void Clients::require_final_answers(const std::vector<Host*>& hosts, const RunRecord& run) {
  constexpr int kAttempts = 30;
  has_stopped_ = true;
  const std::array expected{std::pair<std::string, int>("latest", 200), std::pair<std::string, int>("1000000", 404)};
  for (Host* host : hosts) {
    for (const auto& [step, wanted] : expected) {
      const Question question{runs_.find(run.id()), run_id_text(run.id()), step};
      const auto status = std::make_shared<int>(0);
      const auto has_answered = [status, wanted = wanted] { return *status == wanted; };
      for (int attempt = 0; attempt < kAttempts && !has_answered(); ++attempt) {
        if (host->up()) ask(*host, question, [status](const HttpResponse& response) { *status = response.status; });
        world_.timeline.run(5s, has_answered);
      }
      require(has_answered() || !runs_.is_wanted(run), "{} gives {} and not {} for step {} after everything healed",
              host->name(), *status, wanted, step);
    }
  }
}

}  // namespace driftwell::sim
