#include "cluster/consensus/polls.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/consensus/disputes.h"
#include "cluster/consensus/history_tails.h"
#include "cluster/consensus/log_text.h"
#include "cluster/consensus/metadata_log.h"
#include "cluster/consensus/quorum.h"
#include "store/wire.h"

namespace driftwell {
namespace {

// In units of the suspicion timeout: the longest that a poll takes, even if a server answers probes but not the poll.
constexpr double kLongestPoll = 6;
constexpr double kLongestFastPoll = 1.25;
// An address that a server gave this recently outranks the one in the cluster configuration.
constexpr Duration kSightingIsFreshFor = std::chrono::seconds(10);

void merge(pb::Answers& into, pb::Answers from) {
  for (pb::NodeStatus& server : *from.mutable_servers()) *into.add_servers() = std::move(server);
  if (config_version(from.config()) > config_version(into.config())) into.mutable_config()->Swap(from.mutable_config());
  merge_histories(into, from);
}

// Throws DataError, so that whoever weighs the merged answers need not expect a malformed one.
pb::Answers read_answers(const Bytes& bytes) {
  auto answers = parse<pb::Answers>(bytes);
  for (const pb::NodeStatus& server : answers.servers()) {
    for (const pb::SliceInfo& slice : server.slices()) from_wire(slice);
  }
  return answers;
}

bool have_all_missed_the_trust(const pb::Answers& answers, const pb::ClusterConfig& config) {
  return std::ranges::all_of(answers.servers(), [&](const pb::NodeStatus& server) {
    return server.disks_trusted_at() < config.disks_trusted().signed_at();
  });
}

}  // namespace

// A malformed part is dropped, as if its servers had not answered. A forged configuration goes before the parts are
// merged, or it would hide the true ones.
pb::Answers Polls::merge_all(const std::vector<SharedBytes>& parts, const pb::Poll::Question& question) {
  pb::Answers merged;
  for (const SharedBytes& part : parts) {
    try {
      if (!part) continue;
      pb::Answers answers = read_answers(*part);
      if (const std::string doubt = doubt_about(answers, question); !doubt.empty()) {
        spdlog::warn("Refused some answers to a poll: {}", doubt);
        continue;
      }
      merge(merged, std::move(answers));
    } catch (const DataError& error) {
      spdlog::debug("Ignored some answers to a poll: {}", error.what());
    }
  }
  return merged;
}

// Takes out of the answers what can be refused by itself. Throws DataError.
std::string Polls::doubt_about(pb::Answers& answers, const pb::Poll::Question& question) {
  const std::set<uint64_t> blocks = blocks_of(metadata_.config());
  const auto only_the_origin_knows = [&](const pb::Run& run) {
    return run.has_block() && !blocks.contains(run.block()) &&
           std::ranges::binary_search(question.run_blocks(), run.block());
  };
  // The origin checks these. If it finds a forgery, its next question asks for whole configurations.
  if (std::ranges::any_of(answers.config().runs(), only_the_origin_knows)) return "";
  const SharedConfig whole = unabridged(answers.config(), metadata_.config());
  if (answers.has_config()) drop_forged_config(answers, *whole);
  const pb::ClusterConfig* config = answers.has_config() ? whole.get() : nullptr;
  // No answer brings the origin's own configuration, which may allow these commits. The origin checks them.
  const ConfigVersion origins_version(question.config_epoch(), question.config_revision());
  if (!config && config_version(*metadata_.config()) < origins_version) return "";
  std::string doubt = metadata_.doubt_about(config, answers.commits());
  // Commits that the operator has given up may lie beyond all that the pool has been allowed since.
  if (doubt.empty() || !have_all_missed_the_trust(answers, *metadata_.config())) return doubt;
  answers.clear_commits();
  answers.clear_history_epoch();
  return metadata_.doubt_about(config, answers.commits());
}

// A promise never counts without what came with it. The rest of each answer still tells who leads, and in which epoch.
void Polls::drop_forged_config(pb::Answers& answers, const pb::ClusterConfig& config) {
  const std::string why = metadata_.objection_to(config);
  if (why.empty() && Epoch{config.epoch()} < metadata_.epoch_ceiling()) return;
  if (!why.empty()) {
    // Each server's own answer comes before those that it passes on.
    const ServerId sender = answers.servers().empty() ? 0 : id_of(answers.servers(0).server());
    spdlog::warn("Refused the cluster configuration in the answer of {} to a poll: {}",
                 name_and_lab(*metadata_.config(), sender), why);
    context_.event("configuration refused");
  }
  answers.clear_config();
  answers.clear_commits();
  answers.clear_history_epoch();
  for (pb::NodeStatus& server : *answers.mutable_servers()) server.set_willing(false);
}

Polls::Polls(Context& context, MetadataLog& metadata, Responder responder)
    : context_(context),
      metadata_(metadata),
      responder_(std::move(responder)),
      told_dates_(metadata.up_to_date_on(), context.now()) {
  const auto merge = [this](const net::TreeTask& task, const std::vector<SharedBytes>& parts,
                            const net::Responder& merged) {
    const auto question = parse<pb::Poll::Question>(*task.question);
    merged.respond(share(merge_all(parts, question).SerializeAsString()));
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
      .call = {.timeout = times(question.fast() ? kLongestFastPoll : kLongestPoll, context_.suspicion_timeout),
               .max_silence = question.fast() ? net::kDefaultMaxSilence : max_silence,
               .max_silence_unconnected = max_silence},
      .wait_for_suspects = !question.fast()};
  const auto conclude = [this, question, tree_targets, done = std::move(done)](const net::TreeResult& result) {
    pb::Answers answers = merge_all({result.answer});
    restore_matching_runs(question, answers);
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
  sightings_[contact.server()] = {contact, context_.now(), status.date()};
}

std::vector<int64_t> Polls::sorted_dates() const {
  std::vector<int64_t> dates;
  for (const pb::MemberEntry& member : metadata_.config()->members()) {
    const auto found = sightings_.find(id_of(member.server()));
    if (member.server().is_guest() || found == sightings_.end()) continue;
    if (found->second.date <= 0 || found->second.date > UINT32_MAX) continue;
    dates.push_back(found->second.date_at(context_.now()));
  }
  std::ranges::sort(dates);
  return dates;
}

std::optional<int64_t> Polls::median_date() const {
  const std::vector<int64_t> dates = sorted_dates();
  if (dates.empty()) return std::nullopt;
  const int64_t lower = dates[(dates.size() - 1) / 2], upper = dates[dates.size() / 2];
  const std::optional<int64_t> reached = told_dates_.reached(context_.now()), told = told_dates_.median(context_.now());
  if (!reached || !told || dates.size() >= count_voting(*metadata_.config())) return upper;
  // An early date would bring old signatures back to life, so a leader's word for it is not enough.
  return std::clamp(std::max(*reached, *told), lower, upper);
}

// Sightings may be old, and all clocks may have been put back since. So they overrule this clock in that direction only
// if it was behind them even then.
int64_t Polls::date_for_deadlines() const {
  const std::vector<int64_t> dates = sorted_dates();
  const int64_t today = context_.options.date();
  const auto own = sightings_.find(context_.self);
  if (dates.empty()) return today;
  const int64_t lower = dates[(dates.size() - 1) / 2];
  const bool was_slow = own != sightings_.end() && own->second.date_at(context_.now()) + kClocksAgreeWithinS < lower;
  return std::max(was_slow ? lower : 0, std::min(today, median_date().value_or(today)));
}

int64_t Polls::date_reached() const {
  const std::vector<int64_t> dates = sorted_dates();
  return dates.empty() ? 0 : std::min(dates[(dates.size() - 1) / 2], context_.options.date());
}

PollTarget Polls::target_for(ServerId server, const pb::Contact& enrolled) const {
  const auto sighting = sightings_.find(server);
  if (sighting == sightings_.end()) return {.contact = enrolled};
  const auto& [contact, at, date] = sighting->second;
  const bool is_fresh = enrolled.server() == 0 || context_.now() - at < kSightingIsFreshFor;
  return {.contact = is_fresh ? contact : enrolled, .incarnation = contact.incarnation()};
}

void Polls::answer(const net::TreeTask& task, const net::Responder& responder) {
  const auto question = parse<pb::Poll::Question>(*task.question);
  context_.meet(question.origin());
  const bool vouched = parse<pb::Poll::Task>(task.task).incarnation() == context_.incarnation;
  responder_(question, {task.path, vouched},
             [responder](const pb::Answers& answers) { responder.respond(share(answers.SerializeAsString())); });
}

}  // namespace driftwell
