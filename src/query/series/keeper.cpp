#include "query/series/keeper.h"

#include <spdlog/spdlog.h>

#include <numeric>

#include "cluster/catalog/bars.h"
#include "cluster/consensus/quorum.h"
#include "env/own_files.h"
#include "query/release.h"
#include "query/series/frame_walk.h"
#include "query/series/params.h"
#include "query/shortage.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using namespace series_params;
namespace fs = std::filesystem;
using State = pb::SeriesState;

constexpr size_t kMaxCalls = 16;
constexpr Duration kLongestCopying = 10s;  // For a client, who then asks again.
constexpr Duration kTidyEvery = 3s;
constexpr size_t kReopenedAtOnce = 4;  // An empty disk may lack thousands of series, and each open one takes a thread.

constexpr uint64_t kLeastScrubbedAtOnce = 8 << 20;
constexpr uint64_t kBytesToOpenAFile = 64 << 10;

// The last keepers come first, also if they are departing.
std::vector<ServerId> sources_of(const pb::ClusterConfig& config, const State& state) {
  std::vector<ServerId> servers;
  for (const ServerId keeper : state.keepers()) {
    if (const pb::MemberEntry* member = find_member(config, keeper); member && member->barred().empty())
      servers.push_back(keeper);
  }
  std::ranges::copy_if(ranking(config, state), std::back_inserter(servers),
                       [&](ServerId server) { return std::ranges::count(state.keepers(), server) == 0; });
  return servers;
}

// How many of the first rows are about steps that have been committed.
uint32_t count_committed_rows(const PoolView& view, const pb::SeriesDefinition& series) {
  const pb::Run* run = find_run(*view.config, series.run());
  const uint64_t end = run ? std::max(history_of(view.histories, run->id()).end().value, run->first_step()) : 0;
  if (end <= series.first_step()) return 0;
  return static_cast<uint32_t>(std::min<uint64_t>(series.rows(), (end - 1 - series.first_step()) / series.every() + 1));
}

}  // namespace

uint64_t count_reopened(std::span<const SeriesOrder> orders) {
  return std::ranges::count_if(orders, [](const SeriesOrder& order) {
    return order.state.stage() == State::OPEN && !order.state.keepers().empty();
  });
}

uint64_t room_for_rows(Room& room, const fs::path& folder) {
  std::error_code unknown;
  const uint64_t of_disk = fs::space(folder.parent_path(), unknown).capacity;
  const uint64_t of_a_token =
      std::min(of_disk, room.disk_quota() ? room.disk_quota()->most_scratch_room() : UINT64_MAX) / kDiskPerSeries;
  return of_a_token + of_a_token / (kRoomForOtherTokens - 1);
}

SeriesKeeper::SeriesKeeper(const PoolAccess& pool, Room& room, OrderBook& orders, net::Rpc& rpc, fs::path folder,
                           std::function<bool(const std::string&)> is_revoked_token)
    : pool_(pool),
      room_(room),
      orders_(orders),
      folder_(std::move(folder)),
      is_revoked_token_(std::move(is_revoked_token)),
      calls_(pool.watch.threads(), kMaxCalls),
      thread_(pool.watch.threads().start([this] { keep_up(); })) {
  rpc.serve(pb::METHOD_SERIES_ROWS, [this](const net::Request& request, const net::Responder& responder) {
    calls_.answer(responder,
                  [this, body = request.body] { return answer(parse<pb::SeriesRows>(*body)).SerializeAsString(); });
  });
}

void SeriesKeeper::keep_up() {
  while (!pool_.watch.stopped()) {
    orders_.await_change(reviews_.empty() ? kCompareOrdersEvery : kReviewEvery / 2);
    try {
      if (const ViewPtr view = pool_.watch.view(); pool_.commands.is_following(*view)) review_all(*view);
      orders_.keep_up();
      count_copies(*pool_.watch.view());
    } catch (const std::exception& error) {
      spdlog::debug("The series will be compared later: {}", error.what());
    }
  }
  for (auto& [id, computation] : computations_) computation.asker.cancellation->cancel();
  computations_.clear();
}

