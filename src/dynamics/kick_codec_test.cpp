#include "dynamics/kick_codec.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <random>

namespace driftwell {
namespace {

Bytes bytes_of(const std::vector<uint16_t>& words) {
  return {reinterpret_cast<const char*>(words.data()), words.size() * sizeof(uint16_t)};
}

// Random predictions, and kicks that differ from them by up to `bits` bits of the mantissa. One kick in `odd_one_in`
// has nothing to do with its prediction.
std::pair<Bytes, Bytes> kicks_and_predictions(size_t count, int bits, size_t odd_one_in) {
  std::mt19937_64 random(count + bits);
  std::vector<uint16_t> predictions(3 * count);
  std::vector<uint16_t> kicks(3 * count);
  for (size_t i = 0; i < kicks.size(); ++i) {
    predictions[i] = static_cast<uint16_t>(random());
    const uint64_t difference = random() % (1U << bits) - (1U << bits) / 2;
    kicks[i] = static_cast<uint16_t>(i % count % odd_one_in == 1 ? random() : predictions[i] + 4 * difference);
  }
  return {bytes_of(kicks), bytes_of(predictions)};
}

Bytes code_of(const Bytes& kicks, const Bytes& last_kicks, const Indices& holes = {}) {
  Bytes code;
  encode_kicks(kicks, last_kicks, holes, code);
  return code;
}

TEST(KickCodec, GivesBackAnyKicksAndTheSameBytesOnEverySimdTarget) {
  for (const size_t count : {0, 1, 2, 3, 511, 513, 8192, 8193, 20000}) {
    for (int bits = 0; bits <= 14; ++bits) {
      const auto [kicks, predictions] = kicks_and_predictions(count, bits, 2 + 7 * bits);
      const Bytes code = code_of(kicks, predictions);
      for (const int64_t best : {HWY_AVX3, HWY_AVX2, HWY_SSE4}) {
        hwy::DisableTargets(best - 1);
        Bytes decoded = predictions;
        decode_kicks(code, decoded);
        EXPECT_TRUE(decoded == kicks && code_of(kicks, predictions) == code) << count << " of " << bits << " bits";
        hwy::DisableTargets(0);
      }
    }
  }
}

TEST(KickCodec, GivesBackTheExtremeWords) {
  const std::vector<uint16_t> extremes{0, 1, 3, 4, 0x7ffc, 0x7fff, 0x8000, 0x8003, 0xfffc, 0xffff};
  for (const uint16_t kick : extremes) {
    for (const uint16_t prediction : extremes) {
      Bytes decoded = bytes_of({prediction, prediction, prediction});
      decode_kicks(code_of(bytes_of({kick, kick, kick}), decoded), decoded);
      EXPECT_EQ(decoded, bytes_of({kick, kick, kick}));
    }
  }
}

TEST(KickCodec, SmallDifferencesTakeFewBytesAndNoneTakeManyMoreThanPlainKicks) {
  constexpr size_t kCount = 50000;
  const auto [kicks, predictions] = kicks_and_predictions(kCount, 4, 1000);
  EXPECT_LT(code_of(kicks, predictions).size(), 1.7 * kCount);
  EXPECT_LT(code_of(kicks, Bytes(kicks.size(), 0)).size(), 6.15 * kCount);
}

TEST(KickCodec, RefusesACodeOfAnyOtherLength) {
  const auto [kicks, predictions] = kicks_and_predictions(100, 5, 10);
  const Bytes code = code_of(kicks, predictions);
  for (size_t size = 0; size < code.size() + 3; ++size) {
    if (size == code.size()) continue;
    Bytes bad = code;
    bad.resize(size);
    const uint64_t chunk_size = size - sizeof(uint64_t);
    if (size >= sizeof chunk_size) std::memcpy(bad.data(), &chunk_size, sizeof chunk_size);
    Bytes decoded = predictions;
    EXPECT_THROW(decode_kicks(bad, decoded), DataError) << size;
  }
}

TEST(KickCodec, PredictionsFollowTheParticlesThroughAMigration) {
  const Bytes last = bytes_of({10, 11, 12, 13, 14, 20, 21, 22, 23, 24, 30, 31, 32, 33, 34});
  const Bytes kicks(24, 7);
  EXPECT_EQ(code_of(kicks, last, {1, 4}), code_of(kicks, bytes_of({10, 13, 12, 0, 20, 23, 22, 0, 30, 33, 32, 0})));
  EXPECT_EQ(code_of(kicks, {}, {1, 4}), code_of(kicks, Bytes(24, 0)));
}

}  // namespace
}  // namespace driftwell
