#include "formats/box_meaning.h"

#include <cmath>
#include <numbers>

#include "base/key_values.h"
#include "formats/unit_choice.h"

namespace driftwell {
namespace {

constexpr double kMegaparsec = 1000 * Units{}.length_cm;
constexpr double kTolerance = 1e-4;  // Between a header's time and its redshift.
// Today's density of radiation times h^2: photons alone, and with three massless neutrinos, each with a margin.
constexpr double kLeastRadiation = 2e-5, kMostRadiation = 5e-5;

// monofonIC counts radiation in the expansion, but GADGET's header has no place for it. It shows only as what the other
// two densities lack of 1. Densities that a person has rounded can lack as much, but then it is a round number.
std::optional<double> radiation_in(const Cosmology& stated, double h) {
  if (stated.omega_radiation) return stated.omega_radiation;
  if (!stated.omega_lambda || stated.omega_matter == 0) return std::nullopt;
  const double rest = 1 - stated.omega_matter - *stated.omega_lambda;
  if (std::abs(rest) < 1e-7) return 0;
  const bool is_round = std::abs(std::remainder(rest, 5e-5)) < 1e-7;
  const bool is_radiation = rest * h * h > kLeastRadiation && rest * h * h < kMostRadiation && !is_round;
  return is_radiation ? std::optional(rest) : std::nullopt;
}

double scale_factor_in(const SnapshotHeader& header, BoxConvention convention) {
  const Cosmology& stated = header.cosmology;
  // In a file for SWIFT, MUSIC writes the redshift in the scale factor's place too.
  if (stated.scale_factor && stated.scale_factor != stated.redshift) return *stated.scale_factor;
  if (!stated.redshift) return header.time;
  const double of_redshift = scale_factor_at(*stated.redshift);
  if (std::abs(header.time / of_redshift - 1) < kTolerance) return header.time;
  if (convention == BoxConvention::swift && *stated.redshift > 0) return of_redshift;  // SWIFT's time is an age.
  throw InputError(
      "its time of {:g} is not the scale factor at its redshift of {:g}: say which is right with redshift=Z in "
      "--cosmology",
      header.time, *stated.redshift);
}

// A key's value, or else the file's. Both must lie within these bounds.
double settle_key(KeyValues& keys, const char* key, std::optional<double> stated, double least, double most) {
  if (!keys.has(key) && !stated) throw InputError("its header has no {0}: add {0}=... to --cosmology", key);
  const double value = keys.number(key, stated.value_or(0), least, most);
  if (value >= least && value <= most) return value;
  throw InputError("its header gives {0} = {1:g}, which is not from {2:g} to {3:g}: add {0}=... to --cosmology", key,
                   value, least, most);
}

std::optional<double> unless_zero(double value) { return value != 0 ? std::optional(value) : std::nullopt; }

}  // namespace

BoxConvention settle_convention(const SnapshotHeader& header, std::optional<BoxConvention> chosen) {
  const Cosmology& stated = header.cosmology;
  if (stated.is_tipsy) throw InputError("a box must be in one of GADGET's formats, and this is a Tipsy file");
  if (header.box && chosen == BoxConvention::swift)
    throw InputError("Driftwell wrote it in GADGET's convention, so leave out --convention swift");
  if (chosen) return *chosen;
  if (stated.has_swifts_units) return BoxConvention::swift;
  if (stated.has_gadgets_header) return BoxConvention::gadget;
  throw InputError(
      "it has neither SWIFT's group Units nor GADGET's Omega0 and HubbleParam, so it does not say what its numbers "
      "mean: pass --convention gadget if lengths and masses are over h and velocities over the root of a, or "
      "--convention swift if they have no such factors");
}

BoxEpoch settle_epoch(const SnapshotHeader& header, BoxConvention convention, const std::string& text,
                      std::vector<std::string>& notes) {
  if (text != "from-file" && text.find('=') == std::string::npos)
    throw InputError("--cosmology is from-file, or a list such as omega_m=0.308,h=0.678, and not '{}'", text);
  KeyValues keys("the option", text == "from-file" ? "--cosmology" : "--cosmology:" + text);
  const Cosmology& stated = header.cosmology;
  Universe universe;
  universe.omega_matter = settle_key(keys, "omega_m", unless_zero(stated.omega_matter), 0.01, 10);
  universe.h = settle_key(keys, "h", unless_zero(stated.h), 0.1, 2);
  const std::optional<double> radiation = radiation_in(stated, universe.h);
  if (stated.is_from_monofonic && !radiation && !keys.has("omega_r")) {
    throw InputError(
        "monofonIC wrote it, which counts radiation in the expansion unless ZeroRadiation is set, and the header does "
        "not say which: add omega_r=... from monofonIC's log to --cosmology, or omega_r=0");
  }
  universe.omega_radiation = settle_key(keys, "omega_r", radiation.value_or(0), 0, 0.01);
  // The file's dark energy belongs to its other densities. With others, space is flat.
  const bool is_as_stated = stated.omega_lambda && std::abs(universe.omega_matter - stated.omega_matter) < 1e-6 &&
                            universe.omega_radiation == radiation.value_or(0);
  const double flat = 1 - universe.omega_matter - universe.omega_radiation;
  universe.omega_lambda = settle_key(keys, "omega_lambda", is_as_stated ? *stated.omega_lambda : flat, -10, 10);
  universe.w0 = settle_key(keys, "w0", stated.w0.value_or(-1), -3, 0);
  universe.wa = settle_key(keys, "wa", stated.wa.value_or(0), -3, 3);
  const double redshift =
      keys.number("redshift", 0, redshift_at(kLatestScaleFactor), redshift_at(kEarliestScaleFactor));
  const double a = keys.has("redshift") ? scale_factor_at(redshift) : scale_factor_in(header, convention);
  keys.refuse_unknown();
  if (!(a >= kEarliestScaleFactor && a <= kLatestScaleFactor))
    throw InputError("its header gives a scale factor of {:g}: add redshift=Z to --cosmology", a);
  require_expansion(universe, a, a);
  notes.push_back(fmt::format(
      "the box is at redshift {:.6g}, with omega_m={:.6g},omega_lambda={:.6g},omega_r={:.6g},w0={:g},wa={:g},h={:.6g}",
      redshift_at(a), universe.omega_matter, universe.omega_lambda, universe.omega_radiation, universe.w0, universe.wa,
      universe.h));
  return {universe, a};
}

void require_expansion(const Universe& universe, double from, double to) {
  if (to > kLatestScaleFactor)
    throw InputError("a box cannot go beyond redshift {:g}", redshift_at(kLatestScaleFactor));
  for (double a = from;; a = std::min(to, 1.01 * a)) {
    // Steps are measured in the scale factor, which cannot serve as a clock where the expansion all but halts.
    if (!(universe.expansion_rate(a) > 0.3 * std::sqrt(universe.omega_matter / (a * a * a))))
      throw InputError("this universe all but stops expanding at redshift {:.3g}: check --cosmology", redshift_at(a));
    if (a >= to) return;
  }
}

Units settle_box_units(const SnapshotHeader& header, const PhysicsChoices& choices, const Universe& universe,
                       double side, double mass) {
  Units units = header.units.value_or(Units{});
  units.length_cm = positive("--unit-length", choices.unit_length_cm.value_or(units.length_cm));
  units.mass_g = positive("--unit-mass", choices.unit_mass_g.value_or(units.mass_g));
  units.velocity_cm_s = positive("--unit-velocity", choices.unit_velocity_cm_s.value_or(units.velocity_cm_s));
  const auto omega_in = [&](const Units& tried) {
    const double hubble = hubble_rate_in(tried);
    return 8 * std::numbers::pi * tried.G() * mass / (3 * hubble * hubble * side * side * side);
  };
  if (!choices.unit_length_cm && !header.stated_units.length) {
    const Units larger{kMegaparsec, units.mass_g, units.velocity_cm_s};
    const auto misfit = [&](const Units& tried) { return std::abs(std::log(omega_in(tried) / universe.omega_matter)); };
    if (misfit(larger) < misfit(units)) units = larger;
  }
  const double excess = omega_in(units) / universe.omega_matter, h2 = universe.h * universe.h;
  if (is_same_unit(excess, 1)) return units;
  throw InputError(
      "its particles' mass in its box of {:g} makes omega_m = {:.4g}, and not {:.4g}, in units of {:.4g} kpc and "
      "{:.4g} "
      "solar masses: {}",
      side, omega_in(units), universe.omega_matter, units.length_cm / Units{}.length_cm,
      1e10 * units.mass_g / Units{}.mass_g,
      is_same_unit(excess, h2) || is_same_unit(excess, 1 / h2)
          ? "they differ by the square of h, so it has the other --convention"
          : "correct --cosmology, or give its units with --unit-length and --unit-mass");
}

double hubble_rate_in(const Units& units) {
  return 100 * (Units{}.velocity_cm_s / units.velocity_cm_s) * (units.length_cm / kMegaparsec);
}

}  // namespace driftwell