void SeriesKeeper::review_all(const PoolView& view) {
  const auto is_open = [&](SeriesId id) {
    const SeriesOrder order = orders_.find(id);
    return order.definition && order.state.stage() == State::OPEN;
  };
  std::erase_if(reviews_, [&](const auto& entry) { return !is_open(entry.first); });
  std::erase_if(computations_, [](const auto& entry) { return entry.second.is_over.load(); });
  for (auto& [id, computation] : computations_) {
    const SeriesOrder order = orders_.find(id);
    if (!order.definition || order.state.stage() != State::OPEN || is_dormant(*view.config, *order.definition) ||
        computation.revocations != distrust_checksum(*view.config) ||
        computation.generation != generation_of(order.state))
      computation.asker.cancellation->cancel();
  }
  const bool is_time_to_tidy = pool_.watch.now() >= tidy_at_;
  const std::vector<SeriesOrder> orders = orders_.undeleted();
  std::optional<Instant> first_deletion;
  size_t may_reopen = is_time_to_tidy && count_reopened(orders) < kMaxReopened / 2 ? kReopenedAtOnce : 0;
  for (const SeriesOrder& order : orders) {
    try {
      if (is_revoked_token_(order.definition->owner())) {
        // A token can have a thousand, and the other series must not wait for them all.
        if (!first_deletion) first_deletion = pool_.watch.now();
        if (view.leader == view.self && pool_.watch.now() < *first_deletion + kReviewEvery)
          orders_.publish_deletion(order.state);
      } else if (order.state.stage() == State::OPEN) {
        review(view, order);
      } else if (may_reopen > 0 && order.state.stage() == State::WHOLE && has_lost_a_copy(view, order)) {
        --may_reopen;
        reopen(order.state);
      }
    } catch (const std::exception& error) {
      spdlog::debug("Series {} will be reviewed later: {}", series_id_text(order.state.id()), error.what());
    }
  }
  start_waiting_walks();
  if (!is_time_to_tidy) return;
  tidy_at_ = pool_.watch.now() + kTidyEvery;
  tidy(view.self, kSpareCopyLasts);
  scrub(orders, view.self);
  list_own_copies(orders, view.self);
}

// Each keeper answers for its own file, and the leader for the keepers that are away or have left.
bool SeriesKeeper::has_lost_a_copy(const PoolView& view, const SeriesOrder& order) {
  return std::ranges::any_of(order.state.keepers(), [&](ServerId keeper) {
    if (keeper == view.self) return lacks_own_copy(order);
    const bool stays_away =
        silent_since_.contains(keeper) && pool_.watch.now() - silent_since_[keeper] > kKeeperMayBeAway;
    return view.leader == view.self && (stays_away || !find_member(*view.config, keeper));
  });
}

bool SeriesKeeper::lacks_own_copy(const SeriesOrder& order) {
  const SeriesId id = order.state.id();
  std::error_code missing;
  if (const uint64_t bytes = fs::file_size(path_of(id), missing); missing || bytes < order.state.bytes()) {
    if (const std::shared_ptr<RowFile> rows = rows_of(order); missing || rows->bytes() != bytes) rows->reload();
  }
  std::unique_lock lock(mutex_);
  const std::shared_ptr<RowFile> rows = copies_.contains(id) ? copies_[id].rows : nullptr;
  lock.unlock();
  return rows && !rows->is_whole();
}

// A server that has just started lists none until it has looked.
void SeriesKeeper::list_own_copies(const std::vector<SeriesOrder>& orders, ServerId self) {
  std::vector<SeriesId> kept;
  for (const SeriesOrder& order : orders) {
    if (order.state.stage() != State::WHOLE || std::ranges::count(order.state.keepers(), self) == 0) continue;
    try {
      if (fs::exists(path_of(order.state.id())) && !lacks_own_copy(order)) kept.push_back(order.state.id());
    } catch (const std::exception& error) {
      spdlog::debug("Series {} cannot be checked now: {}", series_id_text(order.state.id()), error.what());
    }
  }
  orders_.note_kept_rows(std::move(kept));
}

