#include "query/pool/locator.h"

#include <random>

#include "query/http.h"
#include "query/latest.h"
#include "query/pool/paths.h"
#include "query/pool/step_map.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMapBytes = 16 << 20;
constexpr Duration kMapLasts = 20s;
constexpr Duration kMapIsFresh = 300ms;
constexpr Duration kInventoryTime = 4s;
constexpr Duration kAskingTime = 10s;
constexpr Duration kTimeToBeShown = 2s;
constexpr int kProposals = 4;
constexpr unsigned kLongTimeout = 2 * Peers::Calls::kUsualTimeout;

std::string key_of(RunId run, Step step) { return fmt::format("{}/{}", run, step.value); }

HttpError incomplete(Step step) {
  return {503, "the servers that answer do not hold all of step {} between them", step.value};
}

}  // namespace

Locator::Locator(const ViewWatch& watch, Peers& peers, ScatterGather& scatter_gather,
                 std::function<void(Instant)> on_given)
    : watch_(watch),
      peers_(peers),
      scatter_gather_(scatter_gather),
      on_given_(std::move(on_given)),
      proposer_(uint64_t{std::random_device()()} << 1 | 1),
      maps_(watch, kMapBytes, [](const pb::StepMap& map) { return map.SpaceUsedLong(); }) {}

StepMapPtr Locator::locate(Step step, bool fresh) {
  pb::Locate request;
  request.set_run(watch_.trusted_view()->run().id());
  request.set_step(step.value);
  request.set_fresh(fresh);
  return maps_.get(key_of(request.run(), step), fresh ? kMapIsFresh : kMapLasts, [&] {
    if (auto located = ask_above(request)) return std::move(*located->mutable_map());
    Inventory inventory = take_inventory({.step = step, .holdings = true});
    if (!inventory.map) throw incomplete(step);
    return std::move(*inventory.map);
  });
}

Locator::Latest Locator::latest() {
  Latest given = current_latest();
  if (given.chosen_here) on_given_(given.until);
  return given;
}

void Locator::propose_next(const pb::StepMap& map, Instant expiry) {
  const std::lock_guard lock(mutex_);
  next_ = map.version();
  next_expiry_ = expiry;
}

Step Locator::step_to_propose(const PoolView& view) {
  const std::lock_guard lock(mutex_);
  const bool prepared = watch_.now() < next_expiry_ && next_.run() == view.run().id() && !is_at_rest(view);
  return Step{prepared ? next_.step() : view.history().newest().step()};
}

Locator::Latest Locator::current_latest() {
  const Instant arrival = watch_.now();
  const RunId run = watch_.trusted_view()->run().id();
  std::unique_lock lock(mutex_);
  const uint64_t earlier_failures = failures_;
  const auto is_valid = [&] { return latest_.map && latest_.map->version().run() == run && arrival <= latest_.until; };
  renewed_.wait(lock, [&] { return is_valid() || !renewing_ || failures_ != earlier_failures; });
  if (is_valid()) return latest_;
  if (failures_ != earlier_failures) throw HttpError(503, "{}", failure_);

  renewing_ = true;
  lock.unlock();
  Latest renewed;
  std::string failure;
  try {
    renewed = renew();
  } catch (const std::exception& error) {
    failure = error.what();
  }
  lock.lock();
  renewing_ = false;
  renewed_.notify_all();
  if (renewed.map) return latest_ = renewed;
  ++failures_;
  failure_ = failure;
  throw HttpError(503, "{}", failure);
}

Locator::Latest Locator::renew() {
  pb::Locate request;
  request.set_run(watch_.trusted_view()->run().id());
  const Instant asked = watch_.now();
  auto located = ask_above(request);
  if (!located) return choose_latest();
  return {remember(std::move(*located->mutable_map())), asked + hold_from_wire(located->hold_us())};
}

Locator::Latest Locator::choose_latest() {
  const ViewPtr view = view_with(watch_, Step{0});
  Question question{.step = step_to_propose(*view), .proposal = pb::Inventory::Proposal()};
  question.proposal->set_proposer(proposer_);
  question.proposal->set_hold_us(hold_for(*view).count());
  for (int attempt = 0; attempt < kProposals; ++attempt) {
    const Instant asked = watch_.now();
    const StepMapPtr known = maps_.find(key_of(view->run().id(), question.step));
    question.holdings = !known;
    Inventory inventory = take_inventory(question);
    if (inventory.accepted) {
      if (!known && !inventory.map) throw incomplete(question.step);
      return {known ? known : remember(std::move(*inventory.map)), asked + Duration(question.proposal->hold_us()),
              true};
    }
    if (!inventory.objection) break;
    // Another's hold is not prolonged, or two proposers could keep one step the latest for ever.
    question.step = *inventory.objection;
    question.proposal->set_hold_us(0);
  }
  throw HttpError(503, "this server cannot reach a majority of the pool, so it cannot tell which step is the latest");
}

