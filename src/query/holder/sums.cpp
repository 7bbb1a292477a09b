#include "query/holder/sums.h"

#include <algorithm>
#include <bit>
#include <map>
#include <numeric>

#include "query/holder/cell_counts.h"

namespace driftwell {
namespace {

constexpr uint64_t kMaxWords = 1 << 23;

// Most pixels of a picture hold a few particles of one mass, so most words are small multiples of one unit. Each word
// that is not zero gets a tag: the number of zeros before it, over a code. A longer run of zeros than the tag can hold
// follows it in four bytes.
constexpr unsigned kCodeBits = 4;
constexpr uint32_t kLongGap = 0xff >> kCodeBits;
constexpr unsigned kMinRawBytes = 2;                   // Codes 0 to 6: the word follows, in 2 to 8 bytes.
constexpr unsigned kNewUnit = 7;                       // A unit follows, and no word.
constexpr unsigned kMaxInTag = 6;                      // Codes 8 to 13: that many units, from 1 to 6.
constexpr unsigned kInOneByte = 14, kInTwoBytes = 15;  // The number of units follows.
constexpr uint64_t kMaxUnits = 0xffff;
constexpr unsigned kMissesPerSearch = 8;  // Looking for a unit is expensive, and in vain where several masses mix.
constexpr size_t kMaxEntryBytes = 2 * (1 + sizeof(uint64_t)) + sizeof(uint32_t);

class WordEncoder {
 public:
  explicit WordEncoder(char* out) : out_(out) {}
  char* end() const { return out_; }

  void put(uint32_t gap, uint64_t word) {
    uint64_t units = units_in(word);
    if (units == 0 && ++misses_ % kMissesPerSearch == 0) units = try_new_unit(word);
    previous_ = word;
    if (units == 0) {
      const unsigned bytes = std::max<unsigned>((std::bit_width(word) + 7) / 8, kMinRawBytes);
      return put_entry(gap, bytes - kMinRawBytes, word, bytes);
    }
    const unsigned bytes = (units > kMaxInTag ? 1 : 0) + (units > 0xff ? 1 : 0);
    put_entry(gap, kNewUnit + std::min<uint64_t>(units, kMaxInTag) + bytes, units, bytes);
  }

 private:
  // 0 unless it is a small multiple.
  uint64_t units_in(uint64_t word) const {
    const auto units = static_cast<uint64_t>(std::min(static_cast<double>(word) * per_unit_ + 0.5, double{kMaxUnits}));
    return units * unit_ == word ? units : 0;
  }

  uint64_t try_new_unit(uint64_t word) {
    const uint64_t common = std::gcd(word, previous_);
    if (word / common > kMaxUnits) return 0;
    unit_ = common;
    per_unit_ = 1 / static_cast<double>(common);
    put_entry(0, kNewUnit, common, sizeof common);
    return word / common;
  }

  void put_entry(uint32_t gap, unsigned code, uint64_t value, unsigned bytes) {
    *out_++ = static_cast<char>(std::min(gap, kLongGap) << kCodeBits | code);
    std::memcpy(out_, &gap, sizeof gap);
    out_ += gap >= kLongGap ? sizeof gap : 0;
    std::memcpy(out_, &value, sizeof value);
    out_ += bytes;
  }

