// Byte strings, and a bounds-checked way to pack plain values and other strings into them (little-endian).
#pragma once

#include <cstdint>
#include <cstring>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "base/errors.h"

namespace driftwell {

using Bytes = std::string;  // So that Protocol Buffers can take one without a copy.
using ByteView = std::string_view;
using SharedBytes = std::shared_ptr<const Bytes>;

inline SharedBytes share(Bytes bytes) { return std::make_shared<const Bytes>(std::move(bytes)); }

// XXH3. Guards against accidents, not attackers.
uint64_t checksum(ByteView bytes);

template <class T>
concept Plain = std::is_trivially_copyable_v<T>;

class ByteWriter {
 public:
  template <Plain T>
  void put(const T& value) {
    bytes_.append(reinterpret_cast<const char*>(&value), sizeof value);
  }
  // The length, then the bytes.
  void put_bytes(ByteView bytes) {
    put<uint64_t>(bytes.size());
    bytes_.append(bytes);
  }
  void reserve(size_t size) { bytes_.reserve(size); }
  size_t size() const { return bytes_.size(); }
  Bytes take() { return std::move(bytes_); }

 private:
  Bytes bytes_;
};

// Throws DataError instead of reading past the end.
class ByteReader {
 public:
  explicit ByteReader(ByteView bytes) : rest_(bytes) {}

  ByteView take(size_t size) {
    if (size > rest_.size()) throw DataError("{} bytes are missing", size - rest_.size());
    const ByteView taken = rest_.substr(0, size);
    rest_.remove_prefix(size);
    return taken;
  }
  template <Plain T>
  T get() {
    T value;
    std::memcpy(&value, take(sizeof value).data(), sizeof value);
    return value;
  }
  ByteView get_bytes() { return take(get<uint64_t>()); }
  ByteView rest() const { return rest_; }
  bool done() const { return rest_.empty(); }

 private:
  ByteView rest_;
};

}  // namespace driftwell
