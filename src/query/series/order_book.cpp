#include "query/series/order_book.h"

#include <spdlog/spdlog.h>

#include <ctime>

#include "cluster/consensus/quorum.h"
#include "env/own_files.h"
#include "formats/destination.h"
#include "query/answers/files.h"
#include "query/series/params.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using namespace series_params;
using State = pb::SeriesState;

constexpr size_t kMaxCalls = 32;

bool is_later(const State& a, const State& b) {
  return std::pair(a.serial(), a.stage()) > std::pair(b.serial(), b.stage());
}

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

}  // namespace

uint64_t next_serial(const State& state) { return std::max<uint64_t>(state.serial() + 1, std::time(nullptr)); }

OrderBook::OrderBook(const PoolAccess& pool, net::TreeReduce& tree, std::filesystem::path folder)
    : pool_(pool),
      folder_(std::move(folder)),
      changed_(pool.watch.threads().make_condition()),
      calls_(pool.watch.threads(), kMaxCalls) {
  load();
  tree.serve(pb::METHOD_SERIES_ORDERS,
             appending_service([this](const net::TreeTask& task, const net::Responder& responder) {
               calls_.answer(responder, [this, question = task.question] {
                 return answer(parse<pb::SeriesOrders>(*question)).SerializeAsString();
               });
             }));
}

std::filesystem::path OrderBook::path_of(SeriesId id) const { return folder_ / (series_id_text(id) + ".order"); }

void OrderBook::load() {
  std::error_code ignored;
  for (const auto& draft : entries_named(folder_, R"(\.[0-9a-f]{16}\.order\.[0-9-]+\.partial)")) {
    std::filesystem::remove(draft, ignored);
  }
  for (const std::filesystem::path& path : entries_named(folder_, R"([0-9a-f]{16}\.order)")) {
    try {
      const OpenFile file(path);
      const Bytes contents = file.read(0, file.size());
      ByteReader reader(contents);
      const auto expected = reader.get<uint64_t>();
      if (checksum(reader.rest()) != expected) throw DataError("its checksum is wrong");
      take(parse<pb::SeriesOrder>(reader.rest()), /*is_on_disk=*/true);
    } catch (const Error& error) {
      spdlog::warn("{} will be fetched again: {}", path.string(), error.what());
      std::filesystem::remove(path, ignored);
    }
  }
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
  for (const auto& [id, order] : orders_)
    states.put(std::array<uint64_t, 3>{id, order.state.serial(), static_cast<uint64_t>(order.state.stage())});
  return checksum(states.take());
}

