#include "query/answers/parameters.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "dynamics/galaxy_ids.h"
#include "query/answers/frames.h"
#include "world/particles.h"

namespace driftwell {
namespace {

std::vector<std::string> split_at_commas(std::string_view text) {
  std::vector<std::string> words;
  for (size_t begin = 0; begin <= text.size();) {
    const size_t end = std::min(text.find(',', begin), text.size());
    words.emplace_back(text.substr(begin, end - begin));
    begin = end + 1;
  }
  return words;
}

// Sorts them and drops repeats.
void tidy_ids(std::vector<uint64_t>& ids) {
  std::sort(ids.begin(), ids.end());
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
  if (ids.size() > kMaxIds) throw HttpError(413, "ask for at most {} IDs at a time", kMaxIds);
}

void check_option(const std::string& name, const std::string& word, const std::vector<std::string>& options) {
  if (std::find(options.begin(), options.end(), word) != options.end()) return;
  throw HttpError(400, "{}: '{:.40}' is not one of {}", name, word, fmt::join(options, ", "));
}

}  // namespace

std::optional<std::string> Parameters::text(const std::string& name) {
  known_.insert(name);
  const auto found = request_.parameters.find(name);
  if (found == request_.parameters.end()) return std::nullopt;
  return found->second;
}

std::vector<std::string> Parameters::words(const std::string& name) {
  const auto given = text(name);
  return given ? split_at_commas(*given) : std::vector<std::string>();
}

std::string Parameters::choice(const std::string& name, const std::vector<std::string>& options) {
  std::string chosen = text(name).value_or(options.front());
  check_option(name, chosen, options);
  return chosen;
}

std::vector<std::string> Parameters::choices(const std::string& name, const std::vector<std::string>& options) {
  const std::vector<std::string> given = words(name);
  for (const std::string& word : given) check_option(name, word, options);
  std::vector<std::string> chosen = options;
  std::erase_if(chosen, [&](const auto& option) { return std::count(given.begin(), given.end(), option) == 0; });
  return chosen;
}

std::vector<double> Parameters::numbers(const std::string& name, const std::string& form) {
  std::vector<double> values;
  for (const std::string& word : words(name)) values.push_back(parse_finite(name, word));
  if (!values.empty() && values.size() != split_at_commas(form).size()) throw HttpError(400, "write {}={}", name, form);
  return values;
}

std::optional<double> Parameters::positive(const std::string& name) {
  const std::vector<double> values = numbers(name, "NUMBER");
  if (values.empty()) return std::nullopt;
  if (values[0] < 1 / kLargestNumber) throw HttpError(400, "{} must be positive", name);
  return values[0];
}

std::vector<uint64_t> Parameters::wholes(const std::string& name, uint64_t least, uint64_t most) {
  std::vector<uint64_t> values;
  for (const std::string& word : words(name)) values.push_back(parse_whole(name, word, least, most));
  return values;
}

std::optional<uint64_t> Parameters::whole(const std::string& name, uint64_t least, uint64_t most) {
  const auto given = text(name);
  if (!given) return std::nullopt;
  return parse_whole(name, *given, least, most);
}

std::vector<uint64_t> Parameters::named_ids(const std::string& name, uint64_t least) {
  std::vector<uint64_t> ids;
  for (const std::string& word : words(name)) ids.push_back(parse_id(name, word, least));
  return ids;
}

std::vector<uint64_t> Parameters::ids() {
  std::vector<uint64_t> ids = named_ids("ids", 0);
  for_listed_ids(request_.body, [&](uint64_t id) {
    ids.push_back(id);
    if (ids.size() == 2 * kMaxIds) tidy_ids(ids);  // So that repeats cannot fill the memory.
  });
  if (ids.empty() && request_.method == "POST") throw HttpError(400, "the body must list at least one ID");
  tidy_ids(ids);
  return ids;
}

std::vector<double> Parameters::points(size_t most_numbers) {
  std::vector<double> values;
  const auto add = [&](double value) {
    if (values.size() == most_numbers) throw HttpError(413, "points: give at most {} numbers at a time", most_numbers);
    values.push_back(value);
  };
  for (const std::string& word : words("points")) add(parse_finite("points", word));
  for_listed_coordinates(request_.body, add);
  return values;
}

// A galaxy is a range of IDs too. If both are given and they do not overlap, the range is left empty.
void Parameters::read_id_range(pb::Selection& selection) {
  std::vector<uint64_t> range = named_ids("id_range", 0);
  if (!range.empty() && (range.size() != 2 || range[0] > range[1])) throw HttpError(400, "write id_range=FIRST,LAST");
  if (const auto galaxy = whole("galaxy", 1, galaxy_of(UINT64_MAX))) {
    selection.set_galaxy(*galaxy);
    if (range.empty()) range = {0, UINT64_MAX};
    range = {std::max(range[0], galaxy_id_base(*galaxy)), std::min(range[1], galaxy_id_base(*galaxy + 1) - 1)};
  }
  if (range.empty()) return;
  selection.mutable_id_range()->set_first(range[0]);
  selection.mutable_id_range()->set_last(range[1]);
}

google::protobuf::RepeatedPtrField<pb::Selection::IdRange> Parameters::sources() {
  constexpr size_t kMaxSources = 100;
  const std::vector<uint64_t> ends = named_ids("sources", 0);
  std::vector<std::pair<uint64_t, uint64_t>> ranges;
  for (size_t i = 0; i < ends.size(); i += 2) {
    if (i + 1 == ends.size() || ends[i] > ends[i + 1])
      throw HttpError(400, "write sources=FIRST,LAST,FIRST,LAST with the first and the last ID of each system");
    ranges.emplace_back(ends[i], ends[i + 1]);
  }
  if (ranges.size() > kMaxSources) throw HttpError(400, "sources: name at most {} ranges of IDs", kMaxSources);
  std::ranges::sort(ranges);
  google::protobuf::RepeatedPtrField<pb::Selection::IdRange> sources;
  for (const auto& [first, last] : ranges) {
    if (!sources.empty() && sources.rbegin()->last() >= first)
      throw HttpError(400, "sources: the ID {} is in two ranges, but a particle has only one source", first);
    pb::Selection::IdRange& range = *sources.Add();
    range.set_first(first);
    range.set_last(last);
  }
  return sources;
}

pb::Selection::Groups Parameters::origins() {
  pb::Selection::Groups groups;
  if (const std::optional<uint64_t> since = whole("since", 0, UINT64_MAX)) groups.set_since(*since);
  *groups.mutable_sources() = sources();
  return groups;
}

void Parameters::read_groups(pb::Selection& selection) {
  const bool uses_sources = was_asked_for("sources");
  pb::Selection::Groups groups = origins();
  for (const uint64_t id : named_ids("group", 1)) groups.add_members(id);
  for (const uint64_t id : named_ids("debris", 1)) groups.add_debris(id);
  for (const uint64_t id : named_ids("not_group", 1)) groups.add_excluded(id);
  if (groups.members_size() + groups.debris_size() + groups.excluded_size() == 0) {
    if (groups.has_since() || (groups.sources_size() > 0 && !uses_sources))
      throw HttpError(400, "{} is used here only with group, not_group or debris",
                      groups.has_since() ? "since" : "sources");
    return;
  }
  groups.set_share(selection.has_sample() ? selection.sample() : 1);
  *selection.mutable_groups() = std::move(groups);
}

pb::Selection Parameters::selection() {
  pb::Selection selection;
  for (const double value : numbers("sphere", "x,y,z,r")) selection.add_sphere(value);
  if (!selection.sphere().empty() && selection.sphere(3) < 0) throw HttpError(400, "sphere: the radius is negative");
  for (const double value : numbers("box", "xmin,ymin,zmin,xmax,ymax,zmax")) selection.add_box(value);
  for (int axis = 0; axis < selection.box_size() / 2; ++axis) {
    if (selection.box(axis) > selection.box(3 + axis)) throw HttpError(400, "write box=xmin,ymin,zmin,xmax,ymax,zmax");
  }
  for (const uint64_t type : wholes("types", 0, kTypes - 1)) selection.set_types(selection.types() | 1U << type);
  if (const auto sample = positive("sample")) {
    if (*sample > 1) throw HttpError(400, "sample is the share of the particles to take, so at most 1");
    selection.set_sample(*sample);
  }
  for (const uint64_t id : ids()) selection.add_ids(id);
  read_id_range(selection);
  read_groups(selection);
  read_cuts(*this, selection);
  return selection;
}

void Parameters::finish() const {
  for (const auto& [name, value] : request_.parameters) {
    if (known_.contains(name)) continue;
    throw HttpError(400, "there is no parameter '{:.40}' here; there are: {}", name, fmt::join(known_, ", "));
  }
}

}  // namespace driftwell
