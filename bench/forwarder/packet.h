// An IPv4 packet as a TUN device with offloads hands it over.
//
// Like a network card, the device takes a run of TCP segments as one large packet, with a header that says how it is to
// be cut. The receiving kernel takes such a packet whole, as it does those that a card has merged. That saves most of
// the cost of small packets. The network still counts, loses and drops single segments, and cuts a run where it must.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

namespace driftwell::forwarder {

// The kernel's virtio_net_hdr, whose own header file is not valid C++. Its fields are in the machine's byte order.
struct OffloadHeader {
  static constexpr uint8_t kNeedsChecksum = 1;  // In `flags`. The receiver then trusts the data without a checksum.
  static constexpr uint8_t kWhole = 0;          // In `kind`, like the next.
  static constexpr uint8_t kTcpSegments = 1;

  uint8_t flags = 0;
  uint8_t kind = kWhole;
  uint16_t header_bytes = 0;
  uint16_t segment_bytes = 0;  // The data in each segment but the last.
  uint16_t checksum_start = 0;
  uint16_t checksum_offset = 0;
};

// Ethernet's preamble, header and checksum, and the gap between two frames.
inline constexpr int kFramingBytes = 38;
inline constexpr size_t kMaxPacketBytes = sizeof(OffloadHeader) + 65535;

class Packet {
 public:
  // `bytes` are an OffloadHeader and a packet. Returns nothing unless that is IPv4.
  static std::optional<Packet> parse(std::span<const uint8_t> bytes);

  std::span<const uint8_t> bytes() const { return bytes_; }
  uint32_t destination() const;
  int segments() const;
  // What the first `count` segments take on a wire, each with its own headers and framing.
  int64_t wire_bytes(int count) const;
  // The packet of `count` segments from `first` on. Only a packet of several segments has parts.
  Packet part(int first, int count) const;
  // Whether both are TCP packets of one connection, in the same direction.
  bool is_of_same_flow(const Packet& other) const;
  // Adds the segments of the same flow's `next`, as a receiving card does. Returns false, and changes nothing, unless
  // they follow these without a gap, and their headers say the same.
  bool merge(const Packet& next);

 private:
  Packet() = default;
  int data_bytes() const;
  int data_bytes(int count) const;
  int tcp_start() const;
  void renew_headers();

  std::vector<uint8_t> bytes_;
  int header_bytes_ = 0;   // Those of IP and TCP, which each segment repeats. Zero unless it is TCP with data.
  int segment_bytes_ = 0;  // Above zero.
};

}  // namespace driftwell::forwarder
