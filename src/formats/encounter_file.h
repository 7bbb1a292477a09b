// Reads the TOML file that describes an encounter of galaxies. Servers never see the file: they get the model's text.
#pragma once

#include <optional>
#include <string>

namespace driftwell {

// If `ic` is "FILE.toml", or "FILE.toml:key=value,..." with values that replace the file's, returns the text of the
// model `encounter` that says the same. Throws InputError if the file cannot be read. Its values are not checked here.
std::optional<std::string> read_encounter_file(const std::string& ic);

// The path that the value of a key such as "2.file" names. "%2C" stands for a comma there, and "%25" for "%".
std::string path_in_model_text(const std::string& value);

}  // namespace driftwell
