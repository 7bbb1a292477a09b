#include "query/holder/sums.h"

#include <algorithm>
#include <bit>

namespace driftwell {
namespace {

constexpr uint64_t kMostWords = 1 << 23;
constexpr uint64_t kMostMoments = 1 << 16;

// Each word that is not zero is stored as a tag and its low bytes. The tag holds how many those are, under the number
// of zeros skipped before it. A longer run of zeros than the tag can hold follows it in four bytes.
constexpr unsigned kLengthBits = 3;
constexpr uint32_t kLongGap = 0xff >> kLengthBits;
constexpr size_t kMostEntryBytes = 1 + sizeof(uint32_t) + sizeof(uint64_t);

Bytes encode_words(const std::vector<uint64_t>& words) {
  const auto zeros = static_cast<size_t>(std::count(words.begin(), words.end(), 0));
  Bytes bytes((words.size() - zeros) * kMostEntryBytes, '\0');
  char* out = bytes.data();
  uint32_t gap = 0;
  for (const uint64_t word : words) {
    if (word == 0) {
      ++gap;
      continue;
    }
    const unsigned length = (std::bit_width(word) + 7) / 8;
    *out++ = static_cast<char>(std::min(gap, kLongGap) << kLengthBits | (length - 1));
    if (gap >= kLongGap) out = static_cast<char*>(std::memcpy(out, &gap, sizeof gap)) + sizeof gap;
    out = static_cast<char*>(std::memcpy(out, &word, sizeof word)) + length;
    gap = 0;
  }
  bytes.resize(out - bytes.data());
  return bytes;
}

void add_words(ByteView bytes, std::vector<uint64_t>& words) {
  ByteReader in(bytes);
  for (size_t index = 0; !in.done(); ++index) {
    const auto tag = in.get<uint8_t>();
    index += tag >> kLengthBits == kLongGap ? in.get<uint32_t>() : tag >> kLengthBits;
    if (index >= words.size()) throw DataError("a sum lies outside its array");
    const ByteView low = in.take((tag & ((1 << kLengthBits) - 1)) + 1);
    uint64_t word = 0;
    for (size_t i = 0; i < low.size(); ++i) word |= uint64_t{static_cast<uint8_t>(low[i])} << 8 * i;
    words[index] += word;
  }
}

}  // namespace

Bytes Sums::encode() const {
  ByteWriter out;
  out.put<uint64_t>(words.size());
  out.put<uint64_t>(moments.size());
  for (const ReproducibleSum& moment : moments) moment.encode(out);
  out.put_array(encode_words(words));
  return out.take();
}

void Sums::add(ByteView encoded) {
  ByteReader in(encoded);
  const auto word_count = in.get<uint64_t>();
  const auto moment_count = in.get<uint64_t>();
  if (word_count > kMostWords || moment_count > kMostMoments) throw DataError("too many sums");
  words.resize(std::max(words.size(), word_count));
  moments.resize(std::max(moments.size(), moment_count));
  for (size_t i = 0; i < moment_count; ++i) moments[i] += ReproducibleSum::decode(in);
  add_words(in.get_bytes(), words);
}

}  // namespace driftwell
