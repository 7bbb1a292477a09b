#include "platform/network/gatherer.h"

namespace driftwell {
namespace {

constexpr size_t kBookkeepingBytes = 128;  // So that empty envelopes count too.

}  // namespace

// Each part of a frame costs a record of TLS, so the header shares one with the header of the first piece.
Frame in_envelope(Lane lane, uint64_t number, Frame pieces) {
  ByteWriter header;
  header.put(EnvelopeHeader{
      .lane = static_cast<uint8_t>(lane), .bytes = static_cast<uint32_t>(size_of(pieces)), .number = number});
  pieces.at(0) = part_of(header.take().append(pieces.at(0).bytes));
  return pieces;
}

Frame report_frame(const Report& report) {
  ByteWriter bytes;
  bytes.put(EnvelopeHeader{.kind = PieceKind::report, .bytes = sizeof report});
  bytes.put(report);
  return {part_of(bytes.take())};
}

void Gatherer::feed(EnvelopeReader& reader, ByteView bytes, const Inbox::Deliver& deliver) {
  while (!bytes.empty()) {
    if (reader.plain_bytes_left > 0) {
      const ByteView plain = bytes.substr(0, reader.plain_bytes_left);
      bytes.remove_prefix(plain.size());
      reader.plain_bytes_left -= plain.size();
      inbox_.feed(plain, deliver);
      continue;
    }
    if (!fill(reader.header, sizeof(EnvelopeHeader), bytes)) return;
    const auto header = ByteReader(reader.header).get<EnvelopeHeader>();
    if (reader.is_stripe && header.kind != PieceKind::envelope) throw DataError("a stripe carries only envelopes");
    if (header.kind != PieceKind::envelope && header.kind != PieceKind::report) {
      begin_plain_piece(reader, deliver);
      continue;
    }
    const size_t size = header.bytes;
    if (size > kFrameBytes) throw DataError("an envelope of {} bytes is too large", size);
    reader.content.reserve(size);
    if (!fill(reader.content, size, bytes)) return;
    reader.header.clear();
    Bytes content = std::move(reader.content);
    reader.content.clear();
    if (header.kind == PieceKind::report) {
      last_report_ = ByteReader(content).get<Report>();
    } else {
      take_envelope(header, std::move(content), deliver);
    }
  }
}

void Gatherer::begin_plain_piece(EnvelopeReader& reader, const Inbox::Deliver& deliver) {
  const auto header = ByteReader(reader.header).get<PieceHeader>();
  if (header.kind == PieceKind::bytes) {
    // An envelope from a stripe could be opened in the middle of it.
    if (last_report_) throw DataError("a piece lacks its envelope");
    reader.plain_bytes_left = header.bytes;
  }
  inbox_.feed(reader.header, deliver);
  reader.header.clear();
}

void Gatherer::take_envelope(const EnvelopeHeader& header, Bytes content, const Inbox::Deliver& deliver) {
  if (!last_report_) throw DataError("an envelope has come before the first report");
  const size_t lane = header.lane;
  const uint64_t number = header.number;
  if (lane >= kLanes) throw DataError("there is no lane {}", lane);
  if (number < next_[lane]) return;
  const size_t bytes = content.size() + kBookkeepingBytes;
  if (early_[lane].try_emplace(number, std::move(content)).second) early_bytes_ += bytes;
  while (const auto envelope = early_[lane].extract(next_[lane])) {
    ++next_[lane];
    early_bytes_ -= envelope.mapped().size() + kBookkeepingBytes;
    inbox_.feed(envelope.mapped(), deliver);
    if (!inbox_.is_between_pieces()) throw DataError("an envelope ends within a piece");
  }
}

}  // namespace driftwell
