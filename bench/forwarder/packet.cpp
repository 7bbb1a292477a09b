#include "forwarder/packet.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cstring>

#include "base/errors.h"

namespace driftwell::forwarder {
namespace {

using boost::endian::load_big_u16;
using boost::endian::load_big_u32;
using boost::endian::load_big_u64;
using boost::endian::store_big_u16;
using boost::endian::store_big_u32;

// Places in the headers of IPv4 (RFC 791) and TCP (RFC 9293).
constexpr int kIpStart = sizeof(OffloadHeader);
constexpr int kIpLength = 2, kIpProtocol = 9, kIpChecksum = 10, kIpSource = 12, kIpDestination = 16,
              kLeastIpHeaderBytes = 20;
constexpr int kTcpSequence = 4, kTcpAck = 8, kTcpDataOffset = 12, kTcpFlags = 13, kTcpWindow = 14, kTcpChecksum = 16;
constexpr int kTcpOptions = 20;
constexpr uint8_t kTcpProtocol = 6, kFin = 0x01, kPush = 0x08, kAck = 0x10;

int ip_header_bytes(const uint8_t* ip) { return 4 * (ip[0] & 0x0f); }

void renew_ip_checksum(uint8_t* ip) {
  store_big_u16(ip + kIpChecksum, 0);
  uint32_t sum = 0;
  for (int i = 0; i < ip_header_bytes(ip); i += 2) sum += load_big_u16(ip + i);
  while (sum > 0xffff) sum = (sum & 0xffff) + (sum >> 16);
  store_big_u16(ip + kIpChecksum, ~sum);
}

}  // namespace

std::optional<Packet> Packet::parse(std::span<const uint8_t> bytes) {
  if (bytes.size() < kIpStart + kLeastIpHeaderBytes || bytes[kIpStart] >> 4 != 4) return std::nullopt;
  OffloadHeader offload;
  std::memcpy(&offload, bytes.data(), sizeof offload);

  Packet packet;
  packet.bytes_.assign(bytes.begin(), bytes.end());
  if (bytes[kIpStart + kIpProtocol] == kTcpProtocol && (offload.flags & OffloadHeader::kNeedsChecksum) != 0) {
    const int data_start = packet.tcp_start() + 4 * (bytes[packet.tcp_start() + kTcpDataOffset] >> 4);
    if (data_start < std::ssize(bytes)) packet.header_bytes_ = data_start - kIpStart;
  }
  DW_CHECK(offload.kind == OffloadHeader::kWhole || packet.header_bytes_ > 0);
  packet.segment_bytes_ = offload.kind == OffloadHeader::kWhole ? packet.data_bytes() : offload.segment_bytes;
  return packet;
}

uint32_t Packet::destination() const { return load_big_u32(&bytes_[kIpStart + kIpDestination]); }

int Packet::tcp_start() const { return kIpStart + ip_header_bytes(&bytes_[kIpStart]); }

int Packet::data_bytes() const { return static_cast<int>(bytes_.size()) - kIpStart - header_bytes_; }

int Packet::data_bytes(int count) const { return std::min(count * segment_bytes_, data_bytes()); }

int Packet::segments() const { return (data_bytes() + segment_bytes_ - 1) / segment_bytes_; }

int64_t Packet::wire_bytes(int count) const { return data_bytes(count) + count * (header_bytes_ + kFramingBytes); }

void Packet::renew_headers() {
  OffloadHeader offload;
  std::memcpy(&offload, bytes_.data(), sizeof offload);
  offload.kind = segments() > 1 ? OffloadHeader::kTcpSegments : OffloadHeader::kWhole;
  offload.header_bytes = header_bytes_;
  offload.segment_bytes = segment_bytes_;
  std::memcpy(bytes_.data(), &offload, sizeof offload);
  store_big_u16(&bytes_[kIpStart + kIpLength], bytes_.size() - kIpStart);
  renew_ip_checksum(&bytes_[kIpStart]);
}

Packet Packet::part(int first, int count) const {
  DW_CHECK(first >= 0 && count > 0 && first + count <= segments() && segments() > 1);
  const auto data = bytes_.begin() + kIpStart + header_bytes_;
  Packet part;
  part.header_bytes_ = header_bytes_;
  part.segment_bytes_ = segment_bytes_;
  part.bytes_.assign(bytes_.begin(), data);
  part.bytes_.insert(part.bytes_.end(), data + data_bytes(first), data + data_bytes(first + count));
  uint8_t* tcp = &part.bytes_[tcp_start()];
  store_big_u32(tcp + kTcpSequence, load_big_u32(tcp + kTcpSequence) + data_bytes(first));
  if (first + count < segments()) tcp[kTcpFlags] &= ~(kFin | kPush);
  part.renew_headers();
  return part;
}

bool Packet::is_of_same_flow(const Packet& other) const {
  const auto flow = [](const Packet& packet) {
    return std::pair(load_big_u64(&packet.bytes_[kIpStart + kIpSource]),
                     load_big_u32(&packet.bytes_[packet.tcp_start()]));
  };
  return bytes_[kIpStart + kIpProtocol] == kTcpProtocol && other.bytes_[kIpStart + kIpProtocol] == kTcpProtocol &&
         flow(*this) == flow(other);
}

bool Packet::merge(const Packet& next) {
  if (header_bytes_ == 0 || next.header_bytes_ != header_bytes_ || next.tcp_start() != tcp_start()) return false;
  const bool keeps_segments =
      data_bytes() % segment_bytes_ == 0 && next.data_bytes(1) == std::min(segment_bytes_, next.data_bytes());
  if (!keeps_segments || bytes_.size() + next.data_bytes() > kMaxPacketBytes) return false;

  const uint8_t* ours = &bytes_[tcp_start()];
  const uint8_t* theirs = &next.bytes_[tcp_start()];
  const auto agree = [&](int from, int to) { return std::equal(ours + from, ours + to, theirs + from); };
  if (load_big_u32(theirs + kTcpSequence) != load_big_u32(ours + kTcpSequence) + data_bytes() ||
      (ours[kTcpFlags] | theirs[kTcpFlags] | kPush) != (kAck | kPush) || !agree(kTcpAck, kTcpFlags) ||
      !agree(kTcpWindow, kTcpChecksum) || !agree(kTcpOptions, kIpStart + header_bytes_ - tcp_start())) {
    return false;
  }
  bytes_[tcp_start() + kTcpFlags] |= theirs[kTcpFlags];
  bytes_.insert(bytes_.end(), next.bytes_.end() - next.data_bytes(), next.bytes_.end());
  renew_headers();
  return true;
}

}  // namespace driftwell::forwarder
