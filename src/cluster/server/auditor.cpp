#include "cluster/server/auditor.h"

#include "gravity/force_pass.h"
#include "store/wire.h"

namespace driftwell {
namespace {

// A server that is the last in one step is seldom so in the next few. These bound the delay for one that always is.
constexpr size_t kMaxPutOff = 4;
constexpr Duration kLongestPutOff = std::chrono::seconds(3);
constexpr size_t kMaxWaitingSamples = 8 + kMaxPutOff;

}  // namespace

void Auditor::send_sample(ServerId auditor, const Version& version, Bytes sample) {
  pb::Datagram datagram;
  pb::Audit& audit = *datagram.mutable_audit();
  audit.set_run(version.run);
  audit.set_step(version.step.value);
  audit.set_subject(context_.self);
  audit.set_auditor(auditor);
  audit.set_sample(std::move(sample));
  context_.notify(auditor, datagram, Lane::background);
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

  context_.attempt(
      Queue::background,
      [datagram, agrees, physics = run.physics()] { *agrees = audit(from_wire(physics), datagram->audit().sample()); },
      [this, datagram, agrees, leader](const std::exception_ptr&) {  // A sample that cannot be read does not agree.
        --waiting_;
        pb::Audit& verdict = *datagram->mutable_audit();
        if (verdict.stage() == pb::Audit::APPEAL) {
          verdict.set_stage(*agrees ? pb::Audit::UPHELD : pb::Audit::REJECTED);
          verdict.clear_sample();
        } else if (*agrees) {
          return context_.event("audit passed");
        } else {
          context_.event("audit disputed");
          verdict.set_stage(pb::Audit::DISPUTED);
        }
        context_.notify(leader, *datagram, Lane::background);
      });
}

}  // namespace driftwell
