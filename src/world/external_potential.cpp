#include "world/external_potential.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <optional>

#include "base/errors.h"
#include "base/key_values.h"

namespace driftwell {
namespace {

// These limits keep every power that the formulas take within the range of a double.
constexpr double kSmallest = 1e-50;
constexpr double kLargest = 1e50;

constexpr size_t kNumbersInTerm = 1 + ExternalPotential::kMaxParameters;

struct ParameterRule {
  const char* name;
  double min = kSmallest;
  double max = kLargest;
  std::optional<double> fallback;  // If there is none, the parameter is required.
};

struct KindRule {
  std::string name;
  std::vector<ParameterRule> parameters;
};

// In the order of ExternalPotential::Kind.
const std::vector<KindRule>& kind_rules() {
  static const std::vector<KindRule> rules{
      {"nfw", {{"mass"}, {"scale"}}},
      {"hernquist", {{"mass"}, {"scale"}}},
      {"plummer", {{"mass"}, {"scale"}}},
      {"miyamoto-nagai", {{"mass"}, {"a", 0}, {"b"}}},
      {"logarithmic", {{"speed"}, {"core"}, {"qy", 0.01, 100, 1}, {"qz", 0.01, 100, 1}}},
  };
  return rules;
}

}  // namespace

ExternalPotential ExternalPotential::parse(const std::string& text) {
  KeyValues given("--external", text);
  const std::vector<KindRule>& rules = kind_rules();
  const auto rule = std::ranges::find(rules, given.name(), &KindRule::name);
  if (rule == rules.end()) {
    std::vector<std::string> names;
    for (const KindRule& known : rules) names.push_back(known.name);
    throw InputError("--external: '{}' is not a kind of potential; they are {}", given.name(), fmt::join(names, ", "));
  }

  ExternalPotential potential{.kind = static_cast<Kind>(rule - rules.begin())};
  for (size_t i = 0; i < rule->parameters.size(); ++i) {
    const ParameterRule& parameter = rule->parameters[i];
    potential.parameters[i] =
        given.number(parameter.name, parameter.fallback.value_or(0), parameter.min, parameter.max);
  }
  // A misspelt name is the likely cause of a missing one, so it is reported first.
  given.refuse_unknown();
  for (const ParameterRule& parameter : rule->parameters) {
    if (!parameter.fallback && !given.has(parameter.name)) throw given.error("{} is required", parameter.name);
  }
  return potential;
}

std::string ExternalPotential::text() const {
  const KindRule& rule = kind_rules().at(static_cast<size_t>(kind));
  std::vector<std::string> items;
  for (size_t i = 0; i < rule.parameters.size(); ++i) {
    items.push_back(fmt::format("{}={}", rule.parameters[i].name, parameters[i]));
  }
  return fmt::format("{}:{}", rule.name, fmt::join(items, ","));
}

void ExternalPotentials::add(const ExternalPotential& term) {
  if (size_ == kMaxTerms) throw InputError("--external can be given at most {} times", kMaxTerms);
  terms_[size_++] = term;
}

std::vector<std::string> ExternalPotentials::texts() const {
  std::vector<std::string> texts;
  for (const ExternalPotential& term : terms()) texts.push_back(term.text());
  return texts;
}

std::vector<double> ExternalPotentials::encode() const {
  std::vector<double> numbers;
  for (const ExternalPotential& term : terms()) {
    numbers.push_back(static_cast<double>(term.kind));
    numbers.insert(numbers.end(), term.parameters.begin(), term.parameters.end());
  }
  return numbers;
}

ExternalPotentials ExternalPotentials::decode(std::span<const double> numbers) try {
  if (numbers.size() % kNumbersInTerm != 0) throw DataError("the list of external potentials is incomplete");
  ExternalPotentials decoded;
  for (; !numbers.empty(); numbers = numbers.subspan(kNumbersInTerm)) {
    const double kind = numbers[0];
    if (!(kind >= 0 && kind < static_cast<double>(kind_rules().size())) || kind != std::floor(kind)) {
      throw DataError("external potentials of kind {} are unknown", kind);
    }
    ExternalPotential term{.kind = static_cast<ExternalPotential::Kind>(kind)};
    std::copy_n(numbers.begin() + 1, term.parameters.size(), term.parameters.begin());
    decoded.add(ExternalPotential::parse(term.text()));  // Parsing checks the parameters.
  }
  return decoded;
} catch (const InputError& error) {
  throw DataError("{}", error.what());
}

}  // namespace driftwell
