#include "query/digests/digest_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <random>

#include "cluster/consensus/caps.h"
#include "cluster/consensus/quorum.h"
#include "env/own_files.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

// The pool keeps the last 4,096 commits whole and durably, which at the pace of the smallest run is many seconds.
constexpr Duration kWriteEvery = 1s;
constexpr Duration kAskingTime = 5s;
constexpr Duration kCheckAgainAfter = 30s;
constexpr int kRestOverSearching = 20;
// A departure lacks digests if the servers that stay have fetched none of the missing ones for this long.
constexpr Duration kLongestStandstill = 90s;
constexpr size_t kServersAskedFirst = 3;

// Stands for a digest on which the servers disagree. It is not believed, so that one member cannot falsify the record.
constexpr Digest kDisputed{UINT64_MAX, UINT64_MAX};

// An unknown digest travels as zeros, and those at the end are left out.
void encode(const Digests& digests, pb::DigestRange& range) {
  range.clear_words();
  const auto last_known =
      std::find_if(digests.rbegin(), digests.rend(), std::mem_fn(&std::optional<Digest>::has_value));
  for (const std::optional<Digest>& digest : std::span(digests.begin(), last_known.base())) {
    range.add_words(digest ? digest->low : 0);
    range.add_words(digest ? digest->high : 0);
  }
}

Digests decode(const pb::DigestRange& range) {
  Digests digests(range.words_size() / 2);
  for (int i = 0; i + 1 < range.words_size(); i += 2) {
    const Digest digest{range.words(i), range.words(i + 1)};
    if (digest != Digest{}) digests[i / 2] = digest;
  }
  return digests;
}

void merge_answers(const net::TreeTask& task, const std::vector<SharedBytes>& answers,
                   const net::Responder& responder) {
  pb::DigestRange merged;
  Digests digests(std::min<size_t>(parse<pb::DigestRange>(*task.question).count(), kMaxDigestsAtOnce));
  for (const SharedBytes& answer : answers) {
    const Digests more = decode(parse<pb::DigestRange>(*answer));
    for (size_t i = 0; i < std::min(digests.size(), more.size()); ++i) {
      if (more[i]) digests[i] = !digests[i] || digests[i] == more[i] ? *more[i] : kDisputed;
    }
  }
  encode(digests, merged);
  responder.respond(share(merged.SerializeAsString()));
}

// The first commit of `before` that `now` has with another digest, or that lies beyond its end.
std::optional<Step> first_taken_back(const History& before, const History& now) {
  if (before.empty() || &before.newest() == now.find(before.end() - 1)) return std::nullopt;
  const std::vector<const pb::Commit*> commits = now.since({});
  auto same = commits.begin();
  for (const pb::Commit* old : before.since({})) {
    while (same != commits.end() && (*same)->step() < old->step()) ++same;
    if (same == commits.end()) return Step{old->step()};
    if ((*same)->step() == old->step() && from_wire((*same)->tally()) != from_wire(old->tally()))
      return Step{old->step()};
  }
  return std::nullopt;
}

net::TreeTargets others(const PoolView& view, Audience audience) {
  net::TreeTargets targets = targets_of(view, audience);
  targets.erase(view.self);
  return targets;
}

// The step after the last one whose digest is unknown, or 0 if all are known.
Step end_of_gaps(Step first, const Digests& digests) {
  const auto last = std::find(digests.rbegin(), digests.rend(), std::nullopt);
  return last == digests.rend() ? Step{} : first + (digests.rend() - last);
}

// From this step on, a server gives up a commit only once its file has the digest.
Step end_of_thinned(const PoolView& view, RunId run) {
  const History& history = history_of(view.histories, run);
  return std::max(history.whole_from(), history.end() - std::min(history.end().value, caps.recent_commits / 2));
}

}  // namespace

Digests stored_digests(const std::vector<fs::path>& folders, const History& history, RunId run, Step first,
                       size_t count) {
  DW_CHECK(count <= kMaxDigestsAtOnce);
  Digests digests(count);
  for (const pb::Commit* commit : history.since(first)) {
    if (commit->step() - first.value < count) digests[commit->step() - first.value] = from_wire(commit->tally()).state;
  }
  for (const fs::path& folder : folders) {
    if (!is_complete(digests)) fill_in(digests, DigestFile(folder, run).read(first, count));
  }
  return digests;
}

