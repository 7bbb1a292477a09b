#include "run/step_task.h"

#include <algorithm>
#include <numeric>

#include "run/forecast_sharing.h"

namespace driftwell {

void send_cell_messages(RunContext& context, Round round, std::vector<ForcePass::CellMessage> messages) {
  for (ForcePass::CellMessage& cells : messages) {
    pb::StepMessage message = round.message();
    message.set_cells(std::move(cells.bytes));
    context.send(cells.to, std::move(message));
  }
}

StepTask::StepTask(RunContext& context, SharedAssignment assignment, Step committed, bool awaits_forecast)
    : context_(context),
      assignment_(std::move(assignment)),
      committed_(committed),
      awaits_forecast_(awaits_forecast),
      round_{assignment_->version.step} {}

// All workers come to the same answer.
bool StepTask::needs_census() const {
  const SharedLayout& known_to = context_.black_holes_known_to;
  return !(known_to && std::ranges::includes(known_to->workers, assignment_->layout->workers));
}

std::optional<Job> StepTask::next_job() {
  if (migrants_) migrants_->answer_requests(round_);
  switch (stage_) {
    case Stage::drift:
      return find_paths_and_drift();
    case Stage::migrate:
      return unsent_ ? await_forecast() : take_in_migrants();
    case Stage::build:
      return build();
    case Stage::forward:
      return forward();
    case Stage::await_top:
      return await_top();
    case Stage::walk:
      return walk();
    case Stage::kick:
      return context_.inboxes[round_].cell_messages.empty() ? find_paths_and_kick() : walk();
    case Stage::done:
      break;
  }
  return std::nullopt;
}

const char* StepTask::name_of_stage() const {
  constexpr std::array kNames{"drift", "migrate", "build", "forward", "await_top", "walk", "kick", "done"};
  static_assert(kNames.size() == static_cast<size_t>(Stage::done) + 1);
  return kNames[static_cast<size_t>(stage_)];
}

const char* StepTask::awaited() const {
  if (hole_rounds_) return "wait_top";
  if (stage_ <= Stage::build) return "wait_migrants";  // A neighbour's border comes once it has its migrants.
  return stage_ <= Stage::await_top ? "wait_top" : "wait_remote_mass";
}

StepOutput StepTask::take_output() {
  DW_CHECK(stage_ == Stage::done);
  return std::move(output_);
}

std::optional<Job> StepTask::find_paths_and_drift() {
  if (!context_.physics.has_hole_substeps()) return drift();
  if (!hole_rounds_) {
    hole_rounds_.emplace(
        context_, assignment_, round_,
        [&domain = context_.domain, assignment = assignment_, committed = committed_, census = needs_census()] {
          return domain.prepare_to_depart(*assignment, committed, census);
        });
  }
  if (!hole_rounds_->is_done()) return hole_rounds_->next_job();
  round_ = hole_rounds_->next_round();
  hole_rounds_.reset();
  return drift();
}

// Meanwhile `round_` stays that of the force pass, whose cells other workers may still need.
std::optional<Job> StepTask::find_paths_and_kick() {
  if (!context_.physics.has_hole_substeps()) return kick();
  if (!hole_rounds_) {
    hole_rounds_.emplace(context_, assignment_, round_.next(), [&domain = context_.domain, assignment = assignment_] {
      return domain.prepare_to_finish(*assignment);
    });
  }
  return hole_rounds_->is_done() ? kick() : hole_rounds_->next_job();
}

Job StepTask::drift() {
  return make_job(
      "drift",
      [&domain = context_.domain, assignment = assignment_, committed = committed_] {
        return domain.depart(*assignment, committed);
      },
      [this](Departures departures) {
        const SharedDistribution before = std::exchange(context_.distribution, nullptr);
        if (awaits_forecast_ && substep_ == 0) {
          unsent_ = std::move(departures);
          stage_ = Stage::migrate;
        } else {
          send_migrants(
              std::move(departures),
              before ? std::optional(before->for_next_step(*assignment_->layout, context_.self)) : std::nullopt);
        }
      });
}

std::optional<Job> StepTask::await_forecast() {
  const std::optional<pb::Forecast>& given = context_.inboxes[Round{round_.step}].forecast;
  if (!given) return std::nullopt;
  std::optional<Forecast> forecast = from_wire(*given, *assignment_->layout, context_.self);
  send_migrants(*std::exchange(unsent_, std::nullopt), std::move(forecast));
  return next_job();
}

void StepTask::send_migrants(Departures departures, std::optional<Forecast> forecast) {
  forecast_ = std::move(forecast);
  is_repeat_ = false;
  counts_ = departures.counts;
  migrants_.emplace(context_, assignment_, round_, forecast_ ? forecast_->receivers : std::set<ServerId>(),
                    std::move(departures));
  if (!forecast_) {
    context_.host.event("step without a forecast");
    return publish(std::nullopt);
  }
  if (!migrants_->unexpected().empty()) context_.host.event("unforeseen migrants");
  stage_ = Stage::migrate;
}

std::optional<Job> StepTask::take_in_migrants() {
  std::optional<SharedBatches> batches = migrants_->collect(round_, forecast_->senders);
  if (!batches) return std::nullopt;
  return make_job(
      "migrate",
      [&domain = context_.domain, assignment = assignment_, batches = std::move(*batches),
       ranges = std::move(forecast_->ranges)] { return domain.arrive(*assignment, batches, ranges); },
      [this](std::vector<uint64_t> counts) {
        counts_ = std::move(counts);
        pass_has_work_ = true;
        early_build_ = EarlyBuild::not_begun;
        stage_ = Stage::build;
      });
}

std::optional<Job> StepTask::build_early() {
  if (stage_ != Stage::migrate || unsent_ || early_build_ == EarlyBuild::done) return std::nullopt;
  const auto note = [this](bool more) { early_build_ = more ? EarlyBuild::under_way : EarlyBuild::done; };
  if (early_build_ == EarlyBuild::under_way) {
    return make_job(
        "tree", [&domain = context_.domain] { return domain.build_early(); }, note);
  }
  std::optional<SharedBatches> batches = migrants_->most_batches(round_, forecast_->senders);
  if (!batches) return std::nullopt;
  context_.host.event("tree begun before the last migrants");
  return make_job(
      "tree",
      [&domain = context_.domain, assignment = assignment_, batches = std::move(*batches), ranges = forecast_->ranges] {
        domain.arrive(*assignment, batches, ranges);
        return domain.build_early();
      },
      note);
}

std::optional<Job> StepTask::build() {
  CellMessages& messages = context_.inboxes[round_].cell_messages;
  if (!pass_has_work_ && messages.empty()) return std::nullopt;
  return make_job(
      "tree",
      [&domain = context_.domain, assignment = assignment_, messages = std::exchange(messages, {}),
       margin = context_.reach_margin]() mutable {
        PassTurn turn = domain.advance_pass(std::move(messages));
        const bool is_built = turn.stage == ForcePass::Stage::awaiting_top;
        return std::pair(std::move(turn),
                         is_built ? std::optional(domain.summarize(*assignment, margin)) : std::nullopt);
      },
      [this](std::pair<PassTurn, std::optional<TreeSummary>> result) {
        auto& [turn, tree] = result;
        send_cell_messages(context_, round_, std::move(turn.output.cell_messages));
        pass_has_work_ = turn.output.more;
        const bool has_failed = turn.stage == ForcePass::Stage::failed;
        if (has_failed) context_.host.event("unforeseen count at a border");
        if (tree || has_failed) publish(std::move(tree));
      });
}

void StepTask::publish(std::optional<TreeSummary> tree) {
  has_published_tree_ = tree.has_value();
  pb::MemberSummary summary;
  pb::DomainState& state = *summary.mutable_state();
  state.set_server(context_.self);
  state.mutable_counts()->Add(counts_.begin(), counts_.end());
  if (migrants_ && !is_repeat_)
    state.mutable_unexpected()->Add(migrants_->unexpected().begin(), migrants_->unexpected().end());
  if (tree) {
    state.set_has_tree(true);
    state.set_black_holes(std::move(tree->pulls_on_black_holes));
    state.mutable_reach()->Add(tree->reach.begin(), tree->reach.end());
    summary.set_summaries(std::move(tree->summaries));
  }
  summaries_.emplace(context_, assignment_, round_, std::move(summary));
  stage_ = summaries_->has_other_groups() ? Stage::forward : Stage::await_top;
}

std::optional<Job> StepTask::forward() {
  if (!summaries_->group_has_written()) return exchange_cells_early();
  return summaries_->forward([this] { stage_ = Stage::await_top; });
}

std::optional<Job> StepTask::await_top() {
  std::optional<SummaryExchange::Result> result = summaries_->collect();
  if (!result) return exchange_cells_early();
  if (result->distribution.is_complete()) {
    top_ = {std::move(result->summaries), result->distribution.count()};
    if (context_.physics.has_hole_substeps()) {
      top_->pulls_on_black_holes = result->distribution.black_holes();
      context_.black_holes_known_to = assignment_->layout;
    }
    context_.distribution = std::make_shared<const Distribution>(std::move(result->distribution));
    migrants_.reset();
    pass_has_work_ = true;
    context_.pace.begin_walk(context_.meter.now(), std::reduce(counts_.begin(), counts_.end()));
    stage_ = Stage::walk;
  } else {
    if (std::exchange(is_repeat_, true)) throw DataError("a round with exact counts was not complete");
    forecast_ = result->distribution.for_repeat(context_.self);
    round_ = round_.next();
    stage_ = Stage::migrate;
  }
  return next_job();
}

std::optional<Job> StepTask::exchange_cells_early() {
  CellMessages& messages = context_.inboxes[round_].cell_messages;
  if (!has_published_tree_ || (!pass_has_work_ && messages.empty())) return std::nullopt;
  return make_job(
      "tree",
      [&domain = context_.domain, messages = std::exchange(messages, {})]() mutable {
        return domain.advance_pass(std::move(messages)).output;
      },
      [this](ForcePass::Output output) {
        send_cell_messages(context_, round_, std::move(output.cell_messages));
        pass_has_work_ = output.more;
      });
}

std::optional<Job> StepTask::walk() {
  CellMessages& messages = context_.inboxes[round_].cell_messages;
  if (!pass_has_work_ && messages.empty()) return std::nullopt;
  return make_job(
      "forces",
      [&domain = context_.domain, top = std::exchange(top_, std::nullopt),
       messages = std::exchange(messages, {})]() mutable {
        if (top) domain.receive_top(std::move(*top));
        return domain.advance_pass(std::move(messages));
      },
      [this, busy_before_s = context_.meter.busy_s()](PassTurn turn) {
        send_cell_messages(context_, round_, std::move(turn.output.cell_messages));
        pass_has_work_ = turn.output.more;
        const double cost = turn.cost - std::exchange(pass_cost_, turn.cost);
        cost_ += cost;
        const double busy_s = context_.meter.busy_s() - busy_before_s;
        context_.host.worked(cost, busy_s);
        context_.pace.walked(cost, busy_s);
        if (turn.stage != ForcePass::Stage::finished) return;
        context_.pace.end_walk();
        stage_ = Stage::kick;
      });
}

Job StepTask::kick() {
  return make_job(
      "kick", [&domain = context_.domain, assignment = assignment_] { return domain.finish(*assignment); },
      [this](StepOutput output) {
        context_.own_targets = std::move(output.targets);
        output_ = std::move(output);
        finished_round_ = std::exchange(round_, hole_rounds_ ? hole_rounds_->next_round() : round_.next());
        hole_rounds_.reset();
        pass_cost_ = 0;
        stage_ = ++substep_ < context_.physics.substeps ? Stage::drift : Stage::done;
      });
}

}  // namespace driftwell
