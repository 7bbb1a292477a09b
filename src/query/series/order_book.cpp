#include "query/series/order_book.h"

#include <spdlog/spdlog.h>

#include <ctime>

#include "cluster/consensus/caps.h"
#include "cluster/consensus/quorum.h"
#include "env/own_files.h"
#include "query/release.h"
#include "query/series/params.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using namespace series_params;
using State = pb::SeriesState;

constexpr size_t kMaxCalls = 32;

bool has_its_run(const PoolView& view, const pb::SeriesDefinition& series) {
  const pb::Run* run = find_run(*view.config, series.run());
  return run != nullptr && (!is_deleted(*run) || is_recoverable(*run));
}

pb::SeriesOrder to_wire(const State& state, const pb::SeriesDefinition* definition) {
  pb::SeriesOrder order;
  *order.mutable_state() = state;
  if (definition) order.set_definition(definition->SerializeAsString());
  return order;
}

Bytes to_file(const SeriesOrder& order) {
  pb::SeriesOrder stored = to_wire(order.state, order.definition.get());
  stored.set_has_named_rows(order.has_named_rows);
  return stored.SerializeAsString();
}

}  // namespace

OrderBook::OrderBook(const PoolAccess& pool, net::TreeReduce& tree, std::filesystem::path folder,
                     std::function<uint64_t()> room, std::function<int64_t()> date, uint64_t seed)
    : pool_(pool),
      folder_(std::move(folder)),
      room_(std::move(room)),
      date_(std::move(date)),
      changed_(pool.watch.threads().make_condition()),
      random_(seed),
      calls_(pool.watch.threads(), kMaxCalls),
      admissions_(pool.watch.threads(), kMaxCalls) {
  load();
  tree.serve(pb::METHOD_SERIES_ORDERS,
             appending_service([this](const net::TreeTask& task, const net::Responder& responder) {
               pb::SeriesOrders question;
               if (!question.ParseFromString(*task.question)) return responder.refuse("the question is malformed");
               (question.has_to_admit() ? admissions_ : calls_).answer(responder, [this, question] {
                 return (question.has_to_admit() ? decide(question) : answer(question)).SerializeAsString();
               });
             }));
}

std::filesystem::path OrderBook::path_of(SeriesId id) const { return folder_ / (series_id_text(id) + ".order"); }

void OrderBook::load() {
  std::error_code ignored;
  for (const auto& draft : entries_named(folder_, R"(\.([0-9a-f]{16}\.order|deletions)\.[0-9-]+\.partial)")) {
    std::filesystem::remove(draft, ignored);
  }
  const auto read = [&](const char* pattern, const std::function<void(ByteView)>& use) {
    for (const std::filesystem::path& path : entries_named(folder_, pattern)) {
      try {
        use(read_sealed(path));
      } catch (const Error& error) {
        spdlog::warn("{} will be fetched again: {}", path.string(), error.what());
        std::filesystem::remove(path, ignored);
      }
    }
  };
  read(kDeletionsFile,
       [&](ByteView bytes) { deletions_ = std::make_shared<pb::SeriesDeletions>(parse<pb::SeriesDeletions>(bytes)); });
  read(kOrderFiles, [&](ByteView bytes) {
    const auto order = parse<pb::SeriesOrder>(bytes);
    if (is_covered_by(*deletions_, order.state())) return drop(order.state().id());
    take(order, /*is_on_disk=*/true);
  });
}

bool OrderBook::is_empty() const {
  const std::lock_guard lock(mutex_);
  return orders_.empty() && deletions_->until_serial() == 0;
}

OrderBook::Deletions OrderBook::deletions() const {
  const std::lock_guard lock(mutex_);
  return deletions_;
}

// The date makes it later than most states that this server has not seen.
uint64_t OrderBook::next_serial(const State& state) const {
  const std::lock_guard lock(mutex_);
  return std::max<uint64_t>(
      std::max({state.serial(), deletions_->until_serial(), closed_until_, serial_taken_.load()}) + 1, date_());
}

void OrderBook::note_serial(uint64_t serial) {
  constexpr uint64_t kBeyondAnyDate = uint64_t{1} << 52;  // Only a hostile member gets there.
  const std::lock_guard lock(mutex_);
  if (serial > serial_taken_ && serial < kBeyondAnyDate) serial_taken_ = serial;
}

SeriesOrder OrderBook::find(SeriesId id) const {
  const std::lock_guard lock(mutex_);
  return orders_.contains(id) ? orders_.at(id) : SeriesOrder();
}