// A series that has once been whole is short of copies until each of its keepers says that it has all rows.
void SeriesKeeper::count_copies(const PoolView& view) {
  if (view.leader != view.self || !pool_.commands.is_following(view)) {
    counted_among_ = 0;
    return silent_since_.clear();
  }
  if (pool_.watch.now() < count_at_) return;
  count_at_ = pool_.watch.now() + kTidyEvery;
  const uint64_t roll = roll_of_servers(view);
  if (counted_among_ != roll) orders_.catch_up();
  const std::vector<SeriesOrder> orders = orders_.undeleted();
  std::set<ServerId> keepers;
  for (const SeriesOrder& order : orders) keepers.insert(order.state.keepers().begin(), order.state.keepers().end());
  const std::map<ServerId, std::set<SeriesId>> kept = orders_.ask_for_kept_rows(keepers);
  std::erase_if(silent_since_,
                [&](const auto& entry) { return !keepers.contains(entry.first) || kept.contains(entry.first); });
  for (const ServerId server : keepers) {
    if (!kept.contains(server)) silent_since_.try_emplace(server, pool_.watch.now());
  }

  SeriesCount count{.servers = orders.empty() ? 0 : roll};
  std::map<std::pair<SeriesId, uint64_t>, Instant> listed_by;
  for (const SeriesOrder& order : orders) {
    if (order.state.stage() == State::WHOLE) {
      // Among the same servers, one that has just become whole has its copies, although their lists are older.
      const std::pair state(order.state.id(), order.state.serial());
      const Instant new_one = pool_.watch.now() + 3 * kTidyEvery;
      listed_by[state] = counted_among_ != roll ? Instant() : listed_by_.try_emplace(state, new_one).first->second;
      if (pool_.watch.now() < listed_by[state]) continue;
    }
    const auto has_it = [&](ServerId keeper) {
      return kept.contains(keeper) && kept.at(keeper).contains(order.state.id());
    };
    if (order.state.stage() == State::FAILED || std::ranges::all_of(order.state.keepers(), has_it)) continue;
    ++count.short_of_copies;
    count.bytes_to_copy += order.state.bytes();
  }
  count.commit(pool_);
  counted_among_ = roll;
  listed_by_ = std::move(listed_by);
}

// Reads the next few files of the whole series that this server keeps. One that lacks rows stays in memory, which is
// how `has_lost_a_copy` learns of it. A spare copy in memory is read too, since it may stand in for a keeper that
// leaves. `orders` rise by their IDs.
void SeriesKeeper::scrub(const std::vector<SeriesOrder>& orders, ServerId self) {
  const uint64_t most = std::max<uint64_t>(kLeastScrubbedAtOnce, stored_bytes_ / (kScrubRound / kTidyEvery));
  uint64_t bytes = 0;
  for (const SeriesOrder& order : orders) {
    const SeriesId id = order.state.id();
    if (id <= scrubbed_ || order.state.stage() != State::WHOLE) continue;
    const bool keeps = std::ranges::count(order.state.keepers(), self) > 0;
    std::unique_lock lock(mutex_);
    const bool was_known = copies_.contains(id);
    lock.unlock();
    if (!keeps && !was_known) continue;
    if (bytes >= most) return;
    bytes += std::max(order.state.bytes(), kBytesToOpenAFile);
    scrubbed_ = id;
    try {
      if (!keeps) {
        reload_spare_copy(id);
        continue;
      }
      std::shared_ptr<RowFile> rows = rows_of(order);
      if (was_known) rows->reload();
      if (!rows->is_whole()) spdlog::warn("{} is damaged, so its rows are fetched again", path_of(id).string());
      if (was_known || !rows->is_whole()) continue;
      lock.lock();
      if (copies_[id].rows.use_count() == 2) copies_.erase(id);
    } catch (const DiskError& error) {
      spdlog::warn("{} cannot be read: {}", path_of(id).string(), error.what());
      reopen(order.state);
    }
  }
  scrubbed_ = 0;
}

