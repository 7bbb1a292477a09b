// Reads numbers of either byte order from anywhere in a file. Throws DataError instead of reading past its end.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <filesystem>
#include <fstream>

#include "base/bytes.h"

namespace driftwell {

class BinaryFile {
 public:
  explicit BinaryFile(const std::filesystem::path& path) : stream_(path, std::ios::binary | std::ios::ate) {
    if (!stream_) throw DataError("it cannot be opened");
    size_ = stream_.tellg();
  }

  uint64_t size() const { return size_; }
  void set_swapped(bool swapped) { swapped_ = swapped; }

  Bytes read(uint64_t offset, uint64_t length) {
    if (offset > size_ || length > size_ - offset) {
      throw DataError("it is truncated: it has {} bytes, and needs at least {}", size_, offset + length);
    }
    Bytes bytes(length, '\0');
    stream_.seekg(static_cast<std::streamoff>(offset));
    if (!stream_.read(bytes.data(), static_cast<std::streamsize>(length))) throw DataError("it cannot be read");
    return bytes;
  }

  // From bytes that `read` gave.
  template <class T>
  T decode(const char* bytes) const {
    std::array<char, sizeof(T)> ordered{};
    std::copy_n(bytes, sizeof(T), ordered.begin());
    if (swapped_) std::reverse(ordered.begin(), ordered.end());
    return std::bit_cast<T>(ordered);
  }
  // A float or a double.
  double decode_real(const char* bytes, size_t width) const {
    return width == sizeof(float) ? decode<float>(bytes) : decode<double>(bytes);
  }

  template <class T>
  T get(uint64_t offset) {
    return decode<T>(read(offset, sizeof(T)).data());
  }

 private:
  std::ifstream stream_;
  uint64_t size_ = 0;
  bool swapped_ = false;
};

}  // namespace driftwell