std::map<SeriesId, SeriesOrder> OrderBook::all() const {
  const std::lock_guard lock(mutex_);
  return orders_;
}

std::vector<SeriesOrder> OrderBook::undeleted() const {
  const std::lock_guard lock(mutex_);
  std::vector<SeriesOrder> found;
  for (const auto& [id, order] : orders_) {
    if (order.definition) found.push_back(order);
  }
  return found;
}

uint64_t OrderBook::summary() const {
  const std::lock_guard lock(mutex_);
  ByteWriter states;
  for (const auto& [id, order] : orders_) {
    const State& state = order.state;
    states.put(std::array<uint64_t, 5>{id, state.serial(), static_cast<uint64_t>(state.stage()), state.release(),
                                       state.is_superseded() ? 1U : 0U});
  }
  return checksum(states.take()) + deletions_->until_serial();
}

// Returns whether this server now has that state or a later one. It has not if it lacks the definition, or
// if the order is among those whose deletions are summed up.
bool OrderBook::take(const pb::SeriesOrder& order, bool is_on_disk) {
  const std::lock_guard writing(writing_);
  const SeriesId id = order.state().id();
  SeriesOrder known = find(id);
  if (!is_later(order.state(), known.state)) return true;
  if (is_covered_by(*deletions(), order.state())) return order.state().stage() == State::DELETED;
  known.has_named_rows |= order.state().order() > known.state.order();
  known.state = order.state();
  if (known.state.stage() == State::DELETED) {
    known.definition = nullptr;
  } else if (!known.definition) {
    if (checksum(order.definition()) != id) return false;
    known.definition = std::make_shared<const pb::SeriesDefinition>(parse<pb::SeriesDefinition>(order.definition()));
    const pb::SeriesDefinition& series = *known.definition;
    if (series.rows() == 0 || series.rows() > kMaxRows || series.every() == 0) throw DataError("a series is malformed");
    known.estimated_bytes = estimate_bytes(series);
    known.has_named_rows = !is_on_disk || order.has_named_rows();
    if (!is_on_disk) {
      // The sender has checked the quota. This bounds what one that does not can take.
      const std::vector<SeriesOrder> others = undeleted();
      uint64_t bytes = order.definition().size();
      for (const SeriesOrder& other : others) bytes += other.definition->ByteSizeLong();
      const bool fits = others.size() < 2 * kOfThePool.stored && bytes < 2 * kOfThePool.definition_bytes;
      if (!fits || !has_its_run(*pool_.watch.view(), series)) return false;
    }
  }
  if (!is_on_disk) write_sealed(path_of(id), to_file(known));
  const std::lock_guard lock(mutex_);
  orders_[id] = std::move(known);
  has_changed_ = true;
  changed_->notify_all();
  return true;
}

void OrderBook::take_deletions(const pb::SeriesOrders& message) {
  for (const pb::SeriesDeletions& newer : message.deletions()) {
    const std::lock_guard writing(writing_);
    if (newer.until_serial() <= deletions()->until_serial()) continue;
    if (!std::ranges::is_sorted(newer.spared())) throw DataError("the deletions of series are malformed");
    write_sealed(folder_ / kDeletionsFile, newer.SerializeAsString());
    {
      const std::lock_guard lock(mutex_);
      deletions_ = std::make_shared<pb::SeriesDeletions>(newer);
    }
    for (const auto& [id, order] : all()) {
      if (is_covered_by(newer, order.state)) drop(id);
    }
  }
}

void OrderBook::take_all(const pb::SeriesOrders& answers) {
  for (const pb::SeriesOrder& order : answers.orders()) {
    if (take(order) || is_covered_by(*deletions(), order.state())) continue;
    if (order.server() == 0) throw HttpError(503, "a series has not reached this server yet");
    fetch(order.state().id(), order.server());
  }
}

void OrderBook::drop(SeriesId id) {
  std::error_code ignored;
  std::filesystem::remove(path_of(id), ignored);
  const std::lock_guard lock(mutex_);
  orders_.erase(id);
}

void OrderBook::await_change(Duration longest) {
  constexpr Duration kUntilFirstComparison = 100ms;
  std::unique_lock lock(mutex_);
  changed_->wait_for(lock, has_compared_ ? longest : kUntilFirstComparison, [this] { return has_changed_; });
  has_changed_ = false;
}