// Unlike `rows_of`, this is no use of the copy that would make it last longer.
void SeriesKeeper::reload_spare_copy(SeriesId id) {
  std::unique_lock opening(opening_);
  std::unique_lock lock(mutex_);
  const std::shared_ptr<RowFile> rows = copies_.contains(id) ? copies_[id].rows : nullptr;
  lock.unlock();
  const std::shared_ptr<RowFile> handle = rows ? RowFile::open(rows) : nullptr;
  opening.unlock();
  if (handle) handle->reload();
}

uint64_t SeriesKeeper::count_missing_rows(const SeriesOrder& order, std::vector<ServerId> servers, size_t copies) {
  std::stable_partition(servers.begin(), servers.end(),
                        [&](ServerId server) { return std::ranges::count(order.state.keepers(), server) > 0; });
  const uint32_t rows = order.definition->rows();
  std::vector<uint64_t> missing(copies, rows);
  size_t answers = 0;
  for (const ServerId server : servers) {
    if (answers > kKeepers || missing.back() == 0) break;
    const std::optional<pb::SeriesRows> found = call(server, order.state.id());
    if (!found) continue;
    answers += found->is_unfit() ? 0 : 1;
    missing.back() = std::min<uint64_t>(missing.back(), rows - std::min(rows, count_rows(found->held())));
    std::ranges::sort(missing);
  }
  return std::accumulate(missing.begin(), missing.end(), uint64_t{0});
}

std::optional<uint32_t> SeriesKeeper::count_rows_on(const SeriesOrder& order, ServerId server) {
  const std::optional<pb::SeriesRows> found = call(server, order.state.id());
  return found ? std::optional(count_rows(found->held())) : std::nullopt;
}

bool SeriesKeeper::has_been_copied(const SeriesOrder& order) {
  if (static_cast<size_t>(order.state.keepers_size()) >= kKeepers) return true;
  const ViewPtr view = pool_.watch.trusted_view();
  std::vector<ServerId> servers = ranking(*view->config, order.state);
  std::stable_partition(servers.begin(), servers.end(), [&](ServerId server) { return server == view->self; });
  return servers.empty() || count_missing_rows(order, servers, std::min(kKeepers, servers.size())) == 0;
}

void SeriesKeeper::reopen(State state) {
  state.set_serial(state.serial() + 1);  // No more than that, so that a deletion wins.
  state.set_stage(State::OPEN);
  orders_.publish(state);
}

void SeriesKeeper::fail(State state, const HttpError& why) {
  state.set_stage(State::FAILED);
  state.set_status(why.status);
  state.set_failure(why.what());
  orders_.publish(state);
}

