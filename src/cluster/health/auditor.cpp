#include "cluster/health/auditor.h"

#include "cluster/catalog/bars.h"
#include "cluster/consensus/quorum.h"
#include "cluster/health/audit_judge.h"
#include "cluster/health/audit_signatures.h"
#include "cluster/health/params.h"
#include "cluster/repair/store_worker.h"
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
  // A recheck's replay has the physics of its run, and may be gone before a dispute is decided.
  const pb::Run* run = find_run(*metadata_.config(), version.run);
  audit.set_run(run && run->replay().rechecks() != 0 ? run->replay().run() : version.run);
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

void Auditor::check(pb::Audit request) {
  if (!busy_ || request.stage() == pb::Audit::APPEAL) return repeat({std::move(request), metadata_.config()});
  put_off_.push_back({std::move(request), metadata_.config(), context_.now() + kLongestPutOff});
  if (put_off_.size() > kMaxPutOff) begin_those_due(put_off_.front().due);
  context_.clock.after(kLongestPutOff, [this] { begin_those_due(context_.now()); });
}

void Auditor::idle() {
  busy_ = false;
  begin_those_due(Instant::max());
}

void Auditor::begin_those_due(Instant time) {
  for (; !put_off_.empty() && put_off_.front().due <= time; put_off_.pop_front()) {
    repeat(std::move(put_off_.front()));
  }
}

// Another run may have the pool by now.
void Auditor::repeat(Request request) {
  const std::shared_ptr<const pb::ClusterConfig> config = std::move(request.config);
  const pb::Run* run = find_run(*config, request.audit.run());
  if (!run) return;
  if (waiting_ >= kMaxWaitingSamples) return context_.event("audit skipped");
  ++waiting_;
  const auto datagram = std::make_shared<pb::Datagram>();
  *datagram->mutable_audit() = std::move(request.audit);
  const auto agrees = std::make_shared<bool>(false);
  const auto tells_leader = std::make_shared<bool>(false);

  context_.attempt(
      Queue::background,
      [datagram, agrees, tells_leader, config, run, &options = context_.options] {
        *agrees = gives_same_bits(run->physics(), datagram->audit().sample());
        *tells_leader = judge(options, *config, *agrees, *datagram->mutable_audit());
      },
      [this, datagram, agrees, tells_leader, config](const std::exception_ptr&) {
        --waiting_;
        if (!*tells_leader) return context_.event(*agrees ? "audit passed" : "audit sample not signed");
        if (datagram->audit().stage() != pb::Audit::DISPUTED) {
          if (leader_ != 0) context_.notify(leader_, *datagram, Lane::background);
          return;
        }
        context_.event("audit disputed");
        const ServerId subject = datagram->audit().subject();
        if (disputes_.size() >= kMaxWaitingSamples && !disputes_.contains(subject)) disputes_.erase(disputes_.begin());
        disputes_[subject] = {std::move(*datagram), find_member(*config, subject)->server().credential()};
        raise_disputes();
      });
}

void Auditor::tick(ServerId leader) {
  leader_ = leader;
  raise_disputes();
}

void Auditor::committed() {
  const Epoch epoch{metadata_.committed_config().epoch()};
  if (std::exchange(epoch_, epoch) != epoch) {
    for (auto& entry : disputes_) entry.second.due = {};
  }
  std::erase_if(disputes_, [this](const auto& entry) { return is_settled(entry.second); });
}

// Nobody could check the sample's signature any more, so it would pass for a forged one.
void Auditor::forget_subject_if_gone(Dispute& dispute) {
  pb::Audit& audit = *dispute.message.mutable_audit();
  const pb::MemberEntry* subject = find_member(*metadata_.config(), audit.subject());
  if (audit.subject() == 0 || (subject && subject->server().credential() == dispute.subjects_key)) return;
  audit.clear_subject();
  audit.clear_sample();
  sign_as_sender(context_.options, audit);
}

bool Auditor::is_settled(const Dispute& dispute) const {
  const pb::Audit& audit = dispute.message.audit();
  const pb::ClusterConfig& committed = metadata_.committed_config();
  const std::set<ServerId> faulty = faulty_servers(committed);
  if (faulty.contains(audit.subject()) || faulty.contains(audit.auditor())) return true;
  const bool can_be_decided = audit.subject() != 0 && find_run(committed, audit.run());
  return !can_be_decided &&
         std::ranges::count(committed.alerts(), dispute_alert(audit.subject(), audit.auditor()), &pb::Alert::key) > 0;
}

void Auditor::raise_disputes() {
  for (auto& [subject, dispute] : disputes_) {
    if (leader_ == 0 || context_.now() < dispute.due || is_settled(dispute)) continue;
    forget_subject_if_gone(dispute);
    dispute.due = context_.now() + health::kDisputeRepeatedTimeouts * context_.suspicion_timeout;
    context_.notify(leader_, dispute.message, Lane::background);
  }
}

}  // namespace driftwell
