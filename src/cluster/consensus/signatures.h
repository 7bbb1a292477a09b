// What the protocol needs of the pool's keys. platform/trust/pool_signatures.h has the real thing, and the simulator
// has a stand-in. Used on the loop.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "env/runtime.h"
#include "proto/pool.pb.h"
#include "proto/trust.pb.h"

namespace driftwell {

// A command that an operator or a submitter has signed, at any time.
struct Order {
  pb::Command command;
  int64_t serial = 0;                      // See Command.serial.
  std::optional<pb::AccessRecord> signer;  // The record that gave a second operator its key. None for the pool's key.
  std::string lab;                         // Set if a lab has signed it. It is then a removal.

  // Empty for an operator. `read_order` gives a submitter no order but those about runs.
  std::string submitter() const { return signer && signer->has_submitter() ? signer->name() : ""; }
};

class Signatures {
 public:
  virtual ~Signatures() = default;

  // These four depend on nothing but their arguments and the pool's certificate, so every server gets the same results.

  // Throws DataError unless an operator has signed the request.
  virtual Order read_order(const pb::Command::SignedRequest& request) = 0;
  // How many servers the certificate allows its lab. Throws DataError unless the pool has given it to the server's lab,
  // and its key has signed this description of the server.
  virtual uint32_t read_enrolment(const pb::Server& server, const pb::Enrolment& enrolment,
                                  const std::string& lab_certificate) = 0;
  // The token or the revocation in a note of the cluster configuration, if the pool's key has signed it.
  virtual std::optional<pb::AccessRecord> read_note(const std::string& key, const std::string& value) = 0;
  // Whether the pool was founded by a version that kept no signatures in the configuration.
  virtual bool has_unsigned_past() const = 0;

  // These four are about this server.

  // Has its lab sign its description. `last_removal` is the serial number of the removal that the enrolment follows.
  virtual pb::Enrolment sign_enrolment(const pb::Server& self, int64_t last_removal) = 0;
  // Whether, by its clock, the invitation with this certificate had expired so long ago. Throws as `read_enrolment`
  // does.
  virtual bool had_expired(const std::string& /*lab_certificate*/, Duration /*ago*/) { return false; }
  // Whether it knows of a revocation that has ended that invitation. Throws likewise.
  virtual bool was_ended(const std::string& /*lab_certificate*/) { return false; }
  // The signed records that it knows and `config` lacks.
  virtual std::vector<pb::Command::Note> notes_missing_from(const pb::ClusterConfig& config) const = 0;
};

}  // namespace driftwell