void SeriesKeeper::review(const PoolView& view, const SeriesOrder& order) {
  const SeriesId id = order.state.id();
  const bool is_new = !reviews_.contains(id);
  Review& next = reviews_[id];
  const Demand demand{count_committed_rows(view, *order.definition), order.state.serial(),
                      distrust_checksum(*view.config)};
  if (!is_new && pool_.watch.now() < next.due + (next.met == demand ? kIdleReviewEvery : Duration{})) return;
  next.met.reset();
  const std::vector<ServerId> servers = ranking(*view.config, order.state);
  const ptrdiff_t rank = std::ranges::find(servers, view.self) - servers.begin();
  next.due = pool_.watch.now() + std::max<ptrdiff_t>(rank * rank, 1) * kReviewEvery;
  if (is_new && rank > 0) return;  // The order may not have reached the others yet.

  std::vector<std::pair<ServerId, uint32_t>> before;  // Each with the number of its rows.
  for (const ServerId server : std::span(servers).first(rank)) {
    const auto found = before.size() < kKeepers ? call(server, id) : std::nullopt;
    if (found && !found->is_unfit()) before.emplace_back(server, count_rows(found->held()));
  }
  const auto own = before.size() < kKeepers && rank < std::ssize(servers) ? call(view.self, id) : std::nullopt;
  const bool is_keeper = own && !own->is_unfit();
  if (computations_.contains(id) && !(is_keeper && before.empty())) computations_[id].asker.cancellation->cancel();
  const auto has_all_so_far = [&](uint32_t held) {
    return held >= demand.committed_rows && demand.committed_rows < order.definition->rows() &&
           order.state.release() == number_of_this_release();
  };
  if (std::ranges::all_of(before, has_all_so_far, &std::pair<ServerId, uint32_t>::second) &&
      (!is_keeper || has_all_so_far(count_rows(own->held()))))
    next.met = demand;
  if (!is_keeper || !before.empty()) std::erase(waiting_walks_, id);
  if (!is_keeper) return;
  next.due = pool_.watch.now() + kReviewEvery;

  const std::shared_ptr<RowFile> rows = rows_of(order);
  if (before.empty()) {
    if (computations_.contains(id) || (rows->is_whole() && !order.state.is_superseded())) return;
    // The rows of a replaced run can only be copied.
    if (is_dormant(*view.config, *order.definition)) {
      if (!order.state.keepers().empty()) gather(order, {});
      return;
    }
    const bool would_only_wait = next.met && are_walks_waiting_;
    if (!would_only_wait && std::ranges::count(waiting_walks_, id) == 0) waiting_walks_.push_back(id);
    return start_waiting_walks();
  }
  const auto [computer, its_rows] = before.front();
  if (its_rows != count_rows(own->held())) copy_from(computer, id, *rows, kReviewEvery);
  if (its_rows < order.definition->rows() || !rows->is_whole() || order.state.is_superseded()) return;
  State whole = order.state;
  whole.set_stage(State::WHOLE);
  whole.set_bytes(rows->bytes());
  whole.clear_keepers();
  whole.add_keepers(computer);
  whole.add_keepers(view.self);
  orders_.publish(whole);
}

void SeriesKeeper::start_waiting_walks() {
  for (; !waiting_walks_.empty() && computations_.size() < kMaxWalks; waiting_walks_.pop_front()) {
    const SeriesOrder order = orders_.find(waiting_walks_.front());
    if (!order.definition || order.state.stage() != State::OPEN) continue;
    DW_CHECK(!computations_.contains(order.state.id()));
    Computation& computation = computations_[order.state.id()];
    computation.asker.user = order.definition->owner();
    computation.asker.is_series = true;
    computation.revocations = distrust_checksum(*pool_.watch.view()->config);
    computation.generation = generation_of(order.state);
    computation.thread = pool_.watch.threads().start([this, order, &computation] {
      try {
        compute(order, computation.asker);
      } catch (const std::exception& error) {
        note_waiting(order.state.id(), error.what());
      }
      computation.is_over = true;
    });
  }
  are_walks_waiting_ = !waiting_walks_.empty();
}

void SeriesKeeper::compute(const SeriesOrder& order, const Asker& asker) {
  const std::shared_ptr<RowFile> rows = gather(order, {.even_if_partial = true}).rows;
  if (rows->is_whole() && !order.state.is_superseded()) return;
  if (order.state.release() > number_of_this_release()) throw Error("its server has yet to be upgraded");
  if (order.state.release() < number_of_this_release()) return replace_rows(order, asker);
  walk(order, order.definition->rows(), *rows, asker);
}

