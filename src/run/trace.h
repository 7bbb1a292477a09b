// At the log level `trace`, a server writes a line for each job and each message of a step. From all servers' lines,
// bench/day/critical_path.py finds the chain of jobs and messages that each step has waited for.
#pragma once

#include <span>

#include "base/ids.h"
#include "proto/step.pb.h"
#include "store/store.h"

namespace driftwell {

// `stage` is that of the step, and so tells the step's own jobs from those that only fill a wait.
void trace_job(ServerId self, Step step, const char* phase, const char* stage);
void trace_end_of_job(ServerId self);
void trace_sent(ServerId self, std::span<const ServerId> to, const pb::StepMessage& message);
void trace_received(ServerId self, ServerId from, const pb::StepMessage& message);
void trace_sent(ServerId self, std::span<const ServerId> to, const SliceRecord& record);
void trace_received(ServerId self, ServerId from, const SliceRecord& record);
// The next step cannot begin without a record of this slice.
void trace_awaited(ServerId self, SliceId slice);

}  // namespace driftwell
