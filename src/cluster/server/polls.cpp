#include "cluster/server/polls.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/common/log_text.h"
#include "cluster/health/params.h"
#include "cluster/leader/physics_support.h"
#include "cluster/server/metadata_log.h"
#include "cluster/state/config_check.h"
#include "store/wire.h"

namespace driftwell {
namespace {

// An address that a server gave this recently outranks the one in the cluster configuration.
constexpr Duration kSightingIsFreshFor = std::chrono::seconds(10);

void merge(pb::Answers& into, pb::Answers from) {
  for (pb::NodeStatus& server : *from.mutable_servers()) *into.add_servers() = std::move(server);
  if (MetadataLog::version_of(from.copy()) > MetadataLog::version_of(into.copy()))
    into.mutable_copy()->Swap(from.mutable_copy());
}

// Throws DataError, so that whoever weighs the merged answers need not expect a malformed one.
pb::Answers read_answers(const Bytes& bytes) {
  auto answers = parse<pb::Answers>(bytes);
  for (const pb::NodeStatus& server : answers.servers()) {
    for (const pb::SliceInfo& slice : server.slices()) from_wire(slice);
  }
  return answers;
}

}  // namespace

// A malformed part is dropped, as if its servers had not answered. A forged configuration goes before the parts are
// merged, or it would hide the true ones.
pb::Answers Polls::merge_all(const std::vector<SharedBytes>& parts) {
  pb::Answers merged;
  for (const SharedBytes& part : parts) {
    try {
      if (!part) continue;
      pb::Answers answers = read_answers(*part);
      if (answers.has_copy()) drop_forged_config(answers);
      merge(merged, std::move(answers));
    } catch (const DataError& error) {
      spdlog::debug("Ignored some answers to a poll: {}", error.what());
    }
  }
  return merged;
}

void Polls::drop_forged_config(pb::Answers& answers) {
  const std::string why = metadata_.objection_to(answers.copy().config());
  if (!why.empty()) {
    // Each server's own answer comes before those that it passes on.
    const ServerId sender = answers.servers().empty() ? 0 : id_of(answers.servers(0).server());
    spdlog::warn("Refused the cluster configuration in the answer of {} to a poll: {}",
                 name_and_lab(*metadata_.config(), sender), why);
    context_.event("configuration refused");
  }
  if (why.empty() && Generation{answers.copy().config().epoch()} < metadata_.generation_ceiling()) return;
  answers.clear_copy();
  // The copy may be genuine after all, and a promise must never count without the copy that came with it.
  for (pb::NodeStatus& status : *answers.mutable_servers()) status.set_willing(false);
}

Polls::Polls(Context& context, MetadataLog& metadata, Responder responder)
    : context_(context), metadata_(metadata), responder_(std::move(responder)) {
  const auto merge = [this](const net::TreeTask&, const std::vector<SharedBytes>& parts, const net::Responder& merged) {
    merged.respond(share(merge_all(parts).SerializeAsString()));
  };
  context_.net.tree.serve(pb::METHOD_POLL, {std::bind_front(&Polls::answer, this), merge});
}

void Polls::ask(const pb::Poll::Question& question, const PollTargets& targets, Reply done) {
  net::TreeTargets tree_targets;
  for (const auto& [server, target] : targets) {
    pb::Poll::Task task;
    task.set_incarnation(server == context_.self ? context_.incarnation : target.incarnation);
    tree_targets[server] = {task.SerializeAsString(), target.contact.address(), target.suspected};
  }
  const Duration max_silence = context_.suspicion_timeout * 2 / 3;
  const net::TreeOptions options{
      .shape = net::TreeShape::own_group_first,
      .call = {.timeout = health::times(question.fast() ? consensus::kLongestFastPoll : consensus::kLongestPoll,
                                        context_.suspicion_timeout),
               .max_silence = question.fast() ? net::kDefaultMaxSilence : max_silence,
               .max_silence_unconnected = max_silence},
      .wait_for_suspects = !question.fast()};
  const auto conclude = [this, tree_targets, done = std::move(done)](const net::TreeResult& result) {
    pb::Answers answers = merge_all({result.answer});
    for (const ServerId server : result.unasked) {
      if (!tree_targets.at(server).suspected) answers.add_unasked(server);
    }
    done(std::move(answers));
  };
  context_.net.tree.run(pb::METHOD_POLL, question.SerializeAsString(), tree_targets, options, conclude).detach();
}

void Polls::sight(const pb::NodeStatus& status) {
  const pb::Contact contact = contact_of(status);
  context_.meet(contact);
  sightings_[contact.server()] = {contact, context_.now()};
}

PollTarget Polls::target_for(ServerId server, const pb::Contact& enrolled) const {
  const auto sighting = sightings_.find(server);
  if (sighting == sightings_.end()) return {.contact = enrolled};
  const auto& [contact, at] = sighting->second;
  const bool is_fresh = enrolled.server() == 0 || context_.now() - at < kSightingIsFreshFor;
  return {.contact = is_fresh ? contact : enrolled, .incarnation = contact.incarnation()};
}

void Polls::answer(const net::TreeTask& task, const net::Responder& responder) {
  const auto question = parse<pb::Poll::Question>(*task.question);
  context_.meet(question.head().leader());
  const bool vouched = parse<pb::Poll::Task>(task.task).incarnation() == context_.incarnation;
  responder_(question, {task.path, vouched},
             [responder](const pb::Answers& answers) { responder.respond(share(answers.SerializeAsString())); });
}

std::string refusal(const Context& context, const pb::ClusterConfig& config, const pb::NodeStatus& node_status) {
  const pb::Server& server = node_status.server();
  if (const std::string why = physics_mismatch(config, node_status); !why.empty())
    return fmt::format("{} (it runs {}, and the leader {})", why, server.software(), context.options.self.software());
  const pb::MemberEntry* member = find_member(config, id_of(server));
  if (member && (member->server().name() != server.name() || member->server().lab() != server.lab())) {
    return fmt::format("its name is taken by {} of lab {}", member->server().name(), member->server().lab());
  }
  std::string why = context.options.admit ? context.options.admit(server, config) : "";
  return why.empty() && !member ? check_enrolment(config, server, node_status.enrolment(), context.signatures) : why;
}

pb::Poll::Question question_from(const Context& context, const MetadataLog& metadata, pb::Poll::Kind kind) {
  pb::Poll::Question question;
  question.set_kind(kind);
  *question.mutable_head()->mutable_leader() = context.contact();
  question.set_suspicion_timeout_ms(context.suspicion_timeout_ms());
  question.set_config_epoch(metadata.config()->epoch());
  question.set_config_revision(metadata.config()->revision());
  question.set_run(active_run(*metadata.config()).id());
  *question.mutable_history_ends() = metadata.history_ends();
  return question;
}

Participants willing_servers(const Context& context, const pb::ClusterConfig& config, const pb::Answers& answers) {
  Participants participants;
  for (const pb::NodeStatus& node_status : answers.servers()) {
    if (node_status.willing() && refusal(context, config, node_status).empty())
      participants[id_of(node_status.server())] = node_status;
  }
  return participants;
}

PollTargets RepeatedPoll::targets() const {
  PollTargets targets;
  for (const pb::MemberEntry& member : metadata_.config()->members()) {
    targets[id_of(member.server())] = polls_.target_for(id_of(member.server()), contact_of(member.server()));
  }
  for (const ServerId newcomer : newcomers_) targets.try_emplace(newcomer, polls_.target_for(newcomer));
  for (auto& [id, target] : targets) target.suspected = suspected_.contains(id);
  return targets;
}

void RepeatedPoll::ask(pb::Poll::Question question, std::function<void(const pb::Poll::Question&, pb::Answers)> done) {
  ++asked_;
  question.set_fast(std::exchange(is_fast_, true));
  polls_.ask(question, targets(), lifetime_.guard([this, question, done = std::move(done)](pb::Answers answers) {
    for (const pb::NodeStatus& status : answers.servers()) polls_.sight(status);
    done(question, std::move(answers));
  }));
}

bool RepeatedPoll::note_silences(const pb::Answers& answers, bool most_are_here) {
  std::set<ServerId> silent = ids_of(targets());
  for (const ServerId server : answers.unasked()) {
    if (most_are_here) silent.erase(server);
  }
  suspected_.merge(silent);
  for (const pb::NodeStatus& status : answers.servers()) suspected_.erase(id_of(status.server()));
  return answers.servers_size() > std::exchange(most_answers_, std::max(most_answers_, answers.servers_size()));
}

bool RepeatedPoll::has_only_begun() const { return asked_ < consensus::kMaxPolls / 2; }

bool RepeatedPoll::is_exhausted() const { return asked_ >= consensus::kMaxPolls; }

}  // namespace driftwell