void OrderBook::keep_up() {
  const ViewPtr view = pool_.watch.view();
  if (!pool_.commands.is_following(*view) || pool_.watch.now() < compare_at_) return;
  compare_at_ = pool_.watch.now() + (has_compared_ ? kCompareOrdersEvery : kReviewEvery);
  {
    const std::lock_guard writing(writing_);
    if (is_empty() && has_compared_) return;    // So a pool without series sends nothing for them.
    const ViewPtr newest = pool_.watch.view();  // No order was taken with a newer one.
    for (const auto& [id, order] : all()) {
      if (order.definition && !has_its_run(*newest, *order.definition)) drop(id);
    }
  }
  net::TreeTargets others = targets_of(*view, Audience::working);
  others.erase(view->self);
  if (!has_compared_ && view->leader != view->self) {
    compare_with(view->leader);
  } else if (!others.empty()) {
    compare_with(std::next(others.begin(), static_cast<ptrdiff_t>(random_() % others.size()))->first);
  }
  has_compared_ = true;
  scrub();
  if (view->leader == view->self) sum_up_deletions();
}

// Memory has every order, so a file is simply written again.
void OrderBook::scrub() {
  constexpr uint64_t kAtOnce =
      (2 * kOfThePool.stored + Caps().deletions_of_series) / (kScrubRound / kCompareOrdersEvery) + 1;
  const auto mend = [](const std::filesystem::path& path, const Bytes& contents) {
    try {
      if (read_sealed(path) == contents) return;
    } catch (const Error& error) {
      spdlog::warn("{} is damaged, so it is written anew: {}", path.string(), error.what());
    }
    write_sealed(path, contents);
  };
  const std::lock_guard writing(writing_);
  if (const Deletions old = deletions(); old->until_serial() > 0)
    mend(folder_ / kDeletionsFile, old->SerializeAsString());
  const std::map<SeriesId, SeriesOrder> orders = all();
  auto next = orders.upper_bound(scrubbed_);
  for (uint64_t count = 0; count < kAtOnce && next != orders.end(); ++count, ++next) {
    scrubbed_ = next->first;
    mend(path_of(next->first), to_file(next->second));
  }
  if (next == orders.end()) scrubbed_ = 0;
}

// The majority that answers has every confirmed order, and confirms none that is old enough to be covered meanwhile.
void OrderBook::sum_up_deletions() {
  std::vector<uint64_t> serials;
  for (const auto& [id, order] : all()) {
    if (!order.definition) serials.push_back(order.state.serial());
  }
  if (serials.size() <= caps.deletions_of_series) return;
  std::ranges::sort(serials, std::greater());
  pb::SeriesOrders question;
  question.set_summary(summary());
  question.set_closes_until(std::max(serials[caps.deletions_of_series / 2], deletions()->until_serial() + 1));
  const pb::SeriesOrders answers = ask_majority(question);
  take_deletions(answers);
  std::map<SeriesId, State> latest;
  for (const auto& [id, order] : all()) latest[id] = order.state;
  for (const pb::SeriesOrder& order : answers.orders()) {
    if (State& state = latest[order.state().id()]; is_later(order.state(), state)) state = order.state();
  }
  pb::SeriesOrders news;
  pb::SeriesDeletions& summed = *news.add_deletions();
  summed.set_until_serial(question.closes_until());
  for (const auto& [id, state] : latest) {
    if (state.stage() != State::DELETED && !is_covered_by(*deletions(), state)) summed.add_spared(id);
  }
  ask_majority(news);
}

bool OrderBook::is_closed_to(const State& state) const {
  const std::lock_guard lock(mutex_);
  return state.stage() != State::DELETED && serial_for_deletions(state) <= closed_until_ &&
         deletions_->until_serial() < closed_until_ && pool_.watch.now() < closed_at_ + kReservationLasts;
}

bool OrderBook::compare_with(ServerId other) {
  pb::SeriesOrders question;
  question.set_summary(summary());
  const pb::SeriesOrders theirs = ask_one(question, other);
  if (theirs.summary() == question.summary()) return true;
  take_deletions(theirs);
  take_all(theirs);
  bool has_all = true;
  if (const Deletions own = deletions(); own->until_serial() > theirs.deletions_until()) {
    pb::SeriesOrders news;
    *news.add_deletions() = *own;
    has_all &= ask_one(news, other).servers_size() > 0;
  }
  std::map<SeriesId, State> their_states;
  for (const pb::SeriesOrder& order : theirs.orders()) their_states[order.state().id()] = order.state();
  for (const auto& [id, order] : all()) {
    if (!is_later(order.state, their_states[id])) continue;
    pb::SeriesOrders news;
    *news.add_orders() = to_wire(order.state, order.definition.get());
    has_all &= ask_one(news, other).servers_size() > 0;
  }
  return has_all;
}

