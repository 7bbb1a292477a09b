// Decides, on the leader, whether a command may be carried out. The leader does not rely on the server that passed the
// command on, since any member can send it anything.
//
// - A member may ask for the status, pin and release steps for its researchers, and hand over its own work.
// - A token or a revocation needs a record that the pool's key has signed, and that follows the one it replaces.
// - The leader may write other notes for itself.
// - A submitter may sign orders about runs. The leader's catalog then checks whose runs they are.
// - A lab may sign the removal of its own servers.
// - Everything else needs an operator's signed request. Each signature counts once, whoever leads.
#pragma once

#include "cluster/node.h"
#include "platform/trust/signed_request.h"

namespace driftwell {

// POST a pb::Command as JSON. The answer is {"message": ...}; a refusal is 409, and no leader is 503.
constexpr const char* kCommandPath = "/v1/admin/commands";

// The command as an operator signs it, for a configuration that is written without a leader.
pb::Command::SignedRequest sign_command(const pb::OperatorKey& key, const pb::Command& command,
                                        WallTime now = std::chrono::system_clock::now());

// The ID of a new run, by which the pool can tell that no deleted run has had it. See cluster/catalog/spent_ids.h.
RunId id_from_seed(const std::string& signer, uint64_t seed, uint64_t least_number);

// Throws DataError if the signer is a submitter or a lab, and the command is not one for them.
void require_right_to(const pb::Command& command, const VerifiedRequest& request);

// For NodeOptions.is_signed. The signature may be hours old, since handing over a server's data can take that long.
// Nobody can name a process before it has started, so the date of an order that does is not looked at.
bool was_signed_since(const AccessList& access, const pb::Command& command, WallTime time,
                      const std::string& own_lab = "");

// For NodeOptions.authorize. It logs who sent each command that an operator has signed, and each that it refuses. A
// signature must be recent by `now`, or else by `median_date`, which is what most members say that the date is.
CommandVerdict authorize_command(const AccessList& access, ServerId leader, const pb::Command& command, ServerId sender,
                                 const pb::ClusterConfig& config, WallTime now,
                                 std::optional<WallTime> median_date = std::nullopt);

}  // namespace driftwell
