// Gravity's messages are streams of bits, since a byte on the wire costs as much as dozens of interactions.
#pragma once

#include <array>
#include <bit>
#include <cstring>

#include "base/ids.h"
#include "gravity/tree/prefix.h"

namespace driftwell::fmm {

class BitWriter {
 public:
  // `value` must fit in `width` bits, of which there may be 0 to 64.
  void put(uint64_t value, int width) {
    pending_ |= value << used_;
    used_ += width;
    if (used_ < 64) return;
    words_.push_back(pending_);
    used_ -= 64;
    pending_ = used_ == 0 ? 0 : value >> (width - used_);
  }
  // The same bits as a `put` of each of the first `count`, with no branch that depends on the width.
  template <size_t kMaxCount>
  void put_each(const std::array<uint64_t, kMaxCount>& values, int count, int width) {
    std::array<uint64_t, kMaxCount + 1> words;
    size_t bit = used_;
    uint64_t word = pending_;
    for (int i = 0; i < count; ++i, bit += width) {
      words[bit / 64] = word |= values[i] << bit % 64;
      const uint64_t is_full = 0 - (bit % 64 + width) / 64;
      word = (word & ~is_full) | values[i] >> 1 >> (63 - bit % 64);
    }
    words_.insert(words_.end(), words.begin(), words.begin() + bit / 64);
    pending_ = word;
    used_ = static_cast<int>(bit % 64);
  }
  size_t size() const { return 8 * words_.size() + (used_ + 7) / 8; }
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
      const uint64_t step = static_cast<uint64_t>(position[axis]) - static_cast<uint64_t>(position_[axis]);
      put_number(step << 1 ^ (0 - (step >> 63)));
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

  Bytes take() {
    const size_t bytes = size();
    words_.push_back(pending_);
    return Bytes(reinterpret_cast<const char*>(words_.data()), bytes);
  }

 private:
  std::vector<uint64_t> words_;
  uint64_t pending_ = 0;
  int used_ = 0;
  ServerId server_ = 0;
  GridVector position_{};
  Key name_;
};

// Throws DataError instead of reading past the end.
class BitReader {
 public:
  explicit BitReader(ByteView bytes) : bytes_(bytes) {}

  uint64_t get(int width) {
    if (width > 56) {
      const uint64_t low = get(32);
      return low | get(width - 32) << 32;
    }
    const size_t first = read_ / 8;
    uint64_t word = 0;
    if (first + sizeof word <= bytes_.size()) [[likely]] {
      std::memcpy(&word, bytes_.data() + first, sizeof word);
    } else {
      word = last_word(width);
    }
    word >>= read_ % 8;
    read_ += width;
    return word & ((uint64_t{1} << width) - 1);
  }
  // The same as a `get` for each of the first `count`, with one check of the end for all.
  template <size_t kMaxCount>
  void get_each(std::array<uint64_t, kMaxCount>& values, int count, int width) {
    const size_t start = read_, end = start + static_cast<size_t>(count) * width;
    if (width > 56 || end / 8 + sizeof(uint64_t) > bytes_.size()) [[unlikely]] {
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
      const uint64_t folded = get_number();
      coordinate = static_cast<int64_t>(static_cast<uint64_t>(coordinate) + (folded >> 1 ^ (0 - (folded & 1))));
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
