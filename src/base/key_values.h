// Reads text of the form "name:key=value,key=value", which describes built-in models and external potentials.
// Every method throws InputError with a message that names the text's subject and the key at fault.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/errors.h"

namespace driftwell {

class KeyValues {
 public:
  // `subject` starts each message, as in "model merger: n must be ...".
  KeyValues(const std::string& subject, const std::string& text);

  const std::string& name() const { return name_; }
  const std::map<std::string, std::string>& entries() const { return given_; }
  bool has(const std::string& key) const { return given_.contains(key); }

  // Each of these returns `fallback` if the key is absent.
  double number(const std::string& key, double fallback, double min, double max);
  double positive(const std::string& key, double fallback) { return number(key, fallback, 1e-50, 1e50); }
  uint64_t whole(const std::string& key, double fallback, double min, double max);
  // The first of the choices is the fallback.
  std::string choice(const std::string& key, const std::vector<std::string>& choices);
  std::string text(const std::string& key, const std::string& fallback);
  // Names keys that the subject takes only with or without certain others, for the message of `refuse_unknown`.
  void mention(std::initializer_list<const char*> keys) {
    mentioned_.insert(mentioned_.end(), keys.begin(), keys.end());
  }

  // Removes the keys that start with `prefix`, and returns them without it. Their messages also name `part`.
  KeyValues take_group(const std::string& prefix, const std::string& part);

  // Throws if a key was given that nobody has asked for.
  void refuse_unknown() const;

  // What the messages start with.
  const std::string& subject() const { return subject_; }
  template <class... Args>
  InputError error(fmt::format_string<Args...> format, Args&&... args) const {
    return InputError("{}: {}", subject_, fmt::format(format, std::forward<Args>(args)...));
  }

 private:
  KeyValues() = default;

  std::string name_;
  std::string subject_;
  std::map<std::string, std::string> given_;
  std::vector<std::string> known_;
  std::vector<std::string> mentioned_;
};

}  // namespace driftwell
