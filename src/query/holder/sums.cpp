#include "query/holder/sums.h"

#include <algorithm>
#include <bit>
#include <numeric>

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

void add_words(ByteView bytes, std::vector<uint64_t>& words) {
  ByteReader in(bytes);
  uint64_t unit = 1;
  for (size_t index = 0; !in.done();) {
    const auto tag = in.get<uint8_t>();
    const unsigned code = tag & ((1 << kCodeBits) - 1);
    index += tag >> kCodeBits == kLongGap ? in.get<uint32_t>() : tag >> kCodeBits;
    if (index >= words.size()) throw DataError("a sum lies outside its array");
    if (code == kNewUnit) {
      unit = in.get<uint64_t>();
    } else if (code < kNewUnit) {
      words[index++] += take_value(in, code + kMinRawBytes);
    } else {
      words[index++] += unit * (code < kInOneByte ? code - kNewUnit : take_value(in, code == kInTwoBytes ? 2 : 1));
    }
  }
}

}  // namespace

Bytes encode_sums(std::span<const uint64_t> words, size_t first, size_t end, std::span<const ReproducibleSum> moments) {
  ByteWriter out;
  out.put<uint64_t>(words.size());
  out.put<uint64_t>(moments.size());
  ByteWriter used;  // A slice has particles in few of a map's cells.
  for (size_t index = 0; index < moments.size(); ++index) {
    if (moments[index] == ReproducibleSum()) continue;
    used.put<uint32_t>(index);
    moments[index].encode(used);
  }
  out.put_bytes(used.take());
  out.put_bytes(encode_words(words, first, end));
  return out.take();
}

Bytes Sums::encode() const { return encode_sums(words, 0, words.size(), moments); }

void Sums::add(ByteView encoded) {
  ByteReader in(encoded);
  const auto word_count = in.get<uint64_t>();
  const auto moment_count = in.get<uint64_t>();
  if (word_count > kMaxWords || moment_count > kMaxMomentsInAllCells) throw DataError("too many sums");
  words.resize(std::max(words.size(), word_count));
  moments.resize(std::max(moments.size(), moment_count));
  for (ByteReader used(in.get_bytes()); !used.done();) {
    const auto index = used.get<uint32_t>();
    if (index >= moment_count) throw DataError("a moment lies outside its array");
    moments[index] += ReproducibleSum::decode(used);
  }
  add_words(in.get_bytes(), words);
}

}  // namespace driftwell
