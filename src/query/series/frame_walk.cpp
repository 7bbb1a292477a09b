#include "query/series/frame_walk.h"

#include <spdlog/spdlog.h>

#include "cluster/catalog/replays.h"
#include "cluster/catalog/standing.h"
#include "query/answers/replay_answers.h"
#include "query/answers/run_answers.h"
#include "query/series/params.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTurn = 1s;  // Live frames and replayed ones take turns of this length.
constexpr Duration kPauseAfterFailure = 300ms;
constexpr Duration kSlowRow = 5s;
constexpr int kFailuresOfALostStep = 5;
// The pauses between them double from a second, so a series fails after four minutes.
constexpr int kMaxSetbacks = 9;
// A pin is short and renewed, so a walk that dies holds the disks only for a minute.
constexpr std::chrono::seconds kPin = 60s;
constexpr Duration kRenewPinEvery = 20s;
// A stretch's log takes 3.5 bytes for each particle and step. To begin a replay costs about three steps of a large run.
constexpr uint64_t kParticleStepsOnAServer = 200'000'000;
constexpr uint64_t kStretchOfALargeRun = 100;
constexpr uint64_t kLongestStretch = 2000;  // The pool keeps the commits of that many steps whole.
constexpr double kStepsToBeginAReplay = 3;

RunId origin_of(const PoolView& view, Step step) { return run_with_step(*view.config, view.run(), step).id(); }

bool is_stored(const PoolView& view, Step step) {
  const pb::ClusterConfig& config = *view.config;
  return is_held(config, run_storing(config, run_with_step(config, view.run(), step), step).id(), step);
}

// The steps from which a replay would start.
class Starts {
 public:
  explicit Starts(const PoolView& view) : view_(view) {}

  Step nearest_to(Step step) {
    const std::set<Step>& starts = of_run(origin_of(view_, step));
    const auto later = starts.upper_bound(step);
    if (later == starts.begin()) return step;
    const Step earlier = *std::prev(later);
    return later != starts.end() && steps_between(*later, step) < steps_between(earlier, step) ? *later : earlier;
  }

 private:
  const std::set<Step>& of_run(RunId id) {
    std::set<Step>& starts = starts_[id];
    if (!starts.empty()) return starts;
    const PoolView view = view_.for_run(id);
    starts = lasting_steps(*view.config, id, view.history().end());
    starts.insert({Step{view.run().first_step()}, oldest_recent_step(*view.config, id),
                   newest_or_first(view.run(), view.history())});
    for (const Step step : replayed_steps(*view.config, id)) starts.insert(step);
    return starts;
  }

  const PoolView& view_;
  std::map<RunId, std::set<Step>> starts_;
};

}  // namespace

FrameWalk::FrameWalk(const PoolAccess& pool, Room& room, const pb::SeriesDefinition& series, const RowFile& rows,
                     Asker asker, Hooks hooks)
    : pool_(pool.for_run(series.run())),
      room_(room),
      series_(series),
      rows_(rows),
      asker_(std::move(asker)),
      hooks_(std::move(hooks)),
      longest_stretch_(kLongestStretch) {
  for (uint32_t row = 0; row < series.rows(); ++row) {
    if (!rows.has(row)) missing_.insert(missing_.end(), row);
  }
  if (const std::optional<Step> since = reference_step_of(series)) reference_ = Replay{*since, *since};
}

bool FrameWalk::run() {
  while ((!missing_.empty() || replay_) && !asker_.cancellation->cancelled()) {
    try {
      advance();
    } catch (const HttpError& error) {
      if (error.status == 400 || error.status == 409 || error.status == 413) throw;
      spdlog::debug("A series waits: {}", error.what());
      hooks_.on_waiting(error.what());
      pool_.watch.sleep(kPauseAfterFailure);
    }
    if (hooks_.are_others_waiting() && may_make_way()) return false;
  }
  return !asker_.cancellation->cancelled();
}

// A replay would end with its walk, so it is seen through.
bool FrameWalk::may_make_way() const {
  if (missing_.empty() || replay_) return false;
  const PoolView view = pool_.watch.view()->for_run(pool_.run);
  const Step end = std::max(view.history().end(), Step{view.run().first_step()});
  if (step_of_row(series_, *missing_.begin()) >= end) return true;
  const bool replays_reference = reference_ && reference_->last < end && !is_stored(view, reference_->last);
  return !replays_reference && pool_.watch.now() - began_ > series_params::kTurnOfAWalk;
}

