#include "query/answers/arrays.h"

#include <fmt/compile.h>
#include <fmt/ranges.h>
#include <zlib.h>

#include <cmath>

namespace driftwell {
namespace {

constexpr size_t kJsonPieceBytes = 128 << 10;
constexpr ByteView kNpyMagic("\x93NUMPY\x01\x00", 8);
constexpr size_t kNpyAlignment = 64;

std::string numpy_type(Element element) {
  return element == Element::float64 ? "'<f8'" : element == Element::uint64 ? "'<u8'" : "'|u1'";
}

std::string numpy_shape(const std::vector<uint64_t>& shape) {
  return fmt::format("({}{})", fmt::join(shape, ", "), shape.size() == 1 ? "," : "");
}

// Version 1.0 of the format, as numpy.lib.format describes it.
Bytes npy_header(const std::string& type, const std::vector<uint64_t>& shape) {
  std::string text = fmt::format("{{'descr': {}, 'fortran_order': False, 'shape': {}}}", type, numpy_shape(shape));
  text.append(kNpyAlignment - 1 - (kNpyMagic.size() + sizeof(uint16_t) + text.size()) % kNpyAlignment, ' ') += '\n';
  ByteWriter length;
  length.put(static_cast<uint16_t>(text.size()));
  return Bytes(kNpyMagic) + length.take() + text;
}

void write_npy(const Array& array, const BodySink& sink) {
  sink(npy_header(numpy_type(array.element), array.shape));
  array.emit(sink);
}

// A ZIP archive without compression (PKWARE's APPNOTE, section 4.3). Sizes and checksums follow each member, so it
// needs no seeking. It must stay under 4 GiB.
class ZipStream {
 public:
  explicit ZipStream(const BodySink& sink) : sink_(sink) {}

  void add(const std::string& name, const std::function<void(const BodySink&)>& contents) {
    const uint32_t start = offset_;
    write(pack_fields(kLocalHeader) + describe(name, 0, 0) + name);
    uint32_t crc = 0, size = 0;
    contents([&](ByteView bytes) {
      if (bytes.empty()) return;  // To zlib a null pointer means "start again".
      crc = crc32_z(crc, reinterpret_cast<const Bytef*>(bytes.data()), bytes.size());
      size += bytes.size();
      write(bytes);
    });
    write(pack_fields(kDataDescriptor, crc, size, size));
    directory_ += pack_fields(kDirectoryHeader, kVersion) + describe(name, crc, size) +
                  pack_fields(kNone, kNone, kNone, uint32_t{0}, start) + name;
    ++members_;
  }

  void finish() {
    const auto size = static_cast<uint32_t>(directory_.size());
    write(directory_ + pack_fields(kDirectoryEnd, kNone, kNone, members_, members_, size, offset_, kNone));
  }

 private:
  static constexpr uint32_t kLocalHeader = 0x04034b50, kDataDescriptor = 0x08074b50;
  static constexpr uint32_t kDirectoryHeader = 0x02014b50, kDirectoryEnd = 0x06054b50;
  static constexpr uint16_t kVersion = 20, kSizesFollow = 8, kNone = 0, kFirstDayOf1980 = 0x21;

  template <class... Fields>
  static Bytes pack_fields(Fields... fields) {
    ByteWriter out;
    (out.put(fields), ...);
    return out.take();
  }
  static Bytes describe(const std::string& name, uint32_t crc, uint32_t size) {
    return pack_fields(kVersion, kSizesFollow, kNone, kNone, kFirstDayOf1980, crc, size, size,
                       static_cast<uint16_t>(name.size()), kNone);
  }
  void write(ByteView bytes) {
    sink_(bytes);
    offset_ += bytes.size();
  }