void OrderBook::fetch(SeriesId id, ServerId server) {
  pb::SeriesOrders question;
  question.add_wanted(id);
  question.set_with_definitions(true);
  const pb::SeriesOrders found = ask_one(question, server);
  for (const pb::SeriesOrder& order : found.orders()) take(order);
}

pb::SeriesOrders OrderBook::ask(pb::SeriesOrders question, net::TreeTargets targets) const {
  question.set_deletions_until(deletions()->until_serial());
  const net::TreeResult result =
      pool_.engine.ask(pb::METHOD_SERIES_ORDERS, question.SerializeAsString(), std::move(targets), kPollTimeout,
                       query_params::kMaxSilenceOfDoubtful);
  if (!result.answer) throw HttpError(503, "no server answers about the series");
  return parse<pb::SeriesOrders>(*result.answer);
}

pb::SeriesOrders OrderBook::ask_one(const pb::SeriesOrders& question, ServerId server) const {
  return ask(question, {{server, {}}});
}

pb::SeriesOrders OrderBook::ask_majority(const pb::SeriesOrders& question) const {
  // A pool that has just started needs a moment for its first comparisons.
  constexpr int kAttempts = 4;
  const Instant deadline = pool_.watch.now() + kPollTimeout;
  for (int attempt = 1;; ++attempt) {
    const ViewPtr view = pool_.watch.trusted_view();
    // Nothing waits for the servers that are away unless it needs them. They catch up by comparing their orders.
    const bool asks_few = attempt == 1;
    pb::SeriesOrders answers = ask(question, targets_of(*view, asks_few ? Audience::working : Audience::everyone));
    if (is_majority(*view->config, {answers.servers().begin(), answers.servers().end()})) return answers;
    if (attempt == kAttempts || pool_.watch.now() > deadline) {
      throw HttpError(503, "a series needs a majority of the servers, and only {} answer", answers.servers_size());
    }
    pool_.watch.sleep(kReviewEvery / 2);
  }
}

SeriesOrder OrderBook::look_up(SeriesId id) try {
  pb::SeriesOrders question;
  question.add_wanted(id);
  const pb::SeriesOrders answers = ask_majority(question);
  for (const uint64_t serial : answers.serials_taken()) note_serial(serial);
  take_deletions(answers);
  take_all(answers);
  for (const pb::SeriesOrder& order : answers.orders()) {
    if (!take(order) && !is_covered_by(*deletions(), order.state()))
      throw HttpError(503, "the series has not reached this server yet");
  }
  return find(id);
} catch (const DiskError& error) {
  throw HttpError(503, "this server cannot store the series now: {}", error.what());
}

pb::SeriesOrders OrderBook::catch_up() try {
  pb::SeriesOrders question;
  question.set_summary(summary());
  question.add_serials_taken(serial_taken_);
  pb::SeriesOrders answers = ask_majority(question);
  take_deletions(answers);
  take_all(answers);
  return answers;
} catch (const DiskError& error) {
  throw HttpError(503, "this server cannot store the series now: {}", error.what());
}

std::set<ServerId> OrderBook::roll_call(const std::set<ServerId>& servers) const {
  net::TreeTargets targets = targets_of(*pool_.watch.view(), Audience::everyone);
  std::erase_if(targets, [&](const auto& target) { return !servers.contains(target.first); });
  if (targets.empty()) return {};
  targets[pool_.watch.view()->self];  // So that somebody answers.
  const pb::SeriesOrders answers = ask({}, std::move(targets));
  std::set<ServerId> present(answers.servers().begin(), answers.servers().end());
  std::erase_if(present, [&](ServerId server) { return !servers.contains(server); });
  return present;
}

std::map<ServerId, std::set<SeriesId>> OrderBook::ask_for_kept_rows(const std::set<ServerId>& servers) const {
  net::TreeTargets targets = targets_of(*pool_.watch.view(), Audience::everyone);
  std::erase_if(targets, [&](const auto& target) { return !servers.contains(target.first); });
  if (targets.empty()) return {};
  targets[pool_.watch.view()->self];  // So that somebody answers.
  pb::SeriesOrders question;
  question.set_asks_for_kept_rows(true);
  std::map<ServerId, std::set<SeriesId>> kept;
  for (const pb::SeriesOrders answers = ask(question, std::move(targets)); const auto& rows : answers.kept_rows())
    kept[rows.server()].insert(rows.series().begin(), rows.series().end());
  return kept;
}

