#include "cluster/repair/slice_copies.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/catalog/holds.h"
#include "cluster/retention/storage_params.h"
#include "store/base_record.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

// While one slice is on its way, the next is being packed and the last is being written.
constexpr size_t kFetchesAtOnce = 3;
// How much longer than on an idle link a piece may take. It is far below the time after which a peer is suspected.
constexpr Duration kMaxQueueingDelay = 80ms;
// A round trip that is longer than this is put down to queues, and not to distance.
constexpr Duration kLongestIdleRoundTrip = 150ms;
constexpr double kMinPieceBytes = 8 << 10;
constexpr double kMaxPieceBytes = 1 << 20;
// A source may have many receivers to serve first.
constexpr Duration kLongestWaitForAPiece = 60s;
// A source packs no more slices while it keeps this much, and lets go of a slice that nobody has asked for so long.
constexpr size_t kMaxPackedSliceBytes = 128 << 20;
constexpr Duration kPackedSliceStays = 10s;

// Visitors keep dozens of steps alive, and copying them all at full speed after each fault would slow the run.
constexpr double kPartOfRateForServedSteps = 0.25;

bool is_only_served(const pb::ClusterConfig& config, RunId run, Step step) {
  const auto outranks_visits = [&](const pb::Hold& hold) { return !is_brief(hold) && range_of(hold).contains(step); };
  return std::ranges::none_of(wanted(config, run), outranks_visits);
}

// No honest base of so many particles is larger.
uint64_t max_base_bytes(uint64_t count) { return Disk::kBlockBytes + 4 * kPackedBytesPerParticle * count; }

}  // namespace

// ---- The source ----

void CopySource::serve(const pb::ClusterConfig& config, const net::Request& request, const net::Responder& responder) {
  const auto wanted = parse<pb::CopyRequest>(*request.body);
  const pb::Run* run = find_run(config, wanted.version().run());
  if (!run) throw DataError("it does not know that run");
  Call call{.key = {request.from, {from_wire(wanted.version()), wanted.slice()}},
            .request = wanted,
            .physics = from_wire(run->physics()),
            .is_urgent = !is_only_served(config, run->id(), {wanted.version().step()}),
            .arrived = context_.now(),
            .responder = responder,
            .cancellation = request.cancellation};
  if (packed_.contains(call.key)) return respond(call);
  const auto place = call.is_urgent ? std::ranges::find(waiting_, false, &Call::is_urgent) : waiting_.end();
  waiting_.insert(place, std::move(call));
  pack_next();
}

void CopySource::tick() {
  std::erase_if(packed_, [&](const auto& entry) { return context_.now() - entry.second.used > kPackedSliceStays; });
  std::erase_if(waiting_, [](const Call& call) { return call.cancellation->cancelled(); });
  pack_next();
}

void CopySource::pack_next() {
  if (waiting_.empty() || is_packing_ || context_.now() < next_packing_) return;
  size_t kept_bytes = 0;
  for (const auto& entry : packed_) kept_bytes += entry.second.payload.size();
  if (kept_bytes >= kMaxPackedSliceBytes) return;

  const Call call = std::move(waiting_.front());
  waiting_.pop_front();
  const auto packed = std::make_shared<Packed>();
  const auto job = [&store = context_.store, packed, name = call.key.second, physics = call.physics] {
    const SliceState slice = store.load(physics, name.second, name.first);
    *packed = {slice.info, base_payload(slice)};
  };
  is_packing_ = true;
  context_.attempt(Queue::background, job, [this, call, packed](const std::exception_ptr& failure) {
    is_packing_ = false;
    if (failure) {
      call.responder.refuse("it cannot read that slice");
      if (is_error<DiskError>(failure)) disk_failed_(failure);
      return pack_next();
    }
    // The rest keeps repair to a small share of the CPU. Small slices go back to back, and do not each wait for a tick.
    const double full_rate =
        std::min(kRepairBytesPerSecond * std::max(context_.options.self.threads(), 1U), kMaxRepairBytesPerSecond);
    const double rate = call.is_urgent ? full_rate : kPartOfRateForServedSteps * full_rate;
    const std::chrono::duration<double> rest(static_cast<double>(packed->payload.size()) / rate);
    next_packing_ = std::max(next_packing_, context_.now() - context_.options.timing.tick) +
                    std::chrono::duration_cast<Duration>(rest);
    packed_.insert_or_assign(call.key, std::move(*packed));
    respond(call);
    pack_next();
  });
}

void CopySource::respond(const Call& call) {
  Packed& packed = packed_.at(call.key);
  packed.used = context_.now();
  const size_t offset = std::min<uint64_t>(call.request.offset(), packed.payload.size());
  pb::CopyPiece piece;
  *piece.mutable_info() = to_wire(packed.info);
  piece.set_total_size(packed.payload.size());
  piece.set_bytes(packed.payload.substr(offset, std::min(call.request.size(), static_cast<uint64_t>(kMaxPieceBytes))));
  piece.set_waited_us((context_.now() - call.arrived).count());
  call.responder.respond(share(piece.SerializeAsString()));
  if (offset + piece.bytes().size() < packed.payload.size()) return;
  context_.event("old step copied");
  packed_.erase(call.key);
}