void FrameWalk::advance() {
  pool_.commands.require_following();
  const PoolView view = pool_.view();
  if (view.run().id() == 0 || view.run().hidden()) throw HttpError(404, "the run has been deleted");
  if (!missing_.empty() && !hold_reference(view)) return pool_.watch.sleep(kPauseAfterFailure);
  bool has_read = false;
  if (replay_) {
    has_read = read_some(std::vector(replay_->rows));  // A failure may end the replay.
    review_replay();
    if (!replay_) return;
  }
  if (!replay_ || pool_.watch.now() >= survey_at_) {
    survey_at_ = pool_.watch.now() + kTurn;
    std::vector<uint32_t> readable, others;
    for (const uint32_t row : committed_rows(view)) {
      (is_readable(view, step_of_row(series_, row)) ? readable : others).push_back(row);
    }
    // The recent steps come first, since they will not stay.
    const Step oldest_recent = oldest_recent_step(*view.config, view.selected);
    std::stable_partition(readable.begin(), readable.end(),
                          [&](uint32_t row) { return step_of_row(series_, row) >= oldest_recent; });
    has_read |= read_some(readable);
    if (!replay_ && !others.empty()) {
      Replay replay = plan_replay(view, others);
      ask_for(replay);
      replay_ = std::move(replay);
      return;
    }
  }
  if (!has_read && !missing_.empty()) await_news(view);
}

// Returns whether rows can be read.
bool FrameWalk::hold_reference(const PoolView& view) {
  if (!reference_) return true;
  const Step step = reference_->last;
  if (step >= std::max(view.history().end(), Step{view.run().first_step()})) {
    hooks_.on_waiting(fmt::format("step {}, which `since` names, has not been committed yet", step.value));
    return false;
  }
  if (step.value < lineage_of(*view.config, view.run()).front()->first_step())
    throw HttpError(409, "step {} was deleted with the run that this one branched from", step.value);
  const RunId origin = origin_of(view, step);
  const bool is_there = is_stored(view, step);
  const pb::Run* job = find_replay(*view.config, origin, step);
  if (!is_there && job && job->replay().stage() == pb::Replay::FAILED) {
    note_setback(fmt::format("the replay of step {} failed: {}", step.value, job->failure()));
    reference_->renew_at = {};
  }
  if (pool_.watch.now() >= reference_->renew_at || (!is_there && !job)) {
    const bool stays =
        is_held_as(view, pb::Hold::KEPT, {origin, step}) || is_held_as(view, pb::Hold::INITIAL, {origin, step});
    try {
      if (!is_there || !stays) ask_for(*reference_);
    } catch (const HttpError&) {
      if (!is_there) throw;  // Without a pin it may go, and is then replayed.
    }
  }
  if (!is_there) hooks_.on_waiting(fmt::format("step {}, which `since` names, is being replayed", step.value));
  return is_there;
}

// A faulty server can cause these, and is then barred or removed. So only an error that keeps coming back is final.
void FrameWalk::note_setback(const std::string& why) {
  if (++setbacks_ == kMaxSetbacks) throw HttpError(409, "{}", why);
  hooks_.on_waiting(why + "; it will be tried again");
  const Instant until = pool_.watch.now() + kTurn * (1 << (setbacks_ - 1));
  while (pool_.watch.now() < until && !asker_.cancellation->cancelled()) pool_.watch.sleep(kPauseAfterFailure);
}

std::vector<uint32_t> FrameWalk::committed_rows(const PoolView& view) {
  const Step end = std::max(view.history().end(), Step{view.run().first_step()});
  std::vector<uint32_t> committed;
  for (auto row = missing_.begin(); row != missing_.end() && step_of_row(series_, *row) < end;) {
    if (rows_.has(*row)) {  // It has come from another server.
      row = missing_.erase(row);
    } else {
      committed.push_back(*row++);
    }
  }
  return committed;
}

const pb::Run* FrameWalk::stretch_with(const PoolView& view, Step step) const {
  const pb::Run* stretch = find_stretch(*view.config, origin_of(view, step), step);
  if (!stretch || spoiled_stretches_.contains(stretch->id())) return nullptr;
  // One that has finished brings no further frames, and a revocation takes those that it had.
  return stretch->replay().stage() == pb::Replay::COMPUTING || frame_in(view, *stretch, step) ? stretch : nullptr;
}

bool FrameWalk::is_readable(const PoolView& view, Step step) const {
  const pb::Run* stretch = stretch_with(view, step);
  return is_stored(view, step) || (stretch && frame_in(view, *stretch, step));
}

