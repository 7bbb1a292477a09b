#include "net/channel.h"

#include <gtest/gtest.h>

#include <numeric>

#include "net/test_pool.h"

namespace driftwell::net {
namespace {

class ChannelTest : public testing::Test {
 protected:
  ChannelTest() {
    for (const ServerId server : {1, 2}) {
      Channel& channel = channels_.emplace_back(
          pool_[server].overlay, 7,
          [this](ServerId, const Channel::Message& message) { received_.push_back(std::stoi(*message.body)); });
      pool_[server].overlay.on_frame(pb::Frame::kChannel,
                                     [&channel](const Arrival& arrival) { channel.receive(arrival); });
    }
    pool_.run(2s);
  }

  void send(int number) { channels_[0].send(2, Lane::step, {.body = share(std::to_string(number))}); }

  // Returns those for whom the first server waits in the end.
  std::vector<Channel::Wait> run(Duration duration) {
    std::vector<Channel::Wait> waits;
    for (Duration passed{}; passed < duration; passed += kTick) {
      pool_.run(kTick);
      waits = channels_[0].tick();
      channels_[1].tick();
    }
    return waits;
  }

  TestPool pool_{{3}};
  std::deque<Channel> channels_;
  std::vector<int> received_;
};

TEST_F(ChannelTest, DeliversOnceAndInOrderThoughAThirdOfAllPacketsAreLost) {
  std::mt19937 random(1);
  pool_.filter = [&](auto&&...) { return random() % 3 != 0; };
  std::vector<int> numbers(200);
  std::iota(numbers.begin(), numbers.end(), 0);
  for (const int number : numbers) {
    send(number);
    run(kTick);
  }
  EXPECT_TRUE(run(10s).empty());
  EXPECT_EQ(received_, numbers);
}

TEST_F(ChannelTest, AForgottenPeerGetsNothingFromBeforeItsNewTerm) {
  send(1);
  run(1s);
  pool_.latency = 1s;
  send(2);
  channels_[0].forget(2);
  send(3);
  Channel reopened(
      pool_[2].overlay, 7,
      [this](ServerId, const Channel::Message& message) { received_.push_back(std::stoi(*message.body)); }, 1);
  pool_[2].overlay.on_frame(pb::Frame::kChannel, [&](const Arrival& arrival) { reopened.receive(arrival); });
  EXPECT_TRUE(run(3s).empty());
  channels_[0].meet(2, 1);
  send(4);
  run(3s);
  EXPECT_EQ(received_, (std::vector{1, 4}));
}

TEST_F(ChannelTest, DoesNotRepeatAMessageThatIsOnlySlow) {
  int bodies = 0;
  pool_.latency = 2s;
  pool_.filter = [&](ServerId, ServerId, const pb::Frame&, const SharedBytes& body) { return bodies += !!body, true; };
  send(1);
  run(10s);
  EXPECT_EQ(bodies, 1);
}

// The first copy never comes, but the sender cannot tell that from a slow link.
class OvertakenMessageTest : public ChannelTest {
 protected:
  OvertakenMessageTest() {
    pool_.filter = [this](ServerId from, ServerId to, const pb::Frame&, const SharedBytes& body) {
      if (from == 1 && body) return ++copies_ > 1;
      return !(is_stalled_ && from == 1 && to == 2);
    };
    channels_[0].send(2, Lane::store, {.body = share("1" + Bytes(10'000'000, ' '))});
  }

  int copies_ = 0;
  bool is_stalled_ = true;
};

TEST_F(OvertakenMessageTest, GetsTimeToArriveIfOnlyTheChecksTookADetour) {
  run(1200ms);
  EXPECT_EQ(pool_[1].overlay.next_hop(2), 3U);
  is_stalled_ = false;
  run(3s);
  EXPECT_EQ(copies_, 1);
  run(2s);
  EXPECT_EQ(received_, std::vector{1});
}

TEST_F(OvertakenMessageTest, IsSentAgainSoonerIfItsLinkStaysSilent) {
  run(kSilenceOfALostRoute + 1s);
  EXPECT_EQ(received_, std::vector{1});
}

class DeliveredChannelTest : public ChannelTest {
 protected:
  DeliveredChannelTest() {
    send(0);
    run(1s);
    pool_.delivered = {2};
  }
};

TEST_F(DeliveredChannelTest, SpendsNoPingOnWhatTheTransportHasDelivered) {
  int packets = 0;
  pool_.filter = [&](ServerId, ServerId, const pb::Frame& frame, auto&) {
    return packets += frame.has_channel(), true;
  };
  channels_[0].set_ack_delay(kProbeEvery);
  send(1);
  EXPECT_LE(run(3s).at(0).silence, kLossNoticedWithin);
  EXPECT_EQ(packets, 1);
}

TEST_F(DeliveredChannelTest, CountsASilenceFromTheSendingIfTheLinkProvesBroken) {
  pool_.silent = {2};
  send(1);
  run(kLossNoticedWithin);
  pool_.delivered.clear();
  EXPECT_EQ(run(1s).at(0).silence, 1s + kLossNoticedWithin);
}

TEST_F(DeliveredChannelTest, RepairsALossThatTheTransportHasNotSeen) {
  pool_.silent = {2};
  send(1);
  pool_.silent.clear();
  EXPECT_TRUE(run(kMaxAckDelayIfDelivered + 2s).empty());
  EXPECT_EQ(received_, (std::vector{0, 1}));
}

TEST_F(DeliveredChannelTest, ReportsAWatchedPeerWhoseMachineAloneAnswers) {
  channels_[0].watch({2});
  pool_.silent = {2};
  EXPECT_EQ(run(1s).at(0).silence, 1s);
}

TEST_F(ChannelTest, ReportsAWatchedPeerThatHearsNothing) {
  channels_[0].watch({2});
  channels_[1].watch({1});
  EXPECT_LE(run(2s).at(0).silence, 2 * kProbeEvery);
  pool_.dead_links = {{1, 2}, {3, 2}};
  EXPECT_GE(run(1s).at(0).silence, 1s - kProbeEvery - kTick);
}

TEST_F(ChannelTest, ASilenceCountsOnlyBeyondWhatAFullQueueExplains) {
  channels_[0].watch({2});
  run(2s);
  pool_.expected_stalls[2] = 1s;
  pool_.silent = {2};
  EXPECT_EQ(run(700ms).at(0).silence, 0s);
  EXPECT_GE(run(1300ms).at(0).silence, 1s);
}

TEST_F(ChannelTest, AQueueStillExplainsASilenceOnceItHasEmptied) {
  channels_[0].watch({2});
  run(2s);
  pool_.expected_stalls[2] = 1s;
  pool_.silent = {2};
  run(500ms);
  pool_.expected_stalls.clear();
  EXPECT_EQ(run(200ms).at(0).silence, 0s);
}

}  // namespace
}  // namespace driftwell::net
