// Gravity's messages are streams of bits, since a byte on the wire costs as much as dozens of interactions.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/ids.h"
#include "gravity/tree/prefix.h"

namespace driftwell::fmm {

// Maps the differences 0, -1, 1, -2, ... to 0, 1, 2, 3, ..., and back.
inline uint64_t fold(uint64_t step) { return step << 1 ^ (0 - (step >> 63)); }
inline uint64_t unfold(uint64_t folded) { return folded >> 1 ^ (0 - (folded & 1)); }

// This many bits fit in one word wherever in a byte they begin.
constexpr int kBitsAtOnce = 56;
constexpr int kMostSmallBits = 12;

class BitWriter {
 public:
  // `value` must fit in `width` bits, of which there may be 0 to 64.
  void put(uint64_t value, int width) {
    if (width > kBitsAtOnce) [[unlikely]] {
      put(value & UINT32_MAX, 32);
      return put(value >> 32, width - 32);
    }
    cursor_.put(room_for(1), value, width);
  }
  // The same bits as a `put` of each of the first `count`.
  template <class Word, size_t kMaxCount>
  void put_each(const std::array<Word, kMaxCount>& values, int count, int width) {
    int i = 0;
    if (2 * width <= kBitsAtOnce) {
      char* const bytes = room_for(kMaxCount);
      Cursor cursor = cursor_;  // So that it stays in registers.
      for (; i + 1 < count; i += 2) cursor.put(bytes, uint64_t{values[i + 1]} << width | values[i], 2 * width);
      cursor_ = cursor;
    }
    for (; i < count; ++i) put(values[i], width);
  }
  // Elias's gamma code, for a number near 0. Its size must be below 2^(kMostSmallBits - 1).
  void put_small(int value) {
    const uint64_t code = fold(int64_t{value}) + 1;
    const int extra = std::bit_width(code) - 1;
    put(((code ^ uint64_t{1} << extra) << 1 | 1) << extra, 2 * extra + 1);
  }
  void put_flag(bool flag) { put(flag, 1); }
  // Its leading bits.
  void put_float(float value, int width = 32) { put(std::bit_cast<uint32_t>(value) >> (32 - width), width); }

  // Shorter for smaller numbers.
  void put_number(uint64_t value) {
    const int width = std::bit_width(value | 1);
    put(width - 1, 6);
    put(value, width);
  }

  // Servers, positions and names are given relative to the last one.
  void put_server(ServerId server) {
    put_flag(server != server_);
    if (server != server_) put(server, 32);
    server_ = server;
  }
  void put_position(const GridVector& position) {
    for (int axis = 0; axis < 3; ++axis) {
      put_number(fold(static_cast<uint64_t>(position[axis]) - static_cast<uint64_t>(position_[axis])));
    }
    position_ = position;
  }
  void put_name(const Prefix& name) {
    const int shared = std::min(name.length, shared_bits(name.first, name_));
    put(name.length, 9);
    put_number(name.length - shared);
    for (int bit = shared; bit < name.length; ++bit) put_flag(bit_of(name.first, bit));
    name_ = name.first;
  }

  size_t size() const { return (cursor_.bit + 7) / 8; }
  Bytes take() {
    bytes_.resize(size());
    return std::move(bytes_);
  }

 private:
  struct Cursor {
    size_t bit = 0;
    uint64_t last_byte = 0;  // The bits of the byte that is not yet full.

    void put(char* bytes, uint64_t value, int width) {
      const uint64_t word = last_byte | value << bit % 8;
      std::memcpy(bytes + bit / 8, &word, sizeof word);
      last_byte = word >> ((bit % 8 + width) & ~7U);
      bit += width;
    }
  };

  char* room_for(size_t words) {
    const size_t needed = cursor_.bit / 8 + words * sizeof(uint64_t);
    if (needed > bytes_.size()) [[unlikely]]
      grow(needed);
    return bytes_.data();
  }
  // The capacity doubles, but only a little of it is cleared at a time.
  [[gnu::noinline]] void grow(size_t needed) { bytes_.resize(needed + std::min<size_t>(needed, 4096)); }

  Bytes bytes_;
  Cursor cursor_;
  ServerId server_ = 0;
  GridVector position_{};
  Key name_;
};

// Throws DataError instead of reading past the end.
class BitReader {
 public:
  explicit BitReader(ByteView bytes) : bytes_(bytes) {}