bool FrameWalk::read_some(const std::vector<uint32_t>& rows) {
  const Instant end_of_turn = pool_.watch.now() + kTurn;
  const size_t missing_before = missing_.size();
  const PoolView view = pool_.view();
  for (const uint32_t row : rows) {
    if (pool_.watch.now() > end_of_turn) break;
    if (missing_.contains(row) && is_readable(view, step_of_row(series_, row))) read(row);
  }
  return missing_.size() < missing_before;
}

void FrameWalk::read(uint32_t row) {
  const Step step = step_of_row(series_, row);
  const Instant began = pool_.watch.now();
  const Duration cpu_before = pool_.engine.thread_cpu_time();
  const bool pins = is_slow_ && is_stored(pool_.view(), step);
  Bytes contents;
  try {
    StepReader reader(pool_, pool_.run, std::to_string(step.value), asker_,
                      pins ? StepReader::Purpose::reading : StepReader::Purpose::passing);
    const std::shared_ptr<void> renewal = renew_pins_meanwhile();
    run_serially([&] { contents = compute_row(series_, reader, room_); });
  } catch (const HttpError& error) {
    is_slow_ |= pool_.watch.now() - began > kSlowRow;
    note_failure(step, error);
    throw HttpError(error.status, "at step {}: {}", step.value, error.what());
  } catch (const DiskError&) {
    throw;
  } catch (const std::exception& error) {
    if (asker_.cancellation->cancelled()) throw;
    return note_setback(fmt::format("at step {}: {}", step.value, error.what()));
  }
  is_slow_ = pool_.watch.now() - began > kSlowRow;
  hooks_.store(row, contents);
  pool_.engine.charge(WorkClass::answering, pool_.engine.thread_cpu_time() - cpu_before, contents.size());
  missing_.erase(row);
  failures_ = setbacks_ = 0;
  hooks_.on_waiting("");
}

// One row can take longer than a pin lasts. Until the result has gone, the pins belong to another thread.
std::shared_ptr<void> FrameWalk::renew_pins_meanwhile() {
  std::vector<Replay*> pinned;
  if (replay_) pinned.push_back(&*replay_);
  if (reference_ && reference_->renew_at != Instant{}) pinned.push_back(&*reference_);
  if (pinned.empty()) return nullptr;
  const auto is_over = std::make_shared<Latch>(pool_.watch.threads());
  Threads::Handle thread = pool_.watch.threads().start([this, pinned, is_over] {
    while (!is_over->wait_for(kSlowRow)) {
      for (Replay* replay : pinned) {
        try {
          if (pool_.watch.now() >= replay->renew_at) ask_for(*replay);
        } catch (const std::exception& error) {
          spdlog::debug("A series could not renew its pin: {}", error.what());
        }
      }
    }
  });
  return {is_over.get(), [is_over, thread = std::move(thread)](void*) mutable {
            is_over->open();
            thread = nullptr;
          }};
}

// Nobody repairs a stretch, so one that has lost a slice is given up. A stored step is restored if its replay is asked
// for.
void FrameWalk::note_failure(Step step, const HttpError& error) {
  if (error.status != 503 || ++failures_ % kFailuresOfALostStep != 0) return;
  const PoolView view = pool_.view();
  if (is_stored(view, step)) {
    Replay restoration{step, step};
    ask_for(restoration);
  } else if (const pb::Run* stretch = stretch_with(view, step)) {
    spoiled_stretches_.insert(stretch->id());
    longest_stretch_ = steps_between(step, {stretch->last_step()}) / 2;
    call_off_replay();
  }
}