  char* out_;
  uint64_t unit_ = 1;
  double per_unit_ = 1;
  uint64_t previous_ = 0;
  unsigned misses_ = 0;
};

Bytes encode_words(std::span<const uint64_t> words, size_t first, size_t end) {
  const auto zeros = static_cast<size_t>(std::count(words.data() + first, words.data() + end, 0));
  const auto space = std::make_unique_for_overwrite<char[]>((end - first - zeros) * kMaxEntryBytes);
  WordEncoder encoder(space.get());
  for (size_t index = first, after_last = 0; index < end; ++index) {
    if (words[index] == 0) continue;
    encoder.put(static_cast<uint32_t>(index - std::exchange(after_last, index + 1)), words[index]);
  }
  return {space.get(), encoder.end()};
}

uint64_t take_value(ByteReader& in, unsigned bytes) {
  const ByteView low = in.take(bytes);
  uint64_t value = 0;
  for (size_t i = 0; i < low.size(); ++i) value |= uint64_t{static_cast<uint8_t>(low[i])} << 8 * i;
  return value;
}

void add_words(ByteView bytes, uint8_t greatest_of, std::vector<uint64_t>& words) {
  ByteReader in(bytes);
  uint64_t unit = 1;
  const auto add = [&](size_t index, uint64_t value) {
    const bool is_sum = greatest_of == 0 || (index + 1) % greatest_of != 0;
    words[index] = is_sum ? words[index] + value : std::max(words[index], value);
  };
  for (size_t index = 0; !in.done();) {
    const auto tag = in.get<uint8_t>();
    const unsigned code = tag & ((1 << kCodeBits) - 1);
    index += tag >> kCodeBits == kLongGap ? in.get<uint32_t>() : tag >> kCodeBits;
    if (index >= words.size()) throw DataError("a sum lies outside its array");
    if (code == kNewUnit) {
      unit = in.get<uint64_t>();
    } else if (code < kNewUnit) {
      add(index++, take_value(in, code + kMinRawBytes));
    } else {
      add(index++, unit * (code < kInOneByte ? code - kNewUnit : take_value(in, code == kInTwoBytes ? 2 : 1)));
    }
  }
}

// The parts of encoded sums.
struct Sections {
  explicit Sections(ByteView encoded) {
    ByteReader in(encoded);
    word_count = in.get<uint64_t>();
    moment_count = in.get<uint64_t>();
    if (word_count > kMaxWords || moment_count > kMaxMomentsInAllCells) throw DataError("too many sums");
    moments = in.get_bytes();
    words = in.get_bytes();
    for (ByteReader groups(in.get_bytes()); !groups.done();) {
      std::vector<uint64_t> per_particle(groups.get<uint8_t>());
      for (uint64_t& word : per_particle) word = groups.get<uint64_t>();
      counted.emplace_back(std::move(per_particle), groups.get_bytes());
    }
    if (!in.done()) greatest_of = in.get<uint8_t>();
  }

  void add_moments_to(std::vector<ReproducibleSum>& sums) const {
    sums.resize(std::max(sums.size(), moment_count));
    for (ByteReader used(moments); !used.done();) {
      const auto index = used.get<uint32_t>();
      if (index >= moment_count) throw DataError("a moment lies outside its array");
      sums[index] += ReproducibleSum::decode(used);
    }
  }

  void add_words_to(Sums& sums) const {
    sums.words.resize(std::max(sums.words.size(), word_count));
    sums.greatest_of = std::max(sums.greatest_of, greatest_of);
    add_words(words, sums.greatest_of, sums.words);
  }

  uint64_t word_count;
  uint64_t moment_count;
  uint8_t greatest_of = 0;
  ByteView moments;
  ByteView words;
  std::vector<std::pair<std::vector<uint64_t>, ByteView>> counted;  // As in EqualParticles.
};

}  // namespace

Bytes encode_sums(size_t word_count, std::span<const uint64_t> words, size_t first, size_t end,
                  std::span<const ReproducibleSum> moments, std::span<const EqualParticles> counted,
                  uint8_t greatest_of) {
  ByteWriter out;
  out.put<uint64_t>(word_count);
  out.put<uint64_t>(moments.size());
  ByteWriter used;  // A slice has particles in few of a map's cells.
  for (size_t index = 0; index < moments.size(); ++index) {
    if (moments[index] == ReproducibleSum()) continue;
    used.put<uint32_t>(index);
    moments[index].encode(used);
  }
  out.put_bytes(used.take());
  out.put_bytes(encode_words(words, first, end));
  ByteWriter groups;
  for (const EqualParticles& group : counted) {
    groups.put<uint8_t>(group.words.size());
    for (const uint64_t word : group.words) groups.put(word);
    groups.put_bytes(group.counts);
  }
  out.put_bytes(groups.take());
  if (greatest_of != 0) out.put(greatest_of);
  return out.take();
}

Bytes merge_sums(std::span<const ByteView> encoded) {
  Sums uncounted;
  size_t word_count = 0;
  std::map<std::vector<uint64_t>, std::vector<ByteView>> counts_by_words;
  for (const ByteView each : encoded) {
    const Sections sections(each);
    word_count = std::max(word_count, sections.word_count);
    sections.add_moments_to(uncounted.moments);
    if (!sections.words.empty()) sections.add_words_to(uncounted);
    for (const auto& [words, counts] : sections.counted) counts_by_words[words].push_back(counts);
  }
  std::vector<EqualParticles> counted;
  for (const auto& [words, counts] : counts_by_words) counted.push_back({words, merge_counts(counts)});
  return encode_sums(word_count, uncounted.words, 0, uncounted.words.size(), uncounted.moments, counted,
                     uncounted.greatest_of);
}

Bytes Sums::encode() const { return encode_sums(words.size(), words, 0, words.size(), moments, {}, greatest_of); }

void Sums::add(ByteView encoded) {
  const Sections sections(encoded);
  sections.add_moments_to(moments);
  sections.add_words_to(*this);
  for (const auto& [per_particle, counts] : sections.counted) add_counts(counts, per_particle, words);
}

}  // namespace driftwell
