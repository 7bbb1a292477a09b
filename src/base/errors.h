// The three ways in which an operation fails, and the check for things that must never happen.
#pragma once

#include <fmt/format.h>

#include <stdexcept>
#include <utility>

namespace driftwell {

struct Error : std::runtime_error {
  template <class... Args>
  explicit Error(fmt::format_string<Args...> format, Args&&... args)
      : std::runtime_error(fmt::format(format, std::forward<Args>(args)...)) {}
};

// The user asked for something senseless, or gave a bad file. The program exits with status 2.
struct InputError : Error {
  using Error::Error;
};

// Bytes from a disk or a peer are not what they should be.
struct DataError : Error {
  using Error::Error;
};

// The disk is full or failing.
struct DiskError : Error {
  using Error::Error;
};

[[noreturn]] void check_failed(const char* condition, const char* file, int line);

}  // namespace driftwell

// Stays on in release builds. Never use it on anything that a file, a peer or a user controls.
#define DW_CHECK(condition) ((condition) ? void() : ::driftwell::check_failed(#condition, __FILE__, __LINE__))