void OrderBook::note_kept_rows(std::vector<SeriesId> series) {
  const std::lock_guard lock(mutex_);
  kept_rows_ = std::move(series);
}

State OrderBook::admit(const pb::SeriesDefinition& series, const SeriesOrder& earlier) {
  State state;
  state.set_id(id_of(series));
  state.set_serial(next_serial(earlier.state));
  state.set_order(earlier.definition ? earlier.state.order() : state.serial());
  state.set_release(earlier.definition ? earlier.state.release() : number_of_this_release());
  state.set_is_superseded(state.release() < number_of_this_release());
  if (state.is_superseded()) *state.mutable_keepers() = earlier.state.keepers();
  pb::SeriesOrders question;
  *question.mutable_to_admit() = to_wire(state, &series);
  question.mutable_to_admit()->set_follows_serial(earlier.state.serial());
  const pb::SeriesOrders answer = ask_one(question, pool_.watch.trusted_view()->leader);
  if (answer.refusal_status() == 0 && !answer.has_to_admit()) throw HttpError(503, "the leader has not decided on it");
  if (answer.refusal_status() == 0) return answer.to_admit().state();
  throw HttpError(static_cast<int>(std::clamp(answer.refusal_status(), 400U, 503U)), "{}", answer.refusal());
}

pb::SeriesOrders OrderBook::decide(const pb::SeriesOrders& question) {
  // A majority hears of the number first. So a later order gets a higher one, whatever the servers' clocks say.
  note_serial(question.to_admit().state().serial());
  const pb::SeriesOrders answers = catch_up();
  return admission_.answer(question.to_admit(), *pool_.watch.view()->config,
                           {answers.rooms().begin(), answers.rooms().end()}, pool_.watch.now(),
                           [this] { return all(); });
}

void OrderBook::publish(const State& state, const pb::SeriesDefinition* definition) {
  pb::SeriesOrders news;
  *news.add_orders() = to_wire(state, definition);
  ask_majority(news);
}

void OrderBook::publish_deletion(State state) {
  state.set_serial(next_serial(state));
  state.set_stage(State::DELETED);
  publish(state);
}

pb::SeriesOrders OrderBook::answer(const pb::SeriesOrders& question) {
  const ServerId self = pool_.watch.view()->self;
  bool counts = has_compared_;
  take_deletions(question);
  if (question.closes_until() > 0) {
    const std::lock_guard lock(mutex_);
    closed_until_ = std::max(closed_until_, question.closes_until());
    closed_at_ = pool_.watch.now();
  }
  // An order that passes this test was taken before the book closed, so the answer to the closing has it.
  for (const pb::SeriesOrder& order : question.orders()) counts &= take(order) && !is_closed_to(order.state());
  pb::SeriesOrders answer;
  if (counts) answer.add_servers(self);
  for (const uint64_t serial : question.serials_taken()) note_serial(serial);
  if (!question.wanted().empty()) answer.add_serials_taken(serial_taken_);
  for (const SeriesId id : question.wanted()) {
    const SeriesOrder order = find(id);
    if (order.state.serial() == 0) continue;
    (*answer.add_orders() = to_wire(order.state, question.with_definitions() ? order.definition.get() : nullptr))
        .set_server(self);
    if (answer.ByteSizeLong() > kBytesInACall) break;
  }
  if (question.asks_for_kept_rows() && counts) {
    pb::SeriesOrders::KeptRows& kept = *answer.add_kept_rows();
    kept.set_server(self);
    const std::lock_guard lock(mutex_);
    kept.mutable_series()->Add(kept_rows_.begin(), kept_rows_.end());
  }
  if (question.has_summary()) {
    answer.set_summary(summary());
    (*answer.mutable_rooms())[self] = room_();
  }
  if (answer.summary() != question.summary()) {
    for (const auto& [id, order] : all()) (*answer.add_orders() = to_wire(order.state, nullptr)).set_server(self);
  }
  // This comes last, since a deletion may just have passed from the orders into it.
  const Deletions own = deletions();
  answer.set_deletions_until(own->until_serial());
  if (own->until_serial() > question.deletions_until()) *answer.add_deletions() = *own;
  return answer;
}

}  // namespace driftwell
