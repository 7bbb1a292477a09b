#include "platform/network/striper.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <list>
#include <random>

namespace driftwell {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRoundTrip = 30ms;
constexpr size_t kSegmentBytes = 1448;

// A connection whose window doubles in each round trip.
struct Wire final : Carrier {
  bool writable() const override { return is_writable; }
  size_t write(Frame frame) override {
    for (const FramePart& part : frame) unsent += part.bytes;
    total += size_of(frame);
    return size_of(frame);
  }
  uint64_t written() const override { return total; }
  TcpDelivery measure() const override {
    return {acknowledged, kRoundTrip, kRoundTrip, {}, retransmissions, kSegmentBytes, window, SIZE_MAX, 230ms};
  }

  // Returns what arrives.
  Bytes pass_round_trip() {
    if (is_stalled) return {};
    const Bytes sent = unsent.substr(0, window * kSegmentBytes);
    unsent.erase(0, sent.size());
    acknowledged += sent.size();
    window = sent.size() > window * kSegmentBytes / 2 ? 2 * window : stripes::kFirstWindowSegments;
    return sent;
  }

  EnvelopeReader reader{.is_stripe = true};
  Bytes unsent;
  uint64_t total = 0;
  uint64_t acknowledged = 0;
  uint32_t retransmissions = 0;
  size_t window = stripes::kFirstWindowSegments;
  bool is_writable = true;
  bool is_stalled = false;
  bool swallows = false;
};

class StriperTest : public testing::Test {
 protected:
  StriperTest() { link_.reader.is_stripe = false; }

  void open_stripes(size_t count) {
    if (!std::exchange(is_numbering_, true)) {
      link_.write(report_frame({}));
      striper_.begin_numbering();
      while (!gatherer_.last_report()) arrive(link_);
    }
    for (; count > 0; --count) striper_.add(stripes_.emplace_back(), now_);
  }

  void push(Lane lane, size_t size) {
    Bytes body(size, 0);
    for (size_t i = 0; i < size; i += 97) body[i] = static_cast<char>(random_());
    const Packet packet{std::to_string(random_()), share(std::move(body))};
    awaited_[static_cast<size_t>(lane)].push_back(packet);
    ASSERT_TRUE(outbox_.push(lane, packet, now_));
  }

  void arrive(Wire& wire) {
    const Bytes bytes = wire.pass_round_trip();
    for (ByteView rest = bytes; !rest.empty() && !wire.swallows;) {
      const ByteView part = rest.substr(0, 1 + (random_() % (1U << 16) >> random_() % 16));
      rest.remove_prefix(part.size());
      gatherer_.feed(wire.reader, part, [&](Lane lane, const Packet& packet) {
        std::deque<Packet>& awaited = awaited_[static_cast<size_t>(lane)];
        ASSERT_FALSE(awaited.empty());
        ASSERT_TRUE(packet.head == awaited.front().head && *packet.body == *awaited.front().body);
        awaited.pop_front();
      });
    }
  }

  void pass_round_trip() {
    striper_.send({}, outbox_, SIZE_MAX, now_);
    now_ += kRoundTrip;
    for (Wire& stripe : stripes_) arrive(stripe);
    arrive(link_);
    striper_.look(now_);
  }

  bool has_all_come() const { return std::ranges::all_of(awaited_, &std::deque<Packet>::empty); }

  int round_trips_until_all_has_come() {
    int rounds = 0;
    for (; !has_all_come() && rounds < 1000; ++rounds) pass_round_trip();
    return rounds;
  }

  // Lets the send window grow, and then pauses as between two steps.
  void warm_up() {
    push(Lane::store, 4 << 20);
    round_trips_until_all_has_come();
    striper_.take_receipt(gatherer_.receipt());
    for (int round = 0; round < 50; ++round) pass_round_trip();
  }

  void close(std::list<Wire>::iterator stripe) {
    striper_.remove(*stripe, now_);
    stripes_.erase(stripe);
  }

