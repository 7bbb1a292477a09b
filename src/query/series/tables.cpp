#include "query/series/tables.h"

#include <fmt/ranges.h>

#include <cmath>
#include <numeric>

#include "query/answers/step_reader.h"
#include "query/series/params.h"

namespace driftwell {
namespace {

// A client may save a picture by itself, so that carries its own mark.
std::vector<Array> unpack_row(const SharedBytes& packed, const pb::Standing& standing) {
  std::vector<Array> arrays = unpack_arrays(packed);
  if (is_sound(standing) || arrays.at(0).name != "png") return arrays;
  Array& picture = arrays.front();
  Bytes png;
  picture.emit([&](ByteView bytes) { png += bytes; });
  png = marked_png(png, standing);
  picture.shape = {png.size()};
  picture.emit = [kept = share(std::move(png))](const BodySink& sink) { sink(*kept); };
  return arrays;
}

std::vector<Array> marked_row(const SharedBytes& packed, const pb::Standing& standing) {
  std::vector<Array> arrays = unpack_row(packed, standing);
  if (!is_sound(standing)) arrays.push_back(make_scalar(standing_name(standing), uint64_t{1}));
  return arrays;
}

uint64_t bytes_in(const Array& array) {
  return std::accumulate(array.shape.begin(), array.shape.end(), uint64_t{size_of(array.element)}, std::multiplies());
}

// What one pass through the rows finds. Arrays go by their names, since rows of an older release may lack some.
struct Contents {
  struct Column {
    Array longest;                  // Without its values.
    std::vector<uint64_t> lengths;  // Along its first axis, in each row.
  };

