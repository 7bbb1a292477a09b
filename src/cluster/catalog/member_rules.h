// Tells the consensus who may take part in the pool, and what an enrolment and a removal leave in the configuration.
#pragma once

#include "cluster/consensus/rules.h"

namespace driftwell {

const MemberRules& member_rules();

}  // namespace driftwell
