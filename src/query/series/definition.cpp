#include "query/series/definition.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "query/series/params.h"

namespace driftwell {
namespace {

using namespace series_params;

struct Query {
  enum class Frame { none, centre, whole };
  enum class Scans { one, several };

  std::string name;
  Answerer (*ask)(Parameters&);
  Frame frame;  // What it takes of a frame, apart from its cuts.
  Scans scans;
};

const std::vector<Query>& queries() {
  using enum Query::Frame;
  using enum Query::Scans;
  static const std::vector<Query> all{{"sums", ask_sums, whole, one},
                                      {"profile", ask_profile, whole, one},
                                      {"histogram", ask_histogram, whole, one},
                                      {"projection", ask_projection, whole, one},
                                      {"shape", ask_shape, whole, several},
                                      {"pattern-speed", ask_pattern_speed, whole, one},
                                      {"tracks", ask_track_points, none, one},
                                      {"centres", ask_centres, none, several},
                                      {"bound", ask_bound, none, several},
                                      {"groups", ask_groups, none, several},
                                      {"nearest", ask_nearest, centre, several},
                                      {"rotation-curve", ask_rotation_curve, whole, one},
                                      {"field", ask_field, none, one},
                                      {"expansion", ask_expansion, whole, one}};
  return all;
}

const Query& query_named(const std::string& name) {
  std::vector<std::string> names;
  for (const Query& query : queries()) {
    if (query.name == name) return query;
    names.push_back(query.name);
  }
  throw HttpError(400, "query must be one of {}", fmt::join(names, ", "));
}

// As a client would ask for one row.
HttpRequest request_of(const pb::SeriesDefinition& series) {
  HttpRequest request{.method = series.body().empty() ? "GET" : "POST", .body = series.body()};
  // Releases up to 0.7 stored the list as it came, and took its numbers whatever their rows.
  std::ranges::replace_if(
      request.body, [](char c) { return c == '\r' || c == '\n' || c == '\t' || c == '[' || c == ']'; }, ' ');
  for (const auto& parameter : series.parameters()) request.parameters[parameter.name()] = parameter.value();
  request.parameters.emplace("format", "npz");
  return request;
}

Answerer parse_query(Answerer (*ask)(Parameters&), const HttpRequest& request) {
  Parameters parameters(request);
  Answerer answerer = ask(parameters);
  parameters.finish();
  return answerer;
}

// The galaxy or the group with which a series moves.
class Followed {
 public:
  // Takes the parameter `follow` out of the request.
  Followed(const Query& query, HttpRequest& request) {
    const auto given = request.parameters.extract("follow");
    if (given.empty()) return;
    const size_t mark = given.mapped().find_first_of("=:");
    kind_ = mark == std::string::npos ? "galaxy" : given.mapped().substr(0, mark);
    if (kind_ != "galaxy" && kind_ != "group") throw HttpError(400, "write follow=galaxy:NUMBER or follow=group:ID");
    const HttpRequest number{.parameters = {{"follow", given.mapped().substr(mark + 1)}}};
    number_ = Parameters(number).whole("follow", 1, UINT64_MAX).value_or(0);
    if (kind_ == "galaxy") {
      locate_ = parse_query(ask_centres, {.parameters = {{"galaxy", std::to_string(number_)}, {"count", "1"}}});
      return;
    }
    HttpRequest catalogue{.parameters = {{"min_count", "1"}}};
    for (const char* name : {"since", "sources"}) {
      if (request.parameters.contains(name)) catalogue.parameters[name] = request.parameters[name];
    }
    if (query.ask != ask_groups && !names_groups(request)) {
      request.parameters.erase("since");
      if (query.ask != ask_bound && query.ask != ask_centres) request.parameters.erase("sources");
    }
    locate_ = parse_query(ask_groups, catalogue);
  }

  static bool names_groups(const HttpRequest& request) {
    const StringMap& all = request.parameters;
    return all.contains("group") || all.contains("not_group") || all.contains("debris");
  }

  explicit operator bool() const { return locate_ != nullptr; }

  void find(StepReader& reader, Room& room) {
    const std::vector<Array> found = unpack_arrays(share(locate_(reader, room).body));
    const std::vector<double> centres = values_of<double>(found, "centres");
    const std::vector<double> velocities = values_of<double>(found, "velocities");
    const std::vector<uint64_t> ids = values_of<uint64_t>(found, "ids");
    const size_t first = 3 * static_cast<size_t>(std::ranges::find(ids, number_) - ids.begin());
    if (first >= centres.size()) {
      throw HttpError(400, "{} {} has no centre to follow; end the series before this step", kind_, number_);
    }
    centre_ = {centres[first], centres[first + 1], centres[first + 2]};
    velocity_ = {velocities[first], velocities[first + 1], velocities[first + 2]};
  }

