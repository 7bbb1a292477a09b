// Answers about a run's past: the record of its digests, and the replay of a step that is no longer stored.
#pragma once

#include "query/answers/step_reader.h"
#include "query/digests/digest_log.h"

namespace driftwell {

HttpResponse answer_record(const PoolAccess& pool, DigestLog& digests, const HttpRequest& request);
// Only a series gives a `first_frame`. A new replay then keeps the stretch from there to the request's step
// (pb::Replay::first_frame).
HttpResponse answer_replay_request(const PoolAccess& pool, DigestLog& digests, const HttpRequest& request,
                                   std::optional<Step> first_frame = std::nullopt);
HttpResponse answer_replay_progress(const PoolAccess& pool, const HttpRequest& request);

}  // namespace driftwell
