// Named arrays, and their encodings as JSON and as NumPy's .npy and .npz. All are written as streams.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "env/http.h"

namespace driftwell {

enum class Element { float64, uint64, uint8 };

struct Array {
  std::string name;
  Element element = Element::float64;
  std::vector<uint64_t> shape;  // Empty for a scalar.
  // Gives the elements in C order, a whole number of them at a time. May be called again.
  std::function<void(const BodySink&)> emit;
  uint64_t memory_bytes = 0;  // What `emit` keeps in memory.
};

template <class T>
ByteView bytes_of(const std::vector<T>& values) {
  return {reinterpret_cast<const char*>(values.data()), values.size() * sizeof(T)};
}

template <class T>
Array make_array(std::string name, std::vector<T> values, std::vector<uint64_t> shape) {
  static_assert(std::is_same_v<T, double> || std::is_same_v<T, uint64_t>);
  const uint64_t memory_bytes = values.size() * sizeof(T);
  return {std::move(name), std::is_same_v<T, double> ? Element::float64 : Element::uint64, std::move(shape),
          [kept = std::make_shared<const std::vector<T>>(std::move(values))](const BodySink& sink) {
            sink(bytes_of(*kept));
          },
          memory_bytes};
}
template <class T>
Array make_array(std::string name, std::vector<T> values) {
  const uint64_t size = values.size();
  return make_array(std::move(name), std::move(values), {size});
}
template <class T>
Array make_scalar(std::string name, T value) {
  return make_array(std::move(name), std::vector{value}, {});
}

size_t size_of(Element element);
// The most that an element takes in that format. In JSON this includes its comma and its share of the brackets.
size_t encoded_size_of(Element element, const std::string& format);

// `format` is "json" for an object, "npz" for an archive, or "npy" for the first array alone.
HttpResponse stream_arrays(std::vector<Array> arrays, const std::string& format);

// The form in which series store their rows. The second shares the bytes, and throws DataError.
Bytes pack_arrays(const std::vector<Array>& arrays);
std::vector<Array> unpack_arrays(const SharedBytes& packed);

// The elements of the array with that name, or none. T must be their type.
template <class T>
std::vector<T> values_of(const std::vector<Array>& arrays, const std::string& name) {
  std::vector<T> values;
  for (const Array& array : arrays) {
    if (array.name != name) continue;
    array.emit([&](ByteView bytes) {
      for (ByteReader in(bytes); !in.done();) values.push_back(in.get<T>());
    });
  }
  return values;
}

// The start of a .npy file of `rows` records, with a field for each array. Their shapes start with `rows`.
Bytes npy_record_header(const std::vector<Array>& fields, uint64_t rows);

// The header of a .npy file is a Python expression, so it may end in a comment. This one keeps the data aligned.
Bytes npy_comment(const std::string& line);
// The file need not be whole, but its header must be.
Bytes with_npy_comment(ByteView npy, ByteView comment);

// Runs the stream, to make an answer that can be kept. If its length is not known, `expected_bytes` saves copying.
HttpResponse collect_body(HttpResponse response, uint64_t expected_bytes = 0);

}  // namespace driftwell
