#include "query/step_edit.h"

#include <algorithm>
#include <sstream>

#include "dynamics/migration.h"
#include "query/answers/parameters.h"
#include "query/holder/selector.h"

namespace driftwell {
namespace {

constexpr size_t kMaxRemovalBytes = 4000;  // Every server keeps the text in memory, with the run's settings.

StringMap split(const std::string& removal) {
  if (removal.size() > kMaxRemovalBytes)
    throw InputError("--remove: a selection has at most {} characters; use id_range for many IDs", kMaxRemovalBytes);
  StringMap parameters;
  std::istringstream words(removal);
  for (std::string word; words >> word;) {
    const size_t equals = word.find('=');
    if (equals == std::string::npos) throw InputError("--remove: write '{}' as NAME=VALUE, as in galaxy=2", word);
    if (!parameters.emplace(word.substr(0, equals), word.substr(equals + 1)).second)
      throw InputError("--remove: {} is given twice; a list has commas between its values", word.substr(0, equals));
  }
  if (parameters.empty()) throw InputError("--remove needs a selection, such as galaxy=2");
  return parameters;
}

pb::Selection selection_of(const std::string& removal) try {
  const HttpRequest request{.method = "GET", .parameters = split(removal)};
  Parameters parameters(request);
  pb::Selection selection = parameters.selection();
  parameters.finish();
  if (selection.has_groups() || !selection.orientation().observer().empty() ||
      std::ranges::any_of(selection.cuts(), needs_mass_model, &pb::Selection::Cut::quantity)) {
    throw InputError(
        "--remove cannot select by groups, the potential, the energy or an observer; use galaxy, types, ids, id_range, "
        "sphere, box, sample or another cut");
  }
  return selection;
} catch (const HttpError& error) {
  throw InputError("--remove: {}", error.what());
}

class Marker final : public ScanVisitor {
 public:
  explicit Marker(std::vector<bool>& is_selected) : is_selected_(is_selected) {}

  bool needs(ColumnGroup /*group*/) const override { return false; }
  void take(uint8_t /*number*/, const Particles& /*particles*/, IndexSpan indices) override {
    for (const uint32_t index : indices) is_selected_[index] = true;
  }

 private:
  std::vector<bool>& is_selected_;
};

Particles without_selected(const Particles& particles, const Grid& grid, const pb::Selection& selection) {
  std::vector<bool> is_selected(particles.size());
  Marker marker(is_selected);
  Selector(selection, grid).scan(ServedSlice({}, particles), {}, marker);
  Indices others;
  for (uint32_t index = 0; index < particles.size(); ++index) {
    if (!is_selected[index]) others.push_back(index);
  }
  return gather(particles, others);
}

}  // namespace

StringMap parameters_of_removal(const std::string& removal) {
  selection_of(removal);
  return split(removal);
}

Particles edited(const Particles& particles, const Grid& grid, const StepEdit& edit) {
  Particles result;
  if (edit.removal.empty()) {
    result = particles;
  } else {
    pb::Selection selection = selection_of(edit.removal);
    selection.set_sample_salt(edit.sample_salt);
    result = without_selected(particles, grid, selection);
  }
  result.append(edit.added);
  return result;
}

}  // namespace driftwell