// Rows of an earlier release cannot be continued. They stay until this release has a row for each step that they can
// be about, so a series that cannot be computed again loses nothing.
void SeriesKeeper::replace_rows(SeriesOrder order, const Asker& asker) {
  const SeriesId id = order.state.id();
  const pb::SeriesDefinition& series = *order.definition;
  const PoolView view = pool_.for_run(series.run()).view();
  if (view.run().id() == 0) return;
  if (series.first_step() < lineage_of(*view.config, view.run()).front()->first_step()) {
    const HttpError obstacle(
        409, "an earlier release began it, and step {} has been deleted since; partial=true gives its rows",
        series.first_step());
    if (!order.state.keepers().empty())
      throw Error("{}", obstacle.what());  // One of those may come back with all rows.
    return fail(order.state, obstacle);
  }
  if (!order.state.is_superseded()) {
    order.state.set_is_superseded(true);
    return reopen(order.state);
  }
  const uint32_t count = count_committed_rows(view, series);

  State next = order.state;
  next.set_release(number_of_this_release());
  next.set_is_superseded(false);
  next.clear_keepers();
  next.clear_bytes();
  RowFile draft(path_of_draft(id), series.rows(), distrust_checksum(*view.config),
                {.series = id + generation_of(next)});
  if (!walk(order, count, draft, asker)) return;
  reopen(next);
  const std::shared_ptr<RowFile> rows = rows_of(order);
  if (rows->series() != draft.series() || rows->salt() != draft.salt()) return;
  for (uint32_t row = 0; row < count; ++row) store(id, *rows, row, draft.read(row));
  fs::remove(path_of_draft(id));
}

// Computes what `rows` lack of the first `count`, and returns whether they have those now.
bool SeriesKeeper::walk(const SeriesOrder& order, uint32_t count, RowFile& rows, const Asker& asker) {
  const SeriesId id = order.state.id();
  // A later generation may have begun while this server gathered the rows.
  if (!order.state.is_superseded() && rows.series() != id + generation_of(order.state)) return false;
  const auto store_row = [&](uint32_t row, const Bytes& contents) {
    if (rows.bytes() + contents.size() > 2 * kMaxBytes || contents.size() > 2 * kMaxRowBytes) {
      throw HttpError(413, "its rows take more than {} MiB; raise every", kMaxBytes >> 20);
    }
    store(id, rows, row, contents);
  };
  pb::SeriesDefinition part = *order.definition;
  part.set_rows(count);
  FrameWalk frames(pool_, room_, part, rows, asker,
                   {store_row, std::bind_front(&SeriesKeeper::note_waiting, this, id),
                    [this] { return are_walks_waiting_.load(); }});
  bool is_done = false;
  try {
    is_done = frames.run();
  } catch (const HttpError& error) {
    pool_.watch.throw_if_stopped();
    fail(order.state, error);
  }
  // The server that takes over an open series needs the same replay.
  if (orders_.find(id).state.stage() != State::OPEN) frames.call_off_replay();
  return is_done;
}

SeriesKeeper::Progress SeriesKeeper::gather(const SeriesOrder& order, const Wanted& wanted) {
  const SeriesId id = order.state.id();
  const ViewPtr view = pool_.watch.trusted_view();
  Progress progress{.rows = rows_of(order)};
  RowFile& rows = *progress.rows;
  // One more than the keepers is asked, since one of those may have just come back with nothing.
  size_t answers = 0;
  for (const ServerId server : sources_of(*view->config, order.state)) {
    if (answers > kKeepers || (wanted.only_row ? rows.has(*wanted.only_row) : rows.is_whole())) break;
    const std::optional<pb::SeriesRows> found = call(server, id);
    if (!found) continue;
    answers += found->is_unfit() ? 0 : 1;
    const uint32_t count = count_rows(found->held());
    progress.done = std::max(progress.done, count);
    if (progress.waiting.empty()) progress.waiting = found->waiting();
    const bool is_of_use = wanted.only_row ? has_row(found->held(), *wanted.only_row)
                                           : count == order.definition->rows() || (wanted.even_if_partial && count > 0);
    if (is_of_use && server != view->self) copy_from(server, id, rows, kLongestCopying, wanted.only_row);
  }
  progress.done = std::max(progress.done, count_rows(rows.held()));
  const bool has_its_row = wanted.only_row && rows.has(*wanted.only_row);
  if (order.state.stage() == State::WHOLE && progress.done < order.definition->rows() && !has_its_row) {
    reopen(order.state);
    progress.waiting = "its rows cannot be had, so they are computed again";
  }
  return progress;
}

