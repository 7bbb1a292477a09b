#include "platform/network/frames.h"

#include <algorithm>

namespace driftwell {
namespace {

// For each peer and lane. A takeover may queue all of a large server's slices at once.
constexpr size_t kMaxWaitingBytes = size_t{1} << 30;
constexpr size_t kMaxWaitingPackets = 1 << 14;

// Below this, a copy is cheaper than a part of its own.
constexpr size_t kCopyBelowBytes = 2048;

class FrameBuilder {
 public:
  explicit FrameBuilder(size_t most_bytes = kFrameBytes) : most_bytes_(most_bytes) {}

  size_t room() const { return most_bytes_ - size_; }

  void add(const PieceHeader& header) {
    copied_.append(reinterpret_cast<const char*>(&header), sizeof header);
    size_ += sizeof header;
  }
  void add(const SharedBytes& owner, size_t from, size_t size) {
    if (size == 0) return;
    const ByteView bytes = ByteView(*owner).substr(from, size);
    size_ += size;
    if (size < kCopyBelowBytes) {
      copied_.append(bytes);
    } else {
      flush();
      frame_.push_back({bytes, owner});
    }
  }
  Frame finish() {
    flush();
    return std::move(frame_);
  }

 private:
  void flush() {
    if (copied_.empty()) return;
    frame_.push_back(part_of(std::exchange(copied_, {})));
  }

  size_t most_bytes_;
  Frame frame_;
  Bytes copied_;
  size_t size_ = 0;
};

}  // namespace

FramePart part_of(Bytes bytes) {
  const SharedBytes owner = share(std::move(bytes));
  return {*owner, owner};
}

size_t size_of(const Frame& frame) {
  size_t bytes = 0;
  for (const FramePart& part : frame) bytes += part.bytes.size();
  return bytes;
}

Frame beat_frame(bool is_question) {
  FrameBuilder frame;
  frame.add({.kind = is_question ? PieceKind::question : PieceKind::beat});
  return frame.finish();
}

bool fill(Bytes& to, size_t full, ByteView& from) {
  const ByteView taken = from.substr(0, full - std::min(full, to.size()));
  to.append(taken);
  from.remove_prefix(taken.size());
  return to.size() >= full;
}

void Outbox::Line::pop() {
  bytes -= packets.front().size();
  packets.pop_front();
  sent = 0;
}

bool Outbox::push(Lane lane, Packet packet, Instant now) {
  Line& line = lanes_[static_cast<size_t>(lane)];
  Waiting waiting{share(std::move(packet.head)), std::move(packet.body), now};
  if (waiting.size() > kMaxPacketBytes || line.bytes > kMaxWaitingBytes || line.packets.size() >= kMaxWaitingPackets) {
    return false;
  }
  line.bytes += waiting.size();
  line.packets.push_back(std::move(waiting));
  return true;
}

bool Outbox::empty(Lane last) const { return !first_waiting(Lane::control, last); }

std::optional<Lane> Outbox::first_waiting(Lane first, Lane last) const {
  for (auto lane = static_cast<size_t>(first); lane <= static_cast<size_t>(last); ++lane) {
    if (!lanes_[lane].packets.empty()) return static_cast<Lane>(lane);
  }
  return std::nullopt;
}

size_t Outbox::waiting_bytes(Lane lane) const {
  const Line& line = lanes_[static_cast<size_t>(lane)];
  return line.bytes - line.sent;
}

size_t Outbox::waiting_bytes() const {
  size_t bytes = 0;
  for (size_t lane = 0; lane < kLanes; ++lane) bytes += waiting_bytes(static_cast<Lane>(lane));
  return bytes;
}

Frame Outbox::next_frame(Lane last, size_t most_bytes, Lane first) {
  FrameBuilder frame(std::min(most_bytes, kFrameBytes));
  for (auto lane = static_cast<uint8_t>(first); lane <= static_cast<uint8_t>(last); ++lane) {
    Line& line = lanes_[lane];
    while (!line.packets.empty() && frame.room() > sizeof(PieceHeader)) {
      const Waiting& packet = line.packets.front();
      const size_t head_bytes = packet.head->size();
      const size_t size = std::min(packet.size() - line.sent, frame.room() - sizeof(PieceHeader));
      const size_t of_head = std::min(size, head_bytes - std::min(head_bytes, line.sent));
      frame.add({.lane = lane,
                 .first = line.sent == 0,
                 .has_body = packet.body != nullptr,
                 .bytes = static_cast<uint32_t>(size),
                 .head_bytes = static_cast<uint32_t>(head_bytes),
                 .body_bytes = static_cast<uint32_t>(packet.size() - head_bytes)});
      frame.add(packet.head, line.sent, of_head);
      frame.add(packet.body, line.sent + of_head - head_bytes, size - of_head);
      line.sent += size;
      if (line.sent == packet.size()) line.pop();
    }
  }
  return frame.finish();
}

void Outbox::rewind() {
  for (Line& line : lanes_) line.sent = 0;
}

bool Outbox::has_older_than(Instant time) const {
  return std::ranges::any_of(
      lanes_, [&](const Line& line) { return !line.packets.empty() && line.packets.front().since < time; });
}

size_t Outbox::drop_older_than(Instant time) {
  size_t dropped = 0;
  for (Line& line : lanes_) {
    for (; !line.packets.empty() && line.packets.front().since < time; ++dropped) line.pop();
  }
  return dropped;
}

void Inbox::begin_piece() {
  piece_ = ByteReader(header_).get<PieceHeader>();
  is_asked_ |= piece_.kind == PieceKind::question;
  if (piece_.kind != PieceKind::bytes) return header_.clear();
  if (piece_.bytes > kFrameBytes) throw DataError("a piece of {} bytes is too large", piece_.bytes);
  if (piece_.lane >= kLanes) throw DataError("there is no lane {}", piece_.lane);
  Partial& partial = lanes_[piece_.lane];
  if (piece_.first) {
    partial = {.first = piece_};
    if (partial.missing() > kMaxPacketBytes) throw DataError("a packet of {} bytes is too large", partial.missing());
    try {
      partial.body.reserve(piece_.body_bytes);  // Costs no memory until the bytes come.
    } catch (const std::bad_alloc&) {
      throw DataError("there is no room for a packet of {} bytes", partial.missing());
    }
  } else if (!partial.first.first) {
    throw DataError("a piece belongs to no packet");
  }
  if (piece_.bytes > partial.missing()) throw DataError("a piece is longer than its packet");
}

size_t Inbox::unfinished_bytes() const {
  size_t bytes = 0;
  for (const Partial& partial : lanes_) bytes += partial.head.size() + partial.body.size();
  return bytes;
}

void Inbox::feed(ByteView bytes, const Deliver& deliver) {
  while (!bytes.empty()) {
    if (header_.size() < sizeof(PieceHeader)) {
      if (!fill(header_, sizeof(PieceHeader), bytes)) return;
      begin_piece();
      if (piece_.kind != PieceKind::bytes) continue;
    }
    Partial& partial = lanes_[piece_.lane];
    ByteView arrived = bytes.substr(0, piece_.bytes);
    bytes.remove_prefix(arrived.size());
    piece_.bytes -= arrived.size();
    fill(partial.head, partial.first.head_bytes, arrived);
    partial.body.append(arrived);
    if (piece_.bytes > 0) return;

    header_.clear();
    if (partial.missing() > 0) continue;
    Partial whole = std::exchange(partial, {});
    deliver(static_cast<Lane>(piece_.lane),
            {std::move(whole.head), whole.first.has_body ? share(std::move(whole.body)) : nullptr});
  }
}

}  // namespace driftwell