DigestLog::DigestLog(const ViewWatch& watch, EngineClient& engine, net::TreeReduce& tree, fs::path folder,
                     uint64_t seed)
    : watch_(watch),
      engine_(engine),
      folder_(std::move(folder)),
      next_seed_(seed),
      answering_(watch.threads(), SIZE_MAX),
      thread_(watch.threads().start([this] { keep_up(); })) {
  tree.serve(pb::METHOD_DIGESTS, {std::bind_front(&DigestLog::answer, this), merge_answers});
}

void DigestLog::join() {
  thread_ = nullptr;
  answering_.join();
}

void DigestLog::keep_up() {
  while (!watch_.stopped()) {
    try {
      watch_.sleep(kWriteEvery);
      if (is_distrusted_) {
        for (const auto& entry : std::exchange(progress_, {})) DigestFile(folder_, entry.first).cut_off_at({});
        const std::lock_guard lock(mutex_);
        fetched_ends_.clear();
        is_distrusted_ = false;
      }
      const ViewPtr view = watch_.view();
      if (!view->caught_up) continue;
      remove_deleted_runs(*view);
      for (const pb::Run& run : view->config->runs()) {
        if (!run.has_replay()) write_new_commits(*view, run, progress_[run.id()]);
      }
      for (const pb::Run& run : view->config->runs()) {
        if (!run.has_replay()) fill_gaps(*view, run, progress_[run.id()]);
      }
      judge_departures(*view);
    } catch (const std::exception& error) {
      spdlog::debug("the digests will be written later: {}", error.what());
    }
  }
}

// Of commits that have been thinned out, `fill_gaps` writes the few that are left.
void DigestLog::write_new_commits(const PoolView& view, const pb::Run& run, Progress& progress) const {
  const History& history = history_of(view.histories, run.id());
  // Only a hostile leader takes commits back. Their digests must not stay in the file.
  if (const std::optional<Step> first = first_taken_back(std::exchange(progress.history, history), history)) {
    DigestFile(folder_, run.id()).cut_off_at(*first);
    progress.written_end = std::min(progress.written_end, *first);
    progress.checked_end = std::min(progress.checked_end, *first);
  }
  if (history.end() <= progress.written_end) return;
  const size_t count = std::min<uint64_t>(history.end().value - progress.written_end.value, kMaxDigestsAtOnce);
  const Step first = history.end() - count;
  const DigestFile file(folder_, run.id());
  if (!file.write(first, stored_digests({}, history, run.id(), first, count))) return;
  if (progress.written_end > Step{} || file.sync_name()) progress.written_end = history.end();
}

void DigestLog::fill_gaps(const PoolView& view, const pb::Run& run, Progress& progress) {
  const bool is_at_end = progress.checked_end.value + kMaxDigestsAtOnce > progress.written_end.value;
  if (progress.check_again && *progress.check_again < watch_.now() && is_at_end) {
    progress.check_again.reset();
    progress.checked_end = {};
    progress.searching = {};
    progress.is_in_doubt = false;
  }
  const Instant began = watch_.now();
  const DigestFile file(folder_, run.id());
  do {
    const Step first = std::max(progress.checked_end, Step{run.first_step()});
    if (first >= progress.written_end) break;
    const size_t count = std::min<uint64_t>(progress.written_end.value - first.value, kMaxDigestsAtOnce);
    if (const Digests stored = file.read(first, count); !is_complete(stored)) {
      Digests digests = stored;
      fetch_missing(view, run.id(), first, digests, progress);
      if (digests != stored) progress.is_in_doubt |= !file.write(first, digests) || !file.sync_name();
    }
    progress.checked_end = first + count;
    if (!progress.is_in_doubt) set_fetched_end(run.id(), std::max(fetched_end(run.id()), progress.checked_end));
  } while (watch_.now() < began + kWriteEvery && !watch_.stopped());

  progress.searching += watch_.now() - began;
  if (progress.is_in_doubt) {
    progress.check_again = std::min(progress.check_again.value_or(Instant::max()), watch_.now() + kAskingTime);
  } else if (!progress.check_again && progress.checked_end >= progress.written_end) {
    progress.check_again = watch_.now() + std::max<Duration>(kCheckAgainAfter, kRestOverSearching * progress.searching);
  }
}

