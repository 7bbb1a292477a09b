// Answers about the run and the pool, which touch no particles.
#pragma once

#include "query/answers/step_reader.h"

namespace driftwell {

// If the selected run is a branch that has yet to commit its first step: the last earlier step that the pool stores for
// good. Its history and its tracks end there meanwhile, since a client may ask for the step with which those end.
std::optional<Step> end_of_waiting_branch(const PoolView& view);

HttpResponse answer_status(const PoolAccess& pool, std::vector<std::string> signed_alerts);
HttpResponse answer_history(const PoolAccess& pool, const HttpRequest& request, std::vector<std::string> signed_alerts);
HttpResponse answer_step_list(const PoolAccess& pool, const HttpRequest& request);
HttpResponse answer_step(const PoolAccess& pool, const HttpRequest& request);
HttpResponse answer_pin(const PoolAccess& pool, const HttpRequest& request);
HttpResponse answer_unpin(const PoolAccess& pool, const HttpRequest& request);
HttpResponse answer_run_list(const PoolAccess& pool, const HttpRequest& request);

}  // namespace driftwell