  const BodySink& sink_;
  uint32_t offset_ = 0;
  uint16_t members_ = 0;
  Bytes directory_;
};

void write_npz(const std::vector<Array>& arrays, const BodySink& sink) {
  ZipStream zip(sink);
  for (const Array& array : arrays) zip.add(array.name + ".npy", [&](const BodySink& to) { write_npy(array, to); });
  zip.finish();
}

void append_element(Element element, ByteReader& in, std::string& text) {
  std::array<char, 32> digits;
  char* end = digits.data();
  if (element != Element::float64) {
    end = fmt::format_to(end, FMT_COMPILE("{}"), element == Element::uint8 ? in.get<uint8_t>() : in.get<uint64_t>());
  } else if (const auto value = in.get<double>(); std::isfinite(value)) {
    end = fmt::format_to(end, FMT_COMPILE("{}"), value);
  } else {
    text += "null";
  }
  text.append(digits.data(), end);
}

void write_json_array(const Array& array, std::string& text, const BodySink& sink) {
  std::vector<uint64_t> spans;  // How many elements each level of brackets holds, innermost first.
  uint64_t elements = 1;
  for (auto extent = array.shape.rbegin(); extent != array.shape.rend(); ++extent) spans.push_back(elements *= *extent);
  if (elements == 0) text += "[]";
  uint64_t done = 0;
  array.emit([&](ByteView bytes) {
    for (ByteReader in(bytes); !in.done();) {
      if (done > 0) text += ',';
      for (const uint64_t span : spans) text.append(done % span == 0 ? 1 : 0, '[');
      append_element(array.element, in, text);
      ++done;
      for (const uint64_t span : spans) text.append(done % span == 0 ? 1 : 0, ']');
      if (text.size() < kJsonPieceBytes) continue;
      sink(text);
      text.clear();
    }
  });
}

void write_json(const std::vector<Array>& arrays, const BodySink& sink) {
  std::string text;
  for (const Array& array : arrays) {
    text += fmt::format("{}\"{}\":", &array == &arrays.front() ? '{' : ',', array.name);
    write_json_array(array, text, sink);
  }
  sink(text + "}\n");
}

}  // namespace

size_t size_of(Element element) { return element == Element::uint8 ? sizeof(uint8_t) : sizeof(uint64_t); }

size_t encoded_size_of(Element element, const std::string& format) {
  if (format != "json") return size_of(element);
  return element == Element::float64 ? 26 : element == Element::uint64 ? 21 : 4;
}

HttpResponse stream_arrays(std::vector<Array> arrays, const std::string& format) {
  uint64_t held_bytes = 0;
  for (const Array& array : arrays) held_bytes += array.memory_bytes;
  return {.content_type = format == "json" ? "application/json" : "application/x-" + format,
          .stream =
              [arrays = std::move(arrays), format](const BodySink& sink) {
                if (format == "json") return write_json(arrays, sink);
                if (format == "npz") return write_npz(arrays, sink);
                write_npy(arrays.front(), sink);
              },
          .held_bytes = held_bytes};
}

Bytes pack_arrays(const std::vector<Array>& arrays) {
  Bytes packed;
  for (const Array& array : arrays) {
    ByteWriter header;
    header.put_bytes(array.name);
    header.put(static_cast<uint8_t>(array.element));
    header.put(static_cast<uint8_t>(array.shape.size()));
    for (const uint64_t extent : array.shape) header.put(static_cast<uint32_t>(extent));
    packed += header.take();
    array.emit([&](ByteView bytes) { packed += bytes; });
  }
  return packed;
}

std::vector<Array> unpack_arrays(const SharedBytes& packed) {
  std::vector<Array> arrays;
  for (ByteReader in(*packed); !in.done();) {
    Array& array = arrays.emplace_back();
    array.name = in.get_bytes();
    array.element = static_cast<Element>(in.get<uint8_t>());
    array.shape.resize(in.get<uint8_t>());
    array.memory_bytes = size_of(array.element);
    for (uint64_t& extent : array.shape) {
      extent = in.get<uint32_t>();
      array.memory_bytes = std::min<uint64_t>(array.memory_bytes * extent, UINT32_MAX);
    }
    array.emit = [packed, values = in.take(array.memory_bytes)](const BodySink& sink) { sink(values); };
  }
  return arrays;
}

Bytes npy_record_header(const std::vector<Array>& fields, uint64_t rows) {
  std::vector<std::string> types;
  for (const Array& field : fields) {
    types.push_back(fmt::format("('{}', {}, {})", field.name, numpy_type(field.element),
                                numpy_shape({field.shape.begin() + 1, field.shape.end()})));
  }
  return npy_header(fmt::format("[{}]", fmt::join(types, ", ")), {rows});
}

Bytes npy_comment(const std::string& line) {
  Bytes comment = "# " + line;
  return comment.append(kNpyAlignment - comment.size() % kNpyAlignment, ' ');
}

Bytes with_npy_comment(ByteView npy, ByteView comment) {
  ByteReader in(npy);
  in.take(kNpyMagic.size());
  const ByteView header = in.take(in.get<uint16_t>());
  ByteWriter length;
  length.put(static_cast<uint16_t>(header.size() + comment.size()));
  const size_t newline = kNpyMagic.size() + sizeof(uint16_t) + header.size() - 1;
  return Bytes(npy).insert(newline, comment).replace(kNpyMagic.size(), sizeof(uint16_t), length.take());
}

HttpResponse collect_body(HttpResponse response, uint64_t expected_bytes) {
  if (!response.stream) return response;
  response.body.reserve(response.stream_bytes.value_or(expected_bytes));
  std::exchange(response.stream, nullptr)([&](ByteView bytes) { response.body += bytes; });
  response.stream_bytes.reset();
  response.held_bytes = 0;
  return response;
}

}  // namespace driftwell