  // Makes it the request's frame, and the origin of its regions.
  void move(const Query& query, HttpRequest& request) const {
    const auto set = [&](const std::string& name, const std::vector<double>& values) {
      request.parameters[name] = fmt::format("{}", fmt::join(values, ","));
    };
    const auto shift = [&](const std::string& name, const std::string& form, size_t count) {
      std::vector<double> values = Parameters(request).numbers(name, form);
      if (values.empty()) return;
      for (size_t i = 0; i < count; ++i) values[i] += centre_[i % 3];
      set(name, values);
    };
    if (request.parameters.contains("centre") || request.parameters.contains("velocity")) {
      throw HttpError(400, "follow gives the centre and the velocity, so leave those out");
    }
    const Query::Frame frame = request.parameters.contains("cut") ? Query::Frame::whole : query.frame;
    if (frame != Query::Frame::none) set("centre", centre_);
    if (frame == Query::Frame::whole) set("velocity", velocity_);
    shift("sphere", "x,y,z,r", 3);
    shift("box", "xmin,ymin,zmin,xmax,ymax,zmax", 6);
  }

  void describe(std::vector<Array>& arrays) const {
    arrays.push_back(make_array("followed_centre", centre_));
    arrays.push_back(make_array("followed_velocity", velocity_));
  }

