#include "cluster/server/auditor.h"

#include "cluster/common/audit_signatures.h"
#include "gravity/force_pass.h"
#include "store/wire.h"

namespace driftwell {
namespace {

// A server that is the last in one step is seldom so in the next few. These bound the delay for one that always is.
constexpr size_t kMaxPutOff = 4;
constexpr Duration kLongestPutOff = std::chrono::seconds(3);
constexpr size_t kMaxWaitingSamples = 8 + kMaxPutOff;

// Turns a sample into the signed message that the leader should get, or returns false if there is nothing to tell.
bool judge(const NodeOptions& options, const pb::ClusterConfig& config, bool agrees, pb::Audit& request) {
  const bool is_appeal = request.stage() == pb::Audit::APPEAL;
  // Anyone can send a sample in another's name, so one that its subject has not signed proves nothing.
  if ((agrees && !is_appeal) || !is_signed_by_subject(options, config, request)) return false;
  request.set_stage(!is_appeal ? pb::Audit::DISPUTED : agrees ? pb::Audit::UPHELD : pb::Audit::REJECTED);
  if (is_appeal) request.clear_sample();
  sign_as_sender(options, request);
  return true;
}

bool gives_same_bits(const pb::Physics& physics, const Bytes& sample) try {
  return audit(from_wire(physics), sample);
} catch (const Error&) {
  return false;  // The sample cannot be read.
}

}  // namespace

void Auditor::send_sample(ServerId auditor, const Version& version, Bytes sample) {
  if (signing_ >= kMaxWaitingSamples) return context_.event("audit skipped");
  ++signing_;
  const auto datagram = std::make_shared<pb::Datagram>();
  pb::Audit& audit = *datagram->mutable_audit();
  audit.set_run(version.run);
  audit.set_step(version.step.value);
  audit.set_subject(context_.self);
  audit.set_auditor(auditor);
  audit.set_sample(std::move(sample));
  context_.attempt(
      Queue::background,
      [datagram, &options = context_.options] { sign_as_subject(options, *datagram->mutable_audit()); },
      [this, datagram, auditor](const std::exception_ptr& failure) {
        --signing_;
        if (!failure) context_.notify(auditor, *datagram, Lane::background);
      });
}

void Auditor::check(pb::Audit request, ServerId leader) {
  if (!busy_ || request.stage() == pb::Audit::APPEAL) return repeat(std::move(request), leader);
  put_off_.push_back({std::move(request), leader, context_.now() + kLongestPutOff});
  if (put_off_.size() > kMaxPutOff) begin_those_due(put_off_.front().due);
  context_.clock.after(kLongestPutOff, [this] { begin_those_due(context_.now()); });
}

void Auditor::idle() {
  busy_ = false;
  begin_those_due(Instant::max());
}

void Auditor::begin_those_due(Instant time) {
  for (; !put_off_.empty() && put_off_.front().due <= time; put_off_.pop_front()) {
    repeat(std::move(put_off_.front().audit), put_off_.front().leader);
  }
}

void Auditor::repeat(pb::Audit request, ServerId leader) {
  const pb::Run& run = active_run(*metadata_.config());
  if (request.run() != run.id() || run.id() == 0) return;
  if (waiting_ >= kMaxWaitingSamples) return context_.event("audit skipped");
  ++waiting_;
  const auto datagram = std::make_shared<pb::Datagram>();
  *datagram->mutable_audit() = std::move(request);
  const auto agrees = std::make_shared<bool>(false);
  const auto tells_leader = std::make_shared<bool>(false);

  context_.attempt(
      Queue::background,
      [datagram, agrees, tells_leader, config = metadata_.config(), &options = context_.options] {
        *agrees = gives_same_bits(active_run(*config).physics(), datagram->audit().sample());
        *tells_leader = judge(options, *config, *agrees, *datagram->mutable_audit());
      },
      [this, datagram, agrees, tells_leader, leader](const std::exception_ptr&) {
        --waiting_;
        if (!*tells_leader) return context_.event(*agrees ? "audit passed" : "audit sample not signed");
        if (datagram->audit().stage() == pb::Audit::DISPUTED) context_.event("audit disputed");
        context_.notify(leader, *datagram, Lane::background);
      });
}

}  // namespace driftwell
