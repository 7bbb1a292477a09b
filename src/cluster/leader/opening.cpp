#include "cluster/leader/opening.h"

#include "cluster/leader/holdings.h"

namespace driftwell {

pb::Poll::Question call_to_epoch(const Context& context, const MetadataLog& metadata, const pb::Head& head,
                                 Epoch epoch) {
  pb::Poll::Question question = question_from(context, metadata, pb::Poll::OPEN);
  *question.mutable_head() = head;
  question.set_epoch(epoch.value);
  return question;
}

Opening::Opening(Context& context, MetadataLog& metadata, Polls& polls, pb::Head head, Epoch epoch, Options options,
                 std::function<void(Outcome)> done)
    : context_(context),
      metadata_(metadata),
      head_(std::move(head)),
      epoch_(epoch),
      poll_(metadata, polls, std::move(options.newcomers), std::move(options.suspected)),
      done_(std::move(done)),
      // The first plan of a run has nothing else to go by.
      probes_cpus_(options.cpu_probes || (active_run(*metadata.config()).id() != 0 && metadata.history().empty())) {
  ask();
}

void Opening::ask() {
  pb::Poll::Question question = call_to_epoch(context_, metadata_, head_, epoch_);
  question.set_cpu_probes(std::exchange(probes_cpus_, false));
  if (const pb::Run& run = active_run(*metadata_.config()); run.id() != 0) {
    question.add_steps(newest_or_first(run, metadata_.history()).value);
    for (const pb::Commit& finished : metadata_.finished_steps()) question.add_steps(finished.step());
    question.set_deep(is_deep_);
    for (const Step step :
         is_deep_ ? fallback_steps(*metadata_.config(), run, metadata_.history()) : std::set<Step>()) {
      question.add_steps(step.value);
    }
  }
  poll_.ask(std::move(question), std::bind_front(&Opening::weigh, this));
}

bool Opening::has_newest_step(const Participants& present) const {
  const pb::Run& run = active_run(*metadata_.config());
  const History& history = metadata_.history();
  if (run.id() == 0 || (history.empty() && !run.model().empty())) return true;
  const auto whole = newest_whole_version(run, history, present);
  return whole && whole->version.step + 1 >= history.end();
}

void Opening::weigh(const pb::Poll::Question& question, const pb::Answers& answers) {
  Participants present = willing_servers(context_, *metadata_.config(), answers);
  const bool are_enough = present.contains(context_.self) && is_majority(*metadata_.config(), ids_of(present));
  const bool has_grown = poll_.note_silences(answers, are_enough);
  const auto finish = [&](bool has_failed) { std::exchange(done_, {})({std::move(present), has_failed}); };
  const auto is_ahead = [&](const pb::NodeStatus& status) {
    return status.promised() == head_.generation() && Epoch{status.epoch()} > epoch_;
  };
  if (std::ranges::any_of(answers.servers(), is_ahead) || poll_.is_exhausted()) return finish(true);
  if (!are_enough) {
    poll_.be_patient();
    return has_grown || question.fast() ? ask() : finish(true);
  }
  if (!answers.unasked().empty() && poll_.has_only_begun()) return ask();
  if (!has_newest_step(present) && (!std::exchange(is_deep_, true) || question.fast())) {
    poll_.be_patient();
    return ask();
  }
  finish(false);
}

}  // namespace driftwell
