#include "cli/box_options.h"

#include "base/errors.h"
#include "cli/physics_options.h"

namespace driftwell {
namespace {

double parse_redshift(const char* flag, const std::string& text) {
  const double redshift = parse_number(flag, text);
  if (!(redshift > -1 && std::isfinite(redshift))) throw InputError("{} takes redshifts above -1, not {}", flag, text);
  return redshift;
}

BoxConvention parse_convention(const std::string& text) {
  if (text != "gadget" && text != "swift") throw InputError("--convention is gadget or swift, not '{}'", text);
  return text == "gadget" ? BoxConvention::gadget : BoxConvention::swift;
}

// Calls `add(flag, placeholder, help, store)` for each.
template <class Add>
void for_each_flag(BoxOptions& options, const Add& add) {
  BoxChoices& choices = options.choices;
  add("--cosmology", "from-file|KEY=VALUE,...",
      "Make the input a periodic, expanding box. The keys omega_m, h, omega_lambda, omega_r, w0, wa and redshift "
      "replace what its header says",
      [&](const std::string& text) { choices.cosmology = text; });
  add("--until-redshift", "Z", "Stop exactly at this redshift",
      [&](const std::string& text) { options.until_redshift = parse_redshift("--until-redshift", text); });
  add("--keep-redshifts", "Z,...", "Also write these, as NAME_z3.hdf5 and NAME_z0p5.hdf5",
      [&](const std::string& text) {
        for (const std::string& each : split_at_commas(text))
          options.keep_redshifts.push_back(parse_redshift("--keep-redshifts", each));
      });
  add("--physical-softening", "E", "The most that the comoving --softening may be in physical units: one, or six",
      [&](const std::string& text) { choices.physical_softening = parse_softening(text, "--physical-softening"); });
  add("--convention", "gadget|swift", "Whether the file has factors of h and of the root of a, if it does not say",
      [&](const std::string& text) { choices.convention = parse_convention(text); });
  add("--step-scale", "F", "Multiplies the length of every step (default 1). Try 0.5 to see whether a result changes",
      [&](const std::string& text) { choices.step_scale = parse_number("--step-scale", text); });
}

}  // namespace

void BoxOptions::add_to(CLI::App& command) {
  for_each_flag(*this, [&](const char* flag, const char* placeholder, const char* help, auto store) {
    command.add_option_function<std::string>(flag, store, help)->type_name(placeholder)->group("Cosmological boxes");
  });
}

bool BoxOptions::is_given() const {
  return choices.cosmology || choices.convention || choices.physical_softening || choices.step_scale ||
         until_redshift || !keep_redshifts.empty();
}

void refuse_box_options(CLI::App& command) {
  BoxOptions unused;
  for_each_flag(unused, [&](const char* flag, const char*, const char*, const auto&) {
    const auto refuse = [flag](const std::string&) {
      throw InputError("{} is for a cosmological box, which a pool cannot run yet: use `driftwell evolve`", flag);
    };
    command.add_option_function<std::string>(flag, refuse)->group("");
  });
}

}  // namespace driftwell
