#include "cluster/driver/worker.h"

namespace driftwell {
namespace {

// The leader holds a submitter to its cores between steps. Only a step that costs more than this is also slowed down.
constexpr double kUnpacedCoreSeconds = 10;

}  // namespace

Worker::Worker(Parts parts, const pb::StepPlan& plan, SharedLayout layout)
    : parts_(std::move(parts)),
      context_(parts_.epoch_context.context),
      bytes_sent_(context_.net.overlay.bytes_sent()),
      bytes_written_(context_.disk.bytes_written()),
      runner_({context_.self, context_.clock, context_.executor, context_.store, parts_.local_domain,
               parts_.kept_forecasts, *this, context_.random(), context_.options.reach_margin, parts_.queue},
              parts_.epoch_context.epoch, plan, std::move(layout)) {
  detector_.begin_epoch(plan.start().version().run());
}

bool Worker::overdue(bool was_paused) {
  detector_.tick(context_.now(), was_paused);
  const std::optional<StepRunner::Progress> progress = runner_.progress();
  return progress && detector_.overdue(progress->busy_s, progress->cost);
}

// A step is also late if the server's own queries and messages have taken its core. That is over sooner than a new
// epoch would be. A probe tells the two apart, except among several busy threads, which use a core between them in any
// case. Other work slows a side run so easily that only the probe counts for it.
bool Worker::may_lack_cpu(double share) const {
  return (!is_side_run() && context_.options.self.threads() > 1) || detector_.has_lost_cpu(share);
}

void Worker::send(std::span<const ServerId> to, pb::StepMessage message) {
  pb::Message wrapped = parts_.epoch_context.message();
  *wrapped.mutable_step() = std::move(message);
  parts_.epoch_context.links.send(to, Lane::step, wrapped);
}

void Worker::store(std::span<const ServerId> holders, const SliceRecord& record) {
  std::vector<ServerId> others(holders.begin(), holders.end());
  if (std::erase(others, context_.self) > 0) parts_.store_worker.store(record);
  trace_sent(context_.self, others, record);
  pb::Message message = parts_.epoch_context.message();
  *message.mutable_record() = describe(record);
  parts_.epoch_context.links.send(others, Lane::store, message, record.payload);
}

// A report or a failure can end the epoch, and so each waits until the runner's call has returned.
void Worker::report(pb::Report report) {
  report.set_take(parts_.epoch_context.take);
  context_.clock.after(
      {}, lifetime_.guard([this, report = std::move(report)]() mutable { parts_.report(std::move(report)); }));
}

void Worker::fail(const std::exception_ptr& failure) {
  context_.clock.after({}, lifetime_.guard([this, failure] { parts_.epoch_context.fail(failure); }));
}

void Worker::request_audit(ServerId auditor, const Version& version, Bytes sample) {
  parts_.auditor.send_sample(auditor, version, std::move(sample));
}

Duration Worker::rest_before_substep() {
  constexpr double kLongestRestS = 1;  // The limit may be changed meanwhile.
  if (!(parts_.most_cores > 0)) return {};
  if (!substeps_began_) substeps_began_ = context_.now();
  const SharedLayout layout = parts_.epoch_context.layout(runner_.step());
  const auto workers = static_cast<double>(layout ? layout->workers.size() : 1);
  const double core_s = workers * seconds(context_.executor.core_time(parts_.queue) - core_time_);
  const double rest_s = (core_s - kUnpacedCoreSeconds) / parts_.most_cores - seconds(context_.now() - *substeps_began_);
  return times(std::clamp(rest_s, 0.0, kLongestRestS), std::chrono::seconds(1));
}

void Worker::set_idle(bool idle) {
  if (!is_side_run()) idle ? parts_.auditor.idle() : parts_.auditor.busy();
}

void Worker::worked(double cost, double busy_s) { detector_.worked(cost, busy_s); }

void Worker::began_anew(RunId run) { detector_.begin_epoch(run); }

void Worker::moved_many_particles() { detector_.forgive(); }

void Worker::step_ended(double cost, pb::Costs& costs) {
  detector_.end_step(context_.now(), cost);
  if (cost > 0) detector_.had_cpu(costs.mean_cpu_s(), costs.mean_busy_s());
  if (is_side_run()) {
    substeps_began_.reset();
    const Duration before = std::exchange(core_time_, context_.executor.core_time(parts_.queue));
    return costs.set_core_s(seconds(core_time_ - before));
  }
  Links::Traffic traffic = parts_.epoch_context.links.take_traffic();
  const uint64_t sent = context_.net.overlay.bytes_sent();
  const uint64_t written = context_.disk.bytes_written();

  auto& bytes = *costs.mutable_bytes();
  bytes["sent"] = sent - std::exchange(bytes_sent_, sent);
  bytes["written"] = written - std::exchange(bytes_written_, written);
  bytes["relayed"] += traffic.bytes[pb::Message::kReport];
  bytes["between_labs"] = traffic.bytes_to_other_labs;
  bytes["forwarded"] = traffic.forwarded_bytes;
  bytes["records"] = traffic.bytes[pb::Message::kRecord];
  costs.set_busiest_bytes(bytes["sent"]);
  costs.set_most_peers(static_cast<uint32_t>(traffic.peers.size()));
  const bool is_leader = parts_.epoch_context.layouts.rbegin()->second->parent == 0;
  if (is_leader) costs.set_leader_messages(traffic.messages);
}

void Worker::event(const char* name) { context_.event(name); }

}  // namespace driftwell
