// Sends HTTP requests to any server while the faults go on, through the product's whole QueryService. They are about
// runs and steps that exist, that did, and that do not yet. The AnswerReferee judges each answer.
#pragma once

#include "tests/sim/answer_referee.h"

namespace driftwell::sim {

class Clients {
 public:
  // Make it before any server starts.
  Clients(World& world, Referee& referee, uint64_t seed);

  // Requests come now and then from here on.
  void start();
  // Sends one request for the step.
  void ask_about(
      Host& host, RunRecord& run, uint64_t step,
      std::function<void(const HttpResponse&)> done = [](const HttpResponse&) {});
  // The same, and it waits for the answer.
  HttpResponse await_answer(Host& host, RunRecord& run, uint64_t step);
  // The same for its sums, and lets time pass until the answer comes. Returns its status, or 0 if the time is up.
  int await_sums(Host& host, RunRecord& run, uint64_t step, Duration limit);
  // Ends the requests. In a pool that has healed, each of these servers must give a 200 for the run's latest step and a
  // 404 for a step that is far ahead, so that a server cannot pass by always saying 503.
  void require_final_answers(const std::vector<Host*>& hosts, const RunRecord& run);

 private:
  Question choose_question();
  std::string choose_step(const RunRecord& run);
  Host* choose_host();
  void ask(Host& host, Question question, std::function<void(const HttpResponse&)> done);
  void follow_up(Question question, const HttpResponse& response);

  World& world_;
  Runs& runs_;
  AnswerReferee referee_;
  Chance chance_;
  size_t replays_ = 0;
  bool has_stopped_ = false;
};

}  // namespace driftwell::sim
