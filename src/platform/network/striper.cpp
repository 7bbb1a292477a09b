#include "platform/network/striper.h"

#include <algorithm>

namespace driftwell {
namespace {

using namespace stripes;

constexpr Duration kBetweenLooks = 1ms;
constexpr size_t kWireBytesOfAPiece = kPieceBytes + 100;  // With its envelope, in up to three records of TLS.

}  // namespace

// Linux halves the window for each timeout that passes without data (RFC 2861), but only once there is data again.
size_t Striper::Track::quota(bool with_next_round, Instant now) const {
  size_t segments = delivery.window_segments;
  if (outstanding() == 0 && delivery.timeout > Duration{}) {
    const auto halvings = std::min<int64_t>((now - last_write) / delivery.timeout, 31);
    segments = std::max(segments >> halvings, std::min(segments, kFirstWindowSegments));
  }
  const size_t rounds = !with_next_round ? 1 : segments < delivery.threshold_segments ? 3 : 2;
  return std::max(kWireBytesOfAPiece, rounds * segments * delivery.segment_bytes);
}

Striper::Striper(Carrier& link, StripeWindow& shared) : shared_(shared) { tracks_.push_back({&link}); }

const Striper::Track& Striper::track_of(const Carrier& stripe) const {
  const auto track = std::ranges::find(tracks_, &stripe, &Track::carrier);
  DW_CHECK(track != tracks_.end() && track != tracks_.begin());
  return *track;
}

bool Striper::can_use_stripes() const {
  return shared_.is_open() &&
         std::any_of(tracks_.begin() + 1, tracks_.end(), [](const Track& each) { return each.state == State::sound; });
}

void Striper::add(Carrier& stripe, Instant now) {
  DW_CHECK(is_numbering_);
  tracks_.push_back({.carrier = &stripe, .waiting_since = now, .last_write = now});
  look_at(tracks_.back(), now);
}

void Striper::remove(const Carrier& stripe, Instant now) {
  Track& track = track_of(stripe);
  std::ranges::move(track.pieces, std::back_inserter(to_resend_));
  written_by_removed_ += stripe.written();
  tracks_.erase(tracks_.begin() + (&track - tracks_.data()));
  note_written(now);
}

void Striper::take_receipt(const Receipt& receipt) {
  if (std::exchange(receipt_, receipt) == receipt) return;
  const auto release = [&](const Piece& piece) {
    if (is_confirmed(piece)) unconfirmed_bytes_ -= size_of(piece.envelope);
    return is_confirmed(piece);
  };
  for (Track& track : tracks_) std::erase_if(track.pieces, release);
  std::erase_if(to_resend_, release);
}

std::optional<Instant> Striper::unconfirmed_since(const Carrier& stripe) const {
  const Track& track = track_of(stripe);
  if (!track.pieces.empty()) return track.pieces.front().sent;
  // Its pieces have gone another way, but what it holds of them has not been delivered.
  return track.state == State::stalled ? std::optional(track.waiting_since) : std::nullopt;
}

bool Striper::is_watchful() const {
  const auto awaits_kernel = [](const Track& track) {
    return track.state == State::sound && !track.pieces.empty() && track.pieces.back().end > track.acknowledged;
  };
  return !to_resend_.empty() || std::ranges::any_of(tracks_, awaits_kernel);
}

// ---- What has been delivered ----

void Striper::note_written(Instant now) {
  uint64_t written = written_by_removed_ + link().carrier->written();
  int64_t outstanding = 0;
  for (const Track& track : std::span(tracks_).subspan(1)) {
    written += track.carrier->written();
    outstanding += static_cast<int64_t>(track.carrier->written() - track.settled());
  }
  window_.note_written(written - window_.written());
  shared_.note_outstanding(outstanding - std::exchange(in_shared_, outstanding), now);
}

void Striper::look(Instant now) {
  uint64_t acknowledged = written_by_removed_;
  for (Track& track : tracks_) {
    if (tracks_.size() == 1 || (track.outstanding() > 0 && now >= track.next_look)) look_at(track, now);
    acknowledged += track.settled();
  }
  note_written(now);
  if (delivery_.is_known()) delivery_.acknowledged_bytes = acknowledged;
  const uint64_t before = window_.acknowledged();
  window_.observe(delivery_, now);
  if (window_.acknowledged() > before) last_acknowledgement_ = now;
}

void Striper::look_at(Track& track, Instant now) {
  const uint32_t retransmitted_before = std::exchange(track.delivery, track.carrier->measure()).retransmissions;
  const uint32_t retransmitted = std::max(track.delivery.retransmissions, retransmitted_before) - retransmitted_before;
  retransmissions_ += retransmitted;
  track.next_look = now + kBetweenLooks;

  const uint64_t before = track.acknowledged;
  track.acknowledged = std::clamp(track.delivery.acknowledged_bytes, before, track.carrier->written());
  if (track.acknowledged > before) track.waiting_since = now;
  if (track.acknowledged > before || tracks_.size() == 1) {
    // A stripe may never have seen the path without a queue.
    delivery_ = track.delivery;
    delivery_.shortest_round_trip = std::min(delivery_.shortest_round_trip, link().delivery.shortest_round_trip);
  }
  delivery_.retransmissions = retransmissions_;

  const bool is_link = &track == &link();
  for (; is_link && !track.pieces.empty() && track.pieces.front().end <= track.acknowledged; track.pieces.pop_front()) {
    unconfirmed_bytes_ -= size_of(track.pieces.front().envelope);
  }

  const Duration round_trip = track.delivery.present_round_trip;
  // A stripe's bytes take up the window even if the peer has confirmed their pieces, which it may have got twice.
  const bool is_awaited =
      is_link ? !track.pieces.empty() && track.pieces.back().end > track.acknowledged : track.outstanding() > 0;
  const bool is_late =
      is_awaited && now - track.waiting_since > round_trip + std::max(round_trip / 2, kLateAcknowledgement);
  if (retransmitted > 0 && now >= next_setback_) {
    ++setbacks_;
    next_setback_ = now + round_trip;
  }
  if (track.state == State::sound && (is_late || retransmitted > 0)) {
    track.state = State::stalled;
    evacuate(track);
  }
  if (retransmitted > 0 && !is_link) track.state = State::spared;
  if (track.state == State::stalled && track.outstanding() == 0) track.state = State::sound;
}

void Striper::evacuate(Track& track) {
  if (!can_use_stripes() && link().state != State::sound) return;
  const auto stays = [&](const Piece& piece) { return piece.end <= track.acknowledged; };
  const auto leaving = std::stable_partition(track.pieces.begin(), track.pieces.end(), stays);
  std::move(leaving, track.pieces.end(), std::back_inserter(to_resend_));
  track.pieces.erase(leaving, track.pieces.end());
  track.written_off = track.carrier->written();
}

// ---- Dealing ----

size_t Striper::send(Frame opening, Outbox& outbox, size_t most_bytes, Instant now) {
  const bool is_link_free = link().carrier->writable();
  DW_CHECK(is_link_free || opening.empty());
  if (is_watchful() || (!outbox.empty() && (is_link_free || tracks_.size() > 1))) look(now);
  size_t room = unconfirmed_bytes_ < kMaxUnconfirmedBytes ? std::min(most_bytes, window_.room()) : 0;

  link().unwritten = std::move(opening);
  if (is_link_free) deal_to_link(outbox, can_use_stripes() ? 0 : room, now);
  if (can_use_stripes()) {
    for (const bool with_next_round : {false, true}) {
      // The link holds only what leaves at once, so that it is always free for an urgent packet.
      for (Track& track : std::span(tracks_).subspan(with_next_round ? 1 : 0)) {
        deal(track, track.quota(with_next_round, now), &track == &link() ? Lane::query : Lane::background, outbox, room,
             now);
      }
    }
    // It must not idle, though, while the stripes of other links take up the window.
    const size_t quota = link().quota(false, now);
    const bool is_crowded_out = !shared_.has_room(Lane::store) && std::cmp_less(in_shared_, quota);
    if (is_crowded_out) deal(link(), quota, Lane::background, outbox, room, now);
  }

  size_t bytes = 0;
  for (Track& track : tracks_) bytes += write(track, now);
  note_written(now);
  return bytes;
}

// Gives the link what no stripe may carry, and `room` bytes of the rest.
void Striper::deal_to_link(Outbox& outbox, size_t room, Instant now) {
  if (!is_numbering_) {
    const Frame frame = room > 0 ? outbox.next_frame(Lane::background, room) : outbox.next_frame(Lane::control);
    link().unwritten.insert(link().unwritten.end(), frame.begin(), frame.end());
    return;
  }
  if (auto urgent = cut(outbox, Lane::control, Lane::control, kFrameBytes)) put(link(), std::move(*urgent), now);

  // A piece that two connections have failed does not try all the others.
  const bool takes_all = !can_use_stripes();
  for (auto piece = to_resend_.begin(); piece != to_resend_.end() && link().unwritten_bytes < kFrameBytes;) {
    const bool is_taken = takes_all || piece->sends > 1;
    if (is_taken) put(link(), std::move(*piece), now);
    piece = is_taken ? to_resend_.erase(piece) : std::next(piece);
  }

  for (room = std::min(room, kFrameBytes); link().unwritten_bytes + sizeof(PieceHeader) < room;) {
    auto piece = cut(outbox, Lane::step, Lane::background, room - link().unwritten_bytes);
    if (!piece) break;
    put(link(), std::move(*piece), now);
  }
}

// A piece that is sent again needs no room in the window, which may be full of the very bytes that are stuck.
void Striper::deal(Track& track, size_t quota, Lane last, Outbox& outbox, size_t& room, Instant now) {
  if (track.state != State::sound || !track.carrier->writable()) return;
  for (;;) {
    // A small packet fits where a whole piece would not.
    const size_t held = track.outstanding() + track.unwritten_bytes;
    const size_t left = quota - std::min(quota, held);
    const bool has_room_for_piece = left >= kWireBytesOfAPiece || held < kWireBytesOfAPiece / 8;
    if (has_room_for_piece && !to_resend_.empty() && to_resend_.front().sends == 1) {
      put(track, std::move(to_resend_.front()), now);
      to_resend_.pop_front();
      continue;
    }
    const std::optional<Lane> lane = outbox.first_waiting(Lane::step, last);
    if (room == 0 || !lane || !(has_room_for_piece || outbox.waiting_bytes(*lane) < left / 2)) return;
    if (&track != &link() && !shared_.has_room(*lane)) return;
    Piece piece = *cut(outbox, *lane, *lane, kPieceBytes);
    room -= std::min(room, size_of(piece.envelope));
    put(track, std::move(piece), now);
  }
}

std::optional<Striper::Piece> Striper::cut(Outbox& outbox, Lane first, Lane last, size_t most_bytes) {
  const std::optional<Lane> lane = outbox.first_waiting(first, last);
  if (!lane) return std::nullopt;
  const uint64_t number = next_number_[static_cast<size_t>(*lane)]++;
  Piece piece{*lane, number, in_envelope(*lane, number, outbox.next_frame(*lane, most_bytes, *lane))};
  unconfirmed_bytes_ += size_of(piece.envelope);
  return piece;
}

void Striper::put(Track& track, Piece piece, Instant now) {
  const size_t bytes = size_of(piece.envelope);
  track.unwritten.insert(track.unwritten.end(), piece.envelope.begin(), piece.envelope.end());
  track.unwritten_bytes += bytes;
  if (&track != &link()) {
    in_shared_ += static_cast<int64_t>(bytes);
    shared_.note_outstanding(static_cast<int64_t>(bytes), now);
  }
  ++piece.sends;
  piece.sent = now;
  piece.end = track.carrier->written() + track.unwritten_bytes;  // TLS adds a little.
  const bool can_move = piece.lane != Lane::control && piece.sends == 1 && can_use_stripes();
  if (&track != &link() || can_move) return track.pieces.push_back(std::move(piece));
  unconfirmed_bytes_ -= bytes;
}

size_t Striper::write(Track& track, Instant now) {
  if (track.unwritten.empty()) return 0;
  if (track.outstanding() == 0) {
    track.delivery.window_segments = track.quota(false, now) / std::max<size_t>(track.delivery.segment_bytes, 1);
    track.next_look = now + track.delivery.shortest_round_trip;
  }
  if (track.pieces.empty() || track.outstanding() == 0) track.waiting_since = now;
  track.last_write = now;
  const uint64_t expected_end = track.carrier->written() + std::exchange(track.unwritten_bytes, 0);
  const size_t bytes = track.carrier->write(std::exchange(track.unwritten, {}));
  if (!track.pieces.empty() && track.pieces.back().end == expected_end) {
    track.pieces.back().end = track.carrier->written();
  }
  return bytes;
}

}  // namespace driftwell
