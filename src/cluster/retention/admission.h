// Decides whether the disks can take a new run, or its upload.
#pragma once

#include "cluster/retention/inputs.h"

namespace driftwell {

constexpr std::string_view kOfDiskSpace = "of disk space";  // Every refusal for lack of room has these words.

// The end of a refusal after which the client waits, and announces its upload again.
constexpr std::string_view kOtherUploadsGoFirst = "other uploads of yours are under way, and one must end first";

// Returns why the disks cannot take this run to its end, or nothing. It ends other uploads if the run needs their room.
// If only pins are in the way, it keeps them from being renewed, so even a refusal may change `retention`.
std::string admit_run(pb::Retention& retention, const RetentionInputs& inputs, const pb::Run& run, uint64_t particles,
                      RunId stopped = 0);
// Returns why the disks cannot take the run to a later last step, or nothing.
std::string admit_longer_run(const RetentionInputs& inputs, const pb::Run& run, uint64_t last_step);
// For a run that has been stopped or has failed, and whose room other runs may have been given since. Returns why the
// disks cannot take it to its last step, or nothing.
std::string admit_resumed_run(const RetentionInputs& inputs, const pb::Run& run);
// Has the servers keep the first step of a run that is being uploaded. Returns why they will not, or nothing.
std::string expect_upload(pb::Retention& retention, const RetentionInputs& inputs, const pb::Command& announcement);

}  // namespace driftwell