// Returns nothing if the server is silent, out of touch, or does not have this order of the series.
std::optional<pb::SeriesRows> SeriesKeeper::call(ServerId server, SeriesId id, const Bytes& held) try {
  const ViewPtr view = pool_.watch.view();
  pb::SeriesRows request;
  request.set_id(id);
  request.set_held(held);
  if (server == view->self) return answer(request);
  Cancellation never;
  const SharedBytes response =
      pool_.engine.call(server, pb::METHOD_SERIES_ROWS, share(request.SerializeAsString()), kCallTimeout, never);
  if (!response) return std::nullopt;
  auto rows = parse<pb::SeriesRows>(*response);
  if (rows.order() != generation_of(orders_.find(id).state)) return std::nullopt;
  return rows;
} catch (const Error&) {
  return std::nullopt;
}

void SeriesKeeper::copy_from(ServerId server, SeriesId id, RowFile& rows, Duration longest,
                             std::optional<uint32_t> only_row) {
  for (const Instant deadline = pool_.watch.now() + longest; pool_.watch.now() < deadline;) {
    Bytes held = rows.held();
    if (only_row) {
      std::ranges::fill(held, '\xff');
      held[*only_row / 8] = static_cast<char>(~(1 << *only_row % 8));
    }
    const std::optional<pb::SeriesRows> found = call(server, id, held);
    if (!found || found->revocations() != rows.salt() || id + found->order() != rows.series()) return;
    uint64_t bytes = 0;
    for (const auto& [row, contents] : found->rows()) {
      store(id, rows, row, contents);
      bytes += contents.size();
    }
    if (only_row || bytes < kBytesInACall) return;
  }
}

pb::SeriesRows SeriesKeeper::answer(const pb::SeriesRows& request) {
  pool_.watch.trusted_view();
  const SeriesOrder order = orders_.find(request.id());
  if (!order.definition) throw DataError("it does not know the series");
  const std::shared_ptr<RowFile> rows = rows_of(order);
  pb::SeriesRows response;
  response.set_revocations(rows->salt());
  response.set_order(rows->series() - request.id());
  response.set_held(rows->held());
  uint64_t bytes = 0;
  for (uint32_t row = 0; !request.held().empty() && row < order.definition->rows() && bytes < kBytesInACall; ++row) {
    if (has_row(request.held(), row) || !has_row(response.held(), row)) continue;
    bytes += ((*response.mutable_rows())[row] = rows->read(row)).size();
  }
  pool_.engine.charge(WorkClass::bulk, {}, bytes);
  const std::lock_guard lock(mutex_);
  response.set_is_unfit(pool_.watch.now() < copies_[request.id()].unfit_until);
  response.set_waiting(copies_[request.id()].waiting);
  return response;
}

fs::path SeriesKeeper::path_of(SeriesId id) const { return folder_ / (series_id_text(id) + ".rows"); }

fs::path SeriesKeeper::path_of_draft(SeriesId id) const { return folder_ / (series_id_text(id) + ".draft"); }

