// The signatures that keep a member from having an honest server barred. A forwarder can name any origin, so no step of
// an audit is believed without one.
//
// The subject signs its sample. Whoever disputes the sample, or decides the dispute, signs the whole message. That
// includes the subject's signature, so a verdict cannot be passed off as one on another sample.
//
// These functions may be called from any thread.
#pragma once

#include "cluster/consensus/options.h"
#include "proto/cluster.pb.h"

namespace driftwell {

void sign_as_subject(const NodeOptions& options, pb::Audit& audit);
void sign_as_sender(const NodeOptions& options, pb::Audit& audit);

// Both are false if the signer is not a member.
bool is_signed_by_subject(const NodeOptions& options, const pb::ClusterConfig& config, const pb::Audit& audit);
bool is_signed_by_sender(const NodeOptions& options, const pb::ClusterConfig& config, const pb::Audit& audit,
                         ServerId sender);

}  // namespace driftwell
