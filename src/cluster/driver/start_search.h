// Has a campaign's prepare rounds look for a stored step from which the active run can go on. They ask about the newest
// step, and only if that is not whole, about the older ones. recovery_point.h then chooses among what they have found.
#pragma once

#include "cluster/consensus/campaign.h"

namespace driftwell {

// The same search for a side run, whose polls need no promises.
std::unique_ptr<PrepareSurvey> search_for_start(const MetadataLog& metadata, const pb::Run& side_run);

std::unique_ptr<Campaign> begin_campaign(Context& context, MetadataLog& metadata, Polls& polls,
                                         Campaign::Options options, std::function<void(Campaign::Outcome)> done);

}  // namespace driftwell