// Nothing checks another server's part in a row, so no row outlasts a revocation or a failed audit.
// Nor does it outlast its order, since a series is deleted and ordered again to have it computed anew.
std::shared_ptr<RowFile> SeriesKeeper::rows_of(const SeriesOrder& asked) {
  const SeriesId id = asked.state.id();
  const std::lock_guard opening(opening_);
  const SeriesOrder newest = orders_.find(id);
  const SeriesOrder& order = newest.definition ? newest : asked;
  const uint64_t series = id + generation_of(order.state);
  const uint64_t revocations = distrust_checksum(*pool_.watch.trusted_view()->config);
  std::unique_lock lock(mutex_);
  copies_[id].used = pool_.watch.now();
  std::shared_ptr<RowFile> rows = copies_[id].rows;
  lock.unlock();
  if (rows && rows->salt() == revocations && rows->series() == series) return RowFile::open(rows);
  std::error_code ignored;
  if (rows) {
    rows->give_up_path();
    fs::remove(path_of(id), ignored);
    const std::lock_guard forgetting(mutex_);
    copies_[id].rows = nullptr;
  }
  rows = std::make_shared<RowFile>(
      path_of(id), order.definition->rows(), revocations,
      RowFile::Subject{
          .series = series,
          .may_be_unnamed = order.state.release() == 0 && (order.state.order() == 0 || !order.has_named_rows)});
  lock.lock();
  copies_[id].rows = rows;
  lock.unlock();
  return RowFile::open(rows);
}

void SeriesKeeper::store(SeriesId id, RowFile& rows, uint32_t row, ByteView contents) try {
  // The rows leave at least as much of the file system free as they take.
  const auto has_room = [&] {
    std::error_code unknown;
    return stored_bytes_ + contents.size() <=
           std::min<uint64_t>(room_for_rows(room_, folder_), fs::space(folder_, unknown).available);
  };
  if (!has_room()) tidy(pool_.watch.view()->self, Duration::zero());
  if (!has_room()) {
    throw DiskFullError("a server has no room for more rows; delete a series");
  }
  if (room_.disk_quota()) room_.disk_quota()->reserve(DiskQuota::Use::scratch, contents.size());
  rows.add(row, contents);
  stored_bytes_ += contents.size();
} catch (const DiskError& error) {
  note_waiting(id, error.what());
  const std::lock_guard lock(mutex_);
  copies_[id].unfit_until = pool_.watch.now() + kUnfitFor;
  throw;
}

void SeriesKeeper::note_waiting(SeriesId id, std::string why) {
  const std::lock_guard lock(mutex_);
  copies_[id].waiting = std::move(why);
}

// Removes the rows of deleted series and the spare copies of whole ones, and forgets those that nobody uses.
void SeriesKeeper::tidy(ServerId self, Duration spare_copy_lasts) {
  const Instant now = pool_.watch.now();
  const std::lock_guard opening(opening_);
  std::set<SeriesId> in_use;
  {
    const std::lock_guard lock(mutex_);
    std::erase_if(copies_, [&](const auto& entry) {
      const bool is_unused = now - entry.second.used >= spare_copy_lasts && entry.second.rows.use_count() <= 1 &&
                             now >= entry.second.unfit_until;
      const bool goes = is_unused || !orders_.find(entry.first).definition;
      if (goes && entry.second.rows) entry.second.rows->give_up_path();
      return goes;
    });
    for (const auto& [id, copy] : copies_) in_use.insert(id);
  }
  uint64_t bytes = 0;
  for (const fs::path& path : entries_named(folder_, R"([0-9a-f]{16}\.rows)")) {
    const SeriesId id = std::stoull(path.stem(), nullptr, 16);
    const SeriesOrder order = orders_.find(id);
    const bool is_spare = order.state.stage() == State::WHOLE && std::ranges::count(order.state.keepers(), self) == 0;
    std::error_code error;
    if (!in_use.contains(id) && (!order.definition || is_spare)) fs::remove(path, error);
    if (const uint64_t size = fs::file_size(path, error); !error) bytes += size;
  }
  for (const fs::path& path : entries_named(folder_, R"([0-9a-f]{16}\.draft)")) {
    const SeriesOrder order = orders_.find(std::stoull(path.stem(), nullptr, 16));
    std::error_code error;
    // Whoever still has it open can read on.
    if (!order.state.is_superseded() || order.state.stage() != State::OPEN) fs::remove(path, error);
    if (const uint64_t size = fs::file_size(path, error); !error) bytes += size;
  }
  stored_bytes_ = bytes;
}

}  // namespace driftwell