  uint64_t get(int width) {
    if (width > kBitsAtOnce) [[unlikely]] {
      const uint64_t low = get(32);
      return low | get(width - 32) << 32;
    }
    const uint64_t word = peek(width);
    read_ += width;
    return word & ((uint64_t{1} << width) - 1);
  }
  int get_small() {
    const int extra = std::countr_zero(peek(1) | 1 << kMostSmallBits);
    return static_cast<int>(unfold((get(2 * extra + 1) >> (extra + 1) | uint64_t{1} << extra) - 1));
  }
  // The same as a `get` for each of the first `count`, with one check of the end for all.
  template <size_t kMaxCount>
  void get_each(std::array<uint64_t, kMaxCount>& values, int count, int width) {
    const size_t start = read_, end = start + static_cast<size_t>(count) * width;
    if (width > kBitsAtOnce || end / 8 + sizeof(uint64_t) > bytes_.size()) [[unlikely]] {
      for (int i = 0; i < count; ++i) values[i] = get(width);
      return;
    }
    const char* bytes = bytes_.data();
    size_t bit = start;
    for (int i = 0; i < count; ++i, bit += width) {
      uint64_t word;
      std::memcpy(&word, bytes + bit / 8, sizeof word);
      values[i] = word >> bit % 8 & ((uint64_t{1} << width) - 1);
    }
    read_ = end;
  }
  bool get_flag() { return get(1) != 0; }
  float get_float(int width = 32) { return std::bit_cast<float>(static_cast<uint32_t>(get(width)) << (32 - width)); }
  uint64_t get_number() { return get(static_cast<int>(get(6)) + 1); }

  // The length of a list whose items take at least this many bytes each.
  size_t get_count(size_t least_bytes = 1) {
    const uint64_t count = get_number();
    if (count > bytes_.size() / least_bytes) throw DataError("a list of {} items is cut short", count);
    return count;
  }

  ServerId get_server() {
    if (get_flag()) server_ = static_cast<ServerId>(get(32));
    return server_;
  }
  GridVector get_position() {
    for (int64_t& coordinate : position_) {
      coordinate = static_cast<int64_t>(static_cast<uint64_t>(coordinate) + unfold(get_number()));
    }
    return position_;
  }
  Prefix get_name() {
    const uint64_t length = get(9), fresh = get_number();
    if (length > kKeyBits || fresh > length) throw DataError("a node's name has {} of {} bits", fresh, length);
    Prefix name = Prefix::of(name_, static_cast<int>(length - fresh));
    for (uint64_t i = 0; i < fresh; ++i) name = name.child(get_flag());
    name_ = name.first;
    return name;
  }

  // All that follows the byte in which the reader stands.
  ByteView rest() const { return bytes_.substr((read_ + 7) / 8); }

 private:
  // The next bits, of which at least `width` must exist.
  uint64_t peek(int width) const {
    uint64_t word = 0;
    if (read_ / 8 + sizeof word <= bytes_.size()) [[likely]] {
      std::memcpy(&word, bytes_.data() + read_ / 8, sizeof word);
    } else {
      word = last_word(width);
    }
    return word >> read_ % 8;
  }
  [[gnu::noinline]] uint64_t last_word(int width) const {
    if (read_ + width > 8 * bytes_.size()) throw DataError("a message about forces is cut short");
    uint64_t word = 0;
    bytes_.copy(reinterpret_cast<char*>(&word), sizeof word, read_ / 8);
    return word;
  }

  ByteView bytes_;
  size_t read_ = 0;
  ServerId server_ = 0;
  GridVector position_{};
  Key name_;
};

// Every message starts with what it is.
enum class Message : uint8_t {
  border,
  summaries,
  targets,
  request,
  reply,
  audit,
  early_request,
  sum_request,
  sum_reply
};

inline BitWriter start_message(Message kind) {
  BitWriter writer;
  writer.put(static_cast<uint8_t>(kind), 8);
  return writer;
}

inline Message kind_of(ByteView bytes) { return static_cast<Message>(BitReader(bytes).get(8)); }

inline BitReader open_message(ByteView bytes, Message kind) {
  BitReader reader(bytes);
  if (reader.get(8) != static_cast<uint8_t>(kind)) throw DataError("a message about forces is out of turn");
  return reader;
}

}  // namespace driftwell::fmm
