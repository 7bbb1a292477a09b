// Answers about a run's past: the record of its digests, and the replay of a step that is no longer stored.
#pragma once

#include "query/answers/step_reader.h"
#include "query/digests/digest_log.h"

namespace driftwell {

HttpResponse answer_record(const PoolAccess& pool, DigestLog& digests, const HttpRequest& request);
HttpResponse answer_replay_request(const PoolAccess& pool, DigestLog& digests, const HttpRequest& request);
HttpResponse answer_replay_progress(const PoolAccess& pool, const HttpRequest& request);

}  // namespace driftwell