  std::vector<uint32_t> rows;
  std::vector<uint64_t> steps;
  std::vector<double> times;
  std::vector<Column> columns;
  uint64_t largest_row_bytes = 0;
};

Contents read_contents(const pb::SeriesDefinition& series, RowFile& file, const Doubts& doubts) {
  Contents contents;
  const Bytes held = file.held();
  for (uint32_t row = 0; row < series.rows(); ++row) {
    if (!has_row(held, row)) continue;
    const Step step = step_of_row(series, row);
    const SharedBytes packed = share(file.read(row));
    const std::vector<Array> arrays = unpack_row(packed, standing_of(doubts, step, step));
    contents.largest_row_bytes = std::max<uint64_t>(contents.largest_row_bytes, packed->size());
    contents.rows.push_back(row);
    contents.steps.push_back(step.value);
    contents.times.push_back(values_of<double>(arrays, "time").at(0));
    for (const Array& array : arrays) {
      const auto known = std::ranges::find(contents.columns, array.name,
                                           [](const Contents::Column& column) { return column.longest.name; });
      Contents::Column& column = known != contents.columns.end() ? *known : contents.columns.emplace_back();
      column.longest = {array.name, array.element, std::max(column.longest.shape, array.shape)};
      column.lengths.resize(contents.rows.size());
      if (!array.shape.empty()) column.lengths.back() = array.shape.front();
    }
  }
  for (Contents::Column& column : contents.columns) column.lengths.resize(contents.rows.size());
  return contents;
}

HttpResponse as_json(const std::shared_ptr<const Contents>& contents, const std::shared_ptr<RowFile>& file,
                     const Doubts& doubts) {
  const auto stream = [contents, file, doubts](const BodySink& sink) {
    constexpr size_t kPieceBytes = 128 << 10;
    Bytes text = fmt::format(R"({{"steps":[{}],"times":[{}],"rows":[)", fmt::join(contents->steps, ","),
                             fmt::join(contents->times, ","));
    const auto write = [&](ByteView more) {
      if ((text += more).size() >= kPieceBytes) sink(std::exchange(text, {}));
    };
    for (size_t index = 0; index < contents->rows.size(); ++index) {
      const Step step{contents->steps[index]};
      if (index > 0) text += ',';
      stream_arrays(marked_row(share(file->read(contents->rows[index])), standing_of(doubts, step, step)), "json")
          .stream(write);
    }
    sink(text + "]}\n");
  };
  return {.stream = stream};
}

// The column of all rows, with a new first axis. A shorter one is filled up with NaN, or with 0 if it has whole
// numbers.
Array stacked(const std::shared_ptr<const Contents>& contents, const std::shared_ptr<RowFile>& file,
              const Doubts& doubts, size_t index) {
  Array all = contents->columns[index].longest;
  all.emit = [contents, file, doubts, index, row_bytes = bytes_in(all)](const BodySink& sink) {
    constexpr size_t kPieceBytes = 128 << 10;
    const std::vector<double> undefined{NAN};
    Bytes piece;
    for (size_t i = 0; i < contents->rows.size(); ++i) {
      const Step step{contents->steps[i]};
      const std::vector<Array> arrays =
          unpack_row(share(file->read(contents->rows[i])), standing_of(doubts, step, step));
      const size_t end = piece.size() + row_bytes;
      const auto array = std::ranges::find(arrays, contents->columns[index].longest.name, &Array::name);
      if (array != arrays.end()) array->emit([&](ByteView bytes) { piece += bytes; });
      while (contents->columns[index].longest.element == Element::float64 && piece.size() < end)
        piece += bytes_of(undefined);
      piece.resize(end);
      if (end >= kPieceBytes) sink(std::exchange(piece, {}));
    }
    sink(piece);
  };
  all.shape.insert(all.shape.begin(), contents->rows.size());
  return all;
}

HttpResponse as_npz(const std::shared_ptr<const Contents>& contents, const std::shared_ptr<RowFile>& file,
                    const Doubts& doubts) {
  std::vector<Array> arrays{make_array("steps", contents->steps), make_array("times", contents->times)};
  uint64_t bytes = 0;
  for (size_t index = 0; index < contents->columns.size(); ++index) {
    const Contents::Column& column = contents->columns[index];
    const std::string& name = column.longest.name;
    if (name == "step" || name == "time" || name == "steps" || name == "times") continue;
    bytes += bytes_in(arrays.emplace_back(stacked(contents, file, doubts, index)));
    if (std::ranges::min(column.lengths) != std::ranges::max(column.lengths)) {
      arrays.push_back(make_array(name + "_lengths", column.lengths));
    }
  }
  if (bytes > 3 * series_params::kMaxBytes)
    throw HttpError(413, "the rows differ too much in length for npz; ask for single steps");
  std::map<std::string, std::vector<uint64_t>> marks;
  for (size_t index = 0; index < contents->steps.size(); ++index) {
    const pb::Standing standing = standing_of(doubts, {contents->steps[index]}, {contents->steps[index]});
    if (!is_sound(standing))
      marks.try_emplace(standing_name(standing), contents->steps.size()).first->second[index] = 1;
  }
  for (const auto& [name, flags] : marks) arrays.push_back(make_array(name, flags));
  return stream_arrays(std::move(arrays), "npz");
}

}  // namespace

HttpResponse series_response(const PoolView& view, const pb::SeriesDefinition& series,
                             const std::shared_ptr<RowFile>& file, const std::string& format, bool may_be_partial) {
  const Doubts doubts = doubts_of(*view.config, view.run());
  const auto contents = std::make_shared<const Contents>(read_contents(series, *file, doubts));
  if (!may_be_partial && contents->rows.size() < series.rows()) throw DiskError("a row has just been found damaged");
  HttpResponse response = format == "json" ? as_json(contents, file, doubts) : as_npz(contents, file, doubts);
  response.held_bytes +=
      2 * contents->largest_row_bytes + contents->rows.size() * (contents->columns.size() + 3) * sizeof(uint64_t);
  response.headers["Driftwell-Rows"] = fmt::format("{}/{}", contents->rows.size(), series.rows());
  mark(response, standing_of(doubts, step_of_row(series, 0), step_of_row(series, series.rows() - 1)));
  return response;
}

HttpResponse row_response(const PoolView& view, const pb::SeriesDefinition& series, RowFile& file, uint32_t row,
                          const std::optional<std::string>& format) {
  const pb::Standing standing = standing_of(*view.config, view.run(), step_of_row(series, row));
  const SharedBytes packed = share(file.read(row));
  const std::vector<Array> stored = unpack_arrays(packed);
  const Array& first = stored.at(0);
  HttpResponse response =
      !format && first.name == "png"
          ? HttpResponse{.content_type = "image/png", .stream = first.emit, .held_bytes = packed->size()}
          : stream_arrays(marked_row(packed, standing), format.value_or("json"));
  for (const double sample : values_of<double>(stored, "sample")) {
    if (sample < 1) response.headers["Driftwell-Sample"] = fmt::format("{}", sample);
  }
  mark(response, standing);
  return response;
}

}  // namespace driftwell