// A gap counts as filled only if every working server has been asked. Version 0.1 left gaps that nobody can fill.
void DigestLog::fetch_missing(const PoolView& view, RunId run, Step first, Digests& digests, Progress& progress) {
  if (end_of_gaps(first, digests) > progress.given_up_end) set_fetched_end(run, std::min(fetched_end(run), first));
  fill_in(digests, stored_digests({}, history_of(view.histories, run), run, first, digests.size()));
  if (!is_complete(digests)) ask(a_few_of(others(view, Audience::working)), run, first, digests);
  if (end_of_gaps(first, digests) <= progress.given_up_end) return;
  const net::TreeTargets working = others(view, Audience::working);
  const size_t answered = ask(working, run, first, digests);
  if (is_complete(digests)) return;
  progress.is_in_doubt |= answered < working.size() || working.empty();
  if (progress.is_in_doubt) return;
  progress.given_up_end = std::max(progress.given_up_end, end_of_gaps(first, digests));
  if (answered == others(view, Audience::everyone).size()) progress.unknown_end = progress.given_up_end;
}

Handover DigestLog::handover(const Leaver& leaver) {
  const ViewPtr view = watch_.view();
  const auto is_thinned = [&](const pb::Run& run) {
    return !run.has_replay() && end_of_thinned(*view, run.id()).value > run.first_step();
  };
  const pb::MemberEntry* member = find_member(*view->config, leaver.id);
  if (!member || std::ranges::none_of(view->config->runs(), is_thinned)) return Handover::safe();
  if (!member->has_departure()) return Handover::copying();
  const std::lock_guard lock(mutex_);
  std::shared_ptr<Departure>& departure = departures_[leaver.id];
  if (!departure || departure->leaver != leaver) departure = std::make_shared<Departure>(Departure{.leaver = leaver});
  return departure->verdict;
}

void DigestLog::judge_departures(const PoolView& view) {
  std::unique_lock lock(mutex_);
  std::erase_if(departures_, [&](const auto& entry) {
    const pb::MemberEntry* member = find_member(*view.config, entry.first);
    return view.leader != view.self || !member || !member->has_departure();
  });
  const auto departures = departures_;
  lock.unlock();
  for (const auto& [server, departure] : departures) {
    if (departure->verdict.is_safe()) continue;
    Handover verdict = judge(view, *departure);
    const std::lock_guard writing(mutex_);
    departure->verdict = std::move(verdict);
  }
}

// It goes on where its last turn has ended.
Handover DigestLog::judge(const PoolView& view, Departure& departure) {
  const Instant end_of_turn = watch_.now() + kWriteEvery;
  for (const pb::Run& run : view.config->runs()) {
    if (run.has_replay()) continue;
    const Step end = end_of_thinned(view, run.id());
    for (Step& first = departure.safe_ends.try_emplace(run.id(), Step{run.first_step()}).first->second; first < end;) {
      const size_t count = std::min<uint64_t>(end.value - first.value, kMaxDigestsAtOnce);
      if (!are_safe(view, departure.leaver, run.id(), first, count)) {
        if (!departure.stuck_since) departure.stuck_since = watch_.now();
        const Duration patience = departure.leaver.is_down ? kAskingTime : kLongestStandstill;
        if (watch_.now() < *departure.stuck_since + patience) return Handover::copying();
        return Handover::lacking(fmt::format("it may have the only digests of some of the steps {} to {} of run {}",
                                             first.value, first.value + count - 1, run.name()));
      }
      departure.stuck_since.reset();
      first = first + count;
      if (first < end && watch_.now() > end_of_turn) return Handover::copying();
    }
  }
  return Handover::safe();
}

// Whether each of these digests is on a server that stays, or is not on the leaver either.
bool DigestLog::are_safe(const PoolView& view, const Leaver& leaver, RunId run, Step first, size_t count) {
  net::TreeTargets staying = targets_of(view, Audience::working);
  for (const pb::MemberEntry& member : view.config->members()) {
    if (member.has_departure() || member.server().is_guest()) staying.erase(server_id(member.server().name()));
  }
  const bool stays_itself = staying.erase(view.self) > 0;
  Digests digests = stored_digests(stays_itself ? std::vector{folder_} : std::vector<fs::path>(),
                                   history_of(view.histories, run), run, first, count);
  if (!is_complete(digests)) ask(a_few_of(staying), run, first, digests);
  if (!is_complete(digests)) ask(staying, run, first, digests);
  if (is_complete(digests)) return true;
  if (leaver.is_down) return end_of_gaps(first, digests) <= progress_[run].unknown_end;
  Digests with_the_leavers = digests;
  return ask({{leaver.id, {}}}, run, first, with_the_leavers) == 1 && with_the_leavers == digests;
}

