// The self-bound part of a selection. It is found in a sample, on the server that takes the query.
#include <numeric>

#include "dynamics/unbinding.h"
#include "query/answers/answers.h"
#include "query/answers/cells.h"

namespace driftwell {
namespace {

constexpr uint64_t kDefaultSample = 30'000;  // Gives the mass to about 1%, and a round takes about 10 ms.
constexpr uint64_t kMaxSample = 200'000;
// A force calculation takes about as long for one particle as encoding this many items of an answer.
constexpr uint64_t kItemsInForce = 8;
// Most selections settle within twenty rounds. By this one, a round removes only a handful of particles.
constexpr int kMaxRounds = 100;

// Weights each type's particles so that the sample has the selection's mass of that type.
void give_masses(Particles& sample, const std::vector<double>& type_masses) {
  std::array<double, kTypes> sampled{};
  for (size_t i = 0; i < sample.size(); ++i) sampled[sample.type[i]] += sample.mass[i];
  for (size_t i = 0; i < sample.size(); ++i) {
    if (sample.mass[i] > 0) sample.mass[i] *= type_masses[sample.type[i]] / sampled[sample.type[i]];
  }
}

}  // namespace

Answerer ask_bound(Parameters& parameters) {
  const pb::Selection selection = parameters.selection();
  const uint64_t count = parameters.whole("count", 100, kMaxSample).value_or(kDefaultSample);
  const bool lists_members = parameters.choice("members", {"false", "true"}) == "true";
  return [=, format = parameters.choice("format", {"json", "npz"})](StepReader& reader, Room& room) {
    const Admission::Ticket ticket = room.admit_wide(reader, selection);
    pb::Binning by_type;
    by_type.set_mass_words(2);
    *by_type.add_axes() = type_axis();
    const std::vector<double> selected_masses = Cells(reader, selection, by_type).masses();
    Particles sample = draw_sample(reader, selection, count);
    const uint64_t sample_size = sample.size();
    give_masses(sample, selected_masses);

    Unbinding unbinding(reader.physics(), std::move(sample));
    for (int round = 0; round < kMaxRounds && !unbinding.finished(); ++round) {
      reader.compute(kItemsInForce * unbinding.remaining().size(), [&] { unbinding.run_round(); });
    }

    const Particles& bound = unbinding.remaining();
    std::vector<double> type_masses(kTypes);
    for (size_t i = 0; i < bound.size(); ++i) type_masses[bound.type[i]] += bound.mass[i];
    const auto total = [](const std::vector<double>& masses) {
      return std::accumulate(masses.begin(), masses.end(), 0.0);
    };
    const auto listed = [](const Vector& vector) { return std::vector(vector.begin(), vector.end()); };
    std::vector<Array> arrays{make_scalar("mass", total(type_masses)),
                              make_array("type_masses", type_masses),
                              make_array("centre", listed(unbinding.centre())),
                              make_array("velocity", listed(unbinding.velocity())),
                              make_scalar("selected_mass", total(selected_masses)),
                              make_scalar("sample_count", sample_size),
                              make_scalar("bound_count", uint64_t{bound.size()})};
    if (lists_members) arrays.push_back(make_array("ids", bound.id));
    return table_response(reader, std::move(arrays), format);
  };
}

}  // namespace driftwell