 private:
  std::string kind_;
  uint64_t number_ = 0;
  Answerer locate_;
  std::vector<double> centre_{0, 0, 0};
  std::vector<double> velocity_{0, 0, 0};
};

// The file's bytes, and what its headers said.
std::vector<Array> arrays_of_picture(const StepReader& reader, const HttpResponse& picture) {
  const HttpRequest headers{.parameters = picture.headers};
  Parameters said(headers);
  std::vector<Array> arrays{
      {"png", Element::uint8, {picture.body.size()}, [png = picture.body](const BodySink& sink) { sink(png); }}};
  // Only the picture of a projection has these.
  if (const std::vector<double> centre = said.numbers("Driftwell-Centre", "x,y,z"); !centre.empty()) {
    arrays.push_back(make_array("centre", centre));
    arrays.push_back(make_scalar("width", said.numbers("Driftwell-Width", "width").at(0)));
  }
  if (const std::vector<double> range = said.numbers("Driftwell-Range", "vmin,vmax"); !range.empty()) {
    arrays.push_back(make_scalar("vmin", range.at(0)));
    arrays.push_back(make_scalar("vmax", range.at(1)));
  }
  return with_provenance(reader, std::move(arrays));
}

// A query's numbers are in the units of its step, so they would change their meaning from one row to the next.
void refuse_numbers_across_units(const PoolView& view, const pb::SeriesDefinition& series) {
  const StringMap given = request_of(series).parameters;
  std::string number = series.query() == "field" ? "points" : "";
  for (const char* name : {"sphere", "box", "cut", "centre", "velocity", "observer", "rmin", "rmax", "xrange", "yrange",
                           "width", "vmin", "vmax", "scale"}) {
    if (number.empty() && given.contains(name)) number = name;
  }
  if (number.empty()) return;
  const auto origin = [&](uint32_t row) { return &run_with_step(*view.config, view.run(), step_of_row(series, row)); };
  const Units units = units_of(*origin(0));
  for (uint32_t row = 1; row < series.rows(); ++row) {
    const UnitChange change(*origin(row), units);
    if (change.length == 1 && change.mass == 1 && change.velocity == 1) continue;
    throw HttpError(400,
                    "step {0} has other units than the steps before it, so {1} would change its meaning; order "
                    "one series up to step {2}, and one from step {0} on",
                    step_of_row(series, row).value, number, step_of_row(series, row - 1).value);
  }
}

}  // namespace

pb::SeriesDefinition read_definition(const PoolView& view, const HttpRequest& request) {
  const pb::Run& run = view.run();
  Parameters parameters(request);
  const Query& query = query_named(parameters.text("query").value_or(""));
  if (!request.body.empty() && (query.ask == ask_groups || query.ask == ask_rotation_curve))
    throw HttpError(400, "{} is about all particles, and takes no IDs", query.name);
  const uint64_t earliest = lineage_of(*view.config, run).front()->first_step();
  const uint64_t first = parameters.whole("from", 0, INT64_MAX).value_or(earliest);
  const uint64_t last =
      parameters.whole("to", 0, INT64_MAX)
          .value_or(run.has_last_step() ? run.last_step() : newest_or_first(run, view.history()).value);
  const uint64_t every = parameters.whole("every", 1, INT64_MAX).value_or(1);
  if (first > last) throw HttpError(400, "from must not be greater than to, which is {}", last);
  if (first < earliest) throw HttpError(410, "step {} was deleted with the run that this one branched from", first);
  const uint64_t rows = (last - first) / every + 1;
  if (rows > kMaxRows) throw HttpError(413, "that is {} rows, and the most is {}; raise every", rows, kMaxRows);

  pb::SeriesDefinition series;
  series.set_run(run.id());
  series.set_owner(request.caller.name);
  series.set_query(query.name);
  series.set_first_step(first);
  series.set_every(every);
  series.set_rows(static_cast<uint32_t>(rows));
  series.set_body(query.ask == ask_field ? plain_list_of_points(request.body) : plain_list_of_ids(request.body));
  if (series.body().empty() && !request.body.empty())
    throw HttpError(400, "the body must list at least one ID or point");
  // Arrays can be read in either format.
  const bool is_picture = parameters.choice("format", {"json", "npz", "png"}) == "png";
  for (const auto& [name, value] : request.parameters) {
    if (name == "format" ? !is_picture : parameters.was_asked_for(name)) continue;
    pb::SeriesDefinition::Parameter& parameter = *series.add_parameters();
    parameter.set_name(name);
    parameter.set_value(value);
  }

  if (const std::optional<Step> since = reference_step_of(series); since && since->value < earliest)
    throw HttpError(410, "step {} was deleted with the run that this one branched from", since->value);

  HttpRequest row = request_of(series);
  if (const Followed followed(query, row); followed) followed.move(query, row);
  parse_query(query.ask, row);
  refuse_numbers_across_units(view, series);
  const uint64_t bytes = estimate_bytes(series);
  if (bytes > kMaxBytes || bytes / rows > kMaxRowBytes) {
    throw HttpError(
        413,
        "this series would take about {} MiB, and the most is {} MiB, with {} MiB in a row; raise every, or "
        "ask for fewer cells or IDs, or a lower count",
        bytes >> 20, kMaxBytes >> 20, kMaxRowBytes >> 20);
  }
  return series;
}

std::optional<Step> reference_step_of(const pb::SeriesDefinition& series) {
  const HttpRequest request = request_of(series);
  const std::optional<uint64_t> since = Parameters(request).whole("since", 0, UINT64_MAX);
  return since ? std::optional(Step{*since}) : std::nullopt;
}

uint64_t estimate_bytes(const pb::SeriesDefinition& series) {
  constexpr uint64_t kBytesOfNames = 1024;
  const HttpRequest request = request_of(series);
  Parameters parameters(request);
  const auto number = [&](const std::string& name, uint64_t usual) {
    return parameters.whole(name, 0, UINT32_MAX).value_or(usual);
  };
  const uint64_t means = 2 * parameters.words("mean").size();
  const std::string& query = series.query();
  uint64_t cells = 0, columns = 0;
  if (query == "projection") {
    const std::vector<uint64_t> pixels = parameters.wholes("pixels", 1, UINT32_MAX);
    cells = pixels.empty() ? 512UL * 512 : pixels.front() * pixels.back();
    columns = 1 + means;
  } else if (query == "histogram") {
    cells = number("xbins", 64) * (parameters.text("y") ? number("ybins", 64) : 1);
    columns = (parameters.text("y") ? 2 : 3) + means;
  } else if (query == "profile") {
    cells = number("bins", 32);
    columns = 7 + means + 2 * number("fourier", 0);
  } else if (query == "shape") {
    cells = number("bins", 8);
    columns = 15;
  } else if (query == "tracks") {
    cells = parameters.ids().size();
    columns = 7;
  } else if (query == "nearest") {
    cells = number("count", 1);
    columns = 10;
  } else if (query == "bound" && parameters.text("members") == "true") {
    cells = number("count", kDefaultBoundSample);
    columns = 1;
  } else if (query == "field") {
    cells = parameters.points(SIZE_MAX).size() / 3;
    columns = 4;
  } else if (query == "expansion") {
    cells = (number("nmax", 14) + 1) * (number("lmax", 6) + 1) * (number("lmax", 6) + 1);
    columns = 2;
  }
  const uint64_t bytes =
      parameters.text("format") == "png" ? cells / kUsualPixelsInAByte : cells * columns * sizeof(double);
  return series.rows() * (kBytesOfNames + bytes);
}

Bytes compute_row(const pb::SeriesDefinition& series, StepReader& reader, Room& room) {
  const Query& query = query_named(series.query());
  HttpRequest request = request_of(series);
  Followed followed(query, request);
  reader.answer_as_row(/*is_passing=*/query.scans == Query::Scans::one && !followed &&
                       !Followed::names_groups(request));
  if (followed) {
    followed.find(reader, room);
    followed.move(query, request);
  }
  HttpResponse response = parse_query(query.ask, request)(reader, room);
  std::vector<Array> arrays = request.parameters["format"] == "png" ? arrays_of_picture(reader, response)
                                                                    : unpack_arrays(share(std::move(response.body)));
  if (!is_sound(reader.standing())) arrays.pop_back();
  if (followed) followed.describe(arrays);
  // This comes last, since the rows that release 0.6 has stored lack it.
  if (request.parameters["format"] == "png" && request.parameters.contains("exact")) {
    const auto share = response.headers.find("Driftwell-Sample");
    arrays.push_back(make_scalar("sample", share == response.headers.end() ? 1 : std::stod(share->second)));
  }
  return pack_arrays(arrays);
}

}  // namespace driftwell