// Returns whether this server now has that state or a later one. It has not if it lacks the definition.
bool OrderBook::take(const pb::SeriesOrder& order, bool is_on_disk) {
  const std::lock_guard writing(writing_);
  const SeriesId id = order.state().id();
  SeriesOrder known = find(id);
  if (!is_later(order.state(), known.state)) return true;
  known.state = order.state();
  if (known.state.stage() == State::DELETED) {
    known.definition = nullptr;
  } else if (!known.definition) {
    if (checksum(order.definition()) != id) return false;
    known.definition = std::make_shared<const pb::SeriesDefinition>(parse<pb::SeriesDefinition>(order.definition()));
    const pb::SeriesDefinition& series = *known.definition;
    if (series.rows() == 0 || series.rows() > kMaxRows || series.every() == 0) throw DataError("a series is malformed");
    known.estimated_bytes = estimate_bytes(series);
    if (!is_on_disk) {
      // The sender has checked the quota. This bounds what one that does not can take.
      const std::vector<SeriesOrder> others = undeleted();
      uint64_t bytes = order.definition().size();
      for (const SeriesOrder& other : others) bytes += other.definition->ByteSizeLong();
      const bool fits = others.size() < 2 * kOfThePool.stored && bytes < 2 * kOfThePool.definition_bytes;
      if (!fits || !has_its_run(*pool_.watch.view(), series)) return false;
    }
  }
  if (!is_on_disk) {
    const Bytes contents = to_wire(known.state, known.definition.get()).SerializeAsString();
    ByteWriter header;
    header.put(checksum(contents));
    if (std::filesystem::create_directories(folder_)) Draft(folder_.string() + ".new").sync_folder();
    write_output(path_of(id), [&](std::ostream& file) { file << header.take() << contents; });
  }
  const std::lock_guard lock(mutex_);
  orders_[id] = std::move(known);
  has_changed_ = true;
  changed_->notify_all();
  return true;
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
    const std::map<SeriesId, SeriesOrder> orders = all();
    if (orders.empty() && has_compared_) return;  // So a pool without series sends nothing for them.
    std::set<std::pair<uint64_t, SeriesId>> deletions;
    const ViewPtr newest = pool_.watch.view();  // No order was taken with a newer one.
    for (const auto& [id, order] : orders) {
      if (!order.definition) deletions.emplace(order.state.serial(), id);
      if (order.definition && !has_its_run(*newest, *order.definition)) drop(id);
    }
    while (deletions.size() > kMaxDeletions) drop(deletions.extract(deletions.begin()).value().second);
  }
  net::TreeTargets others = targets_of(*view, Audience::working);
  others.erase(view->self);
  if (!has_compared_ && view->leader != view->self) {
    compare_with(view->leader);
  } else if (!others.empty()) {
    compare_with(std::next(others.begin(), static_cast<ptrdiff_t>(random_() % others.size()))->first);
  }
  has_compared_ = true;
}

void OrderBook::compare_with(ServerId other) {
  pb::SeriesOrders question;
  question.set_summary(summary());
  const pb::SeriesOrders theirs = ask_one(question, other);
  if (theirs.summary() == question.summary()) return;
  std::map<SeriesId, State> their_states;
  for (const pb::SeriesOrder& order : theirs.orders()) {
    their_states[order.state().id()] = order.state();
    if (!take(order)) fetch(order.state().id(), other);
  }
  for (const auto& [id, order] : all()) {
    if (!is_later(order.state, their_states[id])) continue;
    pb::SeriesOrders news;
    *news.add_orders() = to_wire(order.state, order.definition.get());
    ask_one(news, other);
  }
}

void OrderBook::fetch(SeriesId id, ServerId server) {
  pb::SeriesOrders question;
  question.add_wanted(id);
  question.set_with_definitions(true);
  const pb::SeriesOrders found = ask_one(question, server);
  for (const pb::SeriesOrder& order : found.orders()) take(order);
}

pb::SeriesOrders OrderBook::ask(const pb::SeriesOrders& question, net::TreeTargets targets) const {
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
    pb::SeriesOrders answers = ask(question, targets_of(*view, Audience::everyone));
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
  for (const pb::SeriesOrder& order : answers.orders()) {
    if (!take(order)) fetch(id, order.server());
    if (!take(order)) throw HttpError(503, "the series has not reached this server yet");
  }
  return find(id);
} catch (const DiskError& error) {
  throw HttpError(503, "this server cannot store the series now: {}", error.what());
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
  for (const pb::SeriesOrder& order : question.orders()) counts &= take(order);
  pb::SeriesOrders answer;
  if (counts) answer.add_servers(self);
  for (const SeriesId id : question.wanted()) {
    const SeriesOrder order = find(id);
    if (order.state.serial() == 0) continue;
    (*answer.add_orders() = to_wire(order.state, question.with_definitions() ? order.definition.get() : nullptr))
        .set_server(self);
    if (answer.ByteSizeLong() > kBytesInACall) break;
  }
  if (!question.has_summary()) return answer;
  answer.set_summary(summary());
  if (answer.summary() == question.summary()) return answer;
  for (const auto& [id, order] : all()) *answer.add_orders() = to_wire(order.state, nullptr);
  return answer;
}

}  // namespace driftwell
