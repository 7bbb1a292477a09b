// Answers the metadata log's questions from the catalog and from the floor.
#pragma once

#include "cluster/consensus/rules.h"

namespace driftwell {

const LogRules& log_rules();

}  // namespace driftwell
