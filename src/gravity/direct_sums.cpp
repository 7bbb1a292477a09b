#include "gravity/direct_sums.h"

#include <mutex>
#include <utility>

#include "gravity/exchange/bit_stream.h"
#include "gravity/threads.h"

namespace driftwell::fmm {
namespace {

constexpr int kClassBits = 3;
constexpr size_t kLeastBytesOfAParticle = 6;
constexpr double kPairCost = 1.5;             // Nanoseconds, as in walk.cpp.
constexpr double kUnitsInPulls = 0x1p64;      // Far finer than a double, with as much room above.
constexpr double kMostUnits = 0x1p104;        // Of one bucket, so that millions of them cannot overflow.
constexpr double kRoundingOfAPart = 0x1p-48;  // That of a mass which is kept as two floats.

double unit_of(const Unsettled& particle) { return particle.pulls / kUnitsInPulls; }

// A value that does not fit gives a size so great that the result is in doubt.
unsigned __int128 to_integer(double units) {
  return static_cast<__int128>(std::abs(units) < kMostUnits ? units : kMostUnits);
}

double to_double(unsigned __int128 units) { return static_cast<double>(static_cast<__int128>(units)); }

bool owns_first_particle(const Cell& cell) {
  return cell.is_leaf ? cell.leaf->slot[0] != kNoSlot : owns_first_particle(cell.children[0]);
}

void find_counted_buckets(const Cell& cell, std::vector<const Cell*>& buckets) {
  if (cell.is_upper) {
    for (const Cell& child : std::span(cell.children, 2)) find_counted_buckets(child, buckets);
  } else if (owns_first_particle(cell)) {
    buckets.push_back(&cell);
  }
}

}  // namespace

DirectSums::DirectSums(const Rules& rules, const Cell* own, double& cost) : rules_(rules), cost_(cost) {
  if (own != nullptr) find_counted_buckets(*own, buckets_);
  for (const Cell* bucket : buckets_) own_count_ += bucket->count;
}

std::vector<DirectSums::Total> DirectSums::sum_own_buckets(std::span<const Unsettled> particles) const {
  std::vector<std::span<const Unsettled>> packets;
  for (size_t first = 0, end = 0; first < particles.size(); first = end) {
    while (end < particles.size() && end < first + kLanes && particles[end].softening == particles[first].softening)
      ++end;
    packets.push_back(particles.subspan(first, end - first));
  }
  std::vector<Total> totals(particles.size());
  std::mutex mutex;
  deal(packets.size() * buckets_.size(), [&](size_t task) {
    const std::span<const Unsettled> packet = packets[task % packets.size()];
    const ExactPulls pulls = pull_exactly(rules_, packet, *buckets_[task / packets.size()]);
    const std::lock_guard lock(mutex);
    for (size_t i = 0; i < packet.size(); ++i) {
      const double x = pulls[0][i], y = pulls[1][i], z = pulls[2][i];
      const std::array parts{x, y, z, std::sqrt(x * x + y * y + z * z)};
      Total& total = totals[&packet[i] - particles.data()];
      for (size_t k = 0; k < parts.size(); ++k) total[k] += to_integer(parts[k] / unit_of(packet[i]));
    }
  });
  cost_ += kPairCost * kLanes * static_cast<double>(packets.size() * own_count_);
  return totals;
}

void DirectSums::open_round(std::span<const Unsettled> particles, std::set<ServerId> peers,
                            std::vector<CellMessage>& out) {
  DW_CHECK(round_.empty());
  round_.assign(particles.begin(), particles.end());
  std::ranges::stable_sort(round_, {}, &Unsettled::softening);
  totals_.assign(round_.size(), {});
  counted_ = own_count_;
  awaited_ = std::move(peers);
  BitWriter writer = start_message(Message::sum_request);
  writer.put_number(round_.size());
  for (const Unsettled& particle : round_) {
    writer.put_position(particle.position);
    writer.put_float(particle.pulls);
    writer.put(particle.softening, kClassBits);
  }
  const Bytes request = writer.take();
  for (const ServerId peer : awaited_) out.push_back({peer, request});
}

Bytes DirectSums::answer(ByteView request) const {
  BitReader reader = open_message(request, Message::sum_request);
  std::vector<Unsettled> particles(reader.get_count(kLeastBytesOfAParticle));
  for (Unsettled& particle : particles)
    particle = {reader.get_position(), reader.get_float(), static_cast<uint8_t>(reader.get(kClassBits))};
  BitWriter writer = start_message(Message::sum_reply);
  writer.put_number(own_count_);
  for (const Total& total : sum_own_buckets(particles)) {
    for (const unsigned __int128 part : total) {
      writer.put(static_cast<uint64_t>(part), 64);
      writer.put(static_cast<uint64_t>(part >> 64), 64);
    }
  }
  return writer.take();
}

void DirectSums::receive(ServerId from, ByteView bytes, std::vector<CellMessage>& out) {
  if (kind_of(bytes) == Message::sum_request) return out.push_back({from, answer(bytes)});
  BitReader reader = open_message(bytes, Message::sum_reply);
  if (awaited_.erase(from) == 0) throw DataError("a peer has sent sums that were not asked for");
  counted_ += reader.get_number();
  for (Total& total : totals_) {
    for (unsigned __int128& part : total) {
      part += reader.get(64);
      part += static_cast<unsigned __int128>(reader.get(64)) << 64;
    }
  }
}

void DirectSums::close_round(uint64_t count, std::span<Force> forces, std::vector<uint32_t>& doubtful) {
  DW_CHECK(!awaits_replies());
  const std::vector<Unsettled> particles = std::exchange(round_, {});
  if (particles.empty()) return;
  if (counted_ != count) throw DataError("a direct sum has met {} particles in place of {}", counted_, count);
  const std::vector<Total> own = sum_own_buckets(particles);
  for (size_t i = 0; i < particles.size(); ++i) {
    double square = 0;
    for (int axis = 0; axis < 3; ++axis) {
      const double units = to_double(totals_[i][axis] + own[i][axis]);
      forces[particles[i].slot].acceleration[axis] = static_cast<float>(units * unit_of(particles[i]));
      square += units * units;
    }
    // An acceleration of exactly zero comes from a symmetry, and is right.
    const double sizes = to_double(totals_[i][3] + own[i][3]);
    if (sizes >= kMostUnits || (square > 0 && kRoundingOfAPart * sizes > rules_.accuracy * std::sqrt(square)))
      doubtful.push_back(particles[i].slot);
  }
}

}  // namespace driftwell::fmm
