#include "platform/network/frames.h"

#include <gtest/gtest.h>

#include <random>

namespace driftwell {
namespace {

using Deliveries = std::array<std::vector<Packet>, kLanes>;

Bytes noise(std::mt19937& random, size_t size) {
  Bytes bytes(size, 0);
  for (char& byte : bytes) byte = static_cast<char>(random());
  return bytes;
}

Bytes flatten(const Frame& frame) {
  Bytes bytes;
  for (const FramePart& part : frame) bytes += part.bytes;
  return bytes;
}

Inbox::Deliver collect(Deliveries& into) {
  return [&into](Lane lane, Packet packet) { into[static_cast<size_t>(lane)].push_back(std::move(packet)); };
}

TEST(Frames, PacketsOfAnySizeArriveWholeAndInOrderHoweverTheBytesAreSplit) {
  std::mt19937 random(1);
  const auto any_size = [&] { return (random() % (1U << 20)) >> (random() % 24); };
  Outbox outbox;
  Inbox inbox;
  Deliveries sent;
  Deliveries received;
  for (int round = 0; round < 400 || !outbox.empty(); ++round) {
    if (round < 400) {
      const Packet packet{noise(random, any_size()), random() % 4 ? share(noise(random, any_size())) : nullptr};
      const size_t lane = random() % kLanes;
      sent[lane].push_back(packet);
      ASSERT_TRUE(outbox.push(static_cast<Lane>(lane), packet, {}));
    }
    if (random() % 3) continue;
    const Bytes frame = flatten(outbox.next_frame());
    ASSERT_LE(frame.size(), kFrameBytes);
    for (ByteView rest = frame; !rest.empty();) {
      const ByteView part = rest.substr(0, 1 + any_size());
      inbox.feed(part, collect(received));
      rest.remove_prefix(part.size());
    }
  }
  const auto same = [](const Packet& a, const Packet& b) {
    return a.head == b.head && (a.body && b.body ? *a.body == *b.body : a.body == b.body);
  };
  for (size_t lane = 0; lane < kLanes; ++lane) {
    EXPECT_TRUE(std::equal(sent[lane].begin(), sent[lane].end(), received[lane].begin(), received[lane].end(), same));
  }
}

TEST(Frames, AnUrgentPacketPassesOneThatIsHalfSentAndThatOneCanStartAfresh) {
  Outbox outbox;
  Inbox inbox;
  Deliveries received;
  outbox.push(Lane::store, {"large", share(Bytes(3 * kFrameBytes, 'x'))}, {});
  inbox.feed(flatten(outbox.next_frame()), collect(received));
  outbox.push(Lane::control, {"urgent"}, {});
  inbox.feed(flatten(outbox.next_frame()), collect(received));
  EXPECT_EQ(received[0].size(), 1);

  outbox.rewind();
  while (!outbox.empty()) inbox.feed(flatten(outbox.next_frame()), collect(received));
  EXPECT_EQ(*received[static_cast<size_t>(Lane::store)].at(0).body, Bytes(3 * kFrameBytes, 'x'));
}

TEST(Frames, DamagedBytesGiveAnErrorAndNeverACrash) {
  std::mt19937 random(2);
  Outbox outbox;
  for (size_t lane = 0; lane < kLanes; ++lane) outbox.push(static_cast<Lane>(lane), {"head", share("body")}, {});
  const Bytes good = flatten(outbox.next_frame());
  int errors = 0;
  for (int trial = 0; trial < 5000; ++trial) {
    Bytes damaged = good;
    damaged[random() % damaged.size()] = static_cast<char>(random());
    try {
      Inbox().feed(damaged, [](Lane, const Packet&) {});
    } catch (const DataError&) {
      ++errors;
    }
  }
  EXPECT_GT(errors, 0);
}

TEST(Frames, ALaneIsBounded) {
  Outbox outbox;
  const SharedBytes body = share(Bytes(16 << 20, 'x'));
  int accepted = 0;
  while (outbox.push(Lane::store, {"", body}, Instant(accepted))) ++accepted;
  EXPECT_LT(accepted, 100);
  EXPECT_TRUE(outbox.push(Lane::control, {"still room"}, Instant(accepted)));
  EXPECT_EQ(outbox.drop_older_than(Instant(accepted)), accepted);
}

}  // namespace
}  // namespace driftwell