Step DigestLog::fetched_end(RunId run) const {
  const std::lock_guard lock(mutex_);
  const auto found = fetched_ends_.find(run);
  return found == fetched_ends_.end() ? Step{} : found->second;
}

void DigestLog::set_fetched_end(RunId run, Step end) {
  const std::lock_guard lock(mutex_);
  fetched_ends_[run] = end;
}

bool DigestLog::is_behind() const {
  const ViewPtr view = watch_.view();
  return !view->caught_up || std::ranges::any_of(view->config->runs(), [&](const pb::Run& run) {
    const Step fetched = std::max(fetched_end(run.id()), Step{run.first_step()});
    return !run.has_replay() && fetched < end_of_thinned(*view, run.id());
  });
}

void DigestLog::remove_deleted_runs(const PoolView& view) {
  const auto is_deleted = [&](const auto& entry) { return find_run(*view.config, entry.first) == nullptr; };
  const bool has_just_started = progress_.empty();
  if (std::erase_if(progress_, is_deleted) == 0 && !has_just_started) return;
  {
    const std::lock_guard lock(mutex_);
    std::erase_if(fetched_ends_, is_deleted);
  }
  std::set<fs::path> needed;
  for (const pb::Run& run : view.config->runs()) needed.insert(DigestFile(folder_, run.id()).path());
  std::error_code ignored;
  for (const fs::path& file : entries_named(folder_, "run-[0-9a-f]{16}")) {
    if (!needed.contains(file)) fs::remove(file, ignored);
  }
}

Digests DigestLog::find(RunId run, Step first, size_t count) {
  Search found = search(run, first, count);
  if (found.silent_share >= 0.5) {
    throw HttpError(503, "this server lacks some digests, and cannot reach enough of the others");
  }
  return std::move(found.digests);
}

std::optional<Digest> DigestLog::find_for_sure(RunId run, Step step) {
  const Search found = search(run, step, 1);
  if (found.silent_share > 0) {
    throw HttpError(503, "no server that answers has the digest of step {}; bring the absent ones back, or remove them",
                    step.value);
  }
  return found.digests.front();
}

DigestLog::Search DigestLog::search(RunId run, Step first, size_t count) {
  const ViewPtr view = watch_.trusted_view();
  Digests digests = stored_digests(is_distrusted_ ? std::vector<fs::path>() : std::vector{folder_},
                                   history_of(view->histories, run), run, first, count);
  if (!is_complete(digests)) ask(a_few_of(others(*view, Audience::working)), run, first, digests);
  if (is_complete(digests)) return {std::move(digests)};
  const net::TreeTargets everyone = targets_of(*view, Audience::everyone);
  const size_t answered = ask(everyone, run, first, digests);
  if (is_complete(digests)) return {std::move(digests)};
  return {std::move(digests), static_cast<double>(everyone.size() - answered) / static_cast<double>(everyone.size())};
}

net::TreeTargets DigestLog::a_few_of(const net::TreeTargets& targets) {
  net::TreeTargets chosen;
  std::ranges::sample(targets, std::inserter(chosen, chosen.end()), kServersAskedFirst, std::mt19937_64(next_seed_++));
  return chosen;
}

// Returns how many servers answered.
size_t DigestLog::ask(const net::TreeTargets& targets, RunId run, Step first, Digests& digests) {
  if (targets.empty()) return 0;
  pb::DigestRange question;
  question.set_run(run);
  question.set_first(first.value);
  question.set_count(digests.size());
  const net::TreeResult result = engine_.ask(pb::METHOD_DIGESTS, question.SerializeAsString(), targets, kAskingTime);
  Digests agreed = result.answer ? decode(parse<pb::DigestRange>(*result.answer)) : Digests();
  std::ranges::replace(agreed, std::optional(kDisputed), std::nullopt);
  fill_in(digests, agreed);
  return targets.size() - result.failed.size() - result.unasked.size();
}

// Even a server that has not caught up may answer, since only committed steps ever reach its files.
void DigestLog::answer(const net::TreeTask& request, const net::Responder& responder) {
  auto range = parse<pb::DigestRange>(*request.question);
  if (range.count() > kMaxDigestsAtOnce || range.first() > INT64_MAX / 32) throw DataError("a bad range of digests");
  answering_.answer(responder, [this, range]() mutable {
    encode(DigestFile(folder_, range.run()).read({range.first()}, range.count()), range);
    return range.SerializeAsString();
  });
}

}  // namespace driftwell