  std::mt19937 random_{1};
  Instant now_ = 1h;
  Wire link_;
  std::list<Wire> stripes_;
  bool is_numbering_ = false;
  Outbox outbox_;
  StripeWindow shared_;
  Striper striper_{link_, shared_};
  Gatherer gatherer_;
  std::array<std::deque<Packet>, kLanes> awaited_;
};

TEST_F(StriperTest, ABurstAfterAPauseTakesTwoRoundTripsInPlaceOfFive) {
  warm_up();
  push(Lane::step, 400'000);
  EXPECT_EQ(round_trips_until_all_has_come(), 5);
  open_stripes(16);
  warm_up();
  push(Lane::step, 400'000);
  EXPECT_EQ(round_trips_until_all_has_come(), 2);
}

TEST_F(StriperTest, ProbesAndSmallQueriesDoNotWaitBehindARecord) {
  open_stripes(4);
  warm_up();
  push(Lane::store, 8 << 20);
  pass_round_trip();
  push(Lane::control, 100);
  push(Lane::query, 5000);
  striper_.send({}, outbox_, SIZE_MAX, now_);
  arrive(link_);
  EXPECT_TRUE(awaited_[static_cast<size_t>(Lane::control)].empty());
  EXPECT_TRUE(awaited_[static_cast<size_t>(Lane::query)].empty());
}

TEST_F(StriperTest, ThePiecesOfAStalledConnectionGoAnotherWay) {
  open_stripes(8);
  for (Wire* stalled : {&stripes_.front(), &link_}) {
    warm_up();
    stalled->is_stalled = true;
    push(Lane::step, 100'000);
    EXPECT_LE(round_trips_until_all_has_come(), 4);
    stalled->is_stalled = false;
  }
}

// The peer can have those pieces by another way, if they were sent twice.
TEST_F(StriperTest, AStalledStripeWhosePiecesAreConfirmedHoldsNothingUp) {
  open_stripes(2);
  push(Lane::step, 27'000);
  striper_.send({}, outbox_, SIZE_MAX, now_);
  arrive(link_);
  for (Wire& stripe : stripes_) {
    arrive(stripe);
    stripe.acknowledged = 0;
    stripe.is_stalled = true;
  }
  ASSERT_TRUE(has_all_come());
  striper_.take_receipt(gatherer_.receipt());
  for (int round = 0; round < 10; ++round) pass_round_trip();

  push(Lane::step, 27'000);
  EXPECT_LE(round_trips_until_all_has_come(), 10);
  EXPECT_EQ(striper_.unconfirmed_since(stripes_.front()), Instant(1h)) << "so that it is given up in time";
}

TEST_F(StriperTest, AStripeThatHasLostAPacketGetsNoMorePieces) {
  open_stripes(2);
  ++stripes_.front().retransmissions;
  warm_up();
  EXPECT_TRUE(striper_.is_spared(stripes_.front()));
  EXPECT_FALSE(striper_.is_spared(stripes_.back()));
  EXPECT_LT(stripes_.front().total, 50'000U);
}

TEST_F(StriperTest, StripesKeepToTheirServersWindowAndTheLinkDoesWithoutIt) {
  open_stripes(8);
  const auto on_stripes = [&] {
    uint64_t bytes = 0;
    for (const Wire& stripe : stripes_) bytes += stripe.total;
    return bytes;
  };
  shared_.note_outstanding(stripes::kFirstSharedBytes, now_);
  push(Lane::step, 300'000);
  push(Lane::store, 300'000);
  EXPECT_LT(round_trips_until_all_has_come(), 10);
  EXPECT_EQ(on_stripes(), 0U);
  shared_.note_outstanding(-stripes::kFirstSharedBytes, now_);
  push(Lane::store, 300'000);
  round_trips_until_all_has_come();
  EXPECT_GT(on_stripes(), 300'000U);
}

TEST_F(StriperTest, KeepsOnlySoMuchForAPeerThatSendsNoReceipts) {
  open_stripes(4);
  push(Lane::store, 3 * stripes::kMaxUnconfirmedBytes);
  for (int round = 0; round < 100; ++round) pass_round_trip();
  EXPECT_GE(outbox_.waiting_bytes(), stripes::kMaxUnconfirmedBytes);
}

TEST_F(StriperTest, NothingIsLostRepeatedOrReorderedWhateverHappensToTheStripes) {
  const auto one_in = [&](unsigned times) { return random_() % times == 0; };
  push(Lane::store, 1 << 20);
  pass_round_trip();  // The numbering begins in the middle of a packet.
  for (int round = 0; round < 4000; ++round) {
    if (stripes_.size() < 6 && (round == 0 || one_in(round % 1000 < 700 ? 2 : 100))) open_stripes(1);
    if (one_in(2)) push(static_cast<Lane>(random_() % kLanes), random_() % (1U << 20) >> random_() % 20);
    link_.is_writable = !one_in(5);
    link_.is_stalled = one_in(link_.is_stalled ? 2 : 50);
    for (auto next = stripes_.begin(); next != stripes_.end();) {
      const auto stripe = next++;
      stripe->is_writable = !one_in(5);
      stripe->is_stalled ^= one_in(20);
      stripe->swallows |= one_in(100);
      stripe->retransmissions += one_in(100);
      if (one_in(30)) close(stripe);
    }
    pass_round_trip();
    if (one_in(10)) striper_.take_receipt(gatherer_.receipt());
  }
  link_.is_writable = true;
  link_.is_stalled = false;
  while (!stripes_.empty()) close(stripes_.begin());
  round_trips_until_all_has_come();
  EXPECT_TRUE(has_all_come());
  EXPECT_EQ(gatherer_.unfinished_bytes(), 0U);
}

Bytes flat(const Frame& frame) {
  Bytes bytes;
  for (const FramePart& part : frame) bytes += part.bytes;
  return bytes;
}

Frame one_piece() {
  Outbox outbox;
  outbox.push(Lane::step, {"head", share("body")}, {});
  return outbox.next_frame();
}

TEST(Gatherer, RefusesWhatNoServerSends) {
  const auto is_refused = [](const Bytes& on_link, const Bytes& on_stripe = {}) {
    Gatherer gatherer;
    EnvelopeReader link;
    EnvelopeReader stripe{.is_stripe = true};
    try {
      gatherer.feed(link, on_link, [](Lane, const Packet&) {});
      gatherer.feed(stripe, on_stripe, [](Lane, const Packet&) {});
    } catch (const DataError&) {
      return true;
    }
    return false;
  };
  const Bytes report = flat(report_frame({}));
  const Bytes piece = flat(one_piece());
  const Bytes envelope = flat(in_envelope(Lane::step, 0, one_piece()));
  EXPECT_FALSE(is_refused(piece + report + envelope, envelope));
  EXPECT_TRUE(is_refused(envelope));
  EXPECT_TRUE(is_refused(report + piece));
  EXPECT_TRUE(is_refused(report, report));
  EXPECT_TRUE(is_refused(report, flat(in_envelope(static_cast<Lane>(kLanes), 0, one_piece()))));
  EXPECT_TRUE(is_refused(report, flat(in_envelope(Lane::step, 0, {part_of(piece.substr(0, piece.size() - 1))}))));
  EXPECT_TRUE(is_refused(report, flat(in_envelope(Lane::step, 0, {part_of(Bytes(kFrameBytes + 1, 0))}))));
}

TEST(Gatherer, CountsEarlyEnvelopesAsUnfinishedEvenIfTheyAreEmpty) {
  Gatherer gatherer;
  EnvelopeReader link;
  gatherer.feed(link, flat(report_frame({})), nullptr);
  for (uint64_t number = 1; number <= 1000; ++number) {
    gatherer.feed(link, flat(in_envelope(Lane::step, number, {part_of({})})), nullptr);
  }
  EXPECT_GT(gatherer.unfinished_bytes(), 100'000U);
}

}  // namespace
}  // namespace driftwell
