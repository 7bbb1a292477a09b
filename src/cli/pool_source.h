// What `--from` names: the URL of a live pool, its operator's folder, or the folder of a `run`, live or stopped.
#pragma once

#include <functional>
#include <string>

#include "api/client.h"
#include "cli/local/run_folder.h"

namespace driftwell {

// What a server must know to be chosen from the operator's folder. One that has just been cut off still gives a status.
enum class Knowledge { current, last_known };

// Calls `live` with the URL, or with each of a live folder's servers until one answers. Calls `stopped` if there is a
// folder and none does, which for current knowledge takes half a minute. A refusal that another server would repeat is
// an InputError. `live` may be called several times, so its RunRoutes must outlast it.
void read_pool(const std::string& from, const std::function<void(PoolClient&)>& live,
               const std::function<void(const RunFolder&)>& stopped, Knowledge needed = Knowledge::current);

}  // namespace driftwell