// Begins with the frame that is nearest to a stored step, and goes on away from that step. `rows` rise.
FrameWalk::Replay FrameWalk::plan_replay(const PoolView& view, const std::vector<uint32_t>& rows) const {
  Starts starts(view);
  const auto distance_of = [&](uint32_t row) {
    const Step step = step_of_row(series_, row);
    return stretch_with(view, step) ? 0 : steps_between(starts.nearest_to(step), step);
  };
  const auto nearest = std::ranges::min_element(rows, {}, distance_of);
  const Step first = step_of_row(series_, *nearest);
  if (const pb::Run* begun = stretch_with(view, first)) {  // For another series, or by another server for this one.
    Replay joined{{begun->replay().first_frame()}, {begun->last_step()}};
    std::ranges::copy_if(rows, std::back_inserter(joined.rows),
                         [&](uint32_t row) { return stretch_with(view, step_of_row(series_, row)) == begun; });
    if (joined.last < joined.first) std::ranges::reverse(joined.rows);
    return joined;
  }

  const Step start = starts.nearest_to(first);
  const RunId origin = origin_of(view, first);
  const uint64_t on_a_server = particles_of(*view.config, view.histories, view.run()) / view.config->members_size();
  const uint64_t longest =
      std::min(longest_stretch_, std::max(kParticleStepsOnAServer / (on_a_server + 1), kStretchOfALargeRun));
  const double step_s = std::max(seconds_a_step(history_of(view.histories, origin)), 1e-3);
  const auto steps_to_begin = static_cast<uint64_t>(kStepsToBeginAReplay + 1 / step_s);

  std::vector<uint32_t> beyond(nearest + 1, rows.end());
  if (start > first) beyond.assign(std::make_reverse_iterator(nearest), rows.rend());
  Replay replay{first, first, {*nearest}};
  for (const uint32_t row : beyond) {
    const Step step = step_of_row(series_, row);
    // A step has only one replay, and that cannot go back by more steps than its number (repair/replay_source.h).
    const bool is_possible =
        origin_of(view, step) == origin && !find_replay(*view.config, origin, step) && start <= step + step.value;
    const bool has_nearer_start = distance_of(row) + steps_to_begin < steps_between(replay.last, step);
    if (!is_possible || has_nearer_start || steps_between(first, step) > longest) break;
    replay.last = step;
    replay.rows.push_back(row);
  }
  return replay;
}

HttpRequest FrameWalk::request_about(Step step, StringMap parameters) const {
  return {.captures = {{"run", run_id_text(pool_.run)}, {"step", std::to_string(step.value)}},
          .parameters = std::move(parameters),
          .caller = {.name = asker_.user}};
}

void FrameWalk::ask_for(Replay& replay) try {
  replay.renew_at = pool_.watch.now() + kRenewPinEvery;
  const HttpRequest request = request_about(replay.last, {{"seconds", std::to_string(kPin.count())}});
  replay.pin =
      Json::parse(answer_replay_request(pool_, pool_.digests, request, replay.first).body).value("pin", uint64_t{0});
} catch (const HttpError& error) {
  if (error.status == 429) longest_stretch_ = steps_between(replay.first, replay.last) / 2;
  throw;
}

void FrameWalk::review_replay() {
  const PoolView view = pool_.view();
  const Replay& replay = *replay_;
  const pb::Run* job = find_replay(*view.config, origin_of(view, replay.last), replay.last);
  if (job && job->replay().stage() == pb::Replay::FAILED) {
    if (replay.first == replay.last) {
      const std::string why = fmt::format("the replay of step {} failed: {}", replay.last.value, job->failure());
      // No sound server can arrive at the digest of a wrong step.
      if (standing_of(*view.config, view.run(), replay.last).kind() == pb::Standing::WRONG)
        throw HttpError(409, "{}", why);
      note_setback(why);
    }
    longest_stretch_ = steps_between(replay.first, replay.last) / 2;
    return replay_.reset();
  }
  const auto is_to_read = [&](uint32_t row) {
    return missing_.contains(row) && is_readable(view, step_of_row(series_, row));
  };
  if (missing_.empty()) return call_off_replay();
  if ((job && job->replay().stage() == pb::Replay::COMPUTING) || std::ranges::any_of(replay.rows, is_to_read)) {
    if (pool_.watch.now() >= replay.renew_at) ask_for(*replay_);
    return;
  }
  longest_stretch_ = std::min(2 * longest_stretch_ + 1, kLongestStretch);
  call_off_replay();
}

// Once the step is stored, another series of the token may need it too, so the pin only gives its place back.
void FrameWalk::call_off_replay() {
  const std::optional<Replay> replay = std::exchange(replay_, std::nullopt);
  if (!replay) return;
  const bool has_ended = is_stored(pool_.view(), replay->last);
  answer_unpin(
      pool_, request_about(replay->last, {{"pin", std::to_string(replay->pin)}, {"if_ending", has_ended ? "1" : "0"}}));
}

void FrameWalk::await_news(const PoolView& view) {
  const pb::Run* job = replay_ ? find_replay(*view.config, origin_of(view, replay_->last), replay_->last) : nullptr;
  const Step next = step_of_row(series_, *missing_.begin());
  hooks_.on_waiting(job ? fmt::format("its replay has {} steps to go", steps_left(*job, view.histories))
                        : fmt::format("step {} has not been committed yet", next.value));
  const RunId run = job ? job->id() : view.selected;
  const Step end = history_of(view.histories, run).end();
  pool_.watch.wait(kTurn, [&](const PoolView& now) {
    return history_of(now.histories, run).end() > (job ? end : std::max(end, next)) ||
           (job && now.config != view.config);
  });
}

}  // namespace driftwell