// ---- The receiver ----

void CopyFetcher::take_orders(Epoch epoch, std::deque<pb::RepairOrders::Order> orders) {
  epoch_ = epoch;
  orders_ = std::move(orders);
  begin_fetches();
}

void CopyFetcher::begin_fetches() {
  for (; !orders_.empty() && fetches_.size() < kFetchesAtOnce; orders_.pop_front()) {
    const pb::RepairOrders::Order& order = orders_.front();
    const SliceName name{from_wire(order.version()), order.slice()};
    // An inventory orders again every copy that was not on the disk when it was taken.
    if (fetches_.contains(name) || context_.store.holds(name.second, name.first)) continue;
    if (order.fetch().sources().empty()) continue;
    fetches_[name] = {.order = order.fetch(), .epoch = epoch_};
    ask(name);
  }
  if (fetches_.empty()) paths_.clear();  // The links may be slower by the next repair.
}

CopyFetcher::Path& CopyFetcher::path_from(ServerId source) {
  return paths_.try_emplace(source, Path{kMinPieceBytes, kLongestIdleRoundTrip}).first->second;
}

// A piece that came quickly lets the next grow, and one that had to queue makes it shrink.
void CopyFetcher::adjust(Path& path, size_t bytes, Duration round_trip) {
  path.quickest_round_trip = std::min(path.quickest_round_trip, round_trip);
  const double fitting_bytes =
      static_cast<double>(bytes) * seconds(path.quickest_round_trip + kMaxQueueingDelay) / seconds(round_trip);
  if (round_trip > path.quickest_round_trip + kMaxQueueingDelay) {
    path.piece_bytes = std::min(path.piece_bytes, std::max(fitting_bytes, path.piece_bytes / 2));
  } else {
    path.piece_bytes = std::clamp(fitting_bytes, path.piece_bytes, 2 * path.piece_bytes);
  }
  path.piece_bytes = std::clamp(path.piece_bytes, kMinPieceBytes, kMaxPieceBytes);
}

void CopyFetcher::ask(const SliceName& name) {
  Fetch& fetch = fetches_.at(name);
  const ServerId source = fetch.order.sources(fetch.source);
  pb::CopyRequest request;
  *request.mutable_version() = to_wire(name.first);
  request.set_slice(name.second);
  request.set_offset(fetch.payload.size());
  request.set_size(static_cast<uint64_t>(path_from(source).piece_bytes));
  const net::CallOptions options{
      .lane = Lane::background, .timeout = kLongestWaitForAPiece, .max_silence = 2 * context_.suspicion_timeout};
  fetch.call = context_.net.rpc.call(source, pb::METHOD_COPY, share(request.SerializeAsString()), options,
                                     [this, name, asked = context_.now()](const net::CallResult& result) {
                                       try {
                                         take_piece(name, result, asked);
                                       } catch (const DataError& error) {
                                         try_next_source(name, error.what());
                                       }
                                     });
}

// Throws DataError if this source will not do.
void CopyFetcher::take_piece(const SliceName& name, const net::CallResult& result, Instant asked) {
  if (result.status != net::CallResult::Status::ok) throw DataError("{}", result.error);
  Fetch& fetch = fetches_.at(name);
  const auto piece = parse<pb::CopyPiece>(*result.body);
  SliceInfo info = from_wire(piece.info());
  const Tally ordered = from_wire(fetch.order.tally());
  if (SliceName{info.version, info.slice} != name || info.tally.count != ordered.count ||
      info.tally.state != ordered.state) {
    throw DataError("it sent another slice than was ordered");
  }
  if (piece.bytes().empty() || piece.total_size() > max_base_bytes(ordered.count)) {
    throw DataError("it sent a piece of a senseless size");
  }

  const auto elapsed_us = static_cast<uint64_t>((context_.now() - asked).count());
  const Duration round_trip(1 + elapsed_us - std::min(piece.waited_us(), elapsed_us));
  adjust(path_from(fetch.order.sources(fetch.source)), piece.bytes().size(), round_trip);
  fetch.payload += piece.bytes();
  if (fetch.payload.size() < piece.total_size()) return ask(name);

  info.copied_in = fetch.epoch;
  keep_({.info = info, .payload = share(std::exchange(fetch.payload, {})), .from_peer = true},
        [this, name](const std::exception_ptr& failure) {
          if (!is_error<DataError>(failure)) return end(name);
          context_.event("false copy refused");
          try_next_source(name, "its particles do not fit the digest");
        });
}

// If no source is left, the next inventory orders the copy again.
void CopyFetcher::try_next_source(const SliceName& name, const std::string& why) {
  Fetch& fetch = fetches_.at(name);
  spdlog::debug("Server {:x} did not give slice {} of step {}: {}", fetch.order.sources(fetch.source), name.second,
                name.first.step.value, why);
  fetch.payload.clear();
  ++fetch.source < fetch.order.sources_size() ? ask(name) : end(name);
}

void CopyFetcher::end(const SliceName& name) {
  fetches_.erase(name);
  begin_fetches();
}

}  // namespace driftwell
