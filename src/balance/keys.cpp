#include "balance/keys.h"

#include <bit>
#include <cmath>

#include "base/errors.h"

namespace driftwell::balance {
namespace {

constexpr int kWords = 4;

Key after(Key key) {
  int word = kWords - 1;
  while (word >= 0 && ++key.words[word] == 0) --word;
  return key;
}

Key before(Key key) {
  int word = kWords - 1;
  while (word >= 0 && key.words[word]-- == 0) --word;
  return key;
}

}  // namespace

double distance(const Key& low, const Key& high) {
  double sum = 0;
  bool borrow = false;
  for (int word = kWords - 1; word >= 0; --word) {
    const uint64_t top = high.words[word];
    const uint64_t bottom = low.words[word];
    sum += std::ldexp(static_cast<double>(top - bottom - (borrow ? 1 : 0)), 64 * (kWords - 1 - word));
    borrow = top < bottom || (top == bottom && borrow);
  }
  return sum;
}

Key roundest_between(const Key& low, const Key& high) {
  DW_CHECK(low < high);
  Key key;
  int word = 0;
  for (; low.words[word] == high.words[word]; ++word) key.words[word] = high.words[word];
  key.words[word] = high.words[word] & ~(std::bit_floor(low.words[word] ^ high.words[word]) - 1);
  return key;
}

void make_cuts(std::vector<Key>& keys) {
  if (keys.empty()) return;
  keys.front() = Key{};
  for (size_t i = 1; i < keys.size(); ++i) {
    if (keys[i] <= keys[i - 1]) keys[i] = keys[i - 1] == kLastKey ? kLastKey : after(keys[i - 1]);
  }
  // Any that ran into the end of the curve step back from it.
  for (size_t i = keys.size() - 1; i > 0 && keys[i - 1] >= keys[i]; --i) keys[i - 1] = before(keys[i]);
}

}  // namespace driftwell::balance