StepMapPtr Locator::remember(pb::StepMap map) {
  return maps_.get(key_of(map.version().run(), Step{map.version().step()}), kMapLasts, [&] { return std::move(map); });
}

std::optional<pb::Located> Locator::ask_above(const pb::Locate& locate) {
  pb::PeerRequest request;
  *request.mutable_locate() = locate;
  const SharedBytes reply = ask_ancestors(peers_, *watch_.view(), request, watch_.now() + kAskingTime);
  if (!reply) return std::nullopt;
  auto located = parse<pb::Located>(*reply);
  if (!located.has_map()) throw HttpError(503, "{}", located.failure());
  return located;
}

pb::PartialResult Locator::ask_members(const PoolView& view, const Question& question, bool everyone) {
  pb::SubQuery sub_query;
  pb::QueryTask& task = *sub_query.mutable_task();
  *task.mutable_version() = to_wire(Version{view.run().id(), question.step});
  task.mutable_inventory()->set_holdings(question.holdings);
  if (question.proposal) *task.mutable_inventory()->mutable_proposal() = *question.proposal;
  sub_query.set_timeout(everyone ? kLongTimeout : Peers::Calls::kUsualTimeout);
  sub_query.set_timeout_us(kInventoryTime.count());
  for (const pb::MemberEntry& member : view.config->members()) {
    const ServerId server = server_id(member.server().name());
    const bool likely = view.plan->parents.contains(server) && !peers_.is_suspect(server);
    if (everyone || likely) sub_query.add_shares()->set_server(server);
  }
  return scatter_gather_.gather(sub_query);
}

// Asks those that are likely to answer first, so that a dead server does not hold up every inventory.
Locator::Inventory Locator::take_inventory(const Question& question) {
  const ViewPtr view = view_with(watch_, question.step);
  const pb::Commit* commit = view->history().find(question.step);
  if (commit == nullptr) throw incomplete(question.step);
  Inventory inventory;
  for (const bool everyone : {false, true}) {
    const pb::PartialResult partial_result = ask_members(*view, question, everyone);
    if (question.holdings) inventory.map = map_step(*view, *commit, partial_result);
    int accepting = 0;
    std::optional<std::pair<bool, Step>> objection;  // A step that is held goes before a later one that is not.
    for (const pb::PartialResult::Vote& vote : partial_result.votes()) {
      if (vote.step() == question.step.value) {
        ++accepting;
      } else {
        objection = std::max(objection, std::optional(std::pair(vote.held(), Step{vote.step()})));
      }
    }
    const int half = view->config->members_size() / 2;
    inventory.accepted = accepting > half;
    if (!inventory.accepted && objection && partial_result.votes_size() > half) return {.objection = objection->second};
    if ((inventory.map || !question.holdings) && (inventory.accepted || !question.proposal)) break;
  }
  return inventory;
}

pb::Located Locator::answer(const pb::Locate& request) {
  if (watch_.trusted_view()->run().id() != request.run()) throw Error("this server knows another run");
  pb::Located located;
  try {
    const Latest found = request.has_step() ? Latest{locate(Step{request.step()}, request.fresh())} : latest();
    *located.mutable_map() = *found.map;
    located.set_hold_us(std::max(Duration(0), found.until - watch_.now()).count());
  } catch (const HttpError& error) {
    watch_.throw_if_stopped();  // Refuses, so that the caller turns to someone else.
    located.set_failure(error.what());
  }
  return located;
}

bool Locator::sweep() {
  const std::lock_guard lock(mutex_);
  if (watch_.now() > latest_.until + kMapLasts) latest_ = {};
  return maps_.sweep(kMapLasts) || latest_.map;
}

ViewPtr view_with(const ViewWatch& watch, Step step) {
  ViewPtr view =
      watch.wait(kTimeToBeShown, [&](const PoolView& now) { return has_shown(now, step) || now.leader == 0; });
  if (!has_shown(*view, step)) throw HttpError(503, "step {} has not reached this server yet", step.value);
  return view;
}

}  // namespace driftwell
