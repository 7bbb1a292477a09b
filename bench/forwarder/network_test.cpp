#include "forwarder/network.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cstring>

namespace driftwell::forwarder {
namespace {

using namespace std::chrono_literals;
using namespace boost::endian;

constexpr int kIp = sizeof(OffloadHeader), kTcp = kIp + 20, kData = kTcp + 32;
constexpr int kSegmentBytes = 1448;
constexpr Span kSegmentTime = 12304ns;  // 1,538 bytes at 1 Gbit/s.
constexpr uint8_t kAck = 0x10, kPushAck = 0x18;
constexpr Moment kStart(1s);

// Each byte of data follows from its sequence number.
uint8_t byte_at(uint32_t sequence) { return sequence % 251; }

Packet segments_for(uint32_t address, int data_bytes, uint32_t sequence = 0) {
  std::vector<uint8_t> bytes(kData + data_bytes);
  const OffloadHeader offload{OffloadHeader::kNeedsChecksum, OffloadHeader::kTcpSegments, 52, kSegmentBytes, 20, 16};
  std::memcpy(bytes.data(), &offload, sizeof offload);
  bytes[kIp] = 0x45;
  store_big_u32(&bytes[kIp + 16], address);
  store_big_u32(&bytes[kTcp + 4], sequence);
  bytes[kTcp + 12] = 8 << 4;
  bytes[kTcp + 13] = kPushAck;
  bytes[kIp + 9] = 6;
  for (int i = 0; i < data_bytes; ++i) bytes[kData + i] = byte_at(sequence + i);
  return *Packet::parse(bytes);
}

uint32_t sequence_of(const Packet& packet) { return load_big_u32(&packet.bytes()[kTcp + 4]); }

bool has_its_own_data(const Packet& packet) {
  uint32_t sequence = sequence_of(packet);
  return std::ranges::all_of(packet.bytes().subspan(kData), [&](uint8_t byte) { return byte == byte_at(sequence++); });
}

// Three hosts, whose addresses are their numbers.
std::vector<HostSettings> hosts_with(double bits_per_s, RouteSettings route) {
  std::vector<HostSettings> hosts;
  for (uint32_t host = 0; host < 3; ++host)
    hosts.push_back({host, bits_per_s, 100 * kSegmentTime, {route, route, route}});
  return hosts;
}

std::vector<Transit> receive_all(Network& network, size_t host) {
  std::vector<Transit> all;
  while (std::optional<Transit> transit = network.receive(host, Moment::max())) all.push_back(std::move(*transit));
  return all;
}

int count_segments(const std::vector<Transit>& all) {
  int count = 0;
  for (const Transit& transit : all) count += transit.packet.segments();
  return count;
}

TEST(Packet, APartIsAValidPacketOfItsOwn) {
  const uint32_t sequence = 0xffff'ff00;  // It wraps around within the packet.
  const Packet whole = segments_for(1, 3 * kSegmentBytes + 10, sequence);
  EXPECT_EQ(whole.segments(), 4);
  EXPECT_EQ(whole.wire_bytes(4), 3 * 1538 + 100);

  const Packet middle = whole.part(1, 2);
  EXPECT_EQ(sequence_of(middle), sequence + kSegmentBytes);
  EXPECT_TRUE(has_its_own_data(middle));
  EXPECT_EQ(load_big_u16(&middle.bytes()[kIp + 2]), 52 + 2 * kSegmentBytes);
  EXPECT_EQ(middle.bytes()[kTcp + 13], kAck);
  uint32_t sum = 0;
  for (int i = kIp; i < kTcp; i += 2) sum += load_big_u16(&middle.bytes()[i]);
  EXPECT_EQ(sum % 0xffff, 0);

  const Packet last = whole.part(3, 1);
  EXPECT_EQ(last.bytes().size(), kData + 10);
  EXPECT_EQ(last.bytes()[kTcp + 13], kPushAck);
  EXPECT_EQ(last.bytes()[offsetof(OffloadHeader, kind)], OffloadHeader::kWhole);
}

TEST(Packet, OnlySegmentsThatFollowEachOtherAreMerged) {
  const Packet whole = segments_for(1, 3 * kSegmentBytes + 10);
  Packet merged = whole.part(0, 1);
  EXPECT_FALSE(merged.merge(whole.part(2, 2)));
  EXPECT_TRUE(merged.merge(whole.part(1, 2)));
  EXPECT_TRUE(merged.merge(whole.part(3, 1)));
  EXPECT_TRUE(std::ranges::equal(merged.bytes(), whole.part(0, 4).bytes()));
  EXPECT_FALSE(merged.merge(segments_for(1, 10, 3 * kSegmentBytes + 10))) << "only the last segment may be short";
  EXPECT_FALSE(segments_for(1, 40 * kSegmentBytes).merge(segments_for(1, 10 * kSegmentBytes, 40 * kSegmentBytes)));
  EXPECT_TRUE(whole.is_of_same_flow(merged));
  EXPECT_FALSE(whole.is_of_same_flow(segments_for(2, 10)));
}

TEST(Network, APacketIsDueAfterBothLinksAndTheDelay) {
  Network network(hosts_with(1e9, {.delay = 15ms}), 1);
  network.send(0, segments_for(1, kSegmentBytes), kStart);
  network.send(0, segments_for(7, kSegmentBytes), kStart);
  const Moment due = kStart + 15ms + 2 * kSegmentTime;
  EXPECT_FALSE(network.receive(1, due - 1ns));
  EXPECT_TRUE(network.receive(1, due));
  for (size_t host = 0; host < 3; ++host) EXPECT_TRUE(receive_all(network, host).empty());
}

TEST(Network, AnUplinkIsSharedAndDropsWhatItsQueueCannotHold) {
  Network network(hosts_with(1e9, {}), 1);
  for (uint32_t to : {1, 2, 1, 2}) network.send(0, segments_for(to, 40 * kSegmentBytes), kStart);
  EXPECT_EQ(count_segments(receive_all(network, 1)), 60);
  EXPECT_EQ(count_segments(receive_all(network, 2)), 40);
  EXPECT_EQ(network.counts(0).dropped, 60);
}

TEST(Network, TwoSendersShareTheRateOfOneDownlink) {
  Network network(hosts_with(1e9, {.delay = 10ms}), 1);
  for (int i = 0; i < 1000; ++i) {
    for (size_t from : {0, 1}) network.send(from, segments_for(2, 4 * kSegmentBytes), kStart + 4 * i * kSegmentTime);
  }
  const std::vector<Transit> all = receive_all(network, 2);
  EXPECT_EQ(count_segments(all), 3996 + 100);  // What leaves until the last arrives, and a full queue.
  EXPECT_EQ(all.back().due, kStart + 10ms + (4 + count_segments(all)) * kSegmentTime);
  EXPECT_EQ(network.counts(2).dropped, 8000 - count_segments(all));
}

TEST(Network, SingleSegmentsAreLostAtTheirRateAndTheRestKeepTheirOrder) {
  Network network(hosts_with(0, {.loss = 0.1}), 1);
  for (int i = 0; i < 2000; ++i) network.send(0, segments_for(1, 10 * kSegmentBytes, 10 * i * kSegmentBytes), kStart);
  const std::vector<Transit> all = receive_all(network, 1);
  EXPECT_NEAR(count_segments(all), 18000, 170);  // Four standard deviations.
  EXPECT_EQ(network.counts(0).lost, 20000 - count_segments(all));

  uint32_t next = 0;
  int single_losses = 0;
  for (const Transit& transit : all) {
    ASSERT_GE(sequence_of(transit.packet), next);
    ASSERT_TRUE(has_its_own_data(transit.packet));
    single_losses += sequence_of(transit.packet) == next + kSegmentBytes;
    next = sequence_of(transit.packet) + transit.packet.segments() * kSegmentBytes;
  }
  EXPECT_NEAR(single_losses, 20000 * 0.9 * 0.1 * 0.9, 160);
}

TEST(Network, ALiftedNetworkPassesEverythingAtOnce) {
  Network network(hosts_with(1e6, {.delay = 1s, .loss = 0.5}), 1);
  network.lift();
  network.send(0, segments_for(1, 40 * kSegmentBytes), kStart);
  EXPECT_EQ(network.receive(1, kStart).value().packet.segments(), 40);
}

}  // namespace
}  // namespace driftwell::forwarder
